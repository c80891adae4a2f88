package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
	"time"
)

// A document's extension selects the application whose save sequence is replayed on it.
const (
	styleAutoCAD     = ".dwg"    // Temporary file; delete the backup; two renames.
	styleExcel       = ".xlsx"   // Temporary file; two renames; delete the old file.
	styleWord        = ".doc"    // Temporary file; delete the document; rename.
	styleLibreOffice = ".ods"    // Close; temporary file without fsync; rename over the document.
	styleInPlace     = ".dgn"    // Overwrite and fsync through the session's handle.
	styleTruncate    = ".sldprt" // Truncate, write and close through a second handle.
	styleNoHandle    = ".txt"    // Read and close; later a temporary file and a rename over the document.
)

var styles = []string{styleAutoCAD, styleInPlace, styleExcel, styleLibreOffice, styleNoHandle, styleWord, styleTruncate}

// stylesWithGap remove the document before they rename its replacement.
var stylesWithGap = []string{styleAutoCAD, styleExcel, styleWord}

const (
	documentCount = 400
	projectCount  = 20
)

func getDocumentPath(index int) string {
	return fmt.Sprintf("documents/project%d/design/civil/sheets/document%d%s", index%projectCount, index, styles[index%len(styles)])
}

func isDocument(name string) bool { return strings.HasPrefix(name, "documents/") }

// session is one user's sequence of calls on one path.
type session struct {
	share
	identity event // The fields that all events of the session have.
	handle   file
	content  string // The ID of the save that the application has in memory.

	mode fs.FileMode // Of the file that the save in progress creates.

	largePercent int // The argument of pickSize.
}

func (s *session) beginEvent(kind string) event {
	e := s.identity
	e.Kind, e.Start = kind, getTime()
	return e
}

// openDocument returns ENOENT only for a missing document. Its directory appears to be missing below a mount point with
// nothing mounted on it.
func (s *session) openDocument(flags int) (file, error) {
	wasUnmounted := s.isUnmounted()
	handle, err := s.openFile(s.identity.Path, flags)
	if errors.Is(err, fs.ErrNotExist) && (wasUnmounted || s.isUnmounted()) {
		return nil, syscall.ENOTCONN
	}
	return handle, err
}

// readDocument reads the document through a read-only handle, and sleeps for pause after the first block.
func (s *session) readDocument(pause time.Duration) error {
	e := s.beginEvent(kindRead)
	handle, err := s.openDocument(os.O_RDONLY)
	if err == nil {
		err = s.readContent(handle, &e, pause)
		handle.Close()
	}
	recordEvent(e, err)
	return err
}

// readContent describes the file in e. It omits a label that changed during the read.
func (s *session) readContent(handle file, e *event, pause time.Duration) error {
	labelBefore := s.readLabel(e.Path, handle)
	head, err := io.ReadAll(io.LimitReader(handle, idLength))
	if err != nil {
		return err
	}
	time.Sleep(pause)
	tail, err := io.ReadAll(bufio.NewReaderSize(handle, 256<<10))
	if err != nil {
		return err
	}
	if s.readLabel(e.Path, handle) == labelBefore {
		e.Label = labelBefore
	}
	e.identifyContent(append(head, tail...))
	s.content = e.Content
	return nil
}

func (s *session) openForWriting(shouldRead bool) (err error) {
	e := s.beginEvent(kindOpen)
	s.handle, err = s.openDocument(os.O_RDWR)
	e.End = getTime()
	if err != nil || !shouldRead {
		recordEvent(e, err)
		return err
	}
	read := s.beginEvent(kindRead)
	if err = s.readContent(s.handle, &e, 0); err != nil {
		recordEvent(read, err)
	}
	recordEvent(e, nil)
	return err
}

func (s *session) closeHandle() {
	if s.handle != nil {
		recordEvent(s.beginEvent(kindClose), nil)
		if err := s.handle.Close(); err != nil {
			recordEvent(s.beginEvent(kindAbort), err)
		}
		s.handle = nil
	}
}

