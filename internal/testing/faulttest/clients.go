// Package faulttest drives editors and readers on real mounts while faults are injected, and records
// everything for package history.
//
// Invariant: the faults never destroy more than the promises allow. A disk is lost only while its
// partner, or every other hub node, is up to date.
package faulttest

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/dev/editor"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/testing/history"
)

const (
	usersPerOffice      = 12
	maxReadersPerOffice = 32
	arrivalInterval     = 60 * time.Millisecond // mean, per office
	readFraction        = 0.6
	documentsPerProject = 5
	// Every unlockedInterval-th document also has editors that hold no handle.
	unlockedInterval   = 7
	initialContentSize = 50_000
	maxContentSize     = 4 << 20
)

// Workload describes the documents and their editors.
type Workload struct {
	DocumentCount int
	LeaseTerm     time.Duration // some editors keep a document open for longer than this
	Recorder      *history.Recorder
	Launcher      *Launcher // for RunUncooperativeClients
}

func formatDocumentName(index int) string {
	extension := []string{"dwg", "xlsx", "dgn"}[index%3]
	return fmt.Sprintf("fault-test/project%d/document%03d.%s", index/documentsPerProject, index, extension)
}

// listDocuments returns the documents that exist from the start.
func (w Workload) listDocuments() (names []string) {
	for index := range w.DocumentCount {
		names = append(names, formatDocumentName(index))
	}
	for index := range movingDirectoryCount {
		names = append(names, formatMovingDocumentName(index))
	}
	for index := range uncooperativeDocumentCount {
		names = append(names, formatUncooperativeDocumentName(index))
	}
	for index := range tableCount {
		names = append(names, formatTableName(index))
	}
	return names
}

func generateID() string { return cryptorand.Text()[:10] }

// CreateDocuments writes the first version of every document. The caller makes waitCommitted wait until
// all offices see them.
func (w Workload) CreateDocuments(mount string, waitCommitted func() error) error {
	if err := os.Mkdir(filepath.Join(mount, "fault-test"), 0o755); err != nil {
		return fmt.Errorf("the test needs a tree that it has not used before: %w", err)
	}
	if err := errors.Join(makeSharedDirectory(filepath.Join(mount, newRoot)), makeSharedDirectory(filepath.Join(mount, movingRoot))); err != nil {
		return err
	}
	saves := listInitialMembers()
	for _, name := range w.listDocuments() {
		saves[name] = &history.Save{ID: generateID(), Document: name}
	}
	for name, save := range saves {
		save.Start, save.IsAcknowledged = history.Now(), true
		path := filepath.Join(mount, name)
		if err := errors.Join(makeSharedDirectory(filepath.Dir(path)), writeFirstVersion(path, save)); err != nil {
			return err
		}
	}
	if err := waitCommitted(); err != nil {
		return err
	}
	for _, save := range saves {
		save.End = history.Now()
		w.Recorder.Record(history.Event{Save: save})
	}
	return nil
}

func writeFirstVersion(path string, save *history.Save) error {
	data := history.GenerateContent(save.Document, save.ID, initialContentSize)
	if strings.HasPrefix(save.Document, tableRoot) {
		data = history.GenerateTable(save.Document, save.ID)
	}
	if filepath.Dir(filepath.Dir(save.Document)) == movingRoot {
		if err := os.WriteFile(filepath.Join(filepath.Dir(path), formatMarkerName(save.Document)), nil, 0o666); err != nil {
			return err
		}
	}
	return errors.Join(os.WriteFile(path, data, 0o666), os.Chmod(path, 0o666))
}

func makeSharedDirectory(path string) error {
	return errors.Join(os.MkdirAll(path, 0o777), os.Chmod(path, 0o777))
}

// Machine is a filer that clients can connect to.
type Machine struct {
	Name, MountPoint string
}

// shareModes excludes the clients of one machine from each other, as an SMB server does.
type shareModes struct {
	editing sync.Mutex   // held by the editor that has the document open
	saving  sync.RWMutex // held for writing during a save, and for reading during a read
}

type office struct {
	Workload
	name          string
	chooseMachine func(*rand.Rand) Machine // for retrySave
	shareModes    sync.Map                 // by machine and document
}

