package ahead

import (
	"maps"
	"path"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/leaseclient"
)

const (
	// A burst begins with the burstLength-th document that a client has to ask the hub for, each within maxMissGap of the one before.
	burstLength = 4
	maxMissGap  = 2 * time.Second
	// Until then, each step follows the end of the one before within maxStepGap, and shares one of its nearestAncestors.
	// Its own directory is the first of those.
	maxStepGap       = 300 * time.Millisecond
	nearestAncestors = 3

	// A burst has at most aheadFactor unused leases for each name that it has used, and at most maxAheadCount.
	aheadFactor   = 128
	maxAheadCount = 4096
	// A burst that has used more than maxExtensions takes files of all types.
	maxExtensions = 2
	// maxUsedNames bounds the memory of a burst, and maxDirectories that of its scope.
	maxUsedNames   = 1 << 16
	maxDirectories = 1 << 12
)

// stepKind is what a call does with a name.
type stepKind int

const (
	stepChange          stepKind = iota // of an existing name, without an open
	stepOpen                            // of an existing file
	stepCreation                        // of any kind of name
	stepDirectoryChange                 // of its attributes
	stepDirectoryRemoval
)

// step is one call's use of a name.
type step struct {
	kind     stepKind
	key      namespace.Key
	document namespace.SetID
	// path leads from key, or for a directory from its own names, up to a name in the root.
	path   []namespace.Key
	isMiss bool // the call has to ask the hub
	// contentID is that of a file that is opened for reading and writing.
	contentID   string
	inodeNumber uint64 // of an existing file, or else 0
}

// burst is the steps of one client that follow each other closely. It reads no clock.
type burst struct {
	user               *api.User
	isActive           bool
	missed             []namespace.SetID // until it is active
	lastStep, lastMiss step
	lastOpens          []step // at most burstLength, of those that read their files
	missTime           time.Duration
	stepTime           time.Duration // of the start or the end of the last step
	progressTime       time.Duration // of the last step on a new name

	isUsed    map[namespace.Key]bool
	usedCount int
	scope     scope
	order     *inodeOrder

	// held has the leases that the burst has taken and not used, and requestedCount the cost of those that it is asking for.
	held                      map[namespace.Key]*heldLease
	heldCount, requestedCount int
	recalledCounts            map[string]int // of those leases, by directory ID
	walk                      walk
}

// heldLease is a lease that a burst has taken ahead.
type heldLease struct {
	*leaseclient.Lease
	cost int // the number of existing names that it adds
	// isFilled marks the lease of a directory in which the client creates names. Only those creations keep it.
	isFilled bool
}

// scope is what the steps of a burst say about its next ones.
type scope struct {
	extensions                           []string // at most maxExtensions+1
	opensFiles, changesTree, removesTree bool
	// children has the name through which the steps have passed each directory, or "/" if there have been several.
	children map[string]string
	// openedIDs are the directories of the opened files.
	openedIDs []string
}

func newBurst(user *api.User) *burst {
	return &burst{
		user: user, isUsed: map[namespace.Key]bool{}, held: map[namespace.Key]*heldLease{}, recalledCounts: map[string]int{},
		scope: scope{children: map[string]string{}}, order: &inodeOrder{},
	}
}

// isContinuedBy reports whether next, at now, belongs to b. isWaiting says that the last miss of b has no answer yet.
// A miss in an active burst may be anywhere, as those of a traversal are, if it follows the last step directly.
func (b *burst) isContinuedBy(next step, now time.Duration, isWaiting bool) bool {
	getNearest := func(s step) []namespace.Key { return s.path[:max(min(nearestAncestors, len(s.path)-1), 1)] } // the root only for its own names
	isNear := slices.ContainsFunc(getNearest(next), func(key namespace.Key) bool {
		return slices.ContainsFunc(getNearest(b.lastStep), func(other namespace.Key) bool { return other.DirectoryID == key.DirectoryID })
	})
	isNext := !isWaiting && now-b.stepTime <= maxStepGap
	if b.isActive {
		return isNear || isNext || b.held[next.key] != nil
	}
	return next.key == b.lastStep.key || isNear && isNext && now-b.missTime <= maxMissGap
}

