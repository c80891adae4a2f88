package committer

import (
	"cmp"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
)

// MaxPipelinedRecords bounds the group of a Pipeline, and so the packs that the hub looks up for one commit.
const MaxPipelinedRecords = 32

// Pipeline lets a commit follow its last packs to the hub, which saves a round trip; see api.CommitRequest.AwaitedPackIds.
// It is safe for concurrent use. A nil Pipeline waits for each upload.
type Pipeline struct {
	scheduler sched.Scheduler
	isUrgent  func() bool

	mutex        sync.Mutex
	changed      sched.Cond
	runningCount int
	packIDs      []string
	err          error
}

// NewPipeline returns a Pipeline that waits for an upload unless isUrgent is true when its last bytes have been sent.
func NewPipeline(scheduler sched.Scheduler, isUrgent func() bool) *Pipeline {
	p := &Pipeline{scheduler: scheduler, isUrgent: isUrgent}
	p.changed = scheduler.NewCond(&p.mutex)
	return p
}

// uploadDraft blocks. It is content.Store.Upload, but may return before the packs are stored.
func (p *Pipeline) uploadDraft(store content.Store, draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	uploader, isPipelined := store.(content.PipelinedUploader)
	if p == nil || !isPipelined {
		return store.Upload(draft, transfer)
	}
	var root *api.Content
	var err error
	isFinished := false
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount++
	p.scheduler.Go(func() {
		stored, uploadErr := uploader.UploadPipelined(draft, transfer, func(sent *api.Content, packIDs []string) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.isUrgent() {
				root, p.packIDs = sent, append(p.packIDs, packIDs...)
				p.changed.Broadcast()
			}
		})
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if root == nil {
			root, err = stored, uploadErr
		}
		isFinished, p.err, p.runningCount = true, cmp.Or(p.err, uploadErr), p.runningCount-1
		p.changed.Broadcast()
	})
	for root == nil && !isFinished {
		p.changed.Wait()
	}
	return root, err
}

// ListPacks returns the packs that the hub must wait for.
func (p *Pipeline) ListPacks() []string {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCount == 0 && p.err == nil {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(p.packIDs)))
}

// HasFailed reports whether an upload has failed, so that the commit may never get its packs.
func (p *Pipeline) HasFailed() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.err != nil
}

// Wait blocks until the uploads have ended, and returns the first error.
func (p *Pipeline) Wait() error {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.runningCount > 0 {
		p.changed.Wait()
	}
	return p.err
}
