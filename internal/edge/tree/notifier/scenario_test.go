package notifier_test

import (
	"slices"
	"testing"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/testing/edgetest"
)

// recorder is a subscriber and the caches of Samba's clients. Commands find it in the office like a component.
type recorder struct {
	changes     []filesystem.RemoteChange
	invalidated []filesystem.NodeID
}

func (r *recorder) Invalidate(node filesystem.NodeID) { r.invalidated = append(r.invalidated, node) }
func (*recorder) WaitInvalidated(time.Duration) error { return nil }

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		edgetest.Commands{
			"Subscribe": edgetest.Blocking{Function: func(c *edgetest.Command, n *notifier.Notifier, table *nodes.Table) {
				r := &recorder{}
				c.RunLocked(func() { table.SetClientCaches(r) })
				n.Subscribe(func(change filesystem.RemoteChange) {
					if c.Client.Office.IsLocked() {
						c.Fatalf("the subscriber is called under the mutex")
					}
					r.changes = append(r.changes, change)
				})
			}},
			"queue-many": func(n *notifier.Notifier, count int) {
				for range count {
					n.QueueLocalNotification(namespace.RootID, nil, &api.Inode{Name: "file"})
				}
			},
			"count-changes": func(r *recorder) int { return len(r.changes) },
			"take-changes": func(r *recorder) (changes []filesystem.RemoteChange) {
				changes, r.changes = r.changes, nil
				return slices.Compact(changes)
			},
			"take-invalidations": func(table *nodes.Table, r *recorder) (invalidated []*nodes.Node) {
				for _, id := range slices.Compact(r.invalidated) {
					invalidated = append(invalidated, table.Find(id))
				}
				r.invalidated = nil
				return invalidated
			},
		})
}
