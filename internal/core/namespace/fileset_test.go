package namespace

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
)

func TestSplitSetName(t *testing.T) {
	for name, expectedStem := range map[string]string{
		"Roads.shp": "Roads", "roads.gpkg-wal": "roads", "site.v2.dbf": "site.v2", "History-journal": "History",
		"db-WAL": "db", "-wal": "-wal", ".profile": ".profile", "v1.2 final": "v1.2 final", "north-wall": "north-wall",
	} {
		stem, suffix := SplitSetName(name)
		require.Equal(t, expectedStem, stem)
		require.Equal(t, name, stem+suffix)
	}
}

func TestJournalIsInTheSetOfItsDatabase(t *testing.T) {
	for _, database := range []string{"survey", "survey.db", "survey.", "survey.sqlite_revised_20270110_091400", "work-journal", "v1.2 final"} {
		id := NewSetID(NewKey(RootID, database), false)
		names, prefix := id.ListCandidates()
		for _, journal := range ListJournalNames(database) {
			require.True(t, id.Contains(NewKey(RootID, journal)), journal)
			require.True(t, slices.Contains(names, journal) || strings.HasPrefix(journal, prefix), journal)
		}
	}
}

func TestFormat6StemsAreUnchanged(t *testing.T) {
	for name, expectedStem := range map[string]string{
		"roads.gpkg-wal": "roads", "survey.-wal": "survey", "work-journal-wal": "work-journal",
		"survey.sqlite_revised_20270110_091400-journal": "survey.sqlite_revised_20270110_091400",
	} {
		stem, _ := Format6Stems.SplitName(name)
		require.Equal(t, expectedStem, stem)
	}
}

func TestCopiesOfASetAreValidNamesOfOneSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stem := rapid.StringMatching(`[aÉ語 .:-]{0,70}a`).Draw(t, "stem")
		suffixes := []string{".shp", ".GPKG-wal", "." + strings.Repeat("x", maxExtensionBytes-1)}
		user := &api.User{Office: rapid.String().Draw(t, "office"), Name: rapid.String().Draw(t, "user")}
		copyStem := PresentStems.FormatConflictStem([]string{stem + suffixes[0]}, user, time.Unix(0, 0), rapid.IntRange(1, 1000).Draw(t, "ordinal"))
		for _, suffix := range suffixes {
			require.NoError(t, ValidateName(copyStem+suffix))
			require.Equal(t, FoldName(copyStem), NewSetID(NewKey(RootID, copyStem+suffix), false).Stem)
		}
	})
}
