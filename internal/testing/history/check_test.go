package history

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func toTime(seconds float64) Time { return Time(seconds * float64(time.Second)) }

func newCall(seconds float64) Call { return Call{Start: toTime(seconds), End: toTime(seconds + 0.1)} }

func newClient(office string, user int) Client { return Client{"plan", office, office + "-a", user} }

func (h *History) addSession(id, office string, openSeconds, closeSeconds float64, content string) *Session {
	h.Sessions[id] = &Session{
		Client: newClient(office, len(h.Sessions)), ID: id, HasLock: true,
		Open: newCall(openSeconds), Content: &Content{Save: content}, End: toTime(closeSeconds),
	}
	return h.Sessions[id]
}

func (h *History) addSave(id, session, parent string, seconds float64) *Save {
	h.Saves[id] = &Save{Call: newCall(seconds), ID: id, Document: "plan", Session: session, Parent: parent, IsAcknowledged: true}
	return h.Saves[id]
}

func (h *History) setFinal(head string, copies ...Copy) {
	h.Finals = nil
	for _, office := range []string{"leeds", "perth"} {
		h.Add(Event{Final: &Final{Document: "plan", Office: office, Head: Content{Save: head}, Copies: copies}})
	}
}

func newCopy(save string) Copy { return Copy{Name: "copy of " + save, Content: Content{Save: save}} }

func newDisplacedCopy(save string) Copy {
	return Copy{Name: "copy of " + save, Content: Content{Save: save}, IsDisplaced: true}
}

// addCreation adds an acknowledged create of the document "new", or a probe if save is empty.
func (h *History) addCreation(office, save string, seconds float64) *Creation {
	h.Creations = append(h.Creations, &Creation{Client: Client{Document: "new", Office: office}, Call: newCall(seconds), Save: save, IsAcknowledged: save != ""})
	return h.Creations[len(h.Creations)-1]
}

// addCollision lets both offices create "new", and keeps both files.
func (h *History) addCollision(seconds float64) {
	h.addCreation("leeds", "ours", seconds)
	h.addCreation("perth", "theirs", seconds+1)
	h.Add(Event{Final: &Final{Document: "new", Head: Content{Save: "theirs"}, Copies: []Copy{newCopy("ours")}}})
}

// addUnlockedEdit lets a user of an earlier session modify "bob1" without a lock, and keeps that head as a copy.
func (h *History) addUnlockedEdit(earlier *Session) {
	session := h.addSession("unlocked", earlier.Office, 398, 400, "bob1")
	session.HasLock, session.User = false, earlier.User
	h.addSave("next", "unlocked", "bob1", 399)
	h.setFinal("next", newCopy("alice2"), newDisplacedCopy("bob1"))
}

// addStaleSave lets an uncooperative editor replace "bob1", which becomes a listed copy.
func (h *History) addStaleSave(parent, known string) {
	h.addSession("unlocked", "perth", 20, 400, parent).HasLock = false
	save, listed := h.addSave("stale", "unlocked", parent, 399), newDisplacedCopy("bob1")
	save.IsUncooperative, save.Known, listed.IsApplied = true, known, true
	h.setFinal("stale", newCopy("alice2"), listed)
}

// addUncooperativeCopy lets an uncooperative editor in Leeds open the document at openSeconds, and save it in place at 400 s into a copy.
func (h *History) addUncooperativeCopy(openSeconds float64, isRecovery bool) {
	session := h.addSession("unlocked", "leeds", 400, 400, "")
	session.HasLock, session.Content = false, nil
	h.addSave("copied", "unlocked", "second", 400).IsUncooperative = true
	open := Step{Client: session.Client, Call: newCall(openSeconds), Operation: OperationOpen, Name: "plan", OpenTime: toTime(openSeconds), IsWriter: true}
	write, kept := open, newCopy("copied")
	write.Call, write.Operation, write.Save, kept.IsRecovery = newCall(400), OperationWrite, "copied", isRecovery
	h.Steps = append(h.Steps, &open, &write)
	h.setFinal("bob1", newCopy("alice2"), kept)
}

// addRecoveryCopy is addUncooperativeCopy for a handle from 390 s, with another user's rename over the document at renameSeconds.
func (h *History) addRecoveryCopy(renameSeconds float64) {
	h.addUncooperativeCopy(390, true)
	h.Add(Event{Step: &Step{Client: newClient("leeds", 9), Call: newCall(renameSeconds), Operation: OperationRename, Name: "new", NewName: "plan"}})
}

