package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/internal/dev/editor"
	"leasefs/internal/frontend/fuse"
	"leasefs/test/harness"
)

// The link is cut, so the save exists only in the pair when one of its disks is destroyed.
func TestP1SaveSurvivesTheLossOfEitherMachine(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "standby"} {
		t.Run(role, func(t *testing.T) {
			f := startCluster(t, harness.Options{})
			f.createDocument("project/plan.dwg")
			document := f.open(0, "project/plan.dwg", editor.AutoCAD, alice)
			f.Cut(0)
			saved := f.save(document)
			office := f.Office(0)
			f.Wipe(map[string]string{"primary": office.Primary, "standby": office.Standby}[role])

			f.waitForMode(0, "alone")
			f.requireContent(0, "project/plan.dwg", saved)
			f.Heal(0)
			f.requireConverged("project/plan.dwg", saved)
		})
	}
}

func TestP1SaveSurvivesTheCrashOfBothMachines(t *testing.T) {
	f := startCluster(t, harness.Options{})
	f.createDocument("plan.dwg")
	document := f.open(0, "plan.dwg", editor.InPlace, alice)
	f.Cut(0)
	saved := f.save(document)
	created := f.writeFile(0, "new/notes.txt", 1000)
	f.Kill("office0-a")
	f.Kill("office0-b")
	f.startNodes("office0-a", "office0-b")

	f.WaitPaired(0)
	f.requireContent(0, "plan.dwg", saved)
	f.requireContent(0, "new/notes.txt", created)
	f.Heal(0)
	f.requireConverged("plan.dwg", saved)
	f.requireConverged("new/notes.txt", created)
}

func TestP2OpenFileIsLockedForEveryKindOfChange(t *testing.T) {
	f := startCluster(t, harness.Options{})
	original := f.createDocument("plan.dwg")
	f.writeFile(1, "other.dwg", 10)
	document := f.open(0, "plan.dwg", editor.AutoCAD, alice)

	path := f.Path(1, "plan.dwg")
	for description, change := range map[string]func() error{
		"overwrite":                   func() error { return saveFile(path, nil) },
		"overwrite in other spelling": func() error { return saveFile(f.Path(1, "PLAN.dwg"), nil) },
		"truncate":                    func() error { return os.Truncate(path, 0) },
		"unlink":                      func() error { return unix.Unlink(path) },
		"rename away":                 func() error { return os.Rename(path, f.Path(1, "moved.dwg")) },
		"rename over":                 func() error { return os.Rename(f.Path(1, "other.dwg"), path) },
		"chmod":                       func() error { return os.Chmod(path, 0o600) },
		"setxattr":                    func() error { return unix.Setxattr(path, "user.note", []byte("x"), 0) },
	} {
		require.ErrorIs(t, change(), unix.EACCES, description)
	}
	f.requireContent(1, "plan.dwg", original)

	var locks admin.LocksResponse
	harness.WaitUntil(t, "the hub lists the edit session", func() bool {
		harness.RunJSON(t, &locks, "locks", path)
		return len(locks.Locks) == 1 && locks.Locks[0].IsInUse
	})
	require.Equal(t, "office0", locks.Locks[0].Holder.Office)

	saved := f.save(document) // the lock follows the name, not the inode
	f.requireRefusal(1, "plan.dwg", bob)
	require.NoError(t, document.Close())
	f.requireConverged("plan.dwg", f.edit(1, "plan.dwg", bob, saved))
}

// A lost update or a second writer would leave the counter too low.
func TestP2OfficesIncrementACounterInTurn(t *testing.T) {
	const officeCount, incrementCount = 3, 4
	f := startCluster(t, harness.Options{Offices: officeCount})
	require.NoError(t, saveFile(f.Path(0, "counter"), []byte("0")))
	f.WaitCommitted()
	var writerCount atomic.Int32
	increment := func(office int) error {
		document, err := editor.Open(f.Path(office, "counter"), editor.LockingStyles[2*office], 0)
		if err != nil {
			return err
		}
		defer document.Close()
		defer writerCount.Add(-1)
		if writerCount.Add(1) > 1 {
			return errors.New("two offices have the file open for writing")
		}
		text, readErr := document.Read()
		value, parseErr := strconv.Atoi(string(text))
		_, saveErr := document.Save([]byte(strconv.Itoa(value + 1)))
		return errors.Join(readErr, parseErr, saveErr)
	}
	var writers sync.WaitGroup
	deadline := time.Now().Add(harness.Timeout)
	for office := range officeCount {
		writers.Go(func() {
			for count := 0; count < incrementCount && time.Now().Before(deadline); time.Sleep(30 * time.Millisecond) {
				if err := increment(office); err == nil {
					count++
				} else if !errors.Is(err, unix.EACCES) {
					t.Errorf("office%d: %v", office, err)
					return
				}
			}
		})
	}
	writers.Wait()
	f.requireConverged("counter", []byte(strconv.Itoa(officeCount*incrementCount)))
}

