package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench/workload"
)

func TestOnlyAnInterruptedSaveInPlaceExcusesAConflictCopy(t *testing.T) {
	own, second := "a/plan (conflict, office0, alice, 2027-01-09 1227).dwg", "a/plan (conflict, office0, alice, 2027-01-09 1227, 2).dwg"
	unrelated := []string{
		"a/plan (conflict, office1, bob, 2027-01-09 1227).dwg", "b/plan (conflict, office0, alice, 2027-01-09 1227).dwg",
		"a/plan (conflict, office0, alice, 2027-01-09 1227).dwl",
	}
	for _, testCase := range []struct {
		session  workload.SessionRecord
		expected []string
	}{
		{workload.SessionRecord{IsInterrupted: true, IsSavedInPlace: true}, []string{second}},
		{workload.SessionRecord{IsInterrupted: true, IsSavedInPlace: true, IsAcknowledged: true}, []string{own, second}},
		{workload.SessionRecord{IsInterrupted: true}, []string{own, second}},
		{workload.SessionRecord{IsSavedInPlace: true}, []string{own, second}},
	} {
		testCase.session.Office = "office0"
		documents := []*workload.Document{{Path: "a/plan.dwg", Sessions: workload.SessionLog{&testCase.session}}}
		require.Equal(t, slices.Concat(unrelated, testCase.expected), omitRecoveryCopies(slices.Concat(unrelated, []string{own, second}), documents))
	}
}
