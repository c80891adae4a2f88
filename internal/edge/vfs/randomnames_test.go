package vfs_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/idletime"
)

var (
	firstNameSeed = flag.Uint64("first-name-seed", 0, "the first seed of TestRandomNameOperations")
	nameSeedCount = flag.Uint64("name-seeds", 600, "the number of seeds of TestRandomNameOperations")
)

// The phases of a sequence. Only phaseRival runs in Perth.
const (
	phaseSetup = iota
	phaseEarly // within the term
	phaseLate
	phaseRival
	phaseHealed
)

// namePools have file names, and directory names of which some are also file names.
var namePools = [][2][]string{
	{{"a.txt", "b.dwg", "c.xlsx", "d.pdf", "e"}, {"d1", "d2", "e"}},
	{{"b.dwg", "b.bak", "b.dwl", "b.tmp", "c.xlsx", "~$c.xlsx", "1a2b3c4d", "b.dwg~"}, {"d1", "t.tmp", "d3"}},
	{{"r.shp", "r.dbf", "r.shx", "x.db", "x.db-journal", "x.db-wal", "e"}, {"d1", "p.gdb", "q.gdb"}},
	{{"a.log", "a.log.1", "a.log.2", "a.log.old", "20270108"}, {"d1", "d2", "d3"}},
}

// nameScenario is a sequence of calls in Leeds across one fault.
type nameScenario struct {
	isCut, isExpired, isContested, hasFailover, isFailoverLate, isProcessPerCall bool
	drainFailoverDelay                                                           time.Duration // from the end of the cut to another failover, or 0
	hasLostDisk                                                                  bool          // the partner ends the cut with an empty disk, and the log is salvaged
	calls                                                                        []nameCall
}

// nameRun is one execution of a scenario.
type nameRun struct {
	*testCluster
	nameScenario
	own, rival *modelClient
	initial    modelTree
	// remainingCount is the length of Leeds' log after WaitCommitted has succeeded.
	remainingCount int
	// drawCalls, if set, runs new calls of a phase and adds them to the scenario.
	drawCalls func(client *modelClient, phase int)
}

// An uncontested result must equal that of a local disk. In a contested one, what either office had at the
// end must be in a file or a visible copy, unless the other office has knowingly replaced it.
func TestRandomNameOperations(t *testing.T) { runNameSeeds(t, *nameSeedCount, false, false) }

// The sequences also restrict files and lift those restrictions, and the filer may fail while it commits its backlog.
func TestRandomNameOperationsWithRestrictions(t *testing.T) {
	t.Parallel()
	runNameSeeds(t, *nameSeedCount/4, true, false)
}

func TestRandomNameOperationsWithALostDisk(t *testing.T) {
	t.Parallel()
	runNameSeeds(t, *nameSeedCount/4, false, true)
}

func runNameSeeds(t *testing.T, seedCount uint64, hasRestrictions, hasLostDisk bool) {
	for seed := *firstNameSeed; seed < *firstNameSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario, violation := runNameSeed(t, seed, hasRestrictions, hasLostDisk)
			if violation == "" {
				return
			}
			scenario = reduceNameScenario(t, scenario, violation)
			_, details := runNameScenario(t, &nameRun{nameScenario: scenario})
			t.Errorf("%s: %s\n%s", violation, scenario, details)
		})
	}
}

func runNameSeed(t *testing.T, seed uint64, hasRestrictions, hasLostDisk bool) (scenario nameScenario, violation string) {
	random := rand.New(rand.NewPCG(seed, 0))
	pool := namePools[random.IntN(len(namePools))]
	fileNames := slices.Clone(pool[0])
	random.Shuffle(len(fileNames), func(i, j int) { fileNames[i], fileNames[j] = fileNames[j], fileNames[i] })
	fileNames = fileNames[:4]
	run := &nameRun{nameScenario: nameScenario{isCut: random.IntN(8) > 0, hasFailover: random.IntN(4) == 0, isProcessPerCall: random.IntN(2) == 0}}
	run.isExpired, run.isContested = run.isCut && random.IntN(3) > 0, run.isCut && random.IntN(2) == 0
	run.isFailoverLate, run.hasLostDisk = seed%2 == 0, hasLostDisk && run.isCut
	if hasRestrictions && run.isCut && random.IntN(2) == 0 {
		run.drainFailoverDelay = time.Duration(1+random.IntN(2000)) * time.Millisecond
	}
	run.drawCalls = func(client *modelClient, phase int) {
		addCall := func(call nameCall) {
			call.phase, call.serial = phase, len(run.calls)
			run.calls = append(run.calls, call)
			client.runCall(call)
		}
		if phase == phaseSetup {
			addCall(nameCall{kind: "mkdir", path: "d1"})
			for _, name := range []string{fileNames[0], fileNames[1], fileNames[2], "d1/" + fileNames[0], "d1/" + fileNames[1]} {
				addCall(nameCall{kind: "write", path: name})
			}
			if random.IntN(2) == 0 {
				addCall(nameCall{kind: "open", path: fileNames[0]})
			}
			return
		}
		for range random.IntN(map[int]int{phaseEarly: 24, phaseLate: 16, phaseRival: 10, phaseHealed: 8}[phase]) {
			call := client.drawCall(random, fileNames, pool[1])
			if changed := run.listChangedPaths(); phase == phaseRival && len(changed) > 0 && random.IntN(2) == 0 {
				call = nameCall{kind: "write", path: changed[random.IntN(len(changed))]}
			}
			if addCall(call); hasRestrictions && random.IntN(4) == 0 {
				addCall(nameCall{kind: "toggle-readers", path: client.lastPath})
			}
		}
	}
	violation, _ = runNameScenario(t, run)
	return run.nameScenario, violation
}

