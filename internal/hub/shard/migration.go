package shard

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
)

const (
	maxRecentHolders = 1 << 15
	// After a single move the work has usually been handed over, and its new office should keep it through an outage.
	minMoveCount = 2
	// migrationWindow is the longest time between two offices' grants that counts as taking turns.
	migrationWindow = time.Hour
)

// recentHolders remembers which office last had each name. It is advisory, and starts empty in each term.
type recentHolders struct {
	byKey *simplelru.LRU[namespace.Key, recentHolder]
}

type recentHolder struct {
	office    string
	time      time.Duration
	moveCount int // of consecutive grants that each went to another office
	// editor is who has handed the name over after an edit, if only transient leases have followed.
	editor lease.Holder
}

// noteHolder returns the number of consecutive moves of key. A repeated grant to its office ends them.
func (r *recentHolders) noteHolder(key namespace.Key, office string, now time.Duration, isGrant bool) int {
	if r.byKey == nil {
		r.byKey, _ = simplelru.NewLRU[namespace.Key, recentHolder](maxRecentHolders, nil) // fails only for a size below 1
	}
	previous, isKnown := r.byKey.Get(key)
	next := recentHolder{office: office, time: now, editor: previous.editor}
	switch {
	case !isKnown || now-previous.time >= migrationWindow:
	case previous.office != office:
		next.moveCount = previous.moveCount + 1
	case !isGrant:
		next.moveCount = previous.moveCount
	}
	r.byKey.Add(key, next)
	return next.moveCount
}

// noteRelease follows a release by holder. It returns the office that may take the name back, or the zero Holder.
func (r *recentHolders) noteRelease(release *api.LeaseRelease, holder lease.Holder, hasSuccessor bool) (editor lease.Holder) {
	key := namespace.DecodeKey(release.Key)
	if r.byKey == nil || !r.byKey.Contains(key) {
		return lease.Holder{}
	}
	recent, _ := r.byKey.Peek(key)
	switch {
	case !release.IsTransient && hasSuccessor:
		recent.editor = holder
	case !release.IsTransient:
		recent.editor = lease.Holder{}
	case !hasSuccessor && recent.editor.Office != "": // a view is no turn
		editor, recent = recent.editor, recentHolder{office: recent.editor.Office, time: recent.time}
	}
	r.byKey.Add(key, recent)
	return editor
}

// markMigratory returns grants, with the first one marked if its name keeps moving between offices.
func (r *recentHolders) markMigratory(grants []*api.Grant, office string, now time.Duration) []*api.Grant {
	if len(grants) > 0 && r.noteHolder(namespace.DecodeKey(grants[0].Key), office, now, true) >= minMoveCount {
		grants = slices.Clone(grants)
		grants[0] = proto.CloneOf(grants[0])
		grants[0].Migratory = true
	}
	return grants
}
