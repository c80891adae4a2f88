// Package prefetch predicts which files an office will open: the projects that its users work on, and the
// references that follow the open of a document.
//
// It reads no clock and performs no I/O. Time arrives as an argument, and the caller serializes the calls on each value.
//
// Invariants: its answers are advice, so a wrong one costs only link time and cache space. Every table is bounded.
package prefetch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

const (
	interestHalfLife = 4 * 24 * time.Hour
	// minLikelihood is the expected number of opens below which a file is not fetched. So one open causes the
	// fetch of at most 1/minLikelihood files in its directory, and as many elsewhere.
	minLikelihood     = 1.0 / 128
	maxDirectoryCount = 16384
	maxAncestorCount  = 32

	// An open within programGap of the user's last open or read is a program's step, not a person's choice.
	programGap = 50 * time.Millisecond
	// writeWeight is what a directory gets for all its new files and for a program's write-opens. For 8 days
	// that brings other offices' changes there, but not the other files.
	writeWeight = 4 * minLikelihood

	// A file counts once in each repeatInterval.
	repeatInterval     = 12 * time.Hour
	maxRecentFileCount = 1 << 16

	// A user who opens files in over maxUserDirectoryCount directories, with less than scanPause between two
	// new ones, is scanning. None of those opens count.
	maxUserDirectoryCount = 128
	scanPause             = 15 * time.Minute
	maxUserCount          = 4096
)

// Open is one open of a file.
type Open struct {
	IsDirectoryUnused bool // the office has lately opened no file there, so this one is probably not cached

	Key             namespace.Key
	UID             uint32
	IsWrite         bool
	NeedsLease      bool          // it waits for the hub
	IsWriteOnly     bool          // it creates, truncates or appends
	StartTime, Time time.Duration // monotonic, of the call and of its return
	WallTime        int64         // Unix nanoseconds
}

// Interests holds the decayed count of an office's opens in each directory.
type Interests struct {
	directories     map[string]*api.DirectoryInterest // the values are immutable
	changedIDs      map[string]bool
	users           map[uint32]*userActivity
	recentFiles     map[namespace.Key]bool
	recentStartTime time.Duration
}

type userActivity struct {
	lastTime, newDirectoryTime time.Duration
	weights                    map[string]float64 // added since the last scanPause, by directory ID
	isScanning                 bool
}

// NewInterests takes ownership of directories, which holds the stored results of TakeChanges.
func NewInterests(directories map[string]*api.DirectoryInterest) *Interests {
	return &Interests{directories: directories, changedIDs: map[string]bool{}, users: map[uint32]*userActivity{}, recentFiles: map[namespace.Key]bool{}}
}

func computeDecay(startTime, wallTime int64) float64 {
	return math.Exp2(-max(float64(wallTime)-float64(startTime), 0) / float64(interestHalfLife))
}

func computeWeight(interest *api.DirectoryInterest, wallTime int64) float64 {
	return interest.GetWeight() * computeDecay(interest.GetUpdateTime(), wallTime)
}

// NoteOpen counts open. listAncestorIDs returns the ancestors of its directory, nearest first.
func (i *Interests) NoteOpen(open Open, listAncestorIDs func() []string) {
	user, directoryID := i.users[open.UID], open.Key.DirectoryID
	isProgram := user != nil && open.StartTime-user.lastTime < programGap
	if user == nil {
		if len(i.users) >= maxUserCount {
			clear(i.users)
		}
		user = &userActivity{weights: map[string]float64{}}
		i.users[open.UID] = user
	}
	user.lastTime = open.Time
	i.detectScan(user, open)
	if len(i.recentFiles) >= maxRecentFileCount || open.Time-i.recentStartTime > repeatInterval {
		i.recentFiles, i.recentStartTime = map[namespace.Key]bool{}, open.Time
	}
	weight := 1.0
	switch {
	case user.isScanning || i.recentFiles[open.Key]:
		return
	case !isProgram && !open.IsWriteOnly:
		i.recentFiles[open.Key] = true
	case open.IsWrite && computeWeight(i.directories[directoryID], open.WallTime) < writeWeight/2:
		weight = writeWeight
	default:
		return
	}
	user.weights[directoryID] += weight
	ancestorIDs := listAncestorIDs()
	i.addWeight(directoryID, weight, ancestorIDs[:min(len(ancestorIDs), maxAncestorCount)], open.WallTime)
}

func (i *Interests) detectScan(user *userActivity, open Open) {
	if open.Time-user.newDirectoryTime > scanPause {
		clear(user.weights)
		user.isScanning = false
	}
	if _, isKnown := user.weights[open.Key.DirectoryID]; isKnown {
		return
	}
	if len(user.weights) == maxUserDirectoryCount {
		for directoryID, weight := range user.weights {
			if weight > 0 {
				i.addWeight(directoryID, -weight, i.directories[directoryID].GetAncestorIds(), open.WallTime)
			}
		}
		clear(user.weights)
		user.isScanning = true
	}
	user.weights[open.Key.DirectoryID], user.newDirectoryTime = 0, open.Time
}

func (i *Interests) addWeight(directoryID string, weight float64, ancestorIDs []string, wallTime int64) {
	weight += computeWeight(i.directories[directoryID], wallTime)
	if i.changedIDs[directoryID] = true; weight < minLikelihood {
		delete(i.directories, directoryID)
		return
	}
	i.directories[directoryID] = &api.DirectoryInterest{Weight: weight, UpdateTime: wallTime, AncestorIds: ancestorIDs}
	if len(i.directories) > maxDirectoryCount {
		for _, dropped := range i.Snapshot().rankDirectories(wallTime)[maxDirectoryCount/4*3:] {
			delete(i.directories, dropped.id)
			i.changedIDs[dropped.id] = true
		}
	}
}

// NoteActivity records the end of a read, after which a program would open its next file.
func (i *Interests) NoteActivity(uid uint32, now time.Duration) {
	if user := i.users[uid]; user != nil {
		user.lastTime = now
	}
}

// IsUsed reports whether the office has lately opened files in a directory.
func (i *Interests) IsUsed(directoryID string, wallTime int64) bool {
	return computeWeight(i.directories[directoryID], wallTime) >= minLikelihood
}

// HasChanges reports whether TakeChanges would return any.
func (i *Interests) HasChanges() bool { return len(i.changedIDs) > 0 }

// TakeChanges returns what has changed since its last call. A nil value is a removal.
func (i *Interests) TakeChanges() Snapshot {
	changes := Snapshot{}
	for directoryID := range i.changedIDs {
		changes[directoryID] = i.directories[directoryID]
	}
	clear(i.changedIDs)
	return changes
}

// Snapshot holds interests by directory ID.
type Snapshot map[string]*api.DirectoryInterest

// Snapshot returns a copy that later calls do not change.
func (i *Interests) Snapshot() Snapshot { return maps.Clone(i.directories) }

type weightedDirectory struct {
	id     string
	weight float64
}

// rankDirectories returns the highest weight first.
func (s Snapshot) rankDirectories(wallTime int64) (ranked []weightedDirectory) {
	for directoryID, interest := range s {
		ranked = append(ranked, weightedDirectory{directoryID, computeWeight(interest, wallTime)})
	}
	slices.SortFunc(ranked, func(a, b weightedDirectory) int {
		return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.id, b.id))
	})
	return ranked
}