func TestP2ExclusiveCreateSucceedsInOneOffice(t *testing.T) {
	f := startCluster(t, harness.Options{Offices: 3})
	f.makeDirectory(0, "project")
	f.WaitCommitted()
	for index := range 10 {
		var successCount atomic.Int32
		var creators sync.WaitGroup
		for office := range 3 {
			creators.Go(func() {
				file, err := os.OpenFile(f.Path(office, "project", "claim"+strconv.Itoa(index)), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o666)
				if err == nil && file.Close() == nil {
					successCount.Add(1)
				}
			})
		}
		creators.Wait()
		require.EqualValues(t, 1, successCount.Load())
	}
	f.WaitCommitted()
	require.Empty(t, f.listConflicts())
}

// Each open follows the other office's close with no wait for the commit or the feed, and with warm caches.
func TestP3WriteOpenSeesTheLatestSave(t *testing.T) {
	f := startCluster(t, harness.Options{RTT: 100 * time.Millisecond})
	expected := f.createDocument("plan.dwg")
	for index, style := range editor.LockingStyles {
		office := index % 2
		_, _ = os.ReadFile(f.Path(office, "plan.dwg"))
		document := f.open(office, "plan.dwg", style, alice+office)
		f.requireDocument(document, expected)
		expected = f.save(document)
		require.NoError(t, document.Close())
	}
	f.requireConverged("plan.dwg", expected)
}

// The second office is far away, so it learns of each commit long after the first.
func TestP3CoversNewNamesAndMovedDirectories(t *testing.T) {
	f := startCluster(t, harness.Options{Flags: []string{"--rtt", "1ms..400ms"}})
	f.createDocument("current/plan.dwg")
	waitForCommit := func() {
		require.NoError(t, admin.NewClient(f.Node(f.Office(0).Primary).AdminSocket).WaitCommitted(t.Context(), harness.Timeout))
	}
	requireWriteOpenSees := func(name string, expected []byte) {
		harness.WaitUntil(t, "the file is free", func() bool {
			document, err := f.tryOpen(1, name, editor.InPlace, bob)
			if !errors.Is(err, unix.EACCES) {
				require.NoError(t, err)
				f.requireDocument(document, expected)
				require.NoError(t, document.Close())
			}
			return err == nil
		})
	}

	require.NoFileExists(t, f.Path(1, "current/new.dwg"))
	created := f.writeFile(0, "current/new.dwg", 1000)
	waitForCommit()
	requireWriteOpenSees("current/new.dwg", created)

	harness.WaitUntil(t, "the directory moves", func() bool { return os.Rename(f.Path(0, "current"), f.Path(0, "archive")) == nil })
	replacement := f.writeFile(0, "current/plan.dwg", 1000)
	waitForCommit()
	requireWriteOpenSees("current/plan.dwg", replacement)
}

func TestP3ReadsDuringAnOutageAreLabeled(t *testing.T) {
	f := startCluster(t, harness.Options{})
	original := f.createDocument("plan.dwg")
	originalVersion := f.getXattr(1, "plan.dwg", fuse.XattrVersion)
	harness.WaitUntil(t, "the label is fresh", func() bool { return f.getXattr(1, "plan.dwg", fuse.XattrStale) == "false" })
	f.Cut(1)
	latest := f.edit(0, "plan.dwg", alice, original)
	f.WaitCommitted()

	harness.WaitUntil(t, "the label is stale", func() bool { return f.getXattr(1, "plan.dwg", fuse.XattrStale) == "true" })
	f.requireContent(1, "plan.dwg", original)
	var status admin.FileStatus
	harness.RunJSON(t, &status, "stat", f.Path(1, "plan.dwg"))
	require.True(t, status.MayBeStale)
	require.Equal(t, originalVersion, strconv.FormatUint(status.Version, 10))
	f.requireWriteProtection(1, "plan.dwg", bob)

	reader, err := os.Open(f.Path(1, "plan.dwg"))
	require.NoError(t, err)
	defer reader.Close()
	f.Heal(1)
	f.requireConverged("plan.dwg", latest)
	require.NotEqual(t, originalVersion, f.getXattr(1, "plan.dwg", fuse.XattrVersion))
	handleContent := make([]byte, len(original))
	_, err = reader.ReadAt(handleContent, 0)
	require.NoError(t, err)
	require.Equal(t, describeContent(original), describeContent(handleContent), "a read handle keeps its version")
}