// addMovedCopy is addUncooperativeCopy for a listed recovery copy, with another user's later rename of the document to newName.
func (h *History) addMovedCopy(newName string) {
	h.addUncooperativeCopy(390, true)
	h.Finals[0].Copies[1].IsApplied = true
	h.Add(Event{Step: &Step{Client: newClient("leeds", 9), Call: newCall(410), Operation: OperationRename, Name: "plan", NewName: newName}})
}

// addListedCopy lets a user fail a save by rename and then make saveCount others. The user's next edit lists the head.
func (h *History) addListedCopy(saveCount int) {
	failed, head := h.addSave("failed", "late", "bob1", 300.2), "bob1"
	failed.Error, failed.IsAcknowledged = "failed", false
	for index := range saveCount {
		head = h.addSave(head+"+", "late", head, 300.4+float64(index)/5).ID
	}
	h.addSession("next", "leeds", 400, 402, head).User = h.Sessions["late"].User
	h.addSave("next", "next", head, 401)
	listed := newDisplacedCopy(head)
	listed.IsApplied = true
	h.setFinal("next", newCopy("alice2"), listed)
}

// addReload lets a user open knownID, and later replace "bob1" under a lock, which lists it.
func (h *History) addReload(knownID string) {
	earlier := h.addSession("earlier", "york", map[string]float64{"second": 50, "bob1": 350}[knownID], 0, knownID)
	earlier.End, h.Saves["alice2"].Call = earlier.Open.End, newCall(139)
	h.addSession("reload", "york", 400, 402, "bob1").User = earlier.User
	h.addSave("next", "reload", "bob1", 401)
	listed := newDisplacedCopy("bob1")
	listed.IsApplied = true
	h.setFinal("next", newCopy("alice2"), listed)
}

// addRefusedReopen refuses the reopen after a save in place at 105 s, and keeps a filer of Leeds down between two times.
func (h *History) addRefusedReopen(startSeconds, endSeconds float64) {
	h.Saves["alice1"].IsWriteProtected, h.Saves["alice1"].IsInPlace = true, true
	start, end := toTime(startSeconds), toTime(endSeconds)
	h.Add(Event{Fault: &Fault{Kind: FaultFailover, Office: "leeds", Start: start, Injected: start, Removed: end, End: end}})
}

// addMiss lets a user of Leeds fail a save by rename at 300 s, save again at 320 s, and find the document missing at readSeconds.
// A filer of faultOffice fails during that save.
func (h *History) addMiss(faultOffice string, readSeconds float64) {
	h.Add(Event{Fault: &Fault{Kind: FaultFailover, Office: faultOffice, Start: toTime(300.5), Injected: toTime(300.5), Removed: toTime(302), End: toTime(302)}})
	failed := h.addSave("failed", "late", "bob1", 300.5)
	failed.IsAcknowledged, failed.RecoveryTime = false, newCall(320).End
	h.Reads = append(h.Reads, &Read{Client: h.Sessions["late"].Client, Call: newCall(readSeconds), Content: &Content{IsMissing: true}})
}

// addFileSet lets two programs each change one member of the set ("shp0", "dbf0"), to "shp1" and "dbf2".
func (h *History) addFileSet(heads, copies []string) {
	for _, save := range []Save{
		{ID: "shp0", Members: []string{"shp0", ""}}, {ID: "dbf0", Parent: "shp0", Members: []string{"shp0", "dbf0"}},
		{ID: "shp1", Parent: "dbf0", Members: []string{"shp1", "dbf0"}}, {ID: "dbf2", Parent: "dbf0", Members: []string{"shp0", "dbf2"}},
	} {
		save.Document, save.IsAcknowledged = "roads", true
		h.Add(Event{Save: &save})
	}
	for kind, saves := range map[SetKind][]string{SetHeads: heads, SetCopy: copies} {
		h.Add(Event{SetRead: &SetRead{Client: Client{Document: "roads"}, Kind: kind, Members: []Content{{Save: saves[0]}, {Save: saves[1]}}}})
	}
}

