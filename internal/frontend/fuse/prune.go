package fuse

import (
	"maps"
	"slices"
	"sync"
	"time"

	"leasefs/internal/frontend/fuse/device"
)

const (
	// A generation ends when it has maxGenerationLength nodes, or after pruneInterval if there are more than minPrunedCount in all.
	maxGenerationLength = 1 << 16
	minPrunedCount      = 1 << 12
	pruneInterval       = time.Minute
)

// pruner makes the kernel forget the files that nobody has used for a generation. The kernel would keep them until the machine
// runs out of memory, and the FileSystem has about 2 kB for each. Directories stay, because their nodes remember former paths.
type pruner struct {
	connection       *device.Connection
	generationFilled chan struct{}

	mutex         sync.Mutex
	recent, older map[uint64]struct{} // of node IDs, some of which the kernel has forgotten
}

func newPruner(connection *device.Connection) *pruner {
	return &pruner{connection: connection, generationFilled: make(chan struct{}, 1), recent: map[uint64]struct{}{}}
}

// recordUse follows a reply that gives the kernel a file, and the release of a handle, which had prevented its pruning.
func (p *pruner) recordUse(node uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.older, node)
	if p.recent[node] = struct{}{}; len(p.recent) >= maxGenerationLength && len(p.generationFilled) == 0 {
		p.generationFilled <- struct{}{}
	}
}

// runPruning blocks until the mount has ended.
func (p *pruner) runPruning() {
	for ticks := time.Tick(pruneInterval); ; {
		select {
		case <-p.connection.Ended():
			return
		case <-ticks:
		case <-p.generationFilled:
		}
		p.endGeneration(minPrunedCount)
	}
}

// endGeneration does nothing with fewer than minNodeCount nodes.
func (p *pruner) endGeneration(minNodeCount int) {
	var unused map[uint64]struct{}
	p.mutex.Lock()
	if len(p.recent)+len(p.older) >= minNodeCount {
		unused, p.older, p.recent = p.older, p.recent, map[uint64]struct{}{}
	}
	if len(p.generationFilled) > 0 {
		<-p.generationFilled // it was for the generation that has ended
	}
	p.mutex.Unlock()
	p.connection.PruneNodes(slices.Collect(maps.Keys(unused)))
}