// listChangedPaths returns the names at which Leeds has other contents than after the setup.
func (r *nameRun) listChangedPaths() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.own.model)), func(name string) bool { return r.own.model[name].Text == r.initial[name].Text })
}

// reduceNameScenario removes calls and faults for as long as the violation remains.
func reduceNameScenario(t *testing.T, scenario nameScenario, violation string) nameScenario {
	for isReduced := true; isReduced; {
		isReduced = false
		tryCandidate := func(candidate nameScenario) {
			if found, _ := runNameScenario(t, &nameRun{nameScenario: candidate}); found == violation {
				scenario, isReduced = candidate, true
			}
		}
		for index := len(scenario.calls) - 1; index >= 0; index-- {
			candidate := scenario
			candidate.calls = slices.Delete(slices.Clone(scenario.calls), index, index+1)
			tryCandidate(candidate)
		}
		if candidate := scenario; candidate.drainFailoverDelay > 0 {
			candidate.drainFailoverDelay = 0
			tryCandidate(candidate)
		}
		for index := range 4 {
			candidate := scenario
			if fault := []*bool{&candidate.hasFailover, &candidate.isProcessPerCall, &candidate.isExpired, &candidate.isContested}[index]; *fault {
				*fault = false
				tryCandidate(candidate)
			}
		}
	}
	return scenario
}

func runNameScenario(t *testing.T, run *nameRun) (violation, details string) {
	runCluster(t, func(f *testCluster) {
		run.testCluster = f
		run.own = &modelClient{user: f.leeds.as(1), model: modelTree{}, handles: map[string]filesystem.HandleID{}, isProcessPerCall: run.isProcessPerCall}
		run.rival = &modelClient{user: f.perth.as(2), handles: map[string]filesystem.HandleID{}}
		run.own.caller.MaxWait, run.rival.caller.MaxWait = 70*time.Second, 70*time.Second
		run.runPhases()
		violation, details = run.checkResult()
		details = strings.Join(slices.Concat(run.own.log, run.rival.log, []string{details}), "\n")
	})
	return violation, details
}

func (r *nameRun) runPhase(client *modelClient, phase int) {
	if r.drawCalls != nil {
		r.drawCalls(client, phase)
		return
	}
	for _, call := range r.calls {
		if call.phase == phase {
			client.runCall(call)
		}
	}
}

func (r *nameRun) runPhases() {
	r.runPhase(r.own, phaseSetup)
	r.world.Sleep(20 * time.Second) // returns the directory leases
	r.waitUntilConverged()
	for _, client := range []*modelClient{r.own, r.rival} {
		require.NoError(r, client.scanTree(".", filesystem.RootNode, modelTree{}, map[string][]string{}))
	}
	r.initial, r.rival.model = maps.Clone(r.own.model), maps.Clone(r.own.model)
	if r.leeds.IsCut = r.isCut; r.isCut {
		r.world.Sleep(10 * time.Second)
	}
	r.runPhase(r.own, phaseEarly)
	if r.hasFailover {
		if r.isFailoverLate {
			r.world.Sleep(idletime.SaveGap + time.Second)
		}
		r.failOver()
	}
	if r.isExpired {
		r.world.Sleep(regrantWait)
	}
	r.runPhase(r.own, phaseLate)
	if r.isContested {
		r.runPhase(r.rival, phaseRival)
		r.rival.closeHandles()
	}
	if r.hasLostDisk {
		if r.own.hasEditorRemoved {
			r.own.closeHandles()
		}
		r.world.Sleep(idletime.StalledSaveTimeout + 10*time.Second) // no save is in progress any more
		r.abandonSession()()
		return
	}
	if r.leeds.IsCut = false; r.drainFailoverDelay > 0 {
		r.world.Sleep(r.drainFailoverDelay)
		r.failOver()
	}
	if !r.isContested {
		r.runPhase(r.own, phaseHealed)
	}
	r.own.closeHandles()
	r.world.Sleep(20 * time.Second)
	if r.leeds.fs.WaitCommitted(5*time.Minute) == nil {
		r.remainingCount = r.leeds.fs.GetSummary().UncommittedCount
	}
	if r.hasFailover || r.drainFailoverDelay > 0 { // recovered edit sessions last for a term
		r.world.Sleep(leaseTerm + idletime.StalledSaveTimeout)
	}
}

func (r *nameRun) failOver() {
	r.leeds.restart()
	clear(r.own.handles)
}

