package smb

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

const (
	shortLeaseTerm = 6 * time.Second
	// stepInterval lets a wrongly published intermediate state reach the observing office.
	stepInterval = 100 * time.Millisecond
	// recoveryCopyDelay is the time from a failover to the recovery copy of a save that has not been repeated; see docs/smb.md.
	recoveryCopyDelay = 30 * time.Second
)

// replay runs all applications side by side, each in a directory of its own: Alice's in office 0 and
// Bob's in office 1. Meanwhile an observer in office 2 reads every document continuously.
type replay struct {
	t          *testing.T
	cluster    *harness.Cluster
	alice, bob []*editor
	stop       func() // ends the observer
	// optionalCopies has, by directory, the content of one recovery copy that requireOutcome accepts.
	optionalCopies map[string]string
}

func startReplay(t *testing.T, cluster *harness.Cluster, name string) *replay {
	r := &replay{t: t, cluster: cluster, optionalCopies: map[string]string{}}
	for _, program := range applications {
		newEditor := func(office int, user string, saveCount int) *editor {
			return &editor{
				client: getAccount(cluster, office, user).connect(t), application: program,
				directory: name + "-" + program.name, handles: map[string]*smb2.File{}, saveCount: saveCount,
			}
		}
		e := newEditor(0, "alice", 1000)
		require.NoError(t, e.Mkdir(e.directory, 0o777))
		e.setDescriptor(e.directory, "D:P(A;OICI;FA;;;"+aliceSID+")(A;OICI;FA;;;"+bobSID+")")
		for _, name := range append([]string{e.document}, e.leftovers...) {
			e.writeText(e.getPath(name), generateContent("original", documentBytes))
		}
		r.alice, r.bob = append(r.alice, e), append(r.bob, newEditor(1, "bob", 2000))
	}
	cluster.WaitCommitted()
	// Bob's own saves pass through intermediate states in Bob's office, so the observer needs a third.
	observer, stopped := getAccount(cluster, 2, "bob").connect(t), make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			for _, e := range r.bob {
				data, err := observer.ReadFile(e.directory + "/" + e.document)
				if !assert.NoError(t, err) || !assert.Regexp(t, "^(original|alice.*|bob)$", identifyContent(string(data), documentBytes), e.name) {
					return
				}
			}
			select {
			case <-stopped:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	r.stop = sync.OnceFunc(func() {
		close(stopped)
		group.Wait()
	})
	t.Cleanup(r.stop)
	return r
}

// runSteps runs the steps that selectSteps gives for each editor, concurrently.
func (r *replay) runSteps(editors []*editor, selectSteps func(*editor) []step) {
	r.t.Helper()
	var group sync.WaitGroup
	for _, e := range editors {
		group.Go(func() {
			for index, run := range selectSteps(e) {
				if !assert.NoError(r.t, run(e), "%s, step %d", e.name, index) {
					return
				}
				time.Sleep(stepInterval)
			}
		})
	}
	if group.Wait(); r.t.Failed() {
		r.t.FailNow()
	}
}

func selectOpen(e *editor) []step  { return e.open }
func selectClose(e *editor) []step { return e.close }

func selectSave(label string) func(*editor) []step {
	return func(e *editor) []step {
		e.saveCount++
		e.content = generateContent(label, documentBytes)
		return e.save
	}
}

func (r *replay) requireRefused(expectedStatus uint32) {
	r.t.Helper()
	for _, e := range r.bob {
		_, err := e.OpenFile(e.getPath(e.document), os.O_RDWR, 0)
		require.True(r.t, hasStatus(err, expectedStatus), "expected status %#x, and the result is %v", expectedStatus, err)
		require.NoError(r.t, e.openFile(e.getPath(e.document), os.O_RDONLY).Close())
	}
}

// requireOutcome checks, in both offices, the document and its conflict copies: their bytes and their ACL.
func (r *replay) requireOutcome(head string, copies ...string) {
	r.t.Helper()
	r.cluster.WaitCommitted()
	r.stop()
	for _, e := range slices.Concat(r.bob, r.alice) {
		var labels []string
		optionalContent, isCopyAccepted := r.optionalCopies[e.directory]
		for index, path := range append([]string{e.getPath(e.document)}, e.listConflictCopies(e.directory)...) {
			if content := e.readText(path); index > 0 && isCopyAccepted && content == optionalContent {
				isCopyAccepted = false
			} else {
				labels = append(labels, identifyContent(content, documentBytes))
			}
			assert.Equal(r.t, []string{aliceSID, bobSID}, e.listAdmitted(path), path)
		}
		names := e.listNames(e.directory)
		assert.Equal(r.t, append([]string{head}, copies...), labels, "%s: %q", e.directory, names)
		if !r.alice[0].isRecovering { // an interrupted save leaves its temporary file
			assert.Len(r.t, names, len(labels)+len(e.leftovers), "%s: %q", e.directory, names)
		}
	}
}

// editAfterExpiry lets Bob edit each document once Alice's lease has run out.
func (r *replay) editAfterExpiry() {
	r.t.Helper()
	for _, e := range r.bob {
		require.NoError(r.t, e.openWhenFree(e.getPath(e.document)).Close())
	}
	for _, e := range r.bob[len(r.bob)-1:] {
		require.NoError(r.t, e.openWhenFree(e.getPath(part)).Close())
	}
	r.runSteps(r.bob, func(e *editor) []step { return slices.Concat(e.open, selectSave("bob")(e), e.close) })
}

func TestApplicationsWithLinkUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 3})
	r := startReplay(t, cluster, "up")
	r.runSteps(r.alice, selectOpen)
	r.requireRefused(statusSharingViolation)
	harness.WaitForNextSecond()
	r.runSteps(r.alice, selectSave("alice"))
	r.requireRefused(statusSharingViolation)
	r.runSteps(r.alice, selectClose)
	cluster.WaitCommitted()
	harness.WaitForNextSecond()
	r.editAfterExpiry()
	r.requireOutcome("bob")
	for _, e := range r.bob {
		var labels []string
		for _, content := range getAccount(cluster, 1, "bob").readVersions(t, e.getPath(e.document)) {
			labels = append(labels, identifyContent(content, documentBytes))
		}
		assert.Equal(t, []string{"bob", "alice", "original"}, labels, "the history of %s follows its name", e.document)
	}
}