// RunClients starts edits and reads at random times until ctx ends, and then waits for those in progress.
// A client whose call blocks does not delay the next arrival.
func (w Workload) RunClients(ctx context.Context, name string, random *rand.Rand, chooseMachine func(*rand.Rand) Machine) {
	o := &office{Workload: w, name: name, chooseMachine: chooseMachine}
	idleUsers, readerSlots := newUserPool(), make(chan struct{}, maxReadersPerOffice)
	// Half of the arrivals go to documents that are busy in all offices, and half to this office's own.
	popularity, ownOffset := rand.NewZipf(random, 1.2, 2, uint64(w.DocumentCount-1)), random.IntN(w.DocumentCount)

	var clients sync.WaitGroup
	defer clients.Wait()
	for sleep(ctx, drawExponential(random, arrivalInterval)) {
		index := (int(popularity.Uint64()) + random.IntN(2)*ownOffset) % w.DocumentCount
		machine, clientRandom := chooseMachine(random), rand.New(rand.NewPCG(random.Uint64(), 0))
		client := history.Client{Document: formatDocumentName(index), Office: name, Machine: machine.Name}
		path := filepath.Join(machine.MountPoint, client.Document)
		if random.Float64() < readFraction {
			select {
			case readerSlots <- struct{}{}:
				clients.Go(func() {
					defer func() { <-readerSlots }()
					o.read(client, path)
				})
			default:
			}
			continue
		}
		style := editor.LockingStyles[random.IntN(len(editor.LockingStyles))]
		// Without root all these editors are one client, which may replace its own versions.
		if index%unlockedInterval == unlockedInterval-1 && random.IntN(2) == 0 && os.Geteuid() == 0 {
			style = editor.Handleless
		}
		select {
		case client.User = <-idleUsers:
			clients.Go(func() {
				defer func() { idleUsers <- client.User }()
				o.retrySave(o.edit(ctx, clientRandom, client, path, style))
			})
		default:
		}
	}
}

