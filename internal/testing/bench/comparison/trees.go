package comparison

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/cloudsoda/sddl"
	"golang.org/x/sys/unix"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const (
	treeFanOut = 10
	// treeIdleTime lets the directory leases of a new tree return, and its files count as unused.
	treeIdleTime = 5 * time.Second
	treeACL      = "D:(A;;FA;;;S-1-1-0)(A;;FR;;;S-1-5-11)"
)

// TreeChanges changes the permissions of trees and deletes them, in an office at MaxRTT. Each tree is on the plain server, is
// leased to that office or to another, or has been imported.
type TreeChanges struct {
	FileCount, DirectoryCount, ContendedCount int
	ContendedPause                            time.Duration // after each file
}

// createTree gives each directory treeFanOut subdirectories, and all of them the same number of files.
func createTree(ctx context.Context, o *workload.Office, root string, uid, fileCount, directoryCount int) error {
	directories := []string{root}
	for index := 1; index < directoryCount; index++ {
		directories = append(directories, fmt.Sprintf("%s/d%d", directories[(index-1)/treeFanOut], index))
	}
	for _, directory := range directories {
		if err := errors.Join(os.Mkdir(o.GetPath(directory), 0o777), os.Chown(o.GetPath(directory), uid, -1)); err != nil {
			return err
		}
	}
	return bench.RunForIndexes(ctx, fileCount, bench.TreeConcurrency, func(index int) error {
		name := fmt.Sprintf("%d.%s", index, []string{"dwg", "pdf", "jpg", "xlsx"}[index%4])
		filePath := o.GetPath(path.Join(directories[index*directoryCount/fileCount], name))
		return errors.Join(os.WriteFile(filePath, fmt.Appendf(nil, "%4096s", root+name), 0o666), os.Chown(filePath, uid, -1))
	})
}

// findClientUID returns the owner of what the first client of o creates. Only an owner may set an ACL.
func findClientUID(o *workload.Office) (int, error) {
	const probeName = "probe"
	var status unix.Stat_t
	err := errors.Join(createClientFile(o.GetClient(0), probeName), unix.Stat(o.GetPath(probeName), &status), o.GetClient(0).Remove(probeName))
	return int(status.Uid), err
}

// visitTree calls visit for each file and directory, and for a directory after its contents.
func visitTree(user workload.Client, directory string, visit func(path string) error) error {
	entries, err := user.ReadDirectory(directory)
	for index := 0; index < len(entries) && err == nil; index++ {
		if child := path.Join(directory, entries[index].Name()); entries[index].IsDir() {
			err = visitTree(user, child, visit)
		} else {
			err = visit(child)
		}
	}
	if err != nil {
		return err
	}
	return visit(directory)
}

func changeTreePermissions(ctx context.Context, o *workload.Office, root string) error {
	if o.SMB == nil {
		_, err := bench.RunCommand(ctx, "chmod", "-R", "o-r", o.GetPath(root))
		return err
	}
	share, connectErr := o.SMB.GetClient(0).Connect()
	descriptor, err := sddl.FromString(treeACL)
	if err := errors.Join(connectErr, err); err != nil {
		return err
	}
	return visitTree(o.GetClient(0), root, func(path string) error { return share.SetSecurityInfo(path, smb2.DACLSecurityInformation, descriptor) })
}

func deleteTree(ctx context.Context, o *workload.Office, root string) error {
	if o.SMB == nil {
		_, err := bench.RunCommand(ctx, "rm", "-r", o.GetPath(root))
		return err
	}
	return visitTree(o.GetClient(0), root, o.GetClient(0).Remove)
}

