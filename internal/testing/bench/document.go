package bench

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
	"syscall"
	"time"

	"github.com/cloudsoda/go-smb2"
)

// document is the model of one file: its versions, and what each office has done with it.
type document struct {
	path      string
	generator generator
	// replacementBytes, if not 0, is the size that saveReplaced writes. It spares seeding a large file.
	replacementBytes int64
	// isAbandoned is set when a failover has interrupted an edit session, whose lock is kept for its user.
	isAbandoned atomic.Bool

	// isPartial is set if other machines also open the document, so that sessions lacks their records.
	isPartial bool

	mutex               sync.Mutex // guards the fields below, the records, and the counter of each view
	versions            []layout   // includes saves that are planned or in progress
	acknowledgedVersion int        // by this machine
	creator             *office
	lastWriter          *office // of this machine's latest granted write-open
	sessions            sessionLog
	views               map[*office]*view
}

// view is the state of a document in one office.
type view struct {
	// A file system does not keep the users of one office apart; Samba does. These locks stand in for it.
	editLock sync.Mutex
	saveLock sync.RWMutex

	seenVersion int // -1 if the office has read none
}

func newDocument(seed uint64, path string, size int64) *document {
	return &document{
		path: path, generator: newGenerator(seed, path), versions: []layout{{{0, 0, size}}}, views: map[*office]*view{},
	}
}

func (d *document) getView(o *office) *view {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.views[o] == nil {
		d.views[o] = &view{seenVersion: -1}
	}
	return d.views[o]
}

func (d *document) getVersions() []layout {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.versions
}

// create writes version 0 in o, and its directory if that is missing.
func (d *document) create(o *office) error {
	d.getView(o).seenVersion, d.creator, d.lastWriter = 0, o, o
	if o.isRemote {
		return nil
	}
	return d.copyIn(mountClient(o.mount))
}

func (d *document) copyIn(c client) error {
	if err := c.makeDirectories(filepath.Dir(d.path)); err != nil {
		return err
	}
	return d.writeFile(c, d.path, d.versions[0], false)
}