// newLinkDrop returns a correct history. Leeds is cut off from 100 s to 200 s with the file open, and
// saves before and after its lease expires. Perth is refused at 120 s and edits at 140 s.
func newLinkDrop() *History {
	h := New()
	h.Settings = Settings{LeaseTerm: 30 * time.Second, RegrantWait: 37 * time.Second}
	h.addSave("first", "", "", 0)
	h.addSession("early", "perth", 10, 12, "first")
	h.addSave("second", "early", "first", 11)
	h.addSession("alice", "leeds", 90, 210, "second")
	h.Add(Event{Fault: &Fault{Kind: FaultCut, Office: "leeds", Start: toTime(100), Injected: toTime(100), Removed: toTime(200), End: toTime(200)}})
	h.addSave("alice1", "alice", "second", 105)
	refused := h.addSession("refused", "perth", 120, 120, "")
	refused.Open.Error, refused.Content = "permission denied", nil
	h.addSession("bob", "perth", 140, 142, "second")
	h.addSave("bob1", "bob", "second", 141)
	h.addSave("alice2", "alice", "alice1", 150)
	h.Reads = []*Read{
		{newClient("perth", 9), newCall(145), &Content{Save: "bob1"}, &Label{VersionID: "3"}},
		{newClient("leeds", 9), newCall(170), &Content{Save: "alice2"}, &Label{MayBeStale: true, IsUncommitted: true}},
	}
	h.addSession("late", "leeds", 300, 301, "bob1")
	h.setFinal("bob1", newCopy("alice2"))
	return h
}

func TestCheckAcceptsTheLinkDrop(t *testing.T) {
	violations, caseCounts := Check(newLinkDrop())
	require.Empty(t, violations)
	for _, rule := range []Rule{RuleP1, RuleP2, RuleP3, RuleP4, RuleP5, RuleIntegrity, RuleCause, RuleProgress} {
		require.Positive(t, caseCounts[rule], rule)
	}
}

