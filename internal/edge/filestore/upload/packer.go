package upload

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/limiter"
	"leasefs/internal/edge/filestore/randomid"
)

const (
	minOwnPackSize    = 256 << 10 // a step with fewer encoded bytes uses the shared pack
	maxSharedPackSize = 1 << 20
	maxWorkerCount    = 8
	maxLingerTime     = 50 * time.Millisecond
)

// packer groups new chunks into packs and sends them. A chunk in flight is sent once, however many uploads
// contain it.
type packer struct {
	config      Config
	limiter     *limiter.Limiter
	workerSlots chan struct{} // one value for each chunk that is being cut, hashed and encoded
	sentBytes   atomic.Uint64
	storeTime   storeTime
	// failedRoundCount is the length of the present chain of failed packs, of which each was sent after the previous had failed.
	failedRoundCount atomic.Int64

	mutex    sync.Mutex // also guards every pack until it is sealed, and its waiters afterwards
	inFlight map[chunk.Hash]packedChunk
	shared   [packstore.ClassPrefetch + 1]*pack
	// sharedCount is the number of shared packs in flight. Each adds a millisecond to the time that the next
	// one collects chunks, so a lone save waits for nothing and a burst of tiny files makes few packs.
	sharedCount int
}

type packedChunk struct {
	ref  *api.ChunkRef
	pack *pack
}

type pack struct {
	id       string
	chunks   []*stepChunk
	size     uint64 // uncompressed
	isShared bool
	isSealed bool
	priority sharedPriority
	waiters  []*submission
	progress *packProgress
}

func newPack(isShared bool) *pack {
	id := randomid.Generate()
	return &pack{id: id, isShared: isShared, progress: newPackProgress(id)}
}

// submission adds the chunks of one step. It holds packer.mutex from begin to end.
type submission struct {
	packer       *packer
	getPriority  packstore.PriorityFunc
	ignoreStored bool
	usesShared   bool
	target       *pack
	size         uint64          // uncompressed bytes added
	packs        []*packProgress // that it depends on
	pendingCount int             // packs that it waits for
	err          error
	onDone       func(error)
}

func newPacker(config Config) *packer {
	estimateWindow := func() uint64 { return config.EstimateLink().ComputeUploadWindow(limiter.HubTime) }
	return &packer{
		config: config, limiter: limiter.New(config.Tasks, estimateWindow), inFlight: map[chunk.Hash]packedChunk{},
		// While every processor is busy, Go polls the mount and the network only every 10 ms.
		workerSlots: make(chan struct{}, min(max(runtime.GOMAXPROCS(0)-1, 1), maxWorkerCount)),
	}
}

// begin sets the reference of each of chunks that lacks one.
func (p *packer) begin(chunks []*stepChunk, getPriority packstore.PriorityFunc, ignoreStored bool) *submission {
	encodedSize := 0
	for _, next := range chunks {
		encodedSize += len(next.encoded.GetData())
	}
	s := &submission{packer: p, getPriority: getPriority, ignoreStored: ignoreStored, usesShared: encodedSize < minOwnPackSize}
	p.mutex.Lock()
	for _, next := range chunks {
		if next.ref == nil {
			s.addChunk(next)
		}
	}
	return s
}

func (s *submission) addIndexChunk(data []byte) *api.ChunkRef {
	added := &stepChunk{data: data, hash: sha256.Sum256(data)}
	s.addChunk(added)
	return added.ref
}

func (s *submission) addChunk(added *stepChunk) {
	p := s.packer
	if packed, isInFlight := p.inFlight[added.hash]; isInFlight {
		added.ref = packed.ref
		s.dependOn(packed.pack)
		return
	}
	if !s.ignoreStored {
		if added.ref = p.findStored(added.hash); added.ref != nil {
			return
		}
	}
	if added.encoded == nil {
		added.encoded = chunk.Encode(added.hash, added.data)
		added.detachData()
	}
	target := s.getTarget()
	added.ref = &api.ChunkRef{Hash: added.encoded.Hash, Length: uint64(len(added.data)), PackId: target.id}
	for _, base := range added.encoded.Bases {
		added.ref.Similar = append(added.ref.Similar, chunk.GetPrefix(base.Hash))
	}
	p.inFlight[added.hash] = packedChunk{added.ref, target}
	target.chunks = append(target.chunks, added)
	target.size += added.ref.Length
	s.size += added.ref.Length
	s.dependOn(target)
	if len(target.chunks) == chunk.MaxPackChunkCount {
		p.sealLocked(target)
	}
}

