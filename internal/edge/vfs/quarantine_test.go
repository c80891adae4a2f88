package vfs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/outbox/replay"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/testing/edgetest"
)

func runWithDamage(t *testing.T, paths []string, scenario func(f *testCluster, store *edgetest.DamagedStore, alice, bob user)) {
	runWithFiles(t, paths, func(f *testCluster, alice, bob user) {
		store := &edgetest.DamagedStore{Store: f.Blobs}
		f.leeds.Content = store
		f.leeds.restart()
		f.world.Sleep(10 * time.Second)
		scenario(f, store, alice, bob)
	})
}

func (u user) listTexts() []string {
	var texts []string
	for _, path := range u.listFiles("", filesystem.RootNode) {
		require.NotContains(u.testCluster, path, "(conflict, perth")
		texts = append(texts, conflictSuffixPattern.ReplaceAllString(path, "~")+"="+u.read(path))
	}
	return texts
}

func TestDamagedSaveIsQuarantinedAndCommitsAfterARepair(t *testing.T) {
	t.Parallel()
	runWithDamage(t, []string{"model.rvt", "model.txt"}, func(f *testCluster, store *edgetest.DamagedStore, alice, bob user) {
		handles := alice.openAll("model.rvt", "model.txt")
		alice.saveAndClose(edgetest.DamagedText, handles[0])
		alice.saveAndClose("aaa", handles[1])
		f.world.Sleep(20 * time.Second)
		require.Equal(t, []string{"model~.rvt=old", "model~.txt=aaa", "model.rvt=old", "model.txt=old"}, bob.listTexts(), "the set is not mixed")
		bob.revise("model.rvt", "bbb")
		f.leeds.restart()
		f.world.Sleep(2 * time.Hour)
		require.Len(t, f.leeds.fs.ListQuarantined(), 1)
		require.Error(t, f.leeds.fs.WaitCommitted(time.Second))
		store.IsRepaired = true
		f.world.Sleep(time.Minute)
		require.Contains(t, bob.listTexts(), "model~.rvt="+edgetest.DamagedText)
		require.Empty(t, f.leeds.fs.ListQuarantined())
	})
}

func TestDamagedSaveWaitsForTheAbsentPartner(t *testing.T) {
	t.Parallel()
	for _, isOrphaned := range []bool{false, true} {
		runWithDamage(t, []string{"plan.dwg"}, func(f *testCluster, store *edgetest.DamagedStore, alice, bob user) {
			f.leeds.PairState.Mode = replica.ModeWriteThrough
			handle, _ := alice.edit("plan.dwg")
			expected := []string{"plan.dwg=" + edgetest.DamagedText}
			if isOrphaned {
				require.NoError(t, f.leeds.fs.EndSession(alice.getKey("plan.dwg")))
				expected = []string{"plan~.dwg=" + edgetest.DamagedText, "plan.dwg=old"}
			}
			alice.saveAndClose(edgetest.DamagedText, handle)
			f.world.Sleep(10 * time.Minute)
			store.IsRepaired = true
			f.world.Sleep(time.Minute)
			require.Equal(t, expected, bob.listTexts())
		})
	}
}

func TestAdministratorCanDiscardASaveThatIsQuarantined(t *testing.T) {
	t.Parallel()
	runWithDamage(t, []string{"plan.dwg"}, func(f *testCluster, _ *edgetest.DamagedStore, alice, _ user) {
		alice.write("sav1.tmp", edgetest.DamagedText)
		alice.rename("sav1.tmp", "plan.dwg")
		f.world.Sleep(20 * time.Second)
		require.Equal(t, "plan.dwg", f.leeds.fs.ListQuarantined()[0].Path)
		f.leeds.fs.DiscardQuarantined()
		f.requireTree(map[string]string{"plan.dwg": "old"})
	})
}

func TestSalvageReportsADamagedSaveAndCommitsTheOthers(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		alice.write("first", edgetest.DamagedText)
		alice.write("second", "aaa")
		config := vfs.Config{Hub: f.NewOffice("leeds"), Content: &edgetest.DamagedStore{Store: f.Blobs}, Scheduler: f.world.Root()}
		require.ErrorIs(t, replay.Salvage(config, f.leeds.listSaveRecords()), content.ErrCorrupt, "the pair must keep the records")
		f.waitUntilConverged()
		require.Equal(t, []string{"second=aaa"}, bob.listTexts())
	})
}

func TestInvalidRecordDoesNotHoldUpItsGroup(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		f.leeds.DelayRequest = func(request *api.HubRequest) time.Duration {
			for _, mutation := range request.GetCommit().GetMutations() {
				if mutation.GetKey().GetName() == "t2" {
					mutation.Inode.Name = "misspelled"
				}
			}
			return 0
		}
		for index := range 5 {
			alice.write(fmt.Sprint("Site.gdb/t", index), fmt.Sprint("aa", index))
		}
		f.world.Sleep(time.Minute)
		texts := strings.Join(bob.listTexts(), " ")
		for _, expected := range []string{"t0=aa0", "t1=aa1", "t3=aa3", "t4=aa4"} {
			require.Contains(t, texts, expected)
		}
		require.Len(t, f.leeds.fs.ListQuarantined(), 1)
		require.Equal(t, "Site.gdb/t2", f.leeds.fs.ListQuarantined()[0].Path)
	})
}

func TestGroupBeyondTheRequestLimitCommitsInParts(t *testing.T) {
	t.Parallel()
	runWithFiles(t, nil, func(f *testCluster, alice, bob user) {
		f.leeds.IsCut = true
		f.world.Sleep(10 * time.Second)
		value := slices.Repeat([]byte{1}, 64<<10-10)
		for index := range namespace.MaxGroupMutations {
			path := fmt.Sprint("Site.gdb/t", index)
			alice.write(path, "aaa")
			for _, name := range []string{"user.a", "user.b", "user.c", "user.d"} {
				require.NoError(t, alice.fs.SetXattr(alice.caller, alice.stat(path).Node, name, value, filesystem.XattrSet))
			}
		}
		f.healAndCommit()
		f.waitUntilConverged()
		require.Len(t, bob.listFiles("Site.gdb/", bob.stat("Site.gdb").Node), namespace.MaxGroupMutations)
	})
}

func TestDocumentDirectoryWithALongFoldedNameCommits(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, directory := f.leeds.as(1), strings.Repeat("İ", 112)+".gdb"
		alice.mkdir(directory)
		alice.write(directory+"/table", "old")
		f.waitUntilConverged()
		alice.revise(directory+"/table", "new")
		f.requireTree(map[string]string{directory + "/table": "new"})
	})
}
