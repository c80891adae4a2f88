package upload

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/chunk"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/checkpoint"
	"leasefs/internal/edge/filestore/freelist"
)

const (
	// MinStepSize is the changed bytes of the first step of an upload.
	MinStepSize        = 1 << 20
	maxStepSize        = 4 << 20
	minAwaitedStepSize = 512 << 10 // above chunk.MaxSize, which a step can leave to the next
	awaitedStepCount   = 64
	maxStepItemCount   = 4096
	minStepCost        = 16 << 10 // bounds the number of tiny uploads in flight
)

var (
	errEarlyUploadStopped = errors.New("the early upload is no longer needed")
	stepBuffers           = freelist.New[[maxStepSize]byte](2)
)

// step is the part of an upload that waits for some packs.
type step struct {
	changedBytes         uint64
	partial              *api.Content // the manifest up to the end of the step, or nil
	packs                []*packProgress
	isDurable, hasFailed bool // guarded by upload.mutex
}

// stepChunk is a reference in the making. After prepare, ref or encoded is set unless the chunk was in flight.
type stepChunk struct {
	ref     *api.ChunkRef
	data    []byte
	hash    chunk.Hash
	sketch  chunk.Sketch
	encoded *api.EncodedChunk
}

// runStep chunks u.items and submits the new chunks. The final step returns the manifest.
func (u *upload) runStep(isFinal bool) (*api.Content, error) {
	granted, err := u.packer.limiter.Acquire(max(u.changedBytes, minStepCost), u.getPriority)
	if err != nil {
		return nil, err
	}
	if err = u.getError(); err == nil && u.shouldStop != nil && u.shouldStop() {
		err = errEarlyUploadStopped
	}
	var buffer []byte
	if u.changedBytes >= MinStepSize {
		pooled := stepBuffers.Get()
		defer stepBuffers.Put(pooled)
		buffer = pooled[:]
	} else {
		buffer = make([]byte, u.changedBytes)
	}
	current := &step{changedBytes: u.changedBytes}
	var chunks []*stepChunk
	if err == nil {
		chunks, err = u.splitItems(buffer, !isFinal || u.shouldStop != nil)
	}
	if err != nil {
		granted.Release()
		return nil, err
	}
	current.changedBytes -= u.changedBytes

	submission := u.packer.begin(chunks, u.getPriority, u.transfer.IgnoreStored)
	hasData := submission.size > 0
	storeIndex, newChunks := submission.addIndexChunk, u.newChunks
	earlierChunks, _ := newChunks.Get(u.lineageID)
	var stepShortcuts shortcutSelector
	for _, next := range chunks {
		if u.builder.Add(next.ref, storeIndex); next.encoded != nil {
			stepShortcuts.add(next.ref, true)
		}
		u.shortcuts.add(next.ref, next.encoded != nil || !chunk.IsHole(next.ref) && slices.Contains(earlierChunks, chunk.GetPrefix(next.ref.Hash)))
	}
	if isFinal || hasData {
		current.partial = u.builder.BuildRoot(storeIndex)
	}
	// An office that follows the upload has the earlier steps, and fetches this one together with its index.
	isFollowed := u.transfer.HasWaiter() && hasData && (!isFinal || u.chunkedBytes >= MinStepSize)
	if isFollowed {
		stepShortcuts.attachTo(current.partial)
	}
	if isFinal && u.shouldStop == nil {
		if !isFollowed {
			u.shortcuts.attachTo(current.partial)
		}
		newChunks.Remove(u.lineageID) // the next upload is another version
	} else if listed := u.shortcuts.listNewChunks(); len(listed) > len(earlierChunks) {
		newChunks.Add(u.lineageID, listed)
	}
	u.chunkedBytes, current.packs = u.chunkedBytes+current.changedBytes, submission.packs
	granted.Shrink(max(submission.size, minStepCost))
	u.mutex.Lock()
	u.unfinished = append(u.unfinished, current)
	u.mutex.Unlock()
	submission.end(func(err error) {
		u.finishStep(current, err)
		granted.Release()
	})
	return current.partial, nil
}

