package main

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testTerm     = 10 * time.Second
	testDrawing  = "documents/plan.dwg"
	testInPlace  = "documents/plan.dgn"
	testNoHandle = "documents/plan.txt"
	testTruncate = "documents/plan.sldprt"
	testCopyName = "documents/plan (conflict, leeds, alice, 2027-01-08 0914).dwg"
)

// buildChecker reads the times of events as seconds. Path defaults to testDrawing, and Office to leeds.
func buildChecker(events []event) *checker {
	for index, e := range events {
		e.Start, e.End = e.Start*time.Second, cmp.Or(e.End, e.Start)*time.Second
		e.Path, e.Office = cmp.Or(e.Path, testDrawing), cmp.Or(e.Office, "leeds")
		events[index] = e
	}
	return newChecker(events, testTerm)
}

func buildFault(faultType string, start, end time.Duration) event {
	return event{Kind: kindFault, Detail: faultType, Start: start, End: end}
}

func buildSet(stem string, contents ...string) (entries []event) {
	for index, content := range contents {
		entries = append(entries, event{Kind: kindEntry, Path: stem + shapefileSuffixes[index], Content: content})
	}
	return entries
}

// buildMalformedQuery returns a corrupt read of the database name from 30 s to 35 s, and a commit that fails at failureTime.
func buildMalformedQuery(name string, failureTime time.Duration) []event {
	return []event{
		{Kind: kindQuery, Start: 30, End: 35, Path: name, Error: errorCorrupt},
		{Kind: kindTransaction, Start: failureTime, Path: name, Content: "a", Error: "SQLITE_IOERR"},
	}
}

