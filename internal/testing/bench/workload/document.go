// Package workload generates documents, opens and saves them through a mount or SMB, and verifies every byte and every grant.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
)

// Document is the model of one file: its versions, and what each office has done with it.
type Document struct {
	Path      string
	Generator generator
	// ReplacementBytes, if not 0, is the size that SaveReplaced writes. It spares seeding a large file.
	ReplacementBytes int64
	// IsAbandoned is set when a failover has interrupted an edit session, whose lock is kept for its user.
	IsAbandoned atomic.Bool

	// IsPartial is set if other machines also open the document, so that sessions lacks their records.
	IsPartial bool
	// Checker, if not nil, is the office that reads the final version.
	Checker *Office

	Mutex               sync.Mutex // guards the fields below, the records, and the counter of each view
	Versions            []Layout   // includes saves that are planned or in progress
	acknowledgedVersion int        // by this machine
	Creator             *Office
	LastWriter          *Office // of this machine's latest granted write-open
	Sessions            SessionLog
	views               map[*Office]*view
}

// view is the state of a document in one office.
type view struct {
	// A file system does not keep the users of one office apart; Samba does. These locks stand in for it.
	editLock sync.Mutex
	saveLock sync.RWMutex

	seenVersion int // -1 if the office has read none
}

// NewDocument plans version 0, and creates no file.
func NewDocument(seed uint64, path string, size int64) *Document {
	return &Document{
		Path: path, Generator: newGenerator(seed, path), Versions: []Layout{NewLayout(size)}, views: map[*Office]*view{},
	}
}

func (d *Document) getView(o *Office) *view {
	d.Mutex.Lock()
	defer d.Mutex.Unlock()
	if d.views[o] == nil {
		d.views[o] = &view{seenVersion: -1}
	}
	return d.views[o]
}

// GetVersions returns the versions that have been planned, by number.
func (d *Document) GetVersions() []Layout {
	d.Mutex.Lock()
	defer d.Mutex.Unlock()
	return d.Versions
}

// Create writes version 0 in o, and its directory if that is missing.
func (d *Document) Create(o *Office) error {
	d.getView(o).seenVersion, d.Creator, d.LastWriter = 0, o, o
	if o.IsRemote {
		return nil
	}
	return d.CopyIn(MountClient(o.Mount))
}

// CopyIn creates the file and its directories through c.
func (d *Document) CopyIn(c Client) error {
	if err := c.MakeDirectories(filepath.Dir(d.Path)); err != nil {
		return err
	}
	return d.WriteFile(c, d.Path, d.Versions[0], false)
}

