package namepattern

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/profile"
)

func TestListCompanions(t *testing.T) {
	table := NewDefaultPatterns()
	for document, expected := range map[string][]string{
		"plan.v2.dwg":    {"plan.v2.dwl", "plan.v2.dwl2", "plan.v2.bak"},
		"costs.xlsx":     {"~$costs.xlsx", ".~lock.costs.xlsx#"},
		"letter.docx":    {"~$letter.docx", ".~lock.letter.docx#"},
		"letters.docx":   {"~$etters.docx", ".~lock.letters.docx#"},
		"änderungen.doc": {"~$derungen.doc", ".~lock.änderungen.doc#"},
		"{stem}.sldprt":  {"~${stem}.sldprt"},
		"~$costs.xlsx":   nil,
		"notes.txt":      nil,
		// The companions of this name would exceed the length limit.
		strings.Repeat("a", 250) + ".xlsx": nil,
	} {
		require.ElementsMatch(t, expected, table.ListLikelyCompanions(document), document)
	}
	require.Equal(t, []string{".~lock.notes.txt#"}, table.ListCompanions("notes.txt"))
}

func TestClassifyNames(t *testing.T) {
	table := NewDefaultPatterns()
	for name, expected := range map[string]bool{"plan.dwl2": true, "~$a.xlsx": true, ".~lock.a.ods#": true, "plan.bak": false, ".dwl": false} {
		require.Equal(t, expected, table.IsOwnerFile(name), name)
	}
	for name, expected := range map[string]bool{"sav1a2b.tmp": true, "0a1b2c3d": true, "0a1b2c3": false, "0a1b2c3g": false, "tmp": false} {
		require.Equal(t, expected, table.IsTemporary(name), name)
	}
	for name, expected := range map[string]bool{"part1.new": true, "part1~": true, "part10": false, "part1": false, "part": false} {
		require.Equal(t, expected, table.IsBackup(name, "part1"), name)
	}
}

func TestValidateNamesTheBadValue(t *testing.T) {
	require.ErrorContains(t, (&Override{Temporary: []string{"[a-"}}).Validate(), `"[a-"`)
	for _, template := range []string{"{name}", "lock", "{nom}.lck", "../{name}"} {
		require.ErrorContains(t, (&Override{Rules: []OverrideRule{{Owners: []string{template}}}}).Validate(), template)
	}
}

func TestPossibleBackupsAreNoCompanions(t *testing.T) {
	table := NewDefaultPatterns()
	for name, document := range map[string]string{
		"tower.0012.rvt": "tower.rvt", "barn.skb": "barn.skp", "backup (2) of [a]*.sldprt": "[a]*.sldprt", "notes.bak": "notes.txt",
	} {
		require.True(t, table.IsBackup(name, document), name)
		require.False(t, table.IsBackup(name, "a"+document), name)
		require.NotContains(t, table.ListCompanions(document), name)
	}
	require.False(t, table.IsBackup("barn.skb", "barn.dwg"))
	require.False(t, table.IsBackup("notes.bak", "notes.bak"))
}

func readProfiles(t *testing.T, text string) []*profile.Profile {
	added, err := profile.Read("added.toml", strings.NewReader(text))
	require.NoError(t, err)
	return append(profile.ListBuiltIn(), added)
}

func TestOverrideReplacesOnlyTheBuiltInTemporaryNamesAndCompanions(t *testing.T) {
	override := &Override{Temporary: []string{"*.PART"}, Rules: []OverrideRule{{Extensions: []string{".DWG"}, Owners: []string{"{stem}.own"}}}}
	table := NewPatterns(readProfiles(t, "temporary = ['*.new']"), override)
	for name, expected := range map[string]bool{"a.part": true, "a.new": true, "a.tmp": false} {
		require.Equal(t, expected, table.IsTemporary(name), name)
	}
	require.Equal(t, []string{"plan.own"}, table.ListCompanions("plan.dwg"))
	require.Empty(t, table.ListCompanions("costs.xlsx"))
	require.True(t, table.IsLockFile("book.idlk"))
	require.True(t, table.IsBackup("plan.bak", "plan.dwg"))
	require.True(t, table.IsClosingOwner(".~lock.costs.ods#"))
}

func TestTimeoutsComeFromTheMostSpecificProfile(t *testing.T) {
	table := NewPatterns(readProfiles(t, "timeouts = {hand_off = '20ms', backup = '9s'}\n[[documents]]\nextensions = ['.3dm']"), nil)
	defaults := Timeouts{HandOff: 100 * time.Millisecond, PendingSave: 15 * time.Second, Backup: 5 * time.Second}
	require.Equal(t, defaults, table.GetTimeouts("costs.ods", false))
	require.Equal(t, Timeouts{20 * time.Millisecond, 15 * time.Second, 0, 9 * time.Second}, table.GetTimeouts("hull.3dm", false))
	require.Equal(t, Timeouts{time.Second, 15 * time.Second, 30 * time.Second, 9 * time.Second}, table.GetTimeouts("hull.3dm", true))
}