// addStep records next, and frees the budget of its lease.
func (b *burst) addStep(next step, now time.Duration) {
	if b.lastStep, b.stepTime = next, now; !b.isUsed[next.key] {
		if next.contentID != "" {
			b.lastOpens = append(slices.Delete(b.lastOpens, 0, max(len(b.lastOpens)+1-burstLength, 0)), next)
		}
		if len(b.isUsed) == maxUsedNames {
			clear(b.isUsed)
		}
		b.isUsed[next.key], b.usedCount, b.progressTime = true, b.usedCount+1, now
		b.order = b.order.followSteps(next)
	}
	if b.dropLease(next.key); next.kind == stepDirectoryRemoval {
		b.dropLease(next.path[0])
	}
	if next.isMiss {
		b.lastMiss, b.missTime = next, now
		if !b.isActive && !slices.Contains(b.missed, next.document) {
			b.missed = append(b.missed, next.document)
		}
	}
	if next.kind != stepCreation {
		b.scope.addStep(next)
	}
}

// endStep follows a wait of the last step.
func (b *burst) endStep(now time.Duration) {
	if b.progressTime >= b.stepTime {
		b.progressTime = now
	}
	if b.missTime == b.stepTime {
		b.missTime = now
	}
	b.stepTime = now
}

func (b *burst) dropLease(key namespace.Key) {
	if held := b.held[key]; held != nil {
		b.heldCount -= held.cost
		delete(b.held, key)
	}
}

// getLimit returns the number of unused names that the burst may have leases on.
func (b *burst) getLimit() int { return min(aheadFactor*b.usedCount, maxAheadCount) }

// getBudget returns the number of further names that the burst may ask for.
func (b *burst) getBudget() int { return b.getLimit() - b.heldCount - b.requestedCount }

func (s *scope) addStep(next step) {
	switch next.kind {
	case stepDirectoryRemoval:
		s.changesTree, s.removesTree = true, true
	case stepDirectoryChange:
		s.changesTree = true
	case stepOpen:
		if s.opensFiles = true; len(s.openedIDs) < maxRequestCount && !slices.Contains(s.openedIDs, next.key.DirectoryID) {
			s.openedIDs = append(s.openedIDs, next.key.DirectoryID)
		}
		fallthrough
	default:
		if extension := path.Ext(next.key.Name); len(s.extensions) <= maxExtensions && !slices.Contains(s.extensions, extension) {
			s.extensions = append(s.extensions, extension)
		}
	}
	if len(s.children) >= maxDirectories {
		maps.DeleteFunc(s.children, func(directoryID, _ string) bool {
			return !slices.ContainsFunc(next.path, func(key namespace.Key) bool { return key.DirectoryID == directoryID })
		})
	}
	for index, key := range next.path {
		if index == 0 {
			key.Name = "" // all files of a directory count as one child
		}
		if child, isKnown := s.children[key.DirectoryID]; isKnown && child != key.Name {
			key.Name = "/"
		}
		s.children[key.DirectoryID] = key.Name
	}
}

// findTop returns the index in path of the highest directory below the root in which the steps have had several children, or -1.
func (s *scope) findTop(path []namespace.Key) int {
	for index, key := range slices.Backward(path) {
		if key.DirectoryID != namespace.RootID && s.children[key.DirectoryID] == "/" {
			return index
		}
	}
	return -1
}

// includes reports whether the burst may go on to the existing name of entry.
func (s *scope) includes(entry *api.Entry) bool {
	if namespace.IsDirectory(entry.GetInode()) {
		return s.changesTree
	}
	return s.changesTree || len(s.extensions) > maxExtensions || slices.Contains(s.extensions, path.Ext(entry.GetKey().GetName()))
}