func TestCheckFindsEachViolation(t *testing.T) {
	failSave := func(h *History, isDisconnected bool) {
		save := h.addSave("failed", "late", "bob1", 300.5)
		save.Error, save.IsAcknowledged, save.IsInPlace, save.IsDisconnected = "failed", false, true, isDisconnected
		h.Reads = append(h.Reads, &Read{Client: newClient("perth", 9), Call: newCall(310), Content: &Content{Save: "failed", IsTorn: true}})
	}
	for name, test := range map[string]struct {
		change   func(h *History)
		expected []Rule
	}{
		"acknowledged save lost":       {func(h *History) { h.addSave("lost", "late", "bob1", 300.5) }, []Rule{RuleP1}},
		"unacknowledged save lost":     {func(h *History) { h.addSave("lost", "late", "bob1", 300.5).IsAcknowledged = false }, nil},
		"conflict copy missing":        {func(h *History) { h.setFinal("bob1") }, []Rule{RuleP1, RuleP5}},
		"conflict copy lacks one save": {func(h *History) { h.setFinal("bob1", newCopy("alice1")) }, []Rule{RuleP1, RuleP5}},
		"stale commit accepted": {func(h *History) {
			delete(h.Sessions, "late")
			h.setFinal("alice2")
		}, []Rule{RuleP1, RuleP2, RuleP5}},
		"second writer without a fault": {func(h *History) { h.addSession("second writer", "perth", 92, 93, "second") }, []Rule{RuleP2}},
		"write-open after expiry":       {func(h *History) { h.addSession("expired", "leeds", 135, 136, "alice1") }, []Rule{RuleP2}},
		"reopen after expiry continues the edit session": {func(h *History) {
			h.addSession("reopen", "leeds", 160, 161, "alice2").User = h.Sessions["alice"].User
		}, nil},
		"grant within the term":   {func(h *History) { h.Sessions["bob"].Open = newCall(125) }, []Rule{RuleP4}},
		"grant within the margin": {func(h *History) { h.Sessions["bob"].Open = newCall(132) }, []Rule{RuleP4}},
		"stale write-open":        {func(h *History) { h.Sessions["late"].Content.Save = "second" }, []Rule{RuleP3}},
		"stale write-open beside an editor without a lock": {func(h *History) {
			h.addStaleSave("second", "")
			h.Sessions["late"].Content.Save = "second"
		}, []Rule{RuleP3}},
		"write-open gets a head that an editor without a lock has replaced": {func(h *History) {
			h.addStaleSave("second", "")
			h.Reads = append(h.Reads, &Read{newClient("perth", 9), newCall(410), &Content{Save: "stale"}, &Label{VersionID: "4"}})
			h.addSession("outdated", "leeds", 420, 421, "bob1")
		}, []Rule{RuleP3}},
		"stale commit accepted beside an editor without a lock": {func(h *History) {
			h.addStaleSave("second", "")
			h.Reads = append(h.Reads, &Read{newClient("perth", 9), newCall(350), &Content{Save: "alice2"}, &Label{VersionID: "4", MayBeStale: true}})
		}, []Rule{RuleP2}},
		"wrong size": {func(h *History) { h.Reads[0].Content.HasWrongSize = true }, []Rule{RuleIntegrity}},
		"listed copy for a user who knew an older version":  {func(h *History) { h.addReload("second") }, nil},
		"listed copy for a user who knew only that version": {func(h *History) { h.addReload("bob1") }, []Rule{RuleCause}},
		"stale read unlabeled":                              {func(h *History) { h.Reads[1].Label.MayBeStale = false }, []Rule{RuleP3}},
		"one label for two versions": {func(h *History) {
			h.Reads = append(h.Reads, &Read{newClient("perth", 9), newCall(50), &Content{Save: "second"}, &Label{VersionID: "3"}})
		}, []Rule{RuleP3}},
		"torn read":                   {func(h *History) { h.Reads[0].Content.IsTorn = true }, []Rule{RuleIntegrity}},
		"torn by a crash":             {func(h *History) { failSave(h, true) }, []Rule{RuleIntegrity}},
		"torn by a failed save":       {func(h *History) { failSave(h, false) }, []Rule{RuleIntegrity}},
		"document missing":            {func(h *History) { h.Reads[0].Content, h.Reads[0].Label = &Content{IsMissing: true}, nil }, []Rule{RuleIntegrity}},
		"bytes that nobody saved":     {func(h *History) { h.Reads[0].Content.Save = "unknown" }, []Rule{RuleIntegrity, RuleP3}},
		"copy of a committed save":    {func(h *History) { h.setFinal("bob1", newCopy("alice2"), newCopy("second")) }, []Rule{RuleCause}},
		"two copies of the same save": {func(h *History) { h.setFinal("bob1", newCopy("alice2"), newCopy("alice2")) }, []Rule{RuleCause}},
		"copy without a fault": {func(h *History) {
			h.addSave("rejected", "late", "bob1", 300.5)
			h.setFinal("bob1", newCopy("alice2"), newCopy("rejected"))
		}, []Rule{RuleCause}},
		"open file refuses a save":                                       {func(h *History) { h.Saves["alice2"].IsRefused = true }, []Rule{RuleProgress}},
		"open file is write-protected":                                   {func(h *History) { h.Saves["alice2"].IsWriteProtected = true }, []Rule{RuleProgress}},
		"reopen refused after a long-absent standby returns in a cut":    {func(h *History) { h.addRefusedReopen(50, 103) }, nil},
		"reopen refused after a briefly absent standby returns in a cut": {func(h *History) { h.addRefusedReopen(95, 103) }, []Rule{RuleProgress}},
		"reopen refused after a standby returns before the cut":          {func(h *History) { h.addRefusedReopen(50, 90) }, []Rule{RuleProgress}},
		"copy of a version read beside the user's own failed save": {func(h *History) {
			h.addSession("retry", "leeds", 301.5, 302, "bob1").User = h.Sessions["late"].User
			failed := h.addSave("failed", "late", "bob1", 300.5)
			failed.Error, failed.IsAcknowledged = "failed", false
			h.setFinal("bob1", newCopy("alice2"), newDisplacedCopy("bob1"))
		}, []Rule{RuleCause}},
		"editor without a lock replaces a version that is kept": {func(h *History) {
			h.addSession("unlocked", "perth", 20, 400, "second").HasLock = false
			h.addSave("replacement", "unlocked", "second", 399)
			h.setFinal("replacement", newCopy("alice2"), newDisplacedCopy("bob1"))
		}, nil},
		"editor without a lock replaces a version silently": {func(h *History) {
			h.addSession("unlocked", "perth", 20, 400, "second").HasLock = false
			h.addSave("replacement", "unlocked", "second", 399)
			h.setFinal("replacement", newCopy("alice2"))
		}, []Rule{RuleP1}},
		"copy of a version that a later stale save did not replace": {func(h *History) {
			h.addStaleSave("first", "")
			h.setFinal("stale", newCopy("alice2"), newDisplacedCopy("bob1"), newDisplacedCopy("second"))
		}, []Rule{RuleCause}},
		"listed copy for a client without a record": {func(h *History) { h.addStaleSave("second", "") }, nil},
		"listed copy for a client that knew an older version": {func(h *History) {
			h.Saves["alice2"].Call = newCall(139)
			h.addStaleSave("second", "second")
		}, []Rule{RuleVisibility}},
		"file set kept whole":                              {func(h *History) { h.addFileSet([]string{"shp0", "dbf2"}, []string{"shp1", "dbf0"}) }, nil},
		"file set mixed":                                   {func(h *History) { h.addFileSet([]string{"shp1", "dbf2"}, []string{"shp1", "dbf0"}) }, []Rule{RuleFileSet}},
		"copy of a file set lacks a member":                {func(h *History) { h.addFileSet([]string{"shp0", "dbf2"}, []string{"shp1", ""}) }, []Rule{RuleFileSet}},
		"member of a file set lost":                        {func(h *History) { h.addFileSet([]string{"shp0", "dbf2"}, []string{"shp0", "dbf0"}) }, []Rule{RuleP1}},
		"copy for an unseen head among editors with locks": {func(h *History) { h.Finals[0].Copies[0].IsDisplaced = true }, []Rule{RuleCause}},
		"returning machine sends a superseded save": {func(h *History) {
			h.Add(Event{Fault: &Fault{Kind: FaultFiler, Office: "leeds", Start: toTime(301), End: toTime(302)}})
			h.addSave("superseded", "late", "bob1", 300.3)
			h.addSave("last", "late", "superseded", 300.6)
			h.setFinal("last", newCopy("alice2"), newCopy("superseded"))
		}, []Rule{RuleCause}},
		"copy of a session's last committed save after a failover": {func(h *History) {
			h.Add(Event{Fault: &Fault{Kind: FaultFiler, Office: "perth", Start: toTime(12), End: toTime(13)}})
			h.setFinal("bob1", newCopy("alice2"), newCopy("second"))
		}, []Rule{RuleCause}},
		"copy of a version read without a lock after an outage": {func(h *History) { h.addUnlockedEdit(h.Sessions["alice"]) }, nil},
		"copy of a version read without a lock, with an outage before the previous save": {func(h *History) {
			h.Add(Event{Fault: &Fault{Kind: FaultCut, Office: "perth", Start: toTime(50), End: toTime(51)}})
			h.addUnlockedEdit(h.Sessions["bob"])
		}, []Rule{RuleCause}},
		"copy of an acknowledged save after a failover": {func(h *History) {
			h.Add(Event{Fault: &Fault{Kind: FaultFailover, Office: "leeds", Start: toTime(301), Injected: toTime(301), End: toTime(400)}})
			h.addSave("rejected", "late", "bob1", 300.5)
			h.setFinal("bob1", newCopy("alice2"), newCopy("rejected"))
		}, []Rule{RuleCause}},
		"stale file handle":                   {func(h *History) { h.Sessions["refused"].Open.Error = "openat plan: stale file handle" }, []Rule{RuleProgress}},
		"new files collide in an outage":      {func(h *History) { h.addCollision(150) }, nil},
		"new files collide without an outage": {func(h *History) { h.addCollision(50) }, []Rule{RuleP2, RuleCause}},
		"new file lost": {func(h *History) {
			h.addCollision(150)
			h.Finals[2].Copies = nil
		}, []Rule{RuleP1}},
		"stale miss": {func(h *History) {
			h.addCreation("perth", "theirs", 50)
			h.addCreation("york", "", 51).IsPresent = true
			h.addCreation("leeds", "", 52).IsMissing = true
			h.Add(Event{Final: &Final{Document: "new", Head: Content{Save: "theirs"}}})
		}, []Rule{RuleP3}},
		"move undone": {func(h *History) {
			h.Moves = []*Move{{newClient("perth", 9), newCall(20), "older"}, {newClient("leeds", 9), newCall(30), "newer"}}
			h.Finals[0].Path, h.Finals[1].Path = "older/plan", "older/plan"
		}, []Rule{RuleP1}},
		"uncooperative save rejected after a lost lease":             {func(h *History) { h.addUncooperativeCopy(90, false) }, nil},
		"uncooperative save rejected with an outage before its open": {func(h *History) { h.addUncooperativeCopy(390, false) }, []Rule{RuleCause}},
		"recovery copy of a replaced file":                           {func(h *History) { h.addRecoveryCopy(395) }, nil},
		"recovery copy of a file that was replaced before its open":  {func(h *History) { h.addRecoveryCopy(385) }, []Rule{RuleCause}},
		"listed recovery copy after a move into a directory":         {func(h *History) { h.addMovedCopy("aside/plan") }, nil},
		"listed recovery copy after a rename":                        {func(h *History) { h.addMovedCopy("aside") }, []Rule{RuleCause}},
		"listed copy beside the last temporary file":                 {func(h *History) { h.addListedCopy(0) }, nil},
		"listed copy beside an earlier temporary file":               {func(h *History) { h.addListedCopy(1) }, []Rule{RuleCause}},
		"document missing before the retry of a failed save":         {func(h *History) { h.addMiss("leeds", 319) }, nil},
		"document missing after a save that failed without a fault":  {func(h *History) { h.addMiss("perth", 319) }, []Rule{RuleIntegrity}},
		"document missing after the retry of a failed save":          {func(h *History) { h.addMiss("leeds", 335) }, []Rule{RuleIntegrity}},

		"document missing after a save that failed before its removal": {func(h *History) {
			h.addMiss("leeds", 319)
			h.Saves["failed"].HasKeptName = true
		}, []Rule{RuleIntegrity}},

		"offices disagree": {func(h *History) { h.Finals[1].Head.Save = "second" }, []Rule{RuleProgress}},
		"locked for good":  {func(h *History) { h.Finals[1].Error = "permission denied" }, []Rule{RuleProgress}},
		"no final state":   {func(h *History) { h.Finals = nil }, []Rule{RuleProgress}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newLinkDrop()
			test.change(h)
			violations, _ := Check(h)
			var rules []Rule
			for _, violation := range violations {
				rules = append(rules, violation.Rule)
			}
			slices.Sort(rules)
			require.ElementsMatch(t, test.expected, slices.Compact(rules), "%v", violations)
		})
	}
}

