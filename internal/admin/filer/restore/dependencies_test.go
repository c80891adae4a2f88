package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestCommonCommitLinksOnlyTheMembersOfOneSave(t *testing.T) {
	newRelative := func(spelling string, uid uint32, saveTime, commitTime time.Duration) *relative {
		return &relative{spelling: spelling, changes: []*api.Entry{{User: &api.User{Uid: uid}, SaveTime: int64(saveTime), CommitTime: int64(commitTime)}}}
	}
	for name, testCase := range map[string]struct {
		firstName, secondName string
		secondUID             uint32
		gap, commitTime       time.Duration
		isLinked              bool
	}{
		"one save in an outage":  {"a.dat", "a.idx", 1, time.Second, time.Hour, true},
		"slow save":              {"a.dat", "a.idx", 1, 20 * time.Second, 21 * time.Second, true},
		"two saves in an outage": {"a.dwg", "a.xlsx", 1, 20 * time.Second, time.Hour, false},
		"two users":              {"a.dwg", "a.xlsx", 2, time.Second, time.Hour, false},
		"shapefile in an outage": {"a.shp", "a.DBF", 1, time.Minute, time.Hour, true},
	} {
		first, second := newRelative(testCase.firstName, 1, 0, testCase.commitTime), newRelative(testCase.secondName, testCase.secondUID, testCase.gap, testCase.commitTime)
		require.Equal(t, testCase.isLinked, haveCommonSave(first, second), name)
		require.Equal(t, testCase.isLinked, haveCommonSave(second, first), name)
		second.changes[0].Client = 1
		require.Equal(t, testCase.firstName == "a.shp", haveCommonSave(first, second), "%s, with two clients", name)
	}
}
