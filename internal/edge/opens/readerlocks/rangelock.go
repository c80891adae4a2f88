package readerlocks

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
)

// RangeLockHolder refuses recalls for the byte-range locks of a read-only handle, while its node has its name.
type RangeLockHolder struct {
	refusal *api.Refusal
	fence   uint64 // 0 if the name was locked without a lease
}

// Refusal returns the answer to a recall.
func (r *RangeLockHolder) Refusal() *api.Refusal { return r.refusal }

// Fence returns 0 if the name was locked without a lease.
func (r *RangeLockHolder) Fence() uint64 { return r.fence }

// AddRangeLockHolder makes recalls of the name of file get refusal, until RemoveRangeLockHolder.
func (t *Table) AddRangeLockHolder(file *nodes.Node, refusal *api.Refusal, fence uint64) *RangeLockHolder {
	holder := &RangeLockHolder{refusal: refusal, fence: fence}
	t.rangeLockHolders[file] = append(t.rangeLockHolders[file], holder)
	t.hub.NoteOpenFile(file.Key(), true)
	return holder
}

// RemoveRangeLockHolder ends a lock of AddRangeLockHolder.
func (t *Table) RemoveRangeLockHolder(file *nodes.Node, released *RangeLockHolder) {

	t.rangeLockHolders[file] = slices.DeleteFunc(t.rangeLockHolders[file], func(holder *RangeLockHolder) bool { return holder == released })
	if len(t.rangeLockHolders[file]) > 0 {
		return
	}
	delete(t.rangeLockHolders, file)
	if held := t.leaseTable.Get(file.Key()); held != nil {
		held.UseTime = t.monitor.Now()
	}
	t.hub.NoteOpenFile(file.Key(), true)
	t.monitor.Changed().Broadcast()
}

// FindRangeLockHolder returns the latest holder of file, or nil.
func (t *Table) FindRangeLockHolder(file *nodes.Node) *RangeLockHolder {
	if holders := t.rangeLockHolders[file]; len(holders) > 0 {
		return holders[len(holders)-1]
	}
	return nil
}

// FindRangeLockRefusal returns the answer to a recall of key if a read-only handle has a byte-range lock on its file, and otherwise nil.
func (t *Table) FindRangeLockRefusal(key namespace.Key) *api.Refusal {
	if holders := t.rangeLockHolders[t.nodes.GetLinked(key)]; len(holders) > 0 {
		return holders[0].refusal
	}
	return nil
}