// splitItems turns u.items into prepared chunks. If more bytes may follow, it leaves the last, unterminated
// chunk in u.items.
func (u *upload) splitItems(buffer []byte, mayContinue bool) ([]*stepChunk, error) {
	var chunks []*stepChunk
	var workers sync.WaitGroup
	defer workers.Wait()
	items := u.items
	u.items, u.changedBytes = nil, 0
	for index, item := range items {
		if item.ref != nil {
			chunks = append(chunks, &stepChunk{ref: item.ref})
			continue
		}
		data := buffer[:item.end-item.start]
		buffer = buffer[len(data):]
		u.advanceBaseStream(item.start)
		if err := u.config.Reader.ReadExtents(data, u.view.ResolveRange(item.start, item.end), u.view.Base, u.lineageID, u.consumer); err != nil {
			return nil, err
		}
		for len(data) > 0 {
			u.packer.workerSlots <- struct{}{}
			length := chunk.FindBoundary(data)
			if length == len(data) && length < chunk.MaxSize && mayContinue && index == len(items)-1 {
				u.items, u.changedBytes = []planItem{{start: item.end - uint64(length), end: item.end}}, uint64(length)
				<-u.packer.workerSlots
				break
			}
			next := &stepChunk{data: data[:length]}
			chunks, data = append(chunks, next), data[length:]
			workers.Go(func() {
				u.prepare(next)
				<-u.packer.workerSlots
			})
		}
	}
	return chunks, nil
}

// prepare finds next among the known chunks, or encodes it. Afterwards next.data aliases no step buffer.
func (u *upload) prepare(next *stepChunk) {
	if chunk.IsZero(next.data) {
		next.ref = &api.ChunkRef{Length: uint64(len(next.data))}
		return
	}
	next.hash = sha256.Sum256(next.data)
	var bases []*api.ChunkRef
	var baseData [][]byte
	if !u.transfer.IgnoreStored {
		if next.ref = u.packer.findStored(next.hash); next.ref != nil {
			return
		}
	}
	if u.packer.isInFlight(next.hash) { // the packer encodes it if its pack fails meanwhile
		next.data = bytes.Clone(next.data)
		return
	}
	if next.sketch = chunk.ComputeSketch(next.data); !u.transfer.IgnoreStored {
		for _, prefix := range u.config.Cache.FindSimilar(next.sketch) {
			if base, data := u.config.Fetcher.GetCached(prefix, cache.NoReader, nil); base != nil {
				base.Similar = nil
				bases, baseData = append(bases, base), append(baseData, data)
			}
		}
	}
	next.encoded = chunk.EncodeDelta(next.hash, next.data, bases, baseData)
	for _, data := range baseData {
		bufferpool.Put(data)
	}
	next.detachData()
}

// detachData follows the encoding of c, and gives it buffers of its own.
func (c *stepChunk) detachData() {
	if c.encoded.Encoding == api.ChunkEncoding_CHUNK_ENCODING_RAW {
		c.data = c.encoded.Data
	} else {
		c.data = bufferpool.Clone(c.data)
	}
}

// releaseData follows detachData and the last use of the bytes.
func (c *stepChunk) releaseData() {
	if bufferpool.Put(c.data); c.encoded.Encoding != api.ChunkEncoding_CHUNK_ENCODING_RAW {
		bufferpool.Put(c.encoded.Data)
	}
}

// finishStep publishes the longest durable prefix of the file.
func (u *upload) finishStep(finished *step, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	defer channel.Notify(u.progress)
	if err != nil {
		u.err, finished.hasFailed = err, true
		return
	}
	finished.isDurable = true
	if !u.isFinished.Load() { // the caller may have passed the transfer to another Upload
		u.transfer.AddRemainingBytes(-int64(finished.changedBytes))
	}
	for len(u.unfinished) > 0 && u.unfinished[0].isDurable {
		if partial := u.unfinished[0].partial; partial != nil {
			u.config.Checkpoints.Put(u.lineageID, &checkpoint.Checkpoint{
				View: u.view, Content: partial, IsUnfinishedReupload: u.transfer.IgnoreStored && partial.Size < u.view.Size,
			})
		}
		u.unfinished = slices.Delete(u.unfinished, 0, 1)
	}
}
