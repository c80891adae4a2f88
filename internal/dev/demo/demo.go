// Package demo plays the link-drop situation on the real mounts of a local cluster and verifies the outcome.
package demo

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/editor"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/node/config"
)

const (
	leaseTerm    = 10 * time.Second
	runTimeout   = 5 * time.Minute
	documentName = "plan.dwg"
	documentSize = 1 << 20
	alice, bob   = 0, 1 // the indexes of their offices
)

type demo struct {
	ctx     context.Context
	output  io.Writer
	cluster *devcluster.Cluster

	aliceDocument      *editor.Document
	original           []byte
	aliceEdit, bobEdit []byte
	cutTime            time.Time
}

// Run explains each step on output. It leaves nothing running or mounted, and keeps the cluster's logs
// only if a step fails. It must run in the leasefs program.
func Run(ctx context.Context, output io.Writer) error {
	directory, err := os.MkdirTemp("", "leasefs-demo-")
	if err != nil {
		return err
	}
	options := devcluster.NewOptions(directory)
	options.OfficeCount, options.LeaseTerm = 2, config.Duration(leaseTerm)
	fmt.Fprintf(output, "Starting three hub nodes and two offices with two filers each, %s from the hub at %s/s.\n"+
		"The lease term is %s here; the default is %s.\n", options.RTT, options.LinkRate, leaseTerm, config.DefaultLeaseTerm)
	if err := play(ctx, output, options); err != nil {
		if logs, _ := os.ReadDir(filepath.Join(directory, "logs")); len(logs) > 0 && ctx.Err() == nil {
			return fmt.Errorf("%w (the logs are in %s)", err, filepath.Join(directory, "logs"))
		}
		return errors.Join(err, os.RemoveAll(directory))
	}
	fmt.Fprintln(output, "\nPassed: nobody overwrote anybody, and both edits are in both offices.")
	return os.RemoveAll(directory)
}

func play(ctx context.Context, output io.Writer, options devcluster.Options) error {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	context.AfterFunc(ctx, cluster.Close) // also ends a system call that waits on a mount

	d := &demo{ctx: ctx, output: output, cluster: cluster}
	defer func() {
		if d.aliceDocument != nil {
			d.aliceDocument.Close()
		}
	}()
	for index, step := range []struct {
		title string
		run   func() error
	}{
		{"Alice, in office0, creates " + documentName + ". Bob reads it in office1.", d.createDocument},
		{"Alice opens it for editing. Bob tries too.", d.openDocument},
		{"The link of office0 drops. Alice saves, as AutoCAD does: a temporary file and two renames.", d.saveWhileCut},
		{"Bob keeps trying. The hub refuses until Alice's lease and the clock margin have run out.", d.editAfterExpiry},
		{"Alice, still cut off, saves again, although the lease has expired.", d.saveAfterExpiry},
		{"The link returns. Alice closes the drawing.", d.healLink},
		{"Both offices hold both edits.", d.verifyEdits},
	} {
		fmt.Fprintf(output, "\n%d. %s\n", index+1, step.title)
		if err := step.run(); err != nil {
			return fmt.Errorf("step %d: %w", index+1, errors.Join(ctx.Err(), err))
		}
	}
	return nil
}

func (d *demo) report(format string, arguments ...any) {
	fmt.Fprintf(d.output, "   "+format+"\n", arguments...)
}

func (d *demo) getPath(office int, name string) string {
	return filepath.Join(d.cluster.GetStatus().Offices[office].Mount, name)
}

func (d *demo) execute(action devcluster.Action) error {
	_, err := d.cluster.Execute(d.ctx, devcluster.Request{Action: action, Target: devcluster.FormatOfficeName(alice), Cut: devcluster.CutWAN})
	return err
}

func generateContent() []byte {
	data := make([]byte, documentSize)
	rand.Read(data)
	return data
}

func (d *demo) verifyFile(office int, name, description string, expected []byte) error {
	actual, err := os.ReadFile(d.getPath(office, name))
	if err != nil {
		return err
	}
	actualHash, expectedHash := sha256.Sum256(actual), sha256.Sum256(expected)
	if actualHash != expectedHash {
		return fmt.Errorf("%q in office%d has SHA-256 %x, expected %x (%s)", name, office, actualHash, expectedHash, description)
	}
	d.report("office%d: SHA-256 %x, %s: %s", office, actualHash[:6], description, name)
	return nil
}

