package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// TreeConcurrency is the number of files that one office seeds or checks at a time.
const TreeConcurrency = 48

// seedingBatchBytes bounds an office's uncommitted files, so that it can seed more than its disk holds.
const seedingBatchBytes = 2_000_000_000

// Every commit is work for every office, so a machine with N offices lets seedingBudget/N of them seed at a time.
const (
	seedingBudget     = 2048
	minSeedingOffices = 8
)

// RunForEach calls work for each item, at most concurrency at a time, and returns the first error.
func RunForEach[Item any](ctx context.Context, items []Item, concurrency int, work func(Item) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(max(1, concurrency))
	for _, item := range items {
		tasks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(item)
		})
	}
	return tasks.Wait()
}

// NewDocuments returns count documents. pathFormat formats an index divided by FilesPerDirectory with
// %[1]d, and the index with %[2]d.
func (e *Environment) NewDocuments(pathFormat string, count int, size int64) []*workload.Document {
	documents := make([]*workload.Document, count)
	for index := range documents {
		documents[index] = workload.NewDocument(e.Seed, fmt.Sprintf(pathFormat, index/FilesPerDirectory, index), size)
	}
	return documents
}

// CacheDocuments reads documents in o, which takes no lease.
func CacheDocuments(ctx context.Context, o *workload.Office, documents []*workload.Document) error {
	if o.IsRemote {
		return nil
	}
	return RunForEach(ctx, documents, TreeConcurrency, func(d *workload.Document) error {
		_, err := d.ReadWith(o, workload.MountClient(o.Mount))
		return err
	})
}

// SeedTree creates documents in their offices, which then hold their leases and cache their bytes.
// The first office creates the top-level directories, so that no two offices create one directory.
func (e *Environment) SeedTree(ctx context.Context, c *Cluster, documents map[*workload.Office][]*workload.Document) error {
	fileCount, totalBytes := 0, int64(0)
	topDirectories := map[string]bool{}
	for _, officeDocuments := range documents {
		for _, d := range officeDocuments {
			fileCount++
			totalBytes += d.Versions[0].GetSize()
			top, _, _ := strings.Cut(d.Path, "/")
			topDirectories[top] = true
			if e.Group != nil {
				d.IsPartial, e.sharedDocuments[d.Path] = true, d
			}
		}
	}
	e.LogProgress("seeding %d files, %s", fileCount, FormatBytes(totalBytes))
	if c.Offices[0].IsRemote {
		clear(topDirectories)
	}
	for name := range topDirectories {
		if err := os.MkdirAll(c.Offices[0].GetPath(name), 0o777); err != nil {
			return err
		}
	}
	if err := c.WaitCommitted(ctx); err != nil {
		return err
	}
	localCount := len(slices.DeleteFunc(slices.Clone(c.Offices), func(o *workload.Office) bool { return o.IsRemote }))
	err := e.MeasurePhase("seeding: write", func(p *Phase) error {
		return RunForEach(ctx, c.Offices, max(minSeedingOffices, seedingBudget/max(1, localCount)), func(o *workload.Office) error {
			if !o.IsRemote && len(documents[o]) > 0 {
				defer p.Finish("%s", describeWork(o, documents[o]))
			}
			return c.seedOffice(ctx, o, documents[o])
		})
	})
	if err != nil {
		return fmt.Errorf("seed the tree: %w", err)
	}
	return e.measureCommit(ctx, c, "seeding")
}

// describeWork names o, and the number and the size of the latest versions of documents.
func describeWork(o *workload.Office, documents []*workload.Document) string {
	totalBytes := int64(0)
	for _, d := range documents {
		versions := d.GetVersions()
		totalBytes += versions[len(versions)-1].GetSize()
	}
	return fmt.Sprintf("%s (%d files, %s)", o.Name, len(documents), FormatBytes(totalBytes))
}

func (c *Cluster) seedOffice(ctx context.Context, o *workload.Office, documents []*workload.Document) error {
	for {
		count := 0
		for batchBytes := int64(0); count < len(documents) && (o.IsRemote || batchBytes < seedingBatchBytes); count++ {
			batchBytes += documents[count].Versions[0].GetSize()
		}
		err := RunForEach(ctx, documents[:count], TreeConcurrency, func(d *workload.Document) error { return d.Create(o) })
		if documents = documents[count:]; err != nil || len(documents) == 0 {
			return err
		}
		if err := c.RunDev(ctx, "wait-committed"); err != nil {
			return err
		}
	}
}

// CheckSaves verifies in reader, or in a document's Checker, that the last acknowledged save of each document was committed, and that
// no directory of a saved document has a conflict copy, except the recovery copy of a save that a failover has interrupted.
func (e *Environment) CheckSaves(ctx context.Context, c *Cluster, reader *workload.Office, documents []*workload.Document) error {
	saved := slices.DeleteFunc(slices.Clone(documents), func(d *workload.Document) bool { return len(d.GetVersions()) == 1 })
	byOffice := map[*workload.Office][]*workload.Document{}
	for _, d := range saved {
		if o := cmp.Or(d.Checker, reader); !o.IsRemote {
			byOffice[o] = append(byOffice[o], d)
		}
	}
	e.LogProgress("checking %d saved files", len(saved))
	emulated := slices.DeleteFunc(slices.Clone(c.Offices), func(o *workload.Office) bool { return o.BitsPerSecond == 0 })
	if err := c.SetLinkRate(ctx, SetupBitsPerSecond, emulated...); err != nil {
		return err
	}
	if err := e.measureCommit(ctx, c, "drain"); err != nil {
		return err
	}
	found, err := e.readBack(ctx, byOffice)
	if err == nil {
		err = e.MergeSessions()
	}
	if err != nil || !e.Group.IsFirst() {
		return err
	}
	for _, copyPath := range omitRecoveryCopies(slices.Sorted(maps.Keys(found.CopyPaths)), saved) {
		e.RecordError("list "+filepath.Dir(copyPath), &report.Violation{Kind: report.ViolationConflictCopy, Cause: fmt.Errorf("found %q", filepath.Base(copyPath))})
	}
	for _, d := range saved {
		if version, isRead := found.Versions[d.Path]; !isRead {
			e.RecordError("check "+d.Path, errors.New("no machine read the file"))
		} else if version != workload.UnknownVersion && found.IsBackup[d.Path] {
			e.RecordError("check "+d.Path, d.Sessions.CheckBackupVersion(version))
		} else if version != workload.UnknownVersion {
			e.RecordError("check "+d.Path, d.Sessions.CheckFinalVersion(version))
		}
	}
	e.AddMetric("saved files checked in the read-back", float64(len(saved)), "")
	return nil
}