func TestApplicationsWithLinkCut(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 3})
	r := startReplay(t, cluster, "cut")
	r.runSteps(r.alice, selectOpen)
	cluster.Cut(0)
	r.runSteps(r.alice, func(e *editor) []step { return slices.Concat(selectSave("alice 1")(e), e.close, e.open) })
	r.runSteps(r.alice, func(e *editor) []step { return slices.Concat(selectSave("alice 2")(e), e.close) })
	r.requireRefused(statusWriteProtected)
	cluster.Heal(0)
	r.requireOutcome("alice 2")
}

func TestApplicationsWithLinkCutPastExpiry(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 3, LeaseTerm: shortLeaseTerm})
	r := startReplay(t, cluster, "expired")
	r.runSteps(r.alice, selectOpen)
	cluster.Cut(0)
	r.editAfterExpiry()
	r.runSteps(r.alice, func(e *editor) []step { return slices.Concat(selectSave("alice")(e), e.close) })
	cluster.Heal(0)
	r.requireOutcome("bob", "alice")
}

func TestApplicationsWithLinkRestoredInMidEdit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Offices: 3, LeaseTerm: shortLeaseTerm})
	r := startReplay(t, cluster, "restored")
	r.runSteps(r.alice, selectOpen)
	cluster.Cut(0)
	r.editAfterExpiry()
	r.runSteps(r.alice, selectSave("alice 1"))
	r.runSteps(r.alice, func(e *editor) []step { return selectSave("alice 2")(e)[:2] })
	cluster.Heal(0)
	r.runSteps(r.alice, func(e *editor) []step { return e.save[2:] })
	r.runSteps(r.alice, func(e *editor) []step { return slices.Concat(selectSave("alice 3")(e), e.close) })
	r.requireOutcome("bob", "alice 3")
}