// WriteFile writes content to path, with an fsync if isSynced is set.
func (d *Document) WriteFile(c Client, path string, content Layout, isSynced bool) error {
	file, err := c.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	err = d.Generator.write(file, content, 0, content.GetSize())
	if err == nil && isSynced {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Opening is the measurement of one open.
type Opening struct {
	Version      int
	OpenTime     time.Duration // of the open call alone
	AbsoluteTime time.Duration // to the last verified byte
	WaitTime     time.Duration // AbsoluteTime less the link time of the bytes that the office had never seen
	FileBytes    int64
	UnseenBytes  int64 // at the time of the call
	NewBytes     int64 // UnseenBytes less those that a concurrent open has read first
}

// verify reads the whole of file, whose open was called at startTime when o had seen seenVersion.
func (d *Document) verify(file io.Reader, o *Office, startTime time.Time, seenVersion int) (Opening, error) {
	result := Opening{OpenTime: time.Since(startTime)}
	if smbFile, isSMB := file.(*smb2.File); isSMB {
		reader := &readAheadReader{file: smbFile}
		defer reader.waitForRequests()
		file = reader
	}
	var err error
	if result.Version, err = d.Generator.Verify(file, d.GetVersions); errors.Is(err, ErrMismatch) {
		return result, &report.Violation{Kind: report.ViolationCorruptRead, Cause: err}
	} else if err != nil {
		return result, err
	}
	result.AbsoluteTime = time.Since(startTime)
	d.Mutex.Lock()
	defer d.Mutex.Unlock()
	content := d.Versions[result.Version]
	result.FileBytes, result.UnseenBytes = content.GetSize(), content.CountBytesAfter(seenVersion)
	result.NewBytes = content.CountBytesAfter(d.views[o].seenVersion)
	result.WaitTime = max(0, result.AbsoluteTime-o.ComputeLinkTime(result.UnseenBytes))
	d.views[o].seenVersion = max(d.views[o].seenVersion, result.Version)
	return result, nil
}

// Read opens the document read-only, which may return any version.
func (d *Document) Read(o *Office) (Opening, error) { return d.ReadWith(o, o.GetClient(0)) }

// ReadWith is Read through c.
func (d *Document) ReadWith(o *Office, c Client) (Opening, error) { return d.readPath(o, c, d.Path) }

// ReadBackup is ReadWith for the name that a save by rename gives the previous version.
func (d *Document) ReadBackup(o *Office, c Client) (Opening, error) {
	return d.readPath(o, c, d.GetSiblingPath(backupExtension))
}

func (d *Document) readPath(o *Office, c Client, path string) (Opening, error) {
	v := d.getView(o)
	v.saveLock.RLock()
	defer v.saveLock.RUnlock()
	d.Mutex.Lock()
	seenVersion := v.seenVersion
	d.Mutex.Unlock()
	startTime := time.Now()
	file, err := c.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return Opening{}, err
	}
	defer file.Close()
	return d.verify(file, o, startTime, seenVersion)
}

// EditSession is a write-open.
type EditSession struct {
	*Document
	Office *Office
	view   *view
	Client Client
	File   ClientFile // nil once it is closed
	Record *SessionRecord

	// hasPartialSave keeps view.saveLock until Close. As on one server, the office's readers would see the writes of the open handle.
	hasPartialSave bool
}

// OpenForEditing write-opens the document and verifies that it has the last acknowledged version.
// After an error, the session is closed and only its record is of use.
func (d *Document) OpenForEditing(o *Office) (*EditSession, Opening, error) {
	return d.OpenForEditingWith(o, o.GetClient(0))
}

// OpenForEditingWith is OpenForEditing through c.
func (d *Document) OpenForEditingWith(o *Office, c Client) (*EditSession, Opening, error) {
	s, seenVersion := d.startSession(o, c)
	startTime := time.Now()
	err := s.openFile()
	var result Opening
	if err == nil {
		result, err = d.verify(s.File, o, startTime, seenVersion)
	}
	if err = s.checkOpening(result, err); err != nil {
		_ = s.Close() // err is the cause to report
	}
	return s, result, err
}

// startSession waits for the office's other sessions, and records the call of a write-open.
func (d *Document) startSession(o *Office, c Client) (s *EditSession, seenVersion int) {
	s = &EditSession{Document: d, Office: o, Client: c, view: d.getView(o)}
	s.view.editLock.Lock()
	d.Mutex.Lock()
	defer d.Mutex.Unlock()
	s.Record = newSessionRecord(o.Name)
	d.Sessions = append(d.Sessions, s.Record)
	return s, s.view.seenVersion
}

// openFile makes the write-open, and records its answer.
func (s *EditSession) openFile() (err error) {
	s.File, err = s.Client.OpenFile(s.Path, os.O_RDWR)
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.Record.AnswerTime, s.Record.IsGranted, s.Record.IsRefused = group.ReadClock(), err == nil, IsRefusal(err)
	if err == nil {
		s.LastWriter = s.Office
	}
	return err
}

// checkOpening applies the rules to the outcome of the write-open, unless they need other machines' records.
func (s *EditSession) checkOpening(result Opening, err error) error {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	if err == nil {
		s.Record.ReadVersion = result.Version
	}
	switch {
	case s.IsPartial:
	case s.Record.IsRefused:
		return s.Sessions.CheckRefusal(s.Record, 0)
	case err == nil:
		return s.Sessions.CheckGrant(s.Record, 0)
	}
	return err
}

func (s *EditSession) closeFile() (err error) {
	s.Mutex.Lock()
	s.Record.CloseTime = min(s.Record.CloseTime, group.ReadClock())
	s.Mutex.Unlock()
	if s.File != nil {
		err, s.File = s.File.Close(), nil
	}
	return err
}

// Close closes the file, and records the end of the session.
func (s *EditSession) Close() error {
	err := s.closeFile()
	s.Mutex.Lock()
	s.Record.EndTime = group.ReadClock()
	s.Mutex.Unlock()
	if s.hasPartialSave {
		s.view.saveLock.Unlock()
	}
	s.view.editLock.Unlock()
	return err
}

// Abandon records that a failover has interrupted the closed session, so that its user keeps the lock.
func (s *EditSession) Abandon() {
	s.IsAbandoned.Store(true)
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.Record.EndTime, s.Record.IsInterrupted = group.Never, true
}

// GetSiblingPath returns the document's path with another extension.
func (d *Document) GetSiblingPath(extension string) string {
	return strings.TrimSuffix(d.Path, filepath.Ext(d.Path)) + extension
}

// CreateOwnerFile writes the owner file of a drawing.
func (s *EditSession) CreateOwnerFile() error {
	file, err := s.Client.OpenFile(s.GetSiblingPath(".dwl"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, s.Office.Name)
	return errors.Join(err, file.Close())
}

// RemoveOwnerFile removes the file of CreateOwnerFile.
func (s *EditSession) RemoveOwnerFile() error { return s.Client.Remove(s.GetSiblingPath(".dwl")) }

// LargeSaveRegionCount is the number of changed regions outside the morning peak.
const LargeSaveRegionCount = 20

// SaveKind is how a save changes and writes a file.
type SaveKind int

// The kinds of save.
const (
	SaveInPlace  SaveKind = iota // overwrites 1% through the open handle
	SaveInserted                 // changes 1%, half of it by insertions, and replaces the file by renames
	SaveReplaced                 // changes every byte, and replaces the file by renames
)

// SaveKindNames is indexed by SaveKind.
var SaveKindNames = []string{SaveInPlace: "in place", SaveInserted: "inserted", SaveReplaced: "replaced"}

// PlanVersion adds a version that differs from version base in regionCount regions, and returns its number.
func (d *Document) PlanVersion(base int, kind SaveKind, regionCount int, random *rand.Rand) int {
	d.Mutex.Lock()
	defer d.Mutex.Unlock()
	version, previous := len(d.Versions), d.Versions[base]
	content := Layout{{version, 0, cmp.Or(d.ReplacementBytes, previous.GetSize())}}
	if kind != SaveReplaced {
		content = previous.Edit(version, previous.GetSize()/100, regionCount, kind == SaveInserted, random)
	}
	d.Versions = append(d.Versions, content)
	return version
}

// Save writes a new version, with changes in regionCount regions, and returns the time until it is
// acknowledged. A session saves at most once.
func (s *EditSession) Save(kind SaveKind, regionCount int, random *rand.Rand) (time.Duration, error) {
	return s.SaveVersion(s.PlanVersion(s.Record.ReadVersion, kind, regionCount, random), kind)
}

// SaveVersion is Save for a planned version.
func (s *EditSession) SaveVersion(version int, kind SaveKind) (time.Duration, error) {
	return s.writeVersion(version, kind == SaveInPlace && s.Record.ReadVersion == version-1)
}

func (s *EditSession) writeVersion(version int, isInPlace bool) (time.Duration, error) {
	s.view.saveLock.Lock()
	write := s.writeByRename
	if isInPlace {
		write = s.WriteInPlace
	}
	content, startTime := s.GetVersions()[version], time.Now()
	err := write(content, version)
	saveTime := time.Since(startTime)
	if s.hasPartialSave = err != nil && isInPlace; !s.hasPartialSave {
		s.view.saveLock.Unlock()
	}

	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.Record.IsSavedInPlace = isInPlace
	if s.Record.SavedVersion, s.Record.IsAcknowledged = version, err == nil; err == nil {
		s.acknowledgedVersion, s.view.seenVersion = version, version
	}
	return saveTime, err
}

// Touch write-opens, verifies and closes the document.
func (d *Document) Touch(o *Office) (Opening, error) {
	session, result, err := d.OpenForEditing(o)
	if err != nil {
		return result, err
	}
	return result, session.Close()
}

// TouchAsEditor is Touch of a drawing with an owner file, so that o keeps the lease.
func (d *Document) TouchAsEditor(o *Office) (Opening, error) {
	session, result, err := d.OpenForEditing(o)
	if err != nil {
		return result, err
	}
	return result, errors.Join(session.CreateOwnerFile(), session.RemoveOwnerFile(), session.Close())
}

// Edit write-opens, verifies, saves and closes the document, and returns the time of the save.
func (d *Document) Edit(o *Office, kind SaveKind) (time.Duration, error) {
	return d.EditWith(o, o.GetClient(0), kind)
}

// EditWith is Edit through c.
func (d *Document) EditWith(o *Office, c Client, kind SaveKind) (time.Duration, error) {
	session, result, err := d.OpenForEditingWith(o, c)
	if err != nil {
		return 0, err
	}
	saveTime, err := session.Save(kind, LargeSaveRegionCount, rand.New(rand.NewPCG(uint64(result.Version), 0)))
	return saveTime, errors.Join(err, session.Close())
}

// Overwrite write-opens the document through c, replaces every byte in place, syncs and closes it. It reads nothing.
func (d *Document) Overwrite(o *Office, c Client) error {
	s, _ := d.startSession(o, c)
	err := s.openFile()
	if err == nil {
		_, err = s.writeVersion(d.PlanVersion(0, SaveReplaced, 0, nil), true)
	}
	return errors.Join(err, s.Close())
}

// WriteInPlace writes the pieces of content that are new in version through the open file.
func (s *EditSession) WriteInPlace(content Layout, version int) error {
	offset := int64(0)
	for _, p := range content {
		if p.version == version {
			if err := s.Generator.write(s.File, content, offset, offset+p.length); err != nil {
				return err
			}
		}
		offset += p.length
	}
	return s.File.Sync()
}

const backupExtension = ".bak"

// writeByRename follows AutoCAD's sequence, and then deletes the backup.
func (s *EditSession) writeByRename(content Layout, version int) error {
	temporaryPath, backupPath := s.GetSiblingPath(fmt.Sprintf("-%d.tmp", version)), s.GetSiblingPath(backupExtension)
	if err := s.WriteFile(s.Client, temporaryPath, content, true); err != nil {
		return err
	}
	if !s.Client.canRenameOpenFiles() {
		if err := s.closeFile(); err != nil {
			return err
		}
	}
	if err := s.Client.Rename(s.Path, backupPath); err != nil {
		return err
	}
	if err := s.Client.Rename(temporaryPath, s.Path); err != nil {
		return err
	}
	return s.Client.Remove(backupPath)
}

// SaveRegionCount is the number of regions that an ordinary save changes.
const SaveRegionCount = 4