// omitRecoveryCopies removes from copyPaths at most one copy for each save in place that a failover has interrupted.
func omitRecoveryCopies(copyPaths []string, documents []*workload.Document) []string {
	for _, d := range documents {
		extension := filepath.Ext(d.Path)
		for _, s := range d.Sessions {
			if !s.IsInterrupted || !s.IsSavedInPlace || s.IsAcknowledged {
				continue
			}
			prefix := fmt.Sprintf("%s (conflict, %s, ", strings.TrimSuffix(d.Path, extension), s.Office)
			if index := slices.IndexFunc(copyPaths, func(copyPath string) bool {
				return strings.HasPrefix(copyPath, prefix) && filepath.Ext(copyPath) == extension
			}); index >= 0 {
				copyPaths = slices.Delete(copyPaths, index, index+1)
			}
		}
	}
	return copyPaths
}

// finalState is what the read-back has found.
type finalState struct {
	Versions  map[string]int  // by path
	IsBackup  map[string]bool // the document is missing, and its version is that of its backup
	CopyPaths map[string]bool // of the conflict copies
}

// readBack reads each office's documents and lists their directories. The first machine gets the results of all.
func (e *Environment) readBack(ctx context.Context, documents map[*workload.Office][]*workload.Document) (finalState, error) {
	var mutex sync.Mutex // guards found and isListed
	found, isListed := finalState{map[string]int{}, map[string]bool{}, map[string]bool{}}, map[string]bool{}
	checkDocument := func(o *workload.Office, d *workload.Document) {
		result, err := d.ReadWith(o, workload.MountClient(o.Mount))
		isBackup := errors.Is(err, os.ErrNotExist)
		if isBackup {
			result, err = d.ReadBackup(o, workload.MountClient(o.Mount))
		}
		if e.RecordError("check "+d.Path, err) {
			result.Version = workload.UnknownVersion
		}
		directory := filepath.Dir(d.Path)
		mutex.Lock()
		wasListed := isListed[directory]
		found.Versions[d.Path], found.IsBackup[d.Path], isListed[directory] = result.Version, isBackup, true
		if mutex.Unlock(); wasListed {
			return
		}
		entries, err := os.ReadDir(o.GetPath(directory))
		e.RecordError("list "+directory, err)
		mutex.Lock()
		defer mutex.Unlock()
		for _, entry := range entries {
			if strings.Contains(entry.Name(), "(conflict") {
				found.CopyPaths[filepath.Join(directory, entry.Name())] = true
			}
		}
	}
	err := e.MeasurePhase("check: read back", func(p *Phase) error {
		return RunForEach(ctx, slices.Collect(maps.Keys(documents)), len(documents), func(o *workload.Office) error {
			defer p.Finish("%s", describeWork(o, documents[o]))
			return RunForEach(ctx, documents[o], TreeConcurrency, func(d *workload.Document) error { checkDocument(o, d); return nil })
		})
	})
	if err != nil {
		return found, err
	}
	parts, err := group.Gather(e.Group, "read the final versions", found)
	for _, part := range parts {
		maps.Copy(found.Versions, part.Versions)
		maps.Copy(found.IsBackup, part.IsBackup)
		maps.Copy(found.CopyPaths, part.CopyPaths)
	}
	return found, err
}

// NewLargeDocuments returns LargeUploadCount documents.
func (e *Environment) NewLargeDocuments(size int64) []*workload.Document {
	documents := e.NewDocuments("large/model%[2]d.rvt", LargeUploadCount, workload.MinFileBytes)
	for _, d := range documents {
		d.ReplacementBytes = size
	}
	return documents
}

// ReplaceDocuments saves documents with every byte changed.
func ReplaceDocuments(ctx context.Context, o *workload.Office, c workload.Client, documents []*workload.Document) error {
	return RunForEach(ctx, documents, TreeConcurrency, func(d *workload.Document) error {
		if o.IsRemote {
			d.PlanVersion(0, workload.SaveReplaced, 0, nil)
			return nil
		}
		_, err := d.EditWith(o, c, workload.SaveReplaced)
		return err
	})
}

// LargeUploadCount is the number of large files that saturate a link.
const LargeUploadCount = 3

// SmallFileBytes is the size of a file whose latency is measured.
const SmallFileBytes = 1_000_000

// RunForIndexes is RunForEach for the indexes below count.
func RunForIndexes(ctx context.Context, count, concurrency int, work func(index int) error) error {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return RunForEach(ctx, indexes, concurrency, work)
}

// FilesPerDirectory is the size of the directories of a generated tree.
const FilesPerDirectory = 20