// The holder's last renewal is at the latest at the cut, and at the earliest a term before its own
// term ends. Hub leaders that change in the meantime must neither shorten the wait nor postpone it for good.
func TestP4NothingIsGrantedBeforeTermAndMargin(t *testing.T) {
	t.Parallel()
	for name, isHubRestarted := range map[string]bool{"stable hub": false, "restarting hub": true} {
		t.Run(name, func(t *testing.T) {
			f := startCluster(t, harness.Options{LeaseTerm: shortTerm})
			f.createDocument("open.dwg")
			f.createDocument("closed.dwg")
			f.open(0, "open.dwg", editor.InPlace, alice)
			require.NoError(t, f.open(0, "closed.dwg", editor.InPlace, alice).Close())
			regrantWait := time.Duration(f.Status().RegrantWaitSeconds * float64(time.Second))
			require.GreaterOrEqual(t, regrantWait, shortTerm*11/9, "the margin covers clocks that drift by 10%")

			f.Cut(0)
			readTime := time.Now()
			renewalTime := readTime.Add(time.Duration(f.getEdgeStatus(0).LeaseRemainingSeconds*float64(time.Second)) - shortTerm)
			f.requireWriteProtection(1, "open.dwg", bob)
			if isHubRestarted {
				for _, hub := range []string{"hub0", "hub1", "hub2"} {
					f.Kill(hub)
					f.startNodes(hub)
				}
			}
			var attempts sync.WaitGroup
			for _, name := range []string{"open.dwg", "closed.dwg"} {
				attempts.Go(func() {
					f.open(1, name, editor.InPlace, bob)
					if elapsed := time.Since(renewalTime); elapsed < regrantWait {
						t.Errorf("%s was granted %s after the last renewal, expected at least %s", name, elapsed, regrantWait)
					}
				})
			}
			attempts.Wait()
			f.requireWriteProtection(0, "closed.dwg", carol)
		})
	}
}

// This is the link-drop situation, in every save style at once.
func TestP5EditsUnderAnExpiredLeaseBecomeOneConflictCopy(t *testing.T) {
	f := startCluster(t, harness.Options{LeaseTerm: shortTerm})
	type edit struct {
		name                 string
		document             *editor.Document
		original, alice, bob []byte
	}
	var edits []*edit
	for _, style := range editor.LockingStyles {
		name := filepath.Join(string(style), "plan.dwg")
		edits = append(edits, &edit{name: name, original: f.createDocument(name), document: f.open(0, name, style, alice)})
	}
	f.Cut(0)
	for _, e := range edits {
		f.save(e.document)
	}
	for _, e := range edits {
		e.bob = f.edit(1, e.name, bob, e.original)
		if filepath.Dir(e.name) != string(editor.CloseOnly) {
			e.alice = f.save(e.document)
			continue
		}
		e.alice = slices.Concat(e.original, []byte("branch"))
		isAcknowledged, err := e.document.Save(e.alice)
		require.True(t, isAcknowledged)
		require.ErrorIs(t, err, unix.EROFS, "its plain reopen would miss the commit")
		require.Equal(t, "true", f.getXattr(0, e.name, fuse.XattrStale), e.name)
		f.requireContent(0, e.name, e.alice)
	}
	f.Heal(0)
	f.WaitCommitted()
	for _, e := range edits {
		if filepath.Dir(e.name) != string(editor.CloseOnly) { // its plain reopen gets the latest commit
			e.alice = f.save(e.document) // the session does not get its lease back
			require.Equal(t, "true", f.getXattr(0, e.name, fuse.XattrBranch), e.name)
			f.requireContent(0, e.name, e.alice)
		}
		require.NoError(t, e.document.Close())
	}
	f.WaitCommitted()

	for _, e := range edits {
		f.requireContent(1, e.name, e.bob)
		f.waitForContent(0, e.name, e.bob)
		copies := f.listCopies(1, filepath.Dir(e.name))
		require.Len(t, copies, 1, e.name)
		require.Regexp(t, `/plan \(conflict, office0, \w+, \d{4}-\d\d-\d\d \d{4}.*\)\.dwg$`, copies[0])
		for office := range 2 {
			f.requireContent(office, copies[0], e.alice)
		}
		info, err := os.Stat(f.Path(1, copies[0]))
		require.NoError(t, err)
		require.EqualValues(t, 0o666, info.Mode())
	}
	// The contested backup is a listed copy.
	require.Len(t, slices.DeleteFunc(f.listConflicts(), func(conflict admin.Conflict) bool {
		return conflict.IsListed && filepath.Ext(conflict.CopyPath) == ".bak"
	}), len(edits))
	require.LessOrEqual(t, len(f.listConflicts()), len(edits)+3, "one backup for each save in office 0")
}