// newUserPool returns UIDs that no other pool has, or the process's own without root.
func newUserPool() chan int {
	users, firstUID := make(chan int, usersPerOffice), 100_000+100*rand.N(1_000_000)
	for index := range usersPerOffice {
		if os.Geteuid() == 0 {
			users <- firstUID + index
		} else {
			users <- os.Geteuid()
		}
	}
	return users
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

func drawUniform(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

func (o *office) getShareModes(client history.Client) *shareModes {
	modes, _ := o.shareModes.LoadOrStore([2]string{client.Machine, client.Document}, &shareModes{})
	return modes.(*shareModes)
}

func recordCall(function func() error) (history.Call, error) {
	call := history.Call{Start: history.Now()}
	err := function()
	if call.End = history.Now(); err != nil {
		call.Error = err.Error()
	}
	return call, err
}

// isDisconnected reports whether err comes from a mount that has stopped serving.
func isDisconnected(err error) bool {
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

// isDocumentMissing distinguishes a name that is missing from its directory from a missing mount.
func isDocumentMissing(err error) bool {
	pathError, ok := errors.AsType[*fs.PathError](err)
	return ok && pathError.Op == "openat" && errors.Is(err, fs.ErrNotExist)
}

// edit runs one session, and returns its last save if that has failed.
func (o *office) edit(ctx context.Context, random *rand.Rand, client history.Client, path string, style editor.Style) (session *history.Session, failed *history.Save) {
	modes := o.getShareModes(client)
	session = &history.Session{Client: client, ID: generateID(), Style: string(style), HasLock: style != editor.Handleless}
	if session.HasLock {
		if !modes.editing.TryLock() {
			return session, nil
		}
		defer modes.editing.Unlock()
	}
	defer func() {
		session.End = history.Now()
		o.Recorder.Record(history.Event{Session: session})
	}()

	var document *editor.Document
	var data []byte
	var err error
	modes.saving.RLock()
	session.Open, err = recordCall(func() (err error) {
		document, err = editor.Open(path, style, client.User)
		return err
	})
	if err == nil {
		defer document.Close() // every acknowledgement came before
		data, err = document.Read()
	}
	modes.saving.RUnlock()
	if !session.HasLock {
		session.Open.End = history.Now()
	}
	if isDocumentMissing(err) {
		session.Content = &history.Content{IsMissing: true}
	}
	if err != nil {
		return session, nil
	}
	session.Content = new(history.IdentifyContent(client.Document, data))
	o.Recorder.Record(history.Event{Session: session})

	// Most sessions are brief. Some outlast a lease, so that outages find open files.
	saveCount, meanPause := random.IntN(4), 150*time.Millisecond
	if random.IntN(10) == 0 {
		saveCount, meanPause = 2+random.IntN(4), o.LeaseTerm/2
	}
	parent := session.Content.Save
	for count := 0; count < saveCount && parent != "" && sleep(ctx, drawExponential(random, meanPause)); count++ {
		if parent, failed = o.save(session, parent, editor.Style(session.Style).IsInPlace(), func(saveID string) (bool, error) {
			return document.Save(history.GenerateContent(client.Document, saveID, min(int(40_000*math.Exp(1.4*random.NormFloat64())), maxContentSize)))
		}); !session.HasLock {
			break
		}
	}
	if failed != nil {
		failed.HasKeptName = !document.MayBeRemoved()
		o.Recorder.Record(history.Event{Save: failed})
	}
	return session, failed
}

// save records a call of write. It returns the ID of the new version, or "" and any save that has failed if the session cannot go on.
func (o *office) save(session *history.Session, parent string, isInPlace bool, write func(saveID string) (isAcknowledged bool, err error)) (saveID string, failed *history.Save) {
	modes := o.getShareModes(session.Client)
	if !session.HasLock {
		if !modes.editing.TryLock() {
			return "", nil
		}
		defer modes.editing.Unlock()
	}
	modes.saving.Lock()
	defer modes.saving.Unlock()
	save := &history.Save{
		Call: history.Call{Start: history.Now()}, ID: generateID(), Document: session.Document,
		Session: session.ID, Parent: parent, IsInPlace: isInPlace,
	}
	o.Recorder.Record(history.Event{Save: save})
	var err error
	save.Call, err = recordCall(func() (err error) {
		save.IsAcknowledged, err = write(save.ID)
		return err
	})
	save.IsDisconnected = isDisconnected(err)
	// Only a drawing's backup is a companion. Any other backup is an ordinary name with its own lease.
	isOrdinaryBackup := strings.Contains(save.Error, ".bak") && filepath.Ext(save.Document) != ".dwg"
	save.IsRefused = errors.Is(err, unix.EACCES) && !isOrdinaryBackup
	save.IsWriteProtected = errors.Is(err, unix.EROFS) && !isOrdinaryBackup
	o.Recorder.Record(history.Event{Save: save})
	if err != nil {
		return "", save
	}
	return save.ID, nil
}

func (o *office) read(client history.Client, path string) {
	modes := o.getShareModes(client)
	if !modes.saving.TryRLock() {
		return
	}
	defer modes.saving.RUnlock()
	read, _ := recordRead(client, path)
	o.Recorder.Record(history.Event{Read: read})
}

// recordRead reads the document of client at path, and describes that call.
func recordRead(client history.Client, path string) (read *history.Read, err error) {
	read = &history.Read{Client: client}
	read.Call, err = recordCall(func() (err error) {
		read.Content, read.Label, err = readDocument(client.Document, path)
		return err
	})
	return read, err
}

// readDocument reads path, which holds a version of document, and then its label.
func readDocument(document, path string) (*history.Content, *history.Label, error) {
	file, err := os.OpenInRoot(filepath.Dir(path), filepath.Base(path))
	if isDocumentMissing(err) {
		return &history.Content{IsMissing: true}, nil, err
	}
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	content, _, err := readHandle(document, file)
	if err != nil {
		return nil, nil, err
	}
	getXattr := func(name string) string {
		value := make([]byte, 64)
		size, xattrErr := unix.Fgetxattr(int(file.Fd()), name, value)
		err = errors.Join(err, xattrErr)
		return string(value[:max(size, 0)])
	}
	label := &history.Label{
		IsUncommitted: getXattr(fuse.XattrUncommitted) == "true",
		IsBranch:      getXattr(fuse.XattrBranch) == "true",
		MayBeStale:    getXattr(fuse.XattrStale) == "true",
		VersionID:     getXattr(fuse.XattrVersionID),
	}
	if err != nil {
		return content, nil, fmt.Errorf("read label: %w", err)
	}
	return content, label, nil
}

// readHandle identifies the bytes of file, and returns the size that fstat reported before the read.
func readHandle(document string, file *os.File) (*history.Content, int64, error) {
	attributes, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, 0, err
	}
	content := history.IdentifyContent(document, data)
	content.HasWrongSize = attributes.Size() != int64(len(data))
	return &content, attributes.Size(), nil
}