// Each case has two records that share the events in common. The rule must reject invalid and accept valid.
func TestRulesRejectOnlyInvalidRecords(t *testing.T) {
	twoVersions := []event{
		{Kind: kindSave, Start: 1, Content: "first", Size: 1},
		{Kind: kindVersion, Start: 1, End: 2, Size: 1, Fence: 2, Label: label{Version: 1}},
		{Kind: kindSave, Start: 3, Content: "second", Parent: "first", Size: 2, Office: "york"},
		{Kind: kindVersion, Start: 3, End: 4, Size: 2, Fence: 3, Label: label{Version: 2}, Office: "york"},
	}
	openInLeeds := []event{{Kind: kindOpen, Start: 1, Session: "1"}, {Kind: kindClose, Start: 60, Session: "1"}}
	cut, filerFailure := buildFault(faultCut, 10, 50), buildFault(faultFiler, 28, 40)
	abort := event{Kind: kindAbort, Start: 60, Session: "1", Error: "ENOTCONN"}
	openInYork := event{Kind: kindOpen, Start: 30, Office: "york"}
	lateSave := event{Kind: kindSave, Start: 30, Content: "late", Parent: "first"}
	failedSave := event{Kind: kindSave, Start: 30, Content: "late", Parent: "first", Error: "EIO"}
	removal := event{Kind: kindVacate, Start: 30, Content: "first"}
	conflict := event{Kind: kindConflict, User: "alice", Target: testCopyName, Content: "late"}
	missing := event{Kind: kindOpen, Start: 40, Error: "ENOENT"}
	torn := event{Kind: kindRead, Start: 30, Path: testInPlace, Torn: true}
	refusal := event{Kind: kindOpen, Start: 30, Office: "york", Error: "EACCES"}
	setBranches := slices.Concat(buildSet("sets/roads", "d", "b", "c"), buildSet("sets/copy", "a", "b", "e"), []event{
		{Kind: kindSetSave, Content: "a,b,c"}, {Kind: kindSetSave, Parent: "a,b,c", Content: "d,b,c"}, {Kind: kindSetSave, Parent: "a,b,c", Content: "a,b,e"},
	})
	listedCopy := []event{
		twoVersions[0], {Kind: kindSave, Start: 200, Session: "1", Content: "second", Parent: "first"},
		{Kind: kindConflict, Content: "first", Detail: causeUnseenHead, Listed: true},
	}
	failover := event{Kind: kindFault, Detail: faultFiler, Start: 28, End: 40, KeepsLeases: true}
	modeChanges := []event{{Kind: kindPermit, Start: 1, Content: "0644"}, {Kind: kindPermit, Start: 27, Content: "0600"}}
	oldMode, newMode := event{Kind: kindPermissions, Start: 70, Content: "0644"}, event{Kind: kindPermissions, Start: 70, Content: "0600"}
	rejection := event{Kind: kindConflict, Start: 27, Detail: causePermissions}
	transactions := []event{
		{Kind: kindQuery, Start: 26}, {Kind: kindTransaction, Start: 27, Content: "a"}, {Kind: kindTransaction, Start: 29, Content: "b", Parent: "a"},
	}
	database, shortDatabase := event{Kind: kindDatabase, Rows: "a b"}, event{Kind: kindDatabase, Rows: "a"}
	unflushed := event{Kind: kindUnflushed, Start: 27, Content: "a"}
	bothFilers := event{Kind: kindFault, Detail: faultFiler, Start: 28, End: 40, MayLoseMemory: true}
	logWrite, logCopy := event{Kind: kindLogWrite, Start: 27, Content: "a"}, event{Kind: kindEntry, Path: testCopyName, Rows: "a"}
	setSaves := slices.Concat(buildSet("sets/roads", "d", "b", "c"), []event{
		{Kind: kindSetSave, Path: "sets/roads", Start: 1, Content: "a,b,c"}, {Kind: kindSetSave, Path: "sets/roads", Start: 27, Parent: "a,b,c", Content: "d,b,c"},
	})
	oldSet := event{Kind: kindSetOpen, Path: "sets/roads", Start: 45, Office: "york", Content: "a,b,c"}
	burst := []event{{Kind: kindAssembly, Office: "york"}, {Kind: kindBurst, Path: assemblyDirectory, Start: 9, End: 10, Size: 4}}
	buildPartLeases := func(count int, end time.Duration) (leases []event) {
		for index := range count {
			leases = append(leases, event{Kind: kindLease, Path: getPartPath(index), Start: 10, End: end})
		}
		return leases
	}
	block, blockedChange := event{Kind: kindBlock, Start: 12, Transport: transportMount}, event{Kind: kindBlockable, Start: 30, Transport: transportMount}
	denial := event{Kind: kindBlockable, Start: 30, Transport: transportMount, Error: "EACCES"}
	reverted := []event{
		{Kind: kindOriginal, Start: 20, Path: "reverts/1/a", Content: "original"}, {Kind: kindDamage, Start: 21, Path: "reverts/1/a", Content: "damage"},
		{Kind: kindLastRevert, Start: 90, Path: "reverts/1"},
	}
	restored := event{Kind: kindEntry, Path: "reverts/1/a", Content: "original"}
	quota, noSpace := event{Kind: kindQuotaSet, Start: 1, Path: "documents"}, event{Kind: kindSave, Start: 30, Content: "late", Parent: "first", Error: "ENOSPC"}
	cases := []struct {
		rule, name             string
		common, invalid, valid []event
	}{
		{"P1-durable", "overwritten save", slices.Concat(twoVersions, []event{lateSave, {Kind: kindEntry, Content: "second"}}),
			nil, []event{{Kind: kindEntry, Path: testCopyName, Content: "late"}}},
		{"P1-durable", "save only in a backup", []event{lateSave},
			[]event{{Kind: kindEntry, Path: "documents/plan.bak", Content: "late"}}, []event{{Kind: kindEntry, Content: "late"}}},
		{"P1-durable", "torn copy", []event{lateSave},
			[]event{{Kind: kindEntry, Path: testCopyName, Content: "late", Torn: true}}, []event{{Kind: kindEntry, Content: "late"}}},
		{"P1-durable", "refused removal", []event{{Kind: kindMkdir, Content: "id", Path: "pool/id-1"}, {Kind: kindUnlink, Content: "id"}},
			[]event{{Kind: kindRemove, Content: "id", Error: "EACCES"}}, []event{{Kind: kindRemove, Content: "id"}}},
		{"P2-expiry", "open after the term", []event{cut}, []event{{Kind: kindOpen, Start: 21}}, []event{{Kind: kindOpen, Start: 19}}},
		{"P2-fence", "fence of another office", twoVersions,
			[]event{{Kind: kindVersion, Fence: 3, Label: label{Version: 3}}}, []event{{Kind: kindVersion, Fence: 4, Label: label{Version: 3}}}},
		{"P2-create", "two winners", []event{{Kind: kindSave, Start: 20, Path: "claims/x"}, {Kind: kindSave, Start: 20, Path: "claims/x", Office: "york"}},
			nil, []event{cut}},
		{"P2-P4-exclusion", "healthy holder", openInLeeds, []event{openInYork}, []event{refusal}},
		{"P2-P4-exclusion", "open after a refused creation", []event{
			cut, {Kind: kindOpen, Start: 1, Session: "1", Office: "york"}, {Kind: kindClose, Start: 60, Session: "1", Office: "york"},
			{Kind: kindOpen, Start: 13, Session: "2", User: "bob"},
		}, []event{{Kind: kindSave, Start: 12, Content: "new", Error: "EEXIST"}}, []event{{Kind: kindSave, Start: 12, Content: "new"}}},
		{"P2-P4-exclusion", "early regrant", openInLeeds, []event{openInYork, buildFault(faultCut, 20, 50)}, []event{openInYork, cut}},
		{"P2-P4-exclusion", "lock lost in a failover", slices.Concat(openInLeeds, []event{abort, openInYork}),
			[]event{filerFailure}, []event{buildFault(faultFiler, 19, 20)}},
		{"P2-P4-exclusion", "handle that survived", slices.Concat(openInLeeds, []event{openInYork, buildFault(faultFiler, 10, 29)}), nil, []event{abort}},
		{"P2-P4-exclusion", "close on a resumed primary", slices.Concat(openInLeeds, []event{openInYork}),
			[]event{{Kind: kindFault, Detail: faultFiler, Target: "pause", Start: 10, End: 29}},
			[]event{{Kind: kindFault, Detail: faultFiler, Target: "pause", Start: 10, End: 61}}},
		{"P2-expiry", "reopen of a handle that survived",
			slices.Concat(openInLeeds, []event{buildFault(faultCut, 40, 90), buildFault(faultFiler, 58, 62), {Kind: kindOpen, Start: 70}}),
			nil, []event{abort}},
		{"P2-expiry", "second reopen after a failover",
			slices.Concat(openInLeeds, []event{abort, buildFault(faultCut, 40, 90), buildFault(faultFiler, 58, 62), {Kind: kindOpen, Start: 70}}),
			[]event{{Kind: kindOpen, Start: 64, Session: "2"}, {Kind: kindClose, Start: 65, Session: "2"}}, nil},
		{"P1-durable", "removal that cannot have seen the save", []event{cut, {Kind: kindSave, Start: 30, Content: "late", Path: "pool/id-1"}},
			[]event{{Kind: kindRemove, Start: 40, Content: "id", Office: "york"}}, []event{{Kind: kindRemove, Start: 55, Content: "id", Office: "york"}}},
		{"conflict-cause", "head that its successor has read", []event{
			{Kind: kindSave, Start: 1, Path: testNoHandle, Content: "first", Office: "york"},
			{Kind: kindConflict, Path: testNoHandle, Content: "first", Detail: "unseen-head"},
		}, []event{{Kind: kindSave, Start: 2, Path: testNoHandle, Content: "second", Parent: "first"}},
			[]event{{Kind: kindSave, Start: 2, Path: testNoHandle, Content: "second", Parent: "older"}}},
		{"conflict-cause", "visible copy after a reload", []event{
			{Kind: kindSave, Start: 1, Path: testNoHandle, Content: "older", SharedSize: 1000},
			{Kind: kindSave, Start: 2, Path: testNoHandle, Content: "first", Parent: "older", Office: "york", SharedSize: 100},
			{Kind: kindConflict, Path: testNoHandle, Content: "first", Detail: causeUnseenHead},
		}, []event{{Kind: kindSave, Start: 9, Session: "1", Path: testNoHandle, Content: "second", Parent: "first", SharedSize: 110}},
			[]event{{Kind: kindSave, Start: 9, Session: "1", Path: testNoHandle, Content: "second", Parent: "first", SharedSize: 990}}},
		{"conflict-cause", "listed copy after a read of only that version", []event{
			{Kind: kindSave, Start: 2, Content: "first", Office: "york"},
			{Kind: kindSave, Start: 200, Session: "1", Content: "second", Parent: "first"},
			{Kind: kindConflict, Content: "first", Detail: causeUnseenHead, Listed: true},
		}, []event{{Kind: kindRead, Start: 150, Content: "first"}}, []event{{Kind: kindRead, Start: 150, Content: "older"}}},
		{"save-progress", "failure without a standby", []event{failedSave, buildFault(faultStandby, 28, 40)}, nil, []event{cut}},
		{"refusal", "reader after a failover", []event{filerFailure},
			[]event{{Kind: kindRead, Start: 30, Error: "EACCES"}}, []event{{Kind: kindRead, Start: 30, Error: "ENOTCONN"}}},
		{"P3-write-open", "old version", twoVersions,
			[]event{{Kind: kindOpen, Start: 9, Content: "first"}}, []event{{Kind: kindOpen, Start: 9, Content: "second"}}},
		{"P3-write-open", "branch after the session's end",
			slices.Concat(twoVersions, openInLeeds, []event{cut}),
			[]event{{Kind: kindOpen, Start: 63, Content: "first", Label: label{Known: true, Branch: true}}},
			[]event{{Kind: kindOpen, Start: 61, Content: "first", Label: label{Known: true, Branch: true}}}},
		{"P3-stale-label", "no label", twoVersions,
			[]event{{Kind: kindRead, Start: 15, Content: "first", Label: label{Known: true}}},
			[]event{{Kind: kindRead, Start: 15, Content: "first", Label: label{Known: true, Stale: true}}}},
		{"P3-version-label", "wrong number", twoVersions,
			[]event{{Kind: kindRead, Size: 1, Label: label{Known: true, Version: 2}}},
			[]event{{Kind: kindRead, Size: 1, Label: label{Known: true, Version: 1}}}},
		{"P4-idle-lease", "early regrant", []event{cut, {Kind: kindOpen, Start: 11, Label: label{Known: true}}},
			[]event{{Kind: kindOpen, Start: 20, Office: "york"}}, []event{openInYork}},
		{"P5-copy", "no copy", []event{cut, lateSave}, nil, []event{conflict}},
		{"P5-copy", "wrong name", nil, []event{{Kind: kindConflict, User: "bob", Target: testCopyName}}, []event{conflict}},
		{"conflict-cause", "short cut", []event{lateSave, conflict}, []event{buildFault(faultCut, 29, 31)}, []event{cut}},
		{"integrity", "partial write of another office", []event{torn},
			[]event{{Kind: kindSave, Start: 30, Path: testInPlace, Content: "x", Office: "york"}},
			[]event{{Kind: kindSave, Start: 30, Path: testInPlace, Content: "x"}}},
		{"integrity", "foreign content", twoVersions, []event{{Kind: kindRead, Content: "other"}}, []event{{Kind: kindRead, Content: "first"}}},
		{"presence", "no interrupted save", []event{missing, removal}, []event{lateSave}, []event{failedSave}},
		{"presence", "save that failed before its renames", []event{missing, failedSave}, nil, []event{removal}},
		{"presence", "save whose first rename was refused", []event{missing, failedSave},
			[]event{{Kind: kindVacate, Start: 30, Content: "first", Error: "EACCES"}}, []event{{Kind: kindVacate, Start: 30, Content: "first", Error: "ENOTCONN"}}},
		{"namespace", "undone removal", []event{{Kind: kindRemove, Content: "id"}}, []event{{Kind: kindEntry, Path: "pool/id-1"}}, nil},
		{"namespace", "undone move", []event{{Kind: kindRename, Content: "id", Path: "pool/id-1"}},
			[]event{{Kind: kindEntry, Path: "pool/id-1"}}, []event{{Kind: kindEntry, Path: "pool/id-2"}}},
		{"convergence", "different content", slices.Concat(twoVersions, []event{{Kind: kindEntry, Content: "second"}}),
			[]event{{Kind: kindEntry, Content: "first", Office: "york"}}, []event{{Kind: kindEntry, Content: "second", Office: "york"}}},
		{"convergence", "failed probe", slices.Concat(twoVersions, []event{{Kind: kindEntry}, {Kind: kindEntry, Office: "york"}}),
			[]event{{Kind: kindProbe, Error: "EACCES"}}, []event{{Kind: kindProbe}}},
		{"save-progress", "failure during a cut", []event{failedSave}, []event{cut}, []event{filerFailure}},
		{"refusal", "reader beside a save in another office", []event{{Kind: kindRead, Transport: transportSMB, Error: "EACCES"}},
			[]event{{Kind: kindSave, Transport: transportSMB, Office: "york"}}, []event{{Kind: kindSave, Transport: transportSMB}}},
		{"refusal", "closed file beside a slow save",
			[]event{refusal, {Kind: kindOpen, Start: 1, Session: "1"}, {Kind: kindSave, Start: 19, End: 31, Path: testNoHandle}},
			[]event{{Kind: kindClose, Start: 25, Session: "1"}}, []event{{Kind: kindClose, Start: 27, Session: "1"}}},
		{"refusal", "fault in an office that has given up the lease", []event{refusal, cut, {Kind: kindOpen, Start: 3, Session: "1", Label: label{Known: true}}},
			[]event{{Kind: kindOpen, Start: 5, Session: "2", Office: "bath", Label: label{Known: true}}},
			[]event{{Kind: kindOpen, Start: 1, Session: "2", Office: "bath", Label: label{Known: true}}}},
		{"refusal", "directory lease of a cut-off office", []event{refusal, cut},
			[]event{{Kind: kindLease, Start: 1, End: 9, Path: "documents"}}, []event{{Kind: kindLease, Start: 1, End: 51, Path: "documents"}}},
		{"P3-write-open", "reopen that is labeled only stale", slices.Concat(twoVersions, openInLeeds, []event{buildFault(faultCut, 10, 70)}),
			[]event{{Kind: kindOpen, Start: 61, Session: "2", Content: "first", Label: label{Known: true, Stale: true}}},
			[]event{{Kind: kindOpen, Start: 61, Session: "2", Content: "first", Label: label{Known: true, Branch: true}}}},
		{"P3-write-open", "branch of another application while connected",
			slices.Concat(twoVersions, openInLeeds, []event{{Kind: kindOpen, Start: 61, Session: "2", Content: "first", Label: label{Known: true, Branch: true}}}),
			[]event{cut}, []event{buildFault(faultCut, 10, 70)}},
		{"P1-durable", "unreadable listed copy", []event{lateSave},
			[]event{{Kind: kindConflict, Listed: true, Error: "ENOENT"}}, []event{{Kind: kindConflict, Listed: true, Content: "late"}}},
		{"P1-durable", "torn head", []event{lateSave, {Kind: kindWrite, Start: 31, Content: "next", Parent: "late"}},
			[]event{{Kind: kindEntry, Content: "next", Torn: true}}, []event{{Kind: kindEntry, Content: "next"}}},
		{"integrity", "failed save in place", []event{{Kind: kindSave, Start: 20, Path: testInPlace, Content: "x", Parent: "first", Error: "EROFS"}}, []event{torn}, nil},
		{"visibility", "stale save", slices.Concat(twoVersions, []event{lateSave, {Kind: kindConflict, Listed: true, Content: "second"}}),
			nil, []event{{Kind: kindRead, Start: 20, Content: "second"}}},
		{"visibility", "successor that a later save has superseded", []event{
			twoVersions[0], twoVersions[1], {Kind: kindConflict, Listed: true, Content: "first"}, {Kind: kindSave, Start: 3, Content: "second", Parent: "first", Size: 2},
			{Kind: kindVersion, Start: 4, End: 5, Size: 3, Label: label{Version: 2}},
		}, []event{{Kind: kindSave, Start: 4, Content: "third", Parent: "older", Size: 3}}, []event{{Kind: kindSave, Start: 4, Content: "third", Parent: "second", Size: 3}}},
		{"integrity", "write that a resumed filer still has open", []event{torn, {Kind: kindSave, Start: 20, Path: testInPlace, Content: "x", Parent: "first", Error: "ENOTCONN"}},
			[]event{{Kind: kindFault, Detail: faultFiler, Target: "kill", Start: 19, End: 31}}, []event{{Kind: kindFault, Detail: faultFiler, Target: "pause", Start: 19, End: 31}}},
		{"conflict-cause", "open that a failover has interrupted", []event{
			buildFault(faultFiler, 1, 20), {Kind: kindSave, Start: 40, Content: "first", Office: "york"}, {Kind: kindConflict, Content: "first", Detail: causeUnseenHead},
			{Kind: kindSave, Start: 60, Session: "2", Content: "second", Parent: "first"},
		}, []event{{Kind: kindOpen, Start: 2, Session: "1", Error: "EACCES"}}, []event{{Kind: kindOpen, Start: 2, Session: "1", Error: "ENOTCONN"}}},
		{"failed-save", "refused save", []event{{Kind: kindVersion, Start: 2, Path: testInPlace, Size: 1}},
			[]event{{Kind: kindSave, Start: 1, Path: testInPlace, Content: "x", Size: 1, Error: "EROFS"}},
			[]event{{Kind: kindSave, Start: 1, Path: testInPlace, Content: "x", Size: 1, Error: "ENOTCONN"}}},
		{"conflict-cause", "recovery copy", []event{{Kind: kindConflict, Content: "late", Detail: causeRecovery}}, []event{lateSave}, []event{failedSave}},
		{"conflict-cause", "visible copy long after a standby's fault", []event{
			buildFault(faultStandby, 1, 2),
			{Kind: kindSave, Start: 20, Path: testNoHandle, Content: "first", Office: "york"},
			{Kind: kindSave, Start: 30, Session: "1", Path: testNoHandle, Content: "second", Parent: "first"},
		}, []event{{Kind: kindConflict, Path: testNoHandle, Content: "first", Detail: causeUnseenHead}},
			[]event{{Kind: kindConflict, Path: testNoHandle, Content: "first", Detail: causeUnseenHead, Listed: true}}},
		{"file-set", "mixed members", setBranches, []event{{Kind: kindSetOpen, Content: "d,b,e"}}, []event{{Kind: kindSetOpen, Content: "d,b,c"}}},
		{"file-set", "copy without a member", setBranches, buildSet("sets/copy2", "d", "b"), buildSet("sets/copy2", "d", "b", "c")},
		{"file-set", "lost save", slices.Concat(setBranches, []event{{Kind: kindSetSave, Parent: "d,b,c", Content: "d,f,c"}}), nil, buildSet("sets/copy2", "d", "f", "c")},
		{"file-set", "half of a save", slices.Concat(setBranches, buildSet("sets/copy2", "d", "f", "g"), []event{{Kind: kindSetOpen, Content: "d,f,c"}}),
			[]event{{Kind: kindSetSave, Parent: "d,b,c", Content: "d,f,g"}}, []event{{Kind: kindSetSave, Parent: "d,b,c", Content: "d,f,g", Error: "EROFS"}}},
		{"refusal", "interrupted save", []event{failedSave, filerFailure},
			[]event{{Kind: kindOpen, Start: 60, Office: "york", Error: "EACCES"}}, []event{{Kind: kindOpen, Start: 55, Office: "york", Error: "EACCES"}}},
		{"presence", "interrupted save and a later commit",
			slices.Concat(twoVersions, []event{{Kind: kindSave, Start: 2, Content: "x", Parent: "first", Error: "EROFS"}, removal, buildFault(faultFiler, 2, 20)}),
			[]event{{Kind: kindOpen, Start: 30, User: "bob", Error: "ENOENT"}}, []event{{Kind: kindOpen, Start: 30, Error: "ENOENT"}}},
		{"refusal", "discarded save", []event{{Kind: kindOpen, Start: 30, Path: testInPlace, Error: "EIO"}},
			[]event{{Kind: kindSave, Path: testInPlace}, buildFault(faultFiler, 1, 2)},
			[]event{{Kind: kindSave, Path: testInPlace, Error: "ENOTCONN"}, buildFault(faultFiler, 1, 2)}},
		{"refusal", "failed save on a healthy pair",
			[]event{{Kind: kindSave, Path: testInPlace, Error: "EACCES"}, {Kind: kindOpen, Start: 30, Path: testInPlace, Error: "EIO"}},
			nil, []event{buildFault(faultFiler, 1, 2)}},
		{"refusal", "read error after a failover", []event{filerFailure},
			[]event{{Kind: kindRead, Start: 30, Error: "EIO"}}, []event{{Kind: kindRead, Start: 30, Error: "ECONNABORTED"}}},
		{"refusal", "refusal before a cut", []event{cut},
			[]event{{Kind: kindOpen, Start: 8, Error: "EACCES"}}, []event{{Kind: kindOpen, Start: 8, End: 11, Error: "EACCES"}}},
		{"refusal", "file that is open in the same office", openInLeeds, []event{{Kind: kindOpen, Start: 30, Error: "EACCES"}}, []event{refusal}},
		{"P1-durable", "version that a failed save renamed", []event{twoVersions[0], failedSave, missing},
			nil, []event{{Kind: kindConflict, Listed: true, Content: "first"}}},
		{"P1-durable", "save after a colleague's removal", []event{{Kind: kindSave, Start: 30, Content: "late", Path: "pool/id-1", Transport: transportMount}},
			[]event{{Kind: kindRemove, Start: 20, Content: "id", Transport: transportSMB}}, []event{{Kind: kindRemove, Start: 20, Content: "id", Transport: transportMount}}},
		{"P1-durable", "save long after a killed client's removal", []event{{Kind: kindSave, Start: 30, Content: "late", Path: "pool/id-1"}},
			[]event{{Kind: kindUnlink, Start: 1, Content: "id", Office: "york"}}, []event{{Kind: kindUnlink, Start: 29, Content: "id", Office: "york"}}},
		{"P5-copy", "torn copy", []event{lateSave},
			[]event{{Kind: kindConflict, User: "alice", Target: testCopyName, Content: "late", Torn: true}}, []event{conflict}},
		{"conflict-cause", "listed copy after another office's refused open", listedCopy,
			[]event{{Kind: kindOpen, Start: 200, Office: "york", Error: "EACCES"}}, []event{{Kind: kindOpen, Start: 200, Office: "york"}}},
		{"conflict-cause", "listed copy long after a failed save", listedCopy,
			[]event{{Kind: kindSave, Start: 2, Path: testNoHandle, Error: "EIO"}}, []event{{Kind: kindSave, Start: 190, Path: testNoHandle, Error: "EIO"}}},
		{"refusal", "save without a handle", []event{{Kind: kindSave, Start: 30, Path: testNoHandle, Parent: "first", Error: statusNetworkBusy}},
			[]event{{Kind: kindVersion, Start: 20, End: 29, Path: testNoHandle, Office: "york"}},
			[]event{{Kind: kindVersion, Start: 20, End: 33, Path: testNoHandle, Office: "york"}}},
		{"refusal", "free file", []event{refusal}, nil, openInLeeds},
		{"final-call", "rename undone by a failover", []event{{Kind: kindVacate, Start: 27, Content: "first"}, failover},
			[]event{{Kind: kindOpen, Start: 70, Content: "first"}}, []event{{Kind: kindOpen, Start: 70, Error: "ENOENT"}}},
		{"final-call", "rename under an expired lease", []event{{Kind: kindVacate, Start: 27, Content: "first"}, {Kind: kindEntry, Start: 70, Content: "first"}},
			nil, []event{cut}},
		{"final-call", "rename on a branch after the outage", []event{
			cut, {Kind: kindVacate, Start: 60, Session: "1", Content: "first"}, {Kind: kindOpen, Start: 70, Session: "2", Office: "york", Content: "first"},
		}, []event{{Kind: kindOpen, Start: 58, Session: "1"}}, []event{{Kind: kindOpen, Start: 9, Session: "1"}}},
		{"namespace", "removal undone by a failover", []event{
			{Kind: kindSave, Content: "id", Path: "pool/id-1"}, {Kind: kindRemove, Start: 27, Content: "id"}, {Kind: kindEntry, Path: "pool/id-1"},
		}, []event{failover}, []event{cut}},
		{"mode", "mode of the replaced file", []event{{Kind: kindSave, Content: "first", Mode: 0o777}},
			[]event{{Kind: kindEntry, Content: "first", Mode: 0o666}}, []event{{Kind: kindEntry, Content: "first", Mode: 0o777}}},
		{"permissions", "lost change", modeChanges, []event{oldMode}, []event{newMode}},
		{"permissions", "unlisted rejection", slices.Concat(modeChanges, []event{cut, oldMode}), nil, []event{rejection}},
		{"permissions", "rejection after a failover", slices.Concat(modeChanges, []event{rejection, oldMode}), []event{failover}, []event{cut}},
		{"permissions", "stale change overrides a later one", slices.Concat(modeChanges, []event{cut, rejection, {Kind: kindPermit, Start: 40, Office: "york", Content: "0640"}}),
			[]event{newMode}, []event{{Kind: kindPermissions, Start: 70, Content: "0640"}}},
		{"permissions", "refused change", []event{newMode},
			[]event{{Kind: kindPermit, Content: "0600", Error: "EHOSTUNREACH"}}, []event{{Kind: kindPermit, Content: "0600", Error: "ETIMEDOUT"}}},
		{"database", "lost transaction", append(slices.Clone(transactions), cut), []event{shortDatabase}, []event{database}},
		{"database", "missing row", transactions, []event{{Kind: kindDatabase, Rows: "b a"}}, []event{database}},
		{"database", "corrupt copy", slices.Concat(transactions, []event{database}), []event{{Kind: kindDatabase, Path: testCopyName, Error: "OTHER"}}, nil},
		{"database", "corrupt query", nil, []event{{Kind: kindQuery, Error: errorCorrupt}}, []event{{Kind: kindQuery, Error: "SQLITE_BUSY"}}},
		{"database", "diverted transaction", slices.Concat(transactions, []event{shortDatabase, {Kind: kindDatabase, Path: testCopyName, Rows: "a b"}}),
			[]event{failover}, []event{cut}},
		{"database-access", "refusal", []event{{Kind: kindQuery, Start: 70, Session: "1", Error: "SQLITE_IOERR"}},
			[]event{{Kind: kindQuery, Start: 70, Session: "2"}}, []event{{Kind: kindQuery, Start: 70, Session: "2", Office: "york"}}},
		{"database-access", "visible copy", []event{{Kind: kindConflict, Start: 30, Path: getDatabasePath(0)}}, nil, []event{cut}},
		{"database-read", "outdated query", slices.Concat(transactions, []event{database}),
			[]event{{Kind: kindQuery, Start: 30, Office: "york", Content: "a"}}, []event{{Kind: kindQuery, Start: 30, Office: "york", Content: "b"}}},
		{"P1-durable", "backup of an interrupted save", []event{twoVersions[0], {Kind: kindEntry, Start: 70, Path: "documents/plan.bak", Content: "first"}},
			[]event{failedSave}, []event{failedSave, removal}},
		{"P2-P4-exclusion", "name that two offices create in an outage", slices.Concat(openInLeeds, []event{
			buildFault(faultCut, 0, 3), {Kind: kindOpen, Start: 2, Office: "york"},
		}), nil, []event{{Kind: kindSave, Start: 1, Content: "new"}}},
		{"P3-write-open", "name that two offices create in an outage", slices.Concat(twoVersions, []event{cut, {Kind: kindOpen, Start: 15, Content: "new"}}),
			[]event{{Kind: kindSave, Start: 1, Content: "new"}}, []event{{Kind: kindSave, Start: 14, Content: "new"}}},
		{"refusal", "lease that a commit has taken back", []event{
			refusal, cut, {Kind: kindOpen, Start: 3, Session: "1", Label: label{Known: true}}, {Kind: kindOpen, Start: 5, Session: "2", Office: "bath", Label: label{Known: true}},
		}, []event{{Kind: kindLease, Start: 3, End: 5}}, []event{{Kind: kindLease, Start: 9, End: 51}}},
		{"refusal", "write protection by a connected holder", slices.Concat(openInLeeds, []event{{Kind: kindOpen, Start: 30, Office: "york", Error: "EROFS"}}),
			nil, []event{cut}},
		{"save-progress", "write protection after the link has returned", []event{
			cut, {Kind: kindOpen, Start: 1, Session: "1", Path: testTruncate}, {Kind: kindVersion, Start: 30, Path: testTruncate, Office: "york"},
		}, []event{{Kind: kindSave, Start: 70, Session: "1", Path: testTruncate, Content: "late", Parent: "first", Error: "EROFS"}},
			[]event{{Kind: kindSave, Start: 70, Session: "1", Path: testTruncate, Content: "late", Parent: "first", Error: "EACCES"}}},
		{"integrity", "partial write that the new primary serves", []event{torn, {Kind: kindSave, Start: 20, Path: testInPlace, Content: "x", Parent: "first", Error: "ENOTCONN"}},
			[]event{{Kind: kindFault, Detail: faultFiler, Target: "pause", Start: 19, End: 39}}, []event{{Kind: kindFault, Detail: faultFiler, Target: "pause", Start: 19, End: 31}}},
		{"refusal", "write protection", []event{{Kind: kindOpen, Start: 30, Error: "EROFS"}},
			[]event{{Kind: kindFault, Detail: faultFiler, Target: "kill", Start: 8, End: 12}}, []event{cut}},
		{"save-progress", "second handle on an outdated branch", []event{
			cut, {Kind: kindOpen, Start: 1, Session: "1", Path: testTruncate}, {Kind: kindVersion, Start: 30, Path: testTruncate, Office: "york"},
		}, []event{{Kind: kindSave, Start: 40, Session: "1", Path: testTruncate, Content: "late", Parent: "first", Error: "EACCES"}},
			[]event{{Kind: kindSave, Start: 52, Session: "1", Path: testTruncate, Content: "late", Parent: "first", Error: "EACCES"}}},
		{"conflict-cause", "older version that another SMB connection has open", []event{
			{Kind: kindSave, Start: 1, Content: "older"}, {Kind: kindSave, Start: 2, Content: "first", Office: "york"}, {Kind: kindConflict, Content: "first", Detail: causeUnseenHead},
		}, []event{
			{Kind: kindSave, Start: 9, Session: "1", Transport: transportSMB, Content: "second", Parent: "first"},
			{Kind: kindRead, Start: 1, End: 10, Transport: transportSMB, Content: "older"},
		}, []event{
			{Kind: kindSave, Start: 9, Session: "1", Transport: transportMount, Content: "second", Parent: "first"},
			{Kind: kindRead, Start: 1, End: 10, Transport: transportMount, Content: "older"},
		}},
		{"permissions", "rejection of another office's change", slices.Concat(modeChanges, []event{cut, oldMode}),
			[]event{{Kind: kindConflict, Start: 27, Office: "york", Detail: causePermissions}}, []event{rejection}},
		{"permissions", "copy of a much later save", slices.Concat(modeChanges, []event{cut, oldMode}),
			[]event{{Kind: kindConflict, Start: 200}}, []event{{Kind: kindConflict, Start: 40}}},
		{"permissions", "pending change before the term's end", slices.Concat(modeChanges, []event{buildFault(faultCut, 28, 50)}),
			[]event{{Kind: kindPermissions, Start: 30, Office: "york", Content: "0644"}}, []event{{Kind: kindPermissions, Start: 45, Office: "york", Content: "0644"}}},
		{"database-read", "transaction of an outage that has long ended", slices.Concat(transactions, []event{database, cut}),
			[]event{{Kind: kindQuery, Start: 90, Office: "york", Content: "a"}}, []event{{Kind: kindQuery, Start: 45, Office: "york", Content: "a"}}},
		{"database-access", "visible copy after a failover", []event{{Kind: kindConflict, Start: 30, Path: getDatabasePath(0)}}, []event{failover}, []event{cut}},
		{"database-access", "commit that waited for the object store", []event{{Kind: kindConflict, Start: 1, Path: getDatabasePath(0)}, cut},
			nil, []event{buildFault(faultStore, 1, 9)}},
		{"coverage", "only refusals", []event{{Kind: kindPermit, Transport: transportSMB, Error: "EPERM"}},
			[]event{{Kind: kindPermit, Transport: transportMount}}, []event{{Kind: kindPermit, Transport: transportSMB}}},
		{"unflushed-write", "loss in a failover", []event{unflushed, failover}, nil, []event{{Kind: kindConflict, Target: testCopyName, Rows: "b a"}}},
		{"unflushed-write", "loss long before both filers fail", []event{bothFilers}, []event{{Kind: kindUnflushed, Start: 25, Content: "a"}}, []event{unflushed}},
		{"unflushed-write", "repeated write", nil, []event{{Kind: kindEntry, Rows: "a b a"}}, []event{{Kind: kindEntry, Rows: "a b"}}},
		{"model-log", "lost write", []event{logWrite, cut}, nil, []event{logCopy}},
		{"model-log", "write under a valid lease in a copy", []event{logWrite, logCopy}, nil, []event{{Kind: kindEntry, Rows: "a"}}},
		{"file-set-open", "outdated set", append(setSaves, oldSet), nil, []event{cut}},
		{"leases-ahead", "lease that stays", burst, buildPartLeases(9, 20), buildPartLeases(9, 13)},
		{"leases-ahead", "lease that outlasts an outage", append(burst, cut), buildPartLeases(9, 70), buildPartLeases(9, 52)},
		{"leases-ahead", "too many leases", burst, buildPartLeases(517, 13), buildPartLeases(516, 13)},
		{"refusal", "lease ahead", []event{refusal, cut, {Kind: kindLease, Start: 3, End: 51}},
			[]event{{Kind: kindBurst, Path: "documents", Start: 3}}, []event{{Kind: kindBurst, Path: "documents", Start: 8}}},
		{"user-block", "change of a blocked user", []event{block}, []event{blockedChange}, []event{denial}},
		{"user-block", "block that an outage has ended", []event{block, blockedChange}, []event{buildFault(faultCut, 20, 50)}, []event{cut}},
		{"user-block", "denial after the block", []event{block, denial}, []event{{Kind: kindUnblock, Start: 20, Transport: transportMount}}, nil},
		{"revert", "missing original", reverted, nil, []event{restored}},
		{"revert", "original in a copy", append(reverted, event{Kind: kindEntry, Path: "reverts/1/a (conflict, leeds)", Content: "original"}), nil, []event{cut}},
		{"revert", "remaining file", append(reverted, restored), []event{{Kind: kindEntry, Path: "reverts/1/b", Content: "damage"}}, nil},
		{"quota", "refusal without a quota", []event{noSpace}, []event{quota, {Kind: kindQuotaRemove, Start: 5, Path: "documents"}}, []event{quota}},
		{"quota", "refusal in an outage", []event{quota, noSpace}, []event{cut}, nil},
		{"quota", "save beyond the limit", []event{quota, lateSave}, nil, []event{cut}},
		{"integrity", "empty document", slices.Concat(twoVersions, []event{{Kind: kindRead, Start: 30, Torn: true}}),
			[]event{{Kind: kindSave, Start: 2, Content: "new", Error: "EROFS"}}, []event{{Kind: kindSave, Start: 9, Content: "new", Error: "EROFS"}}},
		{"P3-write-open", "save that was superseded before its commit", slices.Concat(twoVersions, []event{
			{Kind: kindOpen, Start: 9, Content: "own"}, {Kind: kindSave, Start: 10, Content: "next", Parent: "own", Size: 3},
			{Kind: kindVersion, Start: 10, End: 11, Size: 3, Label: label{Version: 3}},
		}), []event{{Kind: kindSave, Start: 2, Content: "own", Parent: "first"}}, []event{{Kind: kindSave, Start: 8, Content: "own", Parent: "first"}}},
		{"database", "commit that later transactions have held back", slices.Concat(transactions, []event{
			shortDatabase, {Kind: kindDatabase, Path: testCopyName, Rows: "a b"}, buildFault(faultCut, 45, 70),
		}), []event{{Kind: kindTransaction, Start: 35, End: 44, Error: "SQLITE_BUSY"}}, []event{{Kind: kindTransaction, Start: 30, End: 44, Error: "SQLITE_BUSY"}}},
		{"database", "malformed log", []event{filerFailure}, buildMalformedQuery("wal1.db", 29), buildMalformedQuery("wal1.db", 31)},
		{"database", "malformed database without a log", []event{filerFailure}, buildMalformedQuery("delete0.db", 31), buildMalformedQuery("wal1.db", 31)},
		{"database", "transaction that is only in the corrupt copy of a refused write", slices.Concat(transactions, []event{
			quota, cut, {Kind: kindConflict, Start: 30, Target: testCopyName, Detail: causeRecovery}, {Kind: kindDatabase, Path: testCopyName, Content: inconsistentHead, Rows: "a b"},
		}), []event{shortDatabase}, []event{database}},
		{"database-access", "error under a quota", []event{quota},
			[]event{{Kind: kindTransaction, Start: 30, Error: "SQLITE_BUSY"}}, []event{{Kind: kindTransaction, Start: 30, Error: "SQLITE_IOERR"}}},
		{"integrity", "empty document after a later commit", slices.Concat(twoVersions, []event{{Kind: kindSave, Start: 2, Content: "new", Error: "EROFS"}}),
			[]event{{Kind: kindOpen, Start: 6, Torn: true}}, []event{{Kind: kindRead, Start: 6, Torn: true}}},
		{"refusal", "offline marker that no rule reports", []event{{Kind: kindOpen, Start: 30, Error: "EROFS"}, {Kind: kindMarker, Start: 31}},
			[]event{buildFault(faultHubNode, 28, 40)}, nil},
		{"namespace", "former name that is used after the rename's commit", []event{
			cut, {Kind: kindRename, Start: 20, Content: "id", Path: "pool/id-1"}, {Kind: kindEntry, Path: "pool/id-1"},
		}, []event{{Kind: kindMkdir, Start: 70, Office: "york", Path: "pool/id-1/other-1"}}, []event{{Kind: kindMkdir, Start: 9, Office: "york", Path: "pool/id-1/other-1"}}},
		{"P2-fence", "rejected save in the history", slices.Concat(twoVersions, []event{
			{Kind: kindSave, Start: 30, Content: "late", Size: 3}, {Kind: kindVersion, Start: 30, Size: 3, Fence: 2, Label: label{Version: 3}},
			{Kind: kindConflict, Content: "late", Target: testCopyName, Detail: causeLeaseLost},
		}), nil, []event{{Kind: kindEntry, Path: testCopyName}}},
		{"refusal", "outage that was not injected", []event{{Kind: kindOpen, Start: 30, Error: "EROFS"}},
			[]event{{Kind: kindMarker, Start: 31, Error: "ENOENT"}}, []event{{Kind: kindMarker, Start: 31}}},
		{"save-progress", "stalled save of a closed document", []event{{Kind: kindSave, Start: 30, End: 35, Path: "documents/plan.ods", Parent: "first", Error: "EACCES"}},
			[]event{{Kind: kindLease, Start: 31, Path: "documents/plan.ods", Office: "york"}}, []event{{Kind: kindLease, Start: 32, Path: "documents/plan.ods", Office: "york"}}},
		{"namespace", "directory that was used under its former name", []event{
			{Kind: kindRename, Start: 20, Content: "id", Path: "pool/id-1"}, {Kind: kindEntry, Path: "pool/id-1"}, {Kind: kindMkdir, Start: 25, Office: "york", Path: "pool/id-1/other-1"},
		}, nil, []event{cut}},
		{"file-set", "copy of one member of a model", []event{
			{Kind: kindConflict, Start: 30, Path: modelPrefix + ".rvt", Target: modelPrefix + " (conflict).rvt"}, {Kind: kindEntry, Path: modelPrefix + " (conflict).rvt", Content: "a"},
		}, []event{cut}, []event{filerFailure}},
		{"integrity", "refused save whose file is still open", []event{
			torn, {Kind: kindOpen, Start: 1, Session: "1", Path: testInPlace}, {Kind: kindSave, Start: 20, Session: "1", Path: testInPlace, Content: "x", Parent: "first", Error: "ENOSPC"},
		}, []event{{Kind: kindClose, Start: 25, Session: "1", Path: testInPlace}}, []event{{Kind: kindClose, Start: 31, Session: "1", Path: testInPlace}}},
		{"offline-marker", "absent", []event{{Kind: kindMarker, Start: 30, Error: "ENOENT"}}, []event{cut}, nil},
		{"offline-marker", "present", []event{{Kind: kindMarker, Start: 30}}, nil, []event{cut}},
	}
	testedRules := map[string]bool{}
	for _, testCase := range cases {
		testedRules[testCase.rule] = true
		t.Run(testCase.rule+"/"+testCase.name, func(t *testing.T) {
			var invalid, valid verdict
			rules[testCase.rule](buildChecker(slices.Concat(testCase.common, testCase.invalid)), &invalid)
			rules[testCase.rule](buildChecker(slices.Concat(testCase.common, testCase.valid)), &valid)
			require.Len(t, invalid.findings, 1)
			require.Empty(t, valid.findings)
		})
	}
	require.Len(t, testedRules, len(rules))
}

func TestEmptyRecordFails(t *testing.T) {
	require.Error(t, writeReport(io.Discard, buildChecker(nil)))
}

func TestIdentifyContentDetectsPartialWrites(t *testing.T) {
	id := generateID()
	data, _ := generateContent(id, testDrawing, minimumSize)
	other, _ := generateContent(generateID(), testDrawing, minimumSize)
	var e event
	e.identifyContent(data)
	require.Equal(t, event{Content: id, Size: len(data)}, e)
	for _, partial := range [][]byte{nil, data[:len(data)-1], slices.Concat(data[:4096], other[4096:])} {
		e.identifyContent(partial)
		require.True(t, e.Torn)
	}
}

func TestListSegmentsSkipsPartialWrites(t *testing.T) {
	generateSegment := func(id string) []byte {
		data, _ := generateContent(id, id, getSegmentSize(id))
		return data
	}
	first, partial, last := "i000000000000016", "i00000000000002a", "i000000000000030"
	data := slices.Concat(make([]byte, 512), generateSegment(first), generateSegment(partial)[:4096], generateSegment(last))
	require.Equal(t, first+" "+last, listSegments(data))
}