func TestP5UncontendedEditIsAppliedAndListed(t *testing.T) {
	f := startCluster(t, harness.Options{LeaseTerm: shortTerm})
	f.createDocument("plan.dwg")
	idle := f.createDocument("idle.dwg")
	document := f.open(0, "plan.dwg", editor.AutoCAD, alice)
	f.Cut(0)
	waitForTerm(time.Now())
	f.requireWriteProtection(0, "idle.dwg", carol)
	saved := f.save(document)
	require.NoError(t, document.Close())
	f.Heal(0)
	f.WaitCommitted()

	f.requireContent(1, "plan.dwg", saved)
	require.Empty(t, f.listCopies(1, "."))
	conflicts := f.listConflicts()
	require.Len(t, conflicts, 1)
	require.True(t, conflicts[0].IsApplied)
	f.requireContent(1, conflicts[0].CopyPath, saved)
	f.edit(0, "idle.dwg", carol, idle)
}

func TestP5EditorWithoutAHandleCannotReplaceANewerVersionSilently(t *testing.T) {
	f := startCluster(t, harness.Options{})
	original := f.createDocument("notes.txt")
	document := f.open(1, "notes.txt", editor.Handleless, bob)
	f.requireDocument(document, original)
	unseen := f.edit(0, "notes.txt", alice, original)
	f.WaitCommitted()

	replacement := generateContent(1000)
	harness.WaitUntil(t, "the save succeeds", func() bool {
		isAcknowledged, _ := document.Save(replacement)
		return isAcknowledged
	})
	f.WaitCommitted()
	f.requireContent(0, "notes.txt", replacement)
	copies := f.listCopies(0, ".")
	require.Len(t, copies, 1)
	f.requireContent(0, copies[0], unseen)
}

// A lock recovered in a failover keeps one edit session open, so both saves join it. Both are rejected for their fence.
func TestP5SaveThatAnotherUserReplacedUnseenSurvivesALostLease(t *testing.T) {
	requireRoot(t)
	f := startCluster(t, harness.Options{LeaseTerm: 2 * shortTerm})
	f.createDocument("notes.txt")
	original := f.save(f.open(0, "notes.txt", editor.InPlace, bob))
	f.WaitCommitted()
	f.Kill(f.Office(0).Primary)
	f.WaitServing(0)
	f.StartNode(f.Office(0).Standby)
	f.WaitPaired(0)
	// Only a renewal that is sent after the pairing counts on the new standby's clock.
	pairingTime := time.Now()
	harness.WaitUntil(t, "every shard has renewed the leases since the pairing", func() bool {
		pairingAge := time.Since(pairingTime)
		return f.getEdgeStatus(0).LeaseRemainingSeconds > max(2*shortTerm-pairingAge, 0).Seconds()
	})
	require.NoError(t, f.open(0, "notes.txt", editor.InPlace, carol).Close())
	f.Cut(0)
	documents := []*editor.Document{f.open(0, "notes.txt", editor.Handleless, alice), f.open(0, "notes.txt", editor.Handleless, carol)}
	for _, document := range documents {
		f.requireDocument(document, original)
	}
	expected := []string{describeContent(f.save(documents[0])), describeContent(f.save(documents[1]))}
	f.edit(1, "notes.txt", bob, original)
	f.Heal(0)
	f.WaitCommitted()

	var actual []string
	for _, path := range f.listCopies(1, ".") {
		data, err := os.ReadFile(f.Path(1, path))
		require.NoError(t, err)
		actual = append(actual, describeContent(data))
	}
	require.ElementsMatch(t, expected, actual)
}