func (d *demo) createDocument() error {
	d.original = generateContent()
	if err := os.WriteFile(d.getPath(alice, documentName), d.original, 0o666); err != nil {
		return err
	}
	if err := d.execute(devcluster.ActionWaitCommitted); err != nil {
		return err
	}
	return d.verifyFile(bob, documentName, "the original", d.original)
}

func (d *demo) openDocument() (err error) {
	if d.aliceDocument, err = editor.Open(d.getPath(alice, documentName), editor.AutoCAD, 0); err != nil {
		return err
	}
	document, err := editor.Open(d.getPath(bob, documentName), editor.AutoCAD, 0)
	if err == nil {
		return errors.Join(errors.New("both offices opened the file for writing"), document.Close())
	}
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	d.report("Bob is refused, and may only read. 'leasefs locks' would show who has the file.")
	return nil
}

func (d *demo) saveAliceEdit() error {
	d.aliceEdit = generateContent()
	startTime := time.Now()
	if _, err := d.aliceDocument.Save(d.aliceEdit); err != nil {
		return err
	}
	d.report("Saved 1 MiB in %s, on both filers of Alice's office.", time.Since(startTime).Round(time.Millisecond))
	return nil
}

func (d *demo) saveWhileCut() error {
	d.cutTime = time.Now()
	if err := d.execute(devcluster.ActionCut); err != nil {
		return err
	}
	return d.saveAliceEdit()
}

func (d *demo) editAfterExpiry() error {
	document, err := editor.Open(d.getPath(bob, documentName), editor.AutoCAD, 0)
	for errors.Is(err, syscall.EROFS) {
		time.Sleep(250 * time.Millisecond)
		document, err = editor.Open(d.getPath(bob, documentName), editor.AutoCAD, 0)
	}
	if err != nil {
		return err
	}
	elapsed := time.Since(d.cutTime)
	d.bobEdit = generateContent()
	_, err = document.Save(d.bobEdit)
	if err := errors.Join(err, document.Close()); err != nil {
		return err
	}
	if elapsed < leaseTerm {
		return fmt.Errorf("office1 got the file %s after the cut, within the lease term of %s", elapsed, leaseTerm)
	}
	d.report("Bob gets the file %s after the cut, and saves another edit.", elapsed.Round(100*time.Millisecond))
	return d.execute(devcluster.ActionWaitCommitted)
}

func (d *demo) saveAfterExpiry() error {
	if err := d.saveAliceEdit(); err != nil {
		return err
	}
	value := make([]byte, 8)
	size, err := unix.Getxattr(d.getPath(alice, documentName), fuse.XattrStale, value)
	if err != nil {
		return fmt.Errorf("read %s: %w", fuse.XattrStale, err)
	}
	if string(value[:size]) != "true" {
		return fmt.Errorf("%s is %q in the office that is cut off, expected \"true\"", fuse.XattrStale, value[:size])
	}
	d.report("Alice's office labels the file as possibly stale: %s=true.", fuse.XattrStale)
	return nil
}

func (d *demo) healLink() error {
	document := d.aliceDocument
	d.aliceDocument = nil
	if err := errors.Join(d.execute(devcluster.ActionHeal), document.Close(), d.execute(devcluster.ActionWaitCommitted)); err != nil {
		return err
	}
	d.report("The hub rejects Alice's saves for their stale fencing number, and keeps them as a conflict copy.")
	// Alice's office shows the branch under the name until the edit session ends, shortly after the close.
	for d.ctx.Err() == nil {
		value := make([]byte, 8)
		size, err := unix.Getxattr(d.getPath(alice, documentName), fuse.XattrBranch, value)
		if err != nil || string(value[:size]) == "false" {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return d.ctx.Err()
}

func (d *demo) verifyEdits() error {
	for _, office := range []int{alice, bob} {
		entries, err := os.ReadDir(d.getPath(office, ""))
		if err != nil {
			return err
		}
		var copyNames []string
		for _, entry := range entries {
			if strings.Contains(entry.Name(), "(conflict") {
				copyNames = append(copyNames, entry.Name())
			}
		}
		if len(copyNames) != 1 {
			return fmt.Errorf("office%d has the conflict copies %q, expected one", office, copyNames)
		}
		if err := errors.Join(d.verifyFile(office, documentName, "Bob's edit", d.bobEdit), d.verifyFile(office, copyNames[0], "Alice's edit", d.aliceEdit)); err != nil {
			return err
		}
	}
	return nil
}