func TestIdentifyContentNoticesEveryChange(t *testing.T) {
	data := GenerateContent("plan", "save1", 300_000)
	require.Equal(t, Content{Save: "save1"}, IdentifyContent("plan", data))
	require.True(t, IdentifyContent("other plan", data).IsTorn)
	require.True(t, IdentifyContent("plan", data[:len(data)-1]).IsTorn)
	require.True(t, IdentifyContent("plan", nil).IsTorn)
	data[150_000] ^= 1
	require.Equal(t, Content{Save: "save1", IsTorn: true}, IdentifyContent("plan", data))
}

func TestIdentifyContentNoticesAMisplacedRow(t *testing.T) {
	appendRow := func(data []byte, saveID, parentID string) []byte {
		data = slices.Concat(data, FormatTableRow(saveID, parentID))
		copy(data, FormatTableHeader(saveID, int64(len(data))))
		return data
	}
	first := GenerateTable("plan", "save1")
	second := appendRow(first, "save2", "save1")
	require.Equal(t, Content{Save: "save1"}, IdentifyContent("plan", first))
	require.Equal(t, Content{Save: "save3"}, IdentifyContent("plan", appendRow(second, "save3", "save2")))
	require.True(t, IdentifyContent("plan", appendRow(second, "save3", "save1")).IsTorn)
	require.True(t, IdentifyContent("plan", second[:len(first)]).IsTorn)
	require.True(t, IdentifyContent("plan", slices.Concat(first, FormatTableRow("save2", "save1"))).IsTorn)
	require.True(t, IdentifyContent("other plan", second).IsTorn)
}

