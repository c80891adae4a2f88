package vfs_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/profile"
)

const surveyProfile = `
[[sets]]
primary = ".job"
members = [".pts", ".job.xml"]
directory = "_data"
children = [".obs"]
`

// surveyPairs are two members of a set of surveyProfile.
var surveyPairs = [][2]string{
	{"Hill.job", "Hill.pts"}, {"Hill.pts", "Hill.job.xml"}, {"Hill.job", "Hill_data/a.obs"}, {"Hill.pts", "Hill_data/a.obs"},
	{"Hill_data/a.obs", "Hill.pts"}, {"Hill_data/a.obs", "Hill_data/b.obs"},
}

func (o *office) addProfile(text string) {
	added, err := profile.Read("added.toml", strings.NewReader(text))
	require.NoError(o.testCluster, err)
	o.Patterns.SetProfiles(append(profile.ListBuiltIn(), added))
}

// runWithSurveyPairs runs scenario for each of surveyPairs, after each office has saved one of the two without the profile.
func runWithSurveyPairs(t *testing.T, scenario func(f *testCluster, alice, bob user, aliceFile, bobFile string)) {
	for _, pair := range surveyPairs {
		t.Run(fmt.Sprint(pair), func(t *testing.T) {
			t.Parallel()
			runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
				alice.mkdir("Hill_data")
				alice.rewrite("old", pair[0])
				f.waitUntilConverged()
				bob.rewrite("old", pair[1])
				f.world.Sleep(10 * time.Second) // the directory leases are returned
				scenario(f, alice, bob, pair[0], pair[1])
			})
		})
	}
}

func TestAddedSetExcludesOfficesWithAndWithoutItsProfile(t *testing.T) {
	t.Parallel()
	for _, hasProfile := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		runWithSurveyPairs(t, func(f *testCluster, alice, bob user, aliceFile, bobFile string) {
			for index, o := range []*office{f.leeds, f.perth} {
				if hasProfile[index] {
					o.addProfile(surveyProfile)
				}
			}
			handles := alice.openAll(aliceFile)
			_, err := bob.tryOpen(bobFile, forWriting)
			f.requireRefusal(err, "leeds")
			alice.saveAndClose("aaa", handles...)
			f.world.Sleep(3 * time.Second) // a refusal is kept for the retries of its caller
			bob.openAll(bobFile)
			if !hasProfile[1] && filepath.Dir(aliceFile) != filepath.Dir(bobFile) {
				f.world.Sleep(time.Second) // without the profile, the commit of another directory arrives by the change feed
			}
			require.Equal(f, "aaa", bob.read(aliceFile))
		})
	}
}

func TestAddedSetWaitsForTheLeasesOfACutOffOfficeWithoutItsProfile(t *testing.T) {
	t.Parallel()
	runWithSurveyPairs(t, func(f *testCluster, alice, bob user, aliceFile, bobFile string) {
		f.perth.IsCut = true
		f.world.Sleep(10 * time.Second)
		f.leeds.addProfile(surveyProfile)
		bob.rewrite("bbb", bobFile)
		_, err := alice.tryOpen(aliceFile, forWriting)
		require.True(f, f.requireRefusal(err, "perth").GetUnreachable())
		f.world.Sleep(regrantWait)
		alice.openAll(aliceFile)
	})
}

func TestCutOffOfficesDoNotShareAnAddedSetByTheirEarlierLeases(t *testing.T) {
	t.Parallel()
	runWithSurveyPairs(t, func(f *testCluster, alice, bob user, aliceFile, bobFile string) {
		f.leeds.addProfile(surveyProfile)
		f.perth.addProfile(surveyProfile)
		f.leeds.IsCut, f.perth.IsCut = true, true
		f.world.Sleep(10 * time.Second)
		_, err := alice.tryOpen(aliceFile, forWriting)
		require.ErrorIs(f, err, filesystem.ErrCutOff)
		_, err = bob.tryOpen(bobFile, forWriting)
		require.ErrorIs(f, err, filesystem.ErrCutOff)
	})
}

func TestHolderOfAnAddedSetEditsEveryMemberInAnOutage(t *testing.T) {
	t.Parallel()
	runWithSurveyPairs(t, func(f *testCluster, alice, bob user, aliceFile, bobFile string) {
		f.leeds.addProfile(surveyProfile)
		alice.rewrite("aaa", aliceFile)
		f.waitUntilConverged()
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.rewrite("out", aliceFile, bobFile)
		f.healAndCommit()
		f.waitUntilConverged()
		require.Equal(f, []string{"out", "out"}, []string{bob.read(aliceFile), bob.read(bobFile)})
	})
}

func TestAddedSetTakesTheLeasesOfItsChildrenConcurrently(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		bob.mkdir("Hill_data")
		for index := range 100 {
			bob.rewrite("old", fmt.Sprintf("Hill_data/%d.obs", index))
		}
		f.world.Sleep(10 * time.Second)
		f.leeds.addProfile(surveyProfile)
		require.Less(t, f.measure(func() { alice.rewrite("aaa", "Hill.job") }), 20*roundTrip)
	})
}

func TestProfileSetsTheTimeForWhichAClosedDocumentStaysLocked(t *testing.T) {
	t.Parallel()
	runWithFiles(t, []string{"hull.3dm", "notes.txt"}, func(f *testCluster, alice, bob user) {
		f.leeds.addProfile("timeouts.hand_off = '900ms'\n[[documents]]\nextensions = ['.3dm']")
		measureHandOff := func(path string) time.Duration {
			alice.rewrite("aaa", path)
			return f.measure(func() { bob.openAll(path) })
		}
		require.Greater(t, measureHandOff("hull.3dm"), 900*time.Millisecond)
		require.Less(t, measureHandOff("notes.txt"), 900*time.Millisecond)
	})
}
