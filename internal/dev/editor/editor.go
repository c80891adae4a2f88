// Package editor runs the sequences of package program on a mount.
//
// Invariant: all calls of one Directory go to the mount that its path was on when it was opened,
// as those of a client that is connected to one machine.
package editor

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"leasefs/internal/dev/editor/program"
)

// Style is the save sequence of an application.
type Style = program.Style

// The styles that the tests on a mount use.
const (
	InPlace     = program.InPlace
	Rewrite     = program.Rewrite
	CloseOnly   = program.CloseOnly
	AutoCAD     = program.AutoCAD
	Excel       = program.Excel
	Excel2003   = program.Excel2003
	LibreOffice = program.LibreOffice
	Handleless  = program.Handleless
)

// LockingStyles are the styles that hold the document open for writing.
var LockingStyles = []Style{InPlace, Rewrite, CloseOnly, AutoCAD, Excel, Excel2003, LibreOffice}

// RunAs calls function with the file system identity uid. It has an effect only for root; 0 changes nothing.
func RunAs(uid int, function func() error) error {
	if uid == 0 {
		return function()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The identity is the thread's. The calls report no failure, and are ignored without privileges.
	previousUID, _ := unix.SetfsuidRetUid(uid)
	defer unix.Setfsuid(previousUID) //nolint:errcheck // see above
	return function()
}

// Document is a file that a user has open in an application.
type Document struct {
	directory *documentDirectory
	document  program.Document
	uid       int
}

// documentDirectory records the calls that remove the name of a document.
type documentDirectory struct {
	*Directory
	documentName string
	mayBeRemoved bool
}

// Rename implements program.Client.
func (d *documentDirectory) Rename(source, destination string) error {
	return d.noteRemoval(source, d.Directory.Rename(source, destination))
}

// Remove implements program.Client.
func (d *documentDirectory) Remove(name string) error {
	return d.noteRemoval(name, d.Directory.Remove(name))
}

// noteRemoval returns err, the result of a call that removes name. A refused call has no effect, but any other failure may have one.
func (d *documentDirectory) noteRemoval(name string, err error) error {
	d.mayBeRemoved = d.mayBeRemoved || name == d.documentName && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS)
	return err
}

// Open opens an existing document for editing as the user uid.
func Open(path string, style Style, uid int) (*Document, error) {
	opened, err := OpenDirectory(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	directory := &documentDirectory{Directory: opened, documentName: filepath.Base(path)}
	d := &Document{directory, program.Document{
		Client: directory, Name: filepath.Base(path), Style: style, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)),
	}, uid}
	if err := RunAs(uid, func() error {
		err := d.document.Open()
		if err == nil {
			d.document.CreateOwnerFiles()
		}
		return err
	}); err != nil {
		directory.Close()
		return nil, err
	}
	return d, nil
}

// Read returns the document's bytes.
func (d *Document) Read() (data []byte, err error) {
	err = RunAs(d.uid, func() error {
		data, err = d.document.Read()
		return err
	})
	return data, err
}

// Save replaces the document's bytes. A save can be acknowledged and still fail in a later step, such as
// the reopen. After any error the document can only be closed.
func (d *Document) Save(data []byte) (isAcknowledged bool, err error) {
	d.directory.mayBeRemoved = false
	err = RunAs(d.uid, func() error { return d.document.Save(data, func() { isAcknowledged = true }) })
	return isAcknowledged, err
}

// MayBeRemoved reports whether the last Save may have deleted the document or renamed it away.
func (d *Document) MayBeRemoved() bool { return d.directory.mayBeRemoved }

// Close closes the document and deletes its owner files.
func (d *Document) Close() error {
	defer d.directory.Close()
	return RunAs(d.uid, d.document.Close)
}