func TestRecordRoundTrip(t *testing.T) {
	path, original := filepath.Join(t.TempDir(), "record"), newLinkDrop()
	recorder, err := OpenRecorder(path)
	require.NoError(t, err)
	recorder.Record(Event{Save: &Save{ID: "bob1"}})
	recorder.Record(Event{Save: original.Saves["bob1"]})
	recorder.Record(Event{Read: original.Reads[1]})
	require.NoError(t, recorder.Close())
	text, err := os.ReadFile(path)
	require.NoError(t, err)

	loaded := New()
	require.NoError(t, loaded.Load(bytes.NewReader(append(text, `{"format":1,"sa`...))))
	require.Equal(t, original.Saves["bob1"], loaded.Saves["bob1"])
	require.Equal(t, original.Reads[1:], loaded.Reads)
	require.ErrorContains(t, loaded.Load(bytes.NewReader([]byte(`{"format":2}`))), "format version is 2")
}

func FuzzLoadAndCheck(f *testing.F) {
	f.Add([]byte(`{"format":1,"save":{"ID":"a","Parent":"a","IsAcknowledged":true}}{"format":1,"final":{"Head":{"Save":"a"}}}`))
	f.Add(GenerateContent("plan", "save1", 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content := IdentifyContent("plan", data); !content.IsTorn {
			require.NotEmpty(t, content.Save)
		}
		if h := New(); h.Load(bytes.NewReader(data)) == nil {
			require.NotPanics(t, func() { Check(h) })
		}
	})
}
