// Package kernelcompat makes a call succeed although the kernel checks cached attributes and repeats a stale call only once.
//
// Invariant: the lease on a name stays in this office while the second attempt of a call on it is expected.
package kernelcompat

import (
	"cmp"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/tree"
)

// After ErrStale the kernel resolves the path again and repeats the operation, but only once. The name must
// therefore keep its version until then, so its lease stays in this office.

// RetryGrace keeps an acquisition, its grant or its refusal for a caller that got ErrPending.
// Samba retries such an open every second.
const RetryGrace = 2 * time.Second

// Retries has the second attempts that the kernel is expected to make.
type Retries struct {
	config    *host.Config
	catalog   *catalog.Catalog
	hints     *idletime.Tracker
	monitor   *monitor.Monitor
	nodes     *nodes.Table
	nameLocks *namelocks.Table
	tree      *tree.Tree

	staleReads           *simplelru.LRU[threadKey, *StaleRead]
	isExpiringStaleReads bool
	expectedRetries      map[namespace.Key][]*ExpectedRetry
}

// NewRetries returns a Retries with its collaborators.
func NewRetries(
	config *host.Config, catalog *catalog.Catalog, hints *idletime.Tracker, monitor *monitor.Monitor, nodes *nodes.Table,
	nameLocks *namelocks.Table, tree *tree.Tree,
) *Retries {
	r := &Retries{
		config: config, catalog: catalog, hints: hints, monitor: monitor, nodes: nodes, nameLocks: nameLocks, tree: tree,
		expectedRetries: map[namespace.Key][]*ExpectedRetry{},
	}
	r.initStaleReads()
	return r
}

// ExpectedRetry is an operation that has returned ErrStale and is about to be repeated.
type ExpectedRetry struct {
	timer     idletime.Timer
	key       namespace.Key // the zero key after an outdated path
	user      *api.User
	threadID  uint32
	hasBegun  bool
	hasEnded  bool              // the second attempt has locked its names or failed
	staleNode filesystem.NodeID // 0 if the caller had found no such name, or its path was outdated
}

// User returns who has made the first attempt.
func (e *ExpectedRetry) User() *api.User { return e.user }

// RetryState has the first attempts that an operation repeats.
type RetryState struct {
	retry, pathRetry *ExpectedRetry // nil for a first attempt
}

// Retry returns the first attempt that has met an outdated node, or nil.
func (r *RetryState) Retry() *ExpectedRetry { return r.retry }

// PathRetry returns the first attempt that has met an outdated path, or nil.
func (r *RetryState) PathRetry() *ExpectedRetry { return r.pathRetry }

// GetRetries returns the first attempts that op repeats.
func GetRetries(op *call.Operation) *RetryState { return attachment.Get[RetryState](&op.Attachments) }

// ExpectRetry returns the error for an operation that has locked key, and came by a node that key no longer leads to.
func (r *Retries) ExpectRetry(op *call.Operation, key namespace.Key, staleNode filesystem.NodeID) error {
	retries := GetRetries(op)
	r.FinishRetry(op, key)
	// Between the two attempts another user may have replaced the file, the lease may have expired, or a directory
	// may have moved. In each case somebody else was using the path during the system call.
	if current := r.tree.GetLiveInode(key); retries.pathRetry != nil ||
		retries.retry != nil && (staleNode == 0 || retries.retry.staleNode != staleNode && !r.nodes.IsAuthor(op.UID, current)) {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: cmp.Or(current.GetAuthor(), r.catalog.Get(key).GetUser())}}
	}
	return r.addRetry(op, &ExpectedRetry{key: key, user: op.User, staleNode: staleNode}, key.DirectoryID)
}

// ExpectPathRetry returns the error for an operation whose path has a directory that has moved. The second attempt
// may reach another directory, so it is recognized by its thread alone. It is refused if a further move overtakes it.
func (r *Retries) ExpectPathRetry(op *call.Operation, name *call.Name) error {
	if r.FinishPathRetry(op); GetRetries(op).pathRetry != nil {
		return &filesystem.BusyError{Refusal: &api.Refusal{User: r.catalog.Get(name.Directory.Key()).GetUser()}}
	}
	return r.addRetry(op, &ExpectedRetry{}, name.Key.DirectoryID)
}

