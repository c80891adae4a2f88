package vfs_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub"
)

var geodatabaseMembers = []string{"x.gdb/table", "x.gdb/catalog", "x.gdb/maps/index"}

// intactContents is the hub.ContentVerifier of a blobStore, which loses no chunk.
type intactContents struct{ hub.ContentVerifier }

func (intactContents) Verify(uint64, []*api.Content, []*api.Content) *api.HubError { return nil }
func (intactContents) VerifyWhole(uint64, string, []*api.Content) *api.HubError    { return nil }

// createBackup returns the objects of a current archive.
func (f archivedCluster) createBackup() map[string][]byte {
	f.awaitConfirmations()
	return maps.Clone(f.objects.Objects)
}

// awaitConfirmations returns once the offices have forgotten their commits, because the archive has them.
func (f archivedCluster) awaitConfirmations() {
	f.waitUntilConverged()
	f.world.Sleep(12 * time.Second)
}

// createGeodatabase makes geodatabaseMembers in leeds, and returns the shards of x.gdb and of x.gdb/maps.
func (f archivedCluster) createGeodatabase() (topShard, subdirectoryShard uint32) {
	alice := f.leeds.as(1)
	alice.mkdir("x.gdb")
	alice.mkdir("x.gdb/maps")
	alice.rewrite("old", geodatabaseMembers...)
	topID := namespace.DeriveDirectoryID(namespace.NewKey(namespace.RootID, "x.gdb"), 0)
	topShard, subdirectoryShard = namespace.SelectShard(topID, 4), namespace.SelectShard(namespace.DeriveDirectoryID(namespace.NewKey(topID, "maps"), 0), 4)
	require.NotEqual(f, topShard, subdirectoryShard)
	return topShard, subdirectoryShard
}

// delayOpenSession keeps the office from learning of a restore of shard for duration.
func (o *office) delayOpenSession(shard uint32, duration time.Duration) {
	endTime := o.testCluster.world.Now() + duration
	o.DelayRequest = func(request *api.HubRequest) time.Duration {
		if opening := request.GetOpenSession(); opening != nil && opening.GetShard() == shard {
			return max(endTime-o.testCluster.world.Now(), 0)
		}
		return 0
	}
}

func TestSecondBackupRestoreIgnoresTheEditsOfTheFirst(t *testing.T) {
	t.Parallel()
	runArchivedCluster(t, func(f archivedCluster) {
		alice := f.leeds.as(1)
		f.createGeodatabase()
		handles := alice.openAll("x.gdb/table")
		f.awaitConfirmations()
		f.restoreHub()
		alice.saveAndClose("old", handles...)
		backup := f.createBackup()
		alice.rewrite("new", geodatabaseMembers...)
		f.awaitConfirmations()
		f.restoreBackup(backup)
		f.requireSets(map[string]string{"plan": "v1", "x.gdb/table": "old", "x.gdb/catalog": "old", "x.gdb/maps/index": "old"})
	})
}

func TestBackupRestoreResendsNoMemberOfASetThatNobodyEdits(t *testing.T) {
	t.Parallel()
	for name, isConfirmed := range map[string]bool{"confirmed": true, "unconfirmed": false} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(f archivedCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				alice.rewrite("old", shapefile...)
				backup := f.createBackup()
				alice.rewrite("aaa", shapefile...)
				f.awaitConfirmations()
				bob.rewrite("bbb", "Roads.dbf", "Roads.shx")
				if f.waitUntilConverged(); isConfirmed {
					f.awaitConfirmations()
				}
				f.leeds.IsCut = true
				f.restoreBackup(backup)
				f.world.Sleep(2 * regrantWait)
				f.requireSets(map[string]string{"plan": "v1", "Roads.shp": "old", "Roads.shx": "old", "Roads.dbf": "old"})
			})
		})
	}
}

func TestEditDoesNotBeginOnAVersionThatTheRestoredBackupLacks(t *testing.T) {
	t.Parallel()
	for name, isTopShardLate := range map[string]bool{"the hub waits for another office": false, "the shard of the file is late": true} {
		t.Run(name, func(t *testing.T) {
			runArchivedCluster(t, func(f archivedCluster) {
				alice := f.leeds.as(1)
				topShard, _ := f.createGeodatabase()
				backup := f.createBackup()
				alice.rewrite("new", geodatabaseMembers...)
				f.awaitConfirmations()
				if f.perth.IsCut = true; isTopShardLate {
					f.leeds.delayOpenSession(topShard, 30*time.Second)
				}
				f.restoreBackup(backup)
				f.world.Sleep(5 * time.Second)
				handle, err := alice.tryOpen("x.gdb/table", forWriting)
				if err == nil {
					alice.saveAndClose("end", handle)
				}
				f.perth.IsCut = false
				f.world.Sleep(40 * time.Second)
				f.requireSets(map[string]string{"plan": "v1", "x.gdb/table": "old", "x.gdb/catalog": "old", "x.gdb/maps/index": "old"})
				require.ErrorIs(t, err, filesystem.ErrCutOff)
			})
		})
	}
}
