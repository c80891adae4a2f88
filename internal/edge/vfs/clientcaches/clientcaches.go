// Package clientcaches keeps remote clients from using what they have cached of a file that has changed.
//
// Invariant: a handle that has been invalidated stays so until it is released.
package clientcaches

import (
	"slices"
	"time"

	"leasefs/internal/core/attachment"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/vfs/runner"
)

// This file tells an adapter when its remote clients must stop caching a file.

// Tracker implements filesystem.CacheControl and filesystem.CacheRecorder.
type Tracker struct {
	primaryTerm replica.PrimaryTerm
	monitor     *monitor.Monitor
	nodes       *nodes.Table
	opens       *opens.Table
	tree        *tree.Tree
	observed    *observed.Store
	judge       *verdict.Judge
	runner      *runner.Runner

	cacheRecords cacheRecordTable
}

// New returns a Tracker with its collaborators.
func New(
	primaryTerm replica.PrimaryTerm, monitor *monitor.Monitor, nodes *nodes.Table, opens *opens.Table, tree *tree.Tree,
	observed *observed.Store, judge *verdict.Judge, runner *runner.Runner,
) *Tracker {
	return &Tracker{
		primaryTerm: primaryTerm, monitor: monitor, nodes: nodes, opens: opens, tree: tree, observed: observed, judge: judge, runner: runner,
	}
}

// SetClientCaches implements filesystem.CacheControl.
func (t *Tracker) SetClientCaches(caches filesystem.ClientCaches) {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	t.nodes.SetClientCaches(caches)
}

// cacheState is the state of the cache behind a handle.
type cacheState struct {
	isInvalidated bool // its client may cache nothing
}

func getCacheState(h *opens.Handle) *cacheState { return attachment.Get[cacheState](h.Attachments()) }

// IsOutdated implements filesystem.CacheControl.
func (t *Tracker) IsOutdated(id filesystem.HandleID) (isOutdated bool) {
	err := t.runner.RunOnHandle(id, func(open *opens.Handle) error {
		getCacheState(open).isInvalidated = getCacheState(open).isInvalidated || open.Node().Link() != nodes.LinkHistoric && t.detectForeignChange(open)
		isOutdated = getCacheState(open).isInvalidated
		return nil
	})
	return isOutdated || err != nil
}

// detectForeignChange reports whether a local program or another office may have changed a handle's file or path since the open.
func (t *Tracker) detectForeignChange(open *opens.Handle) bool {
	file := open.Node()
	if t.tree.RefreshNode(file); slices.ContainsFunc(opens.ListWriters(file), func(writer *opens.Handle) bool { return !writer.IsRemote() }) {
		return true
	}
	return open.ID() <= t.nodes.Root().LastInvalidatedHandle() || slices.ContainsFunc(file.ListAncestors(), func(onPath *nodes.Node) bool {
		return open.ID() <= onPath.LastInvalidatedHandle() || onPath.Link() != nodes.LinkCurrent || onPath != file && t.tree.HasLostName(onPath)
	})
}

// GetFoldedPath implements filesystem.CacheControl.
func (t *Tracker) GetFoldedPath(id filesystem.HandleID) (path string) {
	_ = t.runner.RunOnHandle(id, func(open *opens.Handle) error { // a closed handle has no path
		if file := open.Node(); file.Link() != nodes.LinkHistoric {
			path = file.GetFoldedPath()
		}
		return nil
	})
	return path
}

// MarkCached implements filesystem.CacheControl.
func (t *Tracker) MarkCached(id filesystem.HandleID) {
	_ = t.runner.RunOnHandle(id, func(marked *opens.Handle) error { // a closed handle reads no more
		t.judge.TrackClientCache(marked)
		return nil
	})
}

// MarkHandlesLost implements filesystem.CacheControl.
func (t *Tracker) MarkHandlesLost(client filesystem.ClientID) {
	t.monitor.Lock()
	defer t.monitor.Unlock()
	for open := range t.opens.AllHandles() {
		if open.Client() == client && open.IsRemote() && !open.IsClosed() {
			open.MarkLost()
		}
	}
}

// WaitForClientCaches blocks until no remote client caches what the office knows to be outdated.
func (t *Tracker) WaitForClientCaches(timeout time.Duration) error {
	caches := t.nodes.ClientCaches()
	if caches == nil {
		return nil
	}
	return t.monitor.RunUnlocked(func() error { return caches.WaitInvalidated(timeout) })
}