// FinishPathRetry ends the expectation of a second attempt after an outdated path, if op is one.
func (r *Retries) FinishPathRetry(op *call.Operation) {
	retries := GetRetries(op)
	if retries.pathRetry != nil {
		retries.pathRetry.hasEnded = true
		r.removeRetry(retries.pathRetry.key, retries.pathRetry)
	}
}

// addRetry expects retry for RetryGrace of idle time in a directory, and returns ErrStale.
func (r *Retries) addRetry(op *call.Operation, retry *ExpectedRetry, directoryID string) error {
	key := retry.key
	retry.threadID = op.ThreadID
	retry.timer = idletime.Timer{Purpose: idletime.ForRetry, DirectoryID: directoryID, Name: key.Name, UID: op.UID}
	r.expectedRetries[key] = append(r.expectedRetries[key], retry)
	r.nameLocks.RestartTimer(&retry.timer, RetryGrace)
	return filesystem.ErrStale
}

// NoteRetry records whether op is a second attempt, since the expectation can expire while op waits.
func (r *Retries) NoteRetry(op *call.Operation, key namespace.Key) {
	GetRetries(op).retry = cmp.Or(r.findOwnRetry(op, key), GetRetries(op).retry)
	r.NotePathRetry(op)
}

// NotePathRetry expects the other requests of a second attempt directly after its first, since none marks the end of the system call.
func (r *Retries) NotePathRetry(op *call.Operation) {
	retries := GetRetries(op)
	if retries.pathRetry != nil || len(r.expectedRetries) == 0 {
		return
	}
	if retries.pathRetry = r.findOwnRetry(op, namespace.Key{}); retries.pathRetry != nil && !retries.pathRetry.hasBegun {
		retries.pathRetry.hasBegun = true
		r.nameLocks.RestartTimer(&retries.pathRetry.timer, idletime.HandOffDelay/2)
	}
}

// ExtendPathRetry expects a second attempt anew if its timer has expired while op, one of its lookups, waited for the hub.
func (r *Retries) ExtendPathRetry(op *call.Operation) {
	if retry := GetRetries(op).pathRetry; retry != nil && !retry.hasEnded && !retry.timer.IsRunning() {
		r.expectedRetries[retry.key] = append(r.expectedRetries[retry.key], retry)
		r.nameLocks.RestartTimer(&retry.timer, idletime.HandOffDelay/2)
	}
}

func (r *Retries) findOwnRetry(op *call.Operation, key namespace.Key) *ExpectedRetry {
	for _, retry := range slices.Backward(r.expectedRetries[key]) {
		if retry.timer.UID == op.UID && retry.threadID == op.ThreadID {
			return retry
		}
	}
	return nil
}

// FinishRetry ends the expectation of a second attempt on key, if op is one.
func (r *Retries) FinishRetry(op *call.Operation, key namespace.Key) {
	r.removeRetry(key, GetRetries(op).retry)
}

// FindExpectedRetry returns a retry on key, or nil.
func (r *Retries) FindExpectedRetry(key namespace.Key) *ExpectedRetry {
	if retries := r.expectedRetries[key]; len(retries) > 0 {
		return retries[0]
	}
	return nil
}

// ExpireRetry follows the expiry of the timer of an expected retry.
func (r *Retries) ExpireRetry(timer *idletime.Timer) {
	var key namespace.Key
	if timer.Name != "" {
		key = timer.Key()
	}
	if index := slices.IndexFunc(r.expectedRetries[key], func(retry *ExpectedRetry) bool { return &retry.timer == timer }); index >= 0 {
		r.removeRetry(key, r.expectedRetries[key][index])
	}
}

func (r *Retries) removeRetry(key namespace.Key, removed *ExpectedRetry) {
	index := slices.Index(r.expectedRetries[key], removed)
	if index < 0 {
		return
	}
	r.hints.Stop(&removed.timer, r.monitor.Now())
	if r.expectedRetries[key] = slices.Delete(r.expectedRetries[key], index, index+1); len(r.expectedRetries[key]) == 0 {
		delete(r.expectedRetries, key)
	}
}

// MayWait reports whether op may wait for another office, an upload or a listing.
func MayWait(op *call.Operation) bool {
	return !op.IsNonblocking || GetRetries(op).retry != nil || GetRetries(op).pathRetry != nil
}