// TestApplicationsWithFilerKilled kills the serving filer after each step. Each application then
// reconnects, opens its document again and saves what it has in memory.
func TestApplicationsWithFilerKilled(t *testing.T) {
	t.Parallel()
	const maxStepCount, clusterCount = 10, 2
	for clusterIndex := range clusterCount {
		t.Run(fmt.Sprint("cluster", clusterIndex), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Offices: 3})
			for stepCount := 1 + clusterIndex; stepCount <= maxStepCount && !t.Failed(); stepCount += clusterCount {
				t.Run(fmt.Sprint("step", stepCount), func(t *testing.T) { replayWithFailover(t, cluster.ForTest(t), stepCount) })
			}
		})
	}
}

// acceptRecoveryCopies adds to optionalCopies the unsaved contents of the documents of lateEditors after stepCount steps.
func (r *replay) acceptRecoveryCopies(stepCount int, lateEditors *sync.Map) {
	const halfBytes = documentBytes / 2
	original, saved := generateContent("original", documentBytes), generateContent("alice 1", documentBytes)
	unsavedContents := map[string]map[int]string{ // by document and number of steps of its save
		design:   {1: original[:halfBytes] + saved[halfBytes:], 2: saved},
		assembly: {2: saved[:halfBytes], 3: saved},
	}
	for _, e := range r.alice {
		_, isLate := lateEditors.Load(e)
		if content, isUnsaved := unsavedContents[e.document][stepCount-len(e.open)]; isUnsaved && isLate {
			r.optionalCopies[e.directory] = content
		}
	}
}

func replayWithFailover(t *testing.T, cluster *harness.Cluster, stepCount int) {
	r := startReplay(t, cluster, fmt.Sprint("killed", stepCount))
	r.runSteps(r.alice, func(e *editor) []step {
		steps := slices.Concat(e.open, selectSave("alice 1")(e), e.close)
		return steps[:min(stepCount, len(steps))]
	})
	killed, killTime := cluster.Office(0).Primary, time.Now()
	cluster.Kill(killed)
	cluster.WaitServing(0)
	for _, e := range r.alice {
		e.client, e.handles, e.isRecovering = getAccount(cluster, 0, "alice").connect(t), map[string]*smb2.File{}, true
		if stepCount >= len(e.open)+e.durableStepCount {
			require.Equal(t, "alice 1", identifyContent(e.readText(e.getPath(e.document)), documentBytes), e.name)
		}
	}
	if stepCount <= 2 { // the user had the document open, and keeps the lock while reconnecting
		r.requireRefused(statusSharingViolation)
	}
	for _, e := range r.alice {
		if e.savesInPlace && stepCount > len(e.open) && stepCount < len(e.open)+e.durableStepCount {
			// The failover has discarded writes in place, which the first write handle reports.
			file := e.openFile(e.getPath(e.document), os.O_RDWR)
			_, err := file.WriteAt([]byte("rest"), 1)
			require.ErrorContains(t, err, "I/O error")
			require.NoError(t, file.Close())
		}
	}
	var lateEditors sync.Map
	r.runSteps(r.alice, func(e *editor) []step {
		steps := slices.Concat(e.open, selectSave("alice 2")(e), e.close)
		index := len(e.open) + e.durableStepCount - 1
		durableStep := steps[index]
		steps[index] = func(e *editor) error {
			err := durableStep(e)
			if time.Since(killTime) >= recoveryCopyDelay {
				lateEditors.Store(e, true)
			}
			return err
		}
		return steps
	})
	r.acceptRecoveryCopies(stepCount, &lateEditors)
	cluster.StartNode(killed)
	cluster.WaitPaired(0)
	r.requireOutcome("alice 2")
}
