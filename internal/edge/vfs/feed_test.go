package vfs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// deferringPrimaryTerm can lose the catalog changes that nothing has made durable, as a pair does in a crash.
type deferringPrimaryTerm struct {
	*office
	undoRecords []replica.Record
}

func (d *deferringPrimaryTerm) Apply(records ...replica.Record) uint64 {
	for _, record := range records {
		previous, isFound := d.Get(record.Key)
		if !isFound {
			previous = replica.NewDeletion(record.Key)
		}
		if d.undoRecords = append(d.undoRecords, previous); !strings.HasPrefix(record.Key, replica.PrefixCache) {
			d.undoRecords = nil
			break
		}
	}
	return d.office.Apply(records...)
}

func (d *deferringPrimaryTerm) WaitDurable(position uint64) error {
	d.undoRecords = nil
	return d.office.WaitDurable(position)
}

func (d *deferringPrimaryTerm) crashProcess() {
	d.Process.Kill()
	for _, record := range slices.Backward(d.undoRecords) {
		d.office.Apply(record)
	}
	d.restart()
}

func TestAcknowledgedMoveSurvivesACrash(t *testing.T) {
	t.Parallel()
	for _, mover := range []string{"leeds", "perth"} {
		t.Run(mover, func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				primaryTerm := &deferringPrimaryTerm{office: f.leeds}
				f.leeds.restartWith(primaryTerm)
				users := map[string]user{"leeds": f.leeds.as(1), "perth": f.perth.as(2)}
				users["leeds"].mkdir("current")
				users["leeds"].write("current/plan.dwg", "old")
				f.waitUntilConverged()
				f.leeds.DelayResponse = func(request *api.HubRequest) time.Duration {
					if request.GetFollow() != nil && mover == "leeds" { // the hub does not wait for the mover's feed
						return time.Second
					}
					return 0
				}
				users[mover].rename("current", "archive")
				f.leeds.IsCut = true
				primaryTerm.crashProcess()
				_, err := f.leeds.fs.Lookup(filesystem.Caller{}, filesystem.RootNode, "current")
				if err == nil {
					_, err = users["leeds"].tryOpen("current/plan.dwg", forWriting)
				}
				require.Contains(t, []error{filesystem.ErrCutOff, filesystem.ErrNotFound}, err)
			})
		})
	}
}