func (s *submission) getTarget() *pack {
	if s.target != nil && !s.target.isSealed {
		return s.target
	}
	p := s.packer
	shared := &p.shared[s.getPriority().Class]
	switch {
	case !s.usesShared:
		s.target = newPack(false)
	case *shared != nil && !(*shared).isSealed:
		s.target = *shared
	default:
		target, lingerTime := newPack(true), min(time.Duration(p.sharedCount)*time.Millisecond, maxLingerTime)
		s.target, *shared = target, target
		p.sharedCount++
		p.config.Tasks.Go(func() {
			p.config.Tasks.Sleep(lingerTime)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.sealLocked(target)
		})
	}
	return s.target
}

func (s *submission) dependOn(target *pack) {
	if len(target.waiters) == 0 || target.waiters[len(target.waiters)-1] != s {
		target.waiters = append(target.waiters, s)
		target.priority.add(s.getPriority)
		s.packs = append(s.packs, target.progress)
		s.pendingCount++
	}
}

// end arranges one call of onDone, when every chunk of the submission is durable or a pack has failed.
func (s *submission) end(onDone func(error)) {
	s.onDone = onDone
	if target := s.target; target != nil &&
		(!target.isShared || target.size >= maxSharedPackSize || s.getPriority().Class == packstore.ClassAwaited) {
		s.packer.sealLocked(target)
	}
	isDone := s.pendingCount == 0
	s.packer.mutex.Unlock()
	if isDone {
		onDone(nil)
	}
}

func (p *packer) sealLocked(sealed *pack) {
	if !sealed.isSealed {
		sealed.isSealed = true
		p.config.Tasks.Go(func() { p.finish(sealed, p.send(sealed)) })
	}
}

func (p *packer) send(sealed *pack) error {
	chunks := make([]*api.EncodedChunk, len(sealed.chunks))
	for index, next := range sealed.chunks {
		chunks[index] = next.encoded
	}
	ctx := packstore.WithSendHook(p.config.Tasks.Context(), sealed.progress.markSent)
	failedRoundCount := p.failedRoundCount.Load()
	err := p.config.Packs.PutPack(ctx, sealed.id, chunks, sealed.priority.get)
	if errors.Is(err, packstore.ErrNotFound) { // the hub lacks the base of a delta
		chunks = slices.Clone(chunks)
		for index, next := range sealed.chunks {
			chunks[index] = chunk.Encode(next.hash, next.data)
		}
		err = p.config.Packs.PutPack(ctx, sealed.id, chunks, sealed.priority.get)
	}
	if p.storeTime.addSample(sealed.progress, p.config.EstimateLink().RoundTrip, err); err != nil {
		p.failedRoundCount.CompareAndSwap(failedRoundCount, failedRoundCount+1)
		return fmt.Errorf("%w: put pack %s of %d bytes: %w", content.ErrUnavailable, sealed.id, sealed.size, err)
	}
	p.failedRoundCount.Store(0)
	for _, next := range sealed.chunks {
		p.sentBytes.Add(uint64(len(next.encoded.Data)))
		p.config.Fetcher.PutUploaded(next.ref, next.data, next.sketch, sealed.priority.get)
	}
	return nil
}

func (p *packer) finish(sealed *pack, err error) {
	defer sealed.progress.markFinished(err)
	var done []*submission
	p.mutex.Lock()
	for _, next := range sealed.chunks {
		delete(p.inFlight, next.hash)
		next.releaseData()
	}
	if sealed.isShared {
		p.sharedCount--
	}
	for _, waiter := range sealed.waiters {
		if err != nil {
			waiter.err = err
		}
		if waiter.pendingCount--; waiter.pendingCount == 0 {
			done = append(done, waiter)
		}
	}
	sealed.chunks, sealed.waiters = nil, nil
	p.mutex.Unlock()
	for _, waiter := range done {
		waiter.onDone(waiter.err)
	}
}

// sharedPriority is the most urgent priority among those who depend on one transfer.
type sharedPriority struct {
	mutex      sync.Mutex
	dependents []packstore.PriorityFunc
}

func (p *sharedPriority) add(getPriority packstore.PriorityFunc) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dependents = append(p.dependents, getPriority)
}

func (p *sharedPriority) get() packstore.Priority {
	p.mutex.Lock()
	dependents := p.dependents
	p.mutex.Unlock()
	best := dependents[0]()
	for _, getPriority := range dependents[1:] {
		if priority := getPriority(); priority.IsBefore(best) {
			best = priority
		}
	}
	return best
}

func (p *packer) isInFlight(hash chunk.Hash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.inFlight[hash].pack != nil
}

// findStored returns the location of the chunk with hash if it is cached, and so durable at the hub.
func (p *packer) findStored(hash chunk.Hash) *api.ChunkRef {
	if ref := p.config.Fetcher.GetCachedRef(chunk.GetPrefix(hash[:]), cache.Uploader); ref != nil && chunk.Hash(ref.Hash) == hash {
		return ref
	}
	return nil
}