// Run implements bench.Scenario.
func (t *TreeChanges) Run(ctx context.Context, e *bench.Environment) error {
	e.AddParameter("trees", "%d files of 4 kB in %d directories; the other office at %s", t.FileCount, t.DirectoryCount, bench.TypicalRTT)
	c, err := startComparisonAt(ctx, e, bench.MaxRTT, bench.TypicalRTT)
	if err != nil {
		return err
	}
	user, holder := c.filer.Office, c.Offices[1]
	steps := []struct {
		name   string
		change func(context.Context, *workload.Office, string) error
	}{{"permissions", changeTreePermissions}, {"deletion", deleteTree}}
	uid, err := findClientUID(user)
	plainUID, plainErr := findClientUID(c.plain.Office)
	err = errors.Join(err, plainErr, c.SetLinkRate(ctx, bench.SetupBitsPerSecond, c.Offices...))
	for _, step := range steps {
		err = errors.Join(err, createTree(ctx, c.plain.Office, "imported-"+step.name, uid, t.FileCount, t.DirectoryCount),
			createTree(ctx, user, "own-"+step.name, uid, t.FileCount, t.DirectoryCount),
			createTree(ctx, holder, "foreign-"+step.name, uid, t.FileCount, t.DirectoryCount))
	}
	if err := errors.Join(err, createTree(ctx, c.plain.Office, "contended", uid, t.ContendedCount, 1), c.importPlainTree(ctx),
		group.SleepUntil(ctx, time.Now().Add(treeIdleTime))); err != nil {
		return err
	}
	if _, err := bench.RunCommand(ctx, "chown", "-R", strconv.Itoa(plainUID), c.plain.Mount); err != nil {
		return err
	}
	for _, step := range steps {
		startTime := time.Now()
		if err := step.change(ctx, c.plain.Office, "imported-"+step.name); err != nil {
			return err
		}
		e.AddDuration(step.name+", plain", time.Since(startTime))
		for _, owner := range []string{"own", "foreign", "imported"} {
			root := owner + "-" + step.name
			if err := measureChange(ctx, e, c, step.name+", "+owner, t.FileCount, func() error { return step.change(ctx, user, root) }); err != nil {
				return err
			}
			if _, err := os.Stat(holder.GetPath(root)); step.name == "deletion" && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("the other office still has %s", root)
			}
		}
	}
	return t.measureContention(ctx, e, c)
}

// measureContention has two offices write-open alternate files of one imported directory at the same time.
func (t *TreeChanges) measureContention(ctx context.Context, e *bench.Environment, c *serverComparison) error {
	entries, err := os.ReadDir(c.filer.GetPath("contended"))
	if err != nil {
		return err
	}
	return measureChange(ctx, e, c, "two offices in one directory", len(entries), func() error {
		return bench.RunForEach(ctx, c.Offices, len(c.Offices), func(o *workload.Office) error {
			startTime := time.Now()
			for index := slices.Index(c.Offices, o); index < len(entries); index += len(c.Offices) {
				file, err := o.GetClient(0).OpenFile(path.Join("contended", entries[index].Name()), os.O_WRONLY|os.O_TRUNC)
				if err != nil {
					return err
				}
				if err := errors.Join(file.Close(), group.SleepUntil(ctx, time.Now().Add(t.ContendedPause))); err != nil {
					return err
				}
			}
			e.AddDuration("two offices in one directory, the one at "+o.Rtt.String(), time.Since(startTime))
			return nil
		})
	})
}

// measureChange reports the time of change, and the hub's CPU time until it is committed.
func measureChange(ctx context.Context, e *bench.Environment, c *serverComparison, name string, fileCount int, change func() error) error {
	e.LogProgress("%s", name)
	var elapsed time.Duration
	usage, err := c.MeasureUsage(ctx, func() error {
		startTime := time.Now()
		err := change()
		elapsed = time.Since(startTime)
		return errors.Join(err, c.WaitCommitted(ctx))
	})
	e.AddDuration(name, elapsed, fmt.Sprintf("%.0f files a second; committed after %.1f s; hub CPU %.1f s",
		float64(fileCount)/elapsed.Seconds(), usage.Elapsed.Seconds(), usage.SumHubCPUSeconds()))
	return err
}