func (d *document) writeFile(c client, path string, content layout, isSynced bool) error {
	file, err := c.openFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	err = d.generator.write(file, content, 0, content.getSize())
	if err == nil && isSynced {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// opening is the measurement of one open.
type opening struct {
	version      int
	openTime     time.Duration // of the open call alone
	absoluteTime time.Duration // to the last verified byte
	waitTime     time.Duration // absoluteTime less the link time of the bytes that the office had never seen
	fileBytes    int64
	unseenBytes  int64 // at the time of the call
	newBytes     int64 // unseenBytes less those that a concurrent open has read first
}

// verify reads the whole of file, whose open was called at startTime when o had seen seenVersion.
func (d *document) verify(file io.Reader, o *office, startTime time.Time, seenVersion int) (opening, error) {
	result := opening{openTime: time.Since(startTime)}
	if smbFile, isSMB := file.(*smb2.File); isSMB {
		reader := &readAheadReader{file: smbFile}
		defer reader.waitForRequests()
		file = reader
	}
	var err error
	if result.version, err = d.generator.verify(file, d.getVersions); errors.Is(err, errMismatch) {
		return result, &violation{violationCorruptRead, err}
	} else if err != nil {
		return result, err
	}
	result.absoluteTime = time.Since(startTime)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	content := d.versions[result.version]
	result.fileBytes, result.unseenBytes = content.getSize(), content.countBytesAfter(seenVersion)
	result.newBytes = content.countBytesAfter(d.views[o].seenVersion)
	result.waitTime = max(0, result.absoluteTime-o.computeLinkTime(result.unseenBytes))
	d.views[o].seenVersion = max(d.views[o].seenVersion, result.version)
	return result, nil
}

// read opens the document read-only, which may return any version.
func (d *document) read(o *office) (opening, error) { return d.readWith(o, o.getClient(0)) }

func (d *document) readWith(o *office, c client) (opening, error) {
	v := d.getView(o)
	v.saveLock.RLock()
	defer v.saveLock.RUnlock()
	d.mutex.Lock()
	seenVersion := v.seenVersion
	d.mutex.Unlock()
	startTime := time.Now()
	file, err := c.openFile(d.path, os.O_RDONLY)
	if err != nil {
		return opening{}, err
	}
	defer file.Close()
	return d.verify(file, o, startTime, seenVersion)
}

// editSession is a write-open.
type editSession struct {
	*document
	office *office
	view   *view
	client client
	file   clientFile // nil once it is closed
	record *sessionRecord
}

// openForEditing write-opens the document and verifies that it has the last acknowledged version.
// After an error, the session is closed and only its record is of use.
func (d *document) openForEditing(o *office) (*editSession, opening, error) {
	return d.openForEditingWith(o, o.getClient(0))
}

func (d *document) openForEditingWith(o *office, c client) (*editSession, opening, error) {
	s := &editSession{document: d, office: o, client: c, view: d.getView(o)}
	s.view.editLock.Lock()
	d.mutex.Lock()
	s.record = newSessionRecord(o.name)
	d.sessions = append(d.sessions, s.record)
	seenVersion := s.view.seenVersion
	d.mutex.Unlock()

	startTime := time.Now()
	var err error
	s.file, err = c.openFile(d.path, os.O_RDWR)

	d.mutex.Lock()
	s.record.AnswerTime, s.record.IsGranted, s.record.IsRefused = readClock(), err == nil, errors.Is(err, syscall.EACCES)
	if err == nil {
		d.lastWriter = o
	}
	d.mutex.Unlock()

	var result opening
	if err == nil {
		result, err = d.verify(s.file, o, startTime, seenVersion)
	}
	if err = s.checkOpening(result, err); err != nil {
		_ = s.close() // err is the cause to report
	}
	return s, result, err
}

// checkOpening applies the rules to the outcome of the write-open, unless they need other machines' records.
func (s *editSession) checkOpening(result opening, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.record.ReadVersion = result.version
	}
	switch {
	case s.isPartial:
	case s.record.IsRefused:
		return s.sessions.checkRefusal(s.record, 0)
	case err == nil:
		return s.sessions.checkGrant(s.record, 0)
	}
	return err
}

func (s *editSession) closeFile() (err error) {
	s.mutex.Lock()
	s.record.CloseTime = min(s.record.CloseTime, readClock())
	s.mutex.Unlock()
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

func (s *editSession) close() error {
	err := s.closeFile()
	s.mutex.Lock()
	s.record.EndTime = readClock()
	s.mutex.Unlock()
	s.view.editLock.Unlock()
	return err
}

// abandon records that a failover has interrupted the closed session, so that its user keeps the lock.
func (s *editSession) abandon() {
	s.isAbandoned.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.EndTime, s.record.IsInterrupted = never, true
}

// getSiblingPath returns the document's path with another extension.
func (s *editSession) getSiblingPath(extension string) string {
	return strings.TrimSuffix(s.path, filepath.Ext(s.path)) + extension
}

// largeSaveRegionCount is the number of changed regions outside the morning peak.
const largeSaveRegionCount = 20

// saveKind is how a save changes and writes a file.
type saveKind int

const (
	saveInPlace  saveKind = iota // overwrites 1% through the open handle
	saveInserted                 // changes 1%, half of it by insertions, and replaces the file by renames
	saveReplaced                 // changes every byte, and replaces the file by renames
)

var saveKindNames = []string{saveInPlace: "in place", saveInserted: "inserted", saveReplaced: "replaced"}

// planVersion adds a version that differs from version base in regionCount regions, and returns its number.
func (d *document) planVersion(base int, kind saveKind, regionCount int, random *rand.Rand) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	version, previous := len(d.versions), d.versions[base]
	content := layout{{version, 0, cmp.Or(d.replacementBytes, previous.getSize())}}
	if kind != saveReplaced {
		content = previous.edit(version, previous.getSize()/100, regionCount, kind == saveInserted, random)
	}
	d.versions = append(d.versions, content)
	return version
}

// save writes a new version, with changes in regionCount regions, and returns the time until it is
// acknowledged. A session saves at most once.
func (s *editSession) save(kind saveKind, regionCount int, random *rand.Rand) (time.Duration, error) {
	return s.saveVersion(s.planVersion(s.record.ReadVersion, kind, regionCount, random), kind)
}

// saveVersion is like save for a planned version.
func (s *editSession) saveVersion(version int, kind saveKind) (time.Duration, error) {
	s.view.saveLock.Lock()
	defer s.view.saveLock.Unlock()
	write, isInPlace := s.writeByRename, kind == saveInPlace && s.record.ReadVersion == version-1
	if isInPlace {
		write = s.writeInPlace
	}
	content, startTime := s.getVersions()[version], time.Now()
	err := write(content, version)
	saveTime := time.Since(startTime)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.IsSavedInPlace = isInPlace
	if s.record.SavedVersion, s.record.IsAcknowledged = version, err == nil; err == nil {
		s.acknowledgedVersion, s.view.seenVersion = version, version
	}
	return saveTime, err
}

// touch write-opens, verifies and closes the document.
func (d *document) touch(o *office) (opening, error) {
	session, result, err := d.openForEditing(o)
	if err != nil {
		return result, err
	}
	return result, session.close()
}

// edit write-opens, verifies, saves and closes the document, and returns the time of the save.
func (d *document) edit(o *office, kind saveKind) (time.Duration, error) {
	return d.editWith(o, o.getClient(0), kind)
}

func (d *document) editWith(o *office, c client, kind saveKind) (time.Duration, error) {
	session, result, err := d.openForEditingWith(o, c)
	if err != nil {
		return 0, err
	}
	saveTime, err := session.save(kind, largeSaveRegionCount, rand.New(rand.NewPCG(uint64(result.version), 0)))
	return saveTime, errors.Join(err, session.close())
}

func (s *editSession) writeInPlace(content layout, version int) error {
	offset := int64(0)
	for _, p := range content {
		if p.version == version {
			if err := s.generator.write(s.file, content, offset, offset+p.length); err != nil {
				return err
			}
		}
		offset += p.length
	}
	return s.file.Sync()
}

// writeByRename follows AutoCAD's sequence, and then deletes the backup.
func (s *editSession) writeByRename(content layout, version int) error {
	temporaryPath, backupPath := s.getSiblingPath(fmt.Sprintf("-%d.tmp", version)), s.getSiblingPath(".bak")
	if err := s.writeFile(s.client, temporaryPath, content, true); err != nil {
		return err
	}
	if !s.client.canRenameOpenFiles() {
		if err := s.closeFile(); err != nil {
			return err
		}
	}
	if err := s.client.rename(s.path, backupPath); err != nil {
		return err
	}
	if err := s.client.rename(temporaryPath, s.path); err != nil {
		return err
	}
	return s.client.remove(backupPath)
}