func (r *nameRun) checkResult() (violation, details string) {
	if err := errors.Join(r.leeds.fs.WaitCommitted(5*time.Minute), r.perth.fs.WaitCommitted(5*time.Minute)); err != nil {
		return "uncommitted", err.Error()
	}
	if r.remainingCount > 0 {
		return "reported as committed", fmt.Sprint(r.remainingCount, " records remained")
	}
	r.waitUntilConverged()
	actual, other, pathsByID := modelTree{}, modelTree{}, map[string][]string{}
	if err := errors.Join(
		r.perth.as(99).scanTree(".", filesystem.RootNode, actual, pathsByID), r.leeds.as(99).scanTree(".", filesystem.RootNode, other, map[string][]string{}),
	); err != nil {
		return "unreadable", err.Error()
	}
	details = fmt.Sprintf("Leeds' model: %v\nPerth's model: %v\nactual: %v", r.own.model, r.rival.model, actual)
	switch {
	case !maps.Equal(actual, other):
		return "divergent", fmt.Sprintf("%s\nin Leeds: %v", details, other)
	case r.findLostContents(actual) != "":
		return r.findLostContents(actual), details
	case !r.isContested && !maps.Equal(r.omitPermittedFiles(actual), r.own.model):
		return "differs from a local disk", details
	// A shard cannot see that a contested companion stays in the other shard of its rename.
	case len(pathsByID) != len(actual) && (!r.isContested || !slices.ContainsFunc(r.calls, func(call nameCall) bool { return isCompanionName(call.path) })):
		return "shared file ID", details
	}
	return "", ""
}

// omitPermittedFiles returns actual without the copies of versions that a process has replaced unseen, and without
// the files that a failure has put back because their removal looked like the first step of a save.
func (r *nameRun) omitPermittedFiles(actual modelTree) modelTree {
	remaining := maps.Clone(actual)
	for _, conflict := range r.listConflicts() {
		if conflict.GetCause() == api.Conflict_UNSEEN_HEAD {
			copyPath := strings.TrimPrefix(conflict.GetCopyPath(), "/")
			delete(remaining, copyPath)
			for directory := path.Dir(copyPath); strings.Contains(directory, " (conflict, "); directory = path.Dir(directory) {
				delete(remaining, directory) // the copy of a member is in a copy of its document directory
			}
		}
	}
	return remaining
}

func (r *nameRun) listConflicts() []*api.Conflict {
	list := &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}
	return r.CallHub("leeds", &api.HubRequest{Body: list}).GetListConflicts().GetConflicts()
}

func (r *nameRun) findLostContents(actual modelTree) (violation string) {
	listedTexts := r.readListedTexts()
	for _, models := range [][2]modelTree{{r.own.model, r.rival.model}, {r.rival.model, r.own.model}} {
		for _, entry := range models[0] {
			// The other office may have replaced or deleted a file that this one has left where it was.
			isUntouched := r.initial.hasText(entry.Text) && !models[1].hasText(entry.Text)
			switch {
			case entry.Text == "" || isUntouched || actual.hasText(entry.Text):
			case !slices.Contains(listedTexts, entry.Text):
				return "lost"
			case !r.own.hasCompanion(entry.Text) && !r.rival.hasCompanion(entry.Text):
				violation = "only listed"
			}
		}
	}
	return violation
}

// readListedTexts is readListedCopies for both files and symlinks.
func (r *nameRun) readListedTexts() (texts []string) {
	for _, conflict := range r.listConflicts() {
		if conflict.GetListedVersionNumber() == 0 {
			continue
		}
		history := &api.HubRequest_History{History: &api.HistoryRequest{Key: conflict.GetCopy(), Limit: 1}}
		for _, version := range r.CallHub("leeds", &api.HubRequest{Body: history}).GetHistory().GetVersions() {
			texts = append(texts, string(version.GetInode().GetSymlinkTarget()))
			for _, chunk := range version.GetInode().GetContent().GetChunks() {
				texts = append(texts, string(r.Blobs[string(chunk.GetHash())]))
			}
		}
	}
	return texts
}

// isCompanionName reports whether name is an owner file or a backup of namePools, whose conflict copies are listed.
func isCompanionName(name string) bool {
	return path.Ext(name) == ".bak" || slices.Contains([]string{"b.dwl", "~$c.xlsx"}, path.Base(name))
}

// hasCompanion reports whether an owner file has text, or a backup that was renamed from its document.
func (c *modelClient) hasCompanion(text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(c.model)), func(name string) bool {
		return c.model[name].Text == text && isCompanionName(name) && (path.Ext(name) != ".bak" || slices.Contains(c.backupTexts, text))
	})
}

func (s nameScenario) String() string {
	return fmt.Sprintf("isCut:%t isExpired:%t isContested:%t hasFailover:%t isFailoverLate:%t isProcessPerCall:%t drainFailoverDelay:%v %v",
		s.isCut, s.isExpired, s.isContested, s.hasFailover, s.isFailoverLate, s.isProcessPerCall, s.drainFailoverDelay, s.calls)
}
