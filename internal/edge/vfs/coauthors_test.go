package vfs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// listActivity returns each row of plan.dwg after its creation that userText selects, oldest first, as its action and its writers' UIDs.
func (f *testCluster) listActivity(userText string) (rows []string) {
	f.leeds.IsCut = false
	f.waitUntilConverged()
	request := &api.InspectRequest{Body: &api.InspectRequest_Activity{Activity: &api.ActivityRequest{User: userText, Text: "plan.dwg", Limit: 100}}}
	for _, row := range slices.Backward(f.CallHub("perth", &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}}).GetInspect().GetActivity().GetRows()) {
		text := fmt.Sprint(row.Action, " ", row.User.GetUid())
		for _, coauthor := range row.Coauthors {
			text += fmt.Sprint("+", coauthor.GetUid())
		}
		if row.PreviousVersionNumber > 0 {
			rows = append(rows, text)
		}
	}
	return rows
}

func TestVersionRecordsItsWritersAmongMergedSaves(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice, carol := f.startOutage(), f.leeds.as(3)
		first, second := alice.openWithFlags("plan.dwg", appendFlags), carol.openWithFlags("plan.dwg", appendFlags)
		for offset := int64(4); offset < 7; offset++ {
			if offset == 5 {
				alice.writeUnsaved(first, "a", offset)
			}
			carol.writeUnsaved(second, "c", offset+min(offset-4, 1))
			require.NoError(t, carol.fs.Fsync(second))
		}
		alice.close(first)
		carol.close(second)
		require.Equal(t, []string{"SAVE 3", "SAVE 3+1", "SAVE 3"}, f.listActivity(""))
		require.Equal(t, []string{"SAVE 1+3"}, f.listActivity("1"))
	})
}

func TestVersionRecordsItsWritersThroughAFailover(t *testing.T) {
	t.Parallel()
	for name, isFlushed := range map[string]bool{"checkpoint": false, "flush record": true} {
		t.Run(name, func(t *testing.T) {
			runFailedSave(t, func(f *testCluster, author user) {
				alice, carol := author.connectRemotely(1), f.leeds.as(3).connectRemotely(3)
				first, _ := alice.edit("plan.dwg")
				second, _ := carol.edit("plan.dwg")
				alice.writeUnsaved(first, "a", 4)
				if carol.writeUnsaved(second, "c", 5); isFlushed {
					require.NoError(t, carol.fs.Flush(second))
				}
				f.world.Sleep(2 * time.Second)
				f.leeds.restart()
				require.Equal(t, []string{"SAVE 3+1"}, f.listActivity(""))
			})
		})
	}
}

func TestVersionRecordsTheWritersOfASupersededFlush(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, alice user) {
		carol := f.leeds.as(3)
		second, _ := carol.edit("plan.dwg")
		first := alice.openWithFlags("plan.dwg", forOverwriting)
		alice.writeUnsaved(first, "a", 0)
		carol.writeUnsaved(second, "c", 1)
		require.NoError(t, carol.fs.Flush(second))
		carol.writeUnsaved(second, "c", 2)
		carol.close(second)
		alice.close(first)
		require.Equal(t, []string{"SAVE 3+1"}, f.listActivity(""))
	})
}

func TestCoauthorsAreBounded(t *testing.T) {
	t.Parallel()
	runFailedSave(t, func(f *testCluster, alice user) {
		for index := range uint32(namespace.MaxCoauthors + 5) {
			writer := f.leeds.as(100 + index)
			writer.writeUnsaved(writer.openWithFlags("plan.dwg", appendFlags), "w", 4+int64(index))
		}
		handle := alice.openWithFlags("plan.dwg", appendFlags)
		alice.writeUnsaved(handle, "a", namespace.MaxCoauthors+9)
		require.NoError(t, alice.fs.Fsync(handle))
		f.waitUntilConverged()
		require.Len(t, f.listVersions(alice.getKey("plan.dwg"))[0].Coauthors, namespace.MaxCoauthors)
	})
}

func TestActivityHasADeletionBeforeAColleaguesCreation(t *testing.T) {
	t.Parallel()
	runCluster(t, func(f *testCluster) {
		alice := f.startOutage()
		f.leeds.as(3).unlink("plan.dwg")
		f.world.Sleep(5 * time.Second)
		alice.write("plan.dwg", "next")
		require.Equal(t, []string{"DELETE 3", "CREATE 1"}, f.listActivity(""))
	})
}