// editDocument opens the document and saves it saveCount times, sleeping for about interval before each save.
func (s *session) editDocument(saveCount int, interval time.Duration) (err error) {
	defer s.closeHandle()
	hasHandle := path.Ext(s.identity.Path) != styleNoHandle
	if hasHandle {
		err = s.openForWriting(true)
	} else {
		err = s.readDocument(0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return s.createFile(generateID())
	}
	if err != nil {
		return err
	}
	for _, name := range getOwnerFiles(s.identity.Path) {
		if s.writeFile(name, os.O_CREATE|os.O_TRUNC, []byte(s.identity.User), false) == nil {
			defer func() { _ = s.Remove(name) }()
		}
	}
	for index := 0; index < saveCount && err == nil; index++ {
		time.Sleep(interval/2 + rand.N(interval))
		err = s.recordSave(generateID(), s.saveDocument)
		if err == nil && hasHandle && s.handle == nil {
			// Applications do not read again after a save. Half of the sessions do, to observe the reopen.
			err = s.openForWriting(rand.N(2) == 0)
		}
	}
	return err
}

func getOwnerFiles(document string) []string {
	directory, name := path.Split(document)
	switch path.Ext(name) {
	case styleAutoCAD:
		stem := strings.TrimSuffix(document, styleAutoCAD)
		return []string{stem + ".dwl", stem + ".dwl2"}
	case styleExcel, styleTruncate:
		return []string{directory + "~$" + name}
	case styleWord:
		return []string{directory + "~$" + name[2:]}
	case styleLibreOffice:
		return []string{directory + ".~lock." + name + "#"}
	}
	return nil
}

func (s *session) createFile(id string) error {
	return s.recordSave(id, func(data []byte) error {
		return s.writeFile(s.identity.Path, os.O_CREATE|os.O_EXCL, data, false)
	})
}

// recordSave passes the content with the given id to save, and records the attempt and its result.
func (s *session) recordSave(id string, save func(data []byte) error) error {
	data, sharedSize := generateContent(id, s.identity.Path, pickSize(s.largePercent))
	e := s.beginEvent(kindWrite)
	e.Content, e.Parent, e.Size, e.SharedSize = id, s.content, len(data), sharedSize
	s.mode = getCreationMode(id)
	if isNewFile := s.content == "" || isDocument(e.Path) && !isSavedInPlace(e.Path); isNewFile && e.Transport == transportMount {
		e.Mode = s.mode
	}
	recordEvent(e, nil)
	err := save(data)
	e.Kind, s.content = kindSave, id
	recordEvent(e, err)
	return err
}

func (s *session) writeFile(name string, flags int, data []byte, shouldSync bool) error {
	handle, err := s.openFileWithMode(name, os.O_WRONLY|flags, cmp.Or(s.mode, initialMode))
	if err != nil {
		return err
	}
	if _, err = handle.Write(data); err == nil && shouldSync {
		err = handle.Sync()
	}
	return cmp.Or(err, handle.Close())
}

func (s *session) saveDocument(data []byte) error {
	document := s.identity.Path
	switch path.Ext(document) {
	case styleInPlace:
		return s.overwriteFile(data)
	case styleTruncate:
		return s.writeFile(document, os.O_TRUNC, data, false)
	case styleAutoCAD:
		backup := strings.TrimSuffix(document, styleAutoCAD) + ".bak"
		return s.replaceDocument("sav%08x.tmp", data, true, func() error {
			_ = s.Remove(backup)
			return s.Rename(document, backup)
		})
	case styleExcel:
		previous := s.generateSibling("%08X.tmp")
		err := s.replaceDocument("%08X", data, true, func() error { return s.Rename(document, previous) })
		if err == nil {
			_ = s.recordVacate(previous, s.content, func() error { return s.Remove(previous) })
		}
		return err
	case styleWord:
		return s.replaceDocument("~wrd%08x.tmp", data, true, func() error { return s.Remove(document) })
	}
	s.closeHandle()
	return s.replaceDocument("lu%08x.tmp", data, false, nil)
}

func (s *session) overwriteFile(data []byte) error {
	if _, err := s.handle.WriteAt(data, 0); err != nil {
		return err
	}
	if err := s.handle.Truncate(int64(len(data))); err != nil {
		return err
	}
	return s.handle.Sync()
}

func (s *session) generateSibling(format string) string {
	return path.Join(path.Dir(s.identity.Path), fmt.Sprintf(format, rand.Uint32()))
}

// replaceDocument writes data to a temporary file, calls removeOriginal unless it is nil, and renames the file to the document.
func (s *session) replaceDocument(temporaryFormat string, data []byte, shouldSync bool, removeOriginal func() error) error {
	defer s.closeHandle()
	temporary := s.generateSibling(temporaryFormat)
	if err := s.writeFile(temporary, os.O_CREATE|os.O_EXCL, data, shouldSync); err != nil {
		return err
	}
	if s.identity.Transport == transportSMB {
		s.closeHandle() // go-smb2 opens files without FILE_SHARE_DELETE.
	}
	if removeOriginal != nil {
		if err := s.recordVacate(s.identity.Path, s.content, removeOriginal); err != nil {
			return err
		}
	}
	return s.recordVacate(temporary, string(data[:idLength]), func() error { return s.Rename(temporary, s.identity.Path) })
}

// recordVacate records call, which renames or deletes the file with the given content at name.
func (s *session) recordVacate(name, content string, call func() error) error {
	e := s.beginEvent(kindVacate)
	e.Path, e.Content = name, content
	err := call()
	recordEvent(e, err)
	return err
}
