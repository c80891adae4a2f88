// Package upload cuts drafts into chunks, and sends the new ones to the hub in packs.
//
// Invariant: a manifest is returned only when all of its chunks are durable at the hub, and memory use is bounded
// whatever the number of concurrent uploads.
package upload

import (
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/checkpoint"
	"leasefs/internal/edge/filestore/extent"
	"leasefs/internal/edge/filestore/extentreader"
	"leasefs/internal/edge/filestore/fetch"
	"leasefs/internal/edge/filestore/task"
)

// Config holds the dependencies of an Uploader.
type Config struct {
	Cache        *cache.Cache
	Packs        packstore.Client
	Fetcher      *fetch.Fetcher
	Reader       *extentreader.Reader
	Checkpoints  *checkpoint.Table
	Tasks        *task.Group
	EstimateLink func() packstore.LinkEstimate
}

// Uploader is safe for concurrent use.
type Uploader struct {
	config Config
	packer *packer
	// newChunks names, by lineage, the first chunks that unfinished uploads have submitted. A later upload finds
	// them stored, perhaps before a checkpoint has them, but they are still new to other offices.
	newChunks *lru.Cache[string, []uint64]
}

// New starts no task.
func New(config Config) (*Uploader, error) {
	newChunks, err := lru.New[string, []uint64](checkpoint.MaxCount)
	if err != nil {
		return nil, err
	}
	return &Uploader{config: config, packer: newPacker(config), newChunks: newChunks}, nil
}

// UploadDraft blocks, and returns the manifest of a retained draft that is not empty. onSent may be nil.
func (u *Uploader) UploadDraft(draft *api.Draft, transfer *content.Transfer, onSent content.SentFunc) (*api.Content, error) {
	defer u.config.Checkpoints.Watch(draft.LineageId, transfer)()
	extents, _, err := extent.ReadLog(draft.ExtentLog, u.config.Reader.ReadSegment)
	if err != nil {
		return nil, err
	}
	extents.PutEncoded(draft.Extents)
	running := u.newUpload(extent.View{Size: draft.Size, Base: draft.Base, Extents: extents}, draft.LineageId, transfer)
	defer running.isFinished.Store(true)
	root, err := running.submit()
	if err == nil {
		running.reportSent(root, onSent)
		err = running.waitUntilDurable()
	}
	if err != nil {
		return nil, fmt.Errorf("upload %d bytes: %w", draft.Size, err)
	}
	return root, nil
}

// EarlyPass describes the upload of a file that is still being written.
type EarlyPass struct {
	View          extent.View // its segments are retained
	LineageID     string
	Transfer      *content.Transfer
	IsSpeculative bool // nobody waits, and the bytes may never be saved
	IsObsolete    func() bool
}

// StartEarly blocks until the last chunks of pass are in flight. It leaves checkpoints from which the upload of a later
// draft continues. It stops, without an error, when pass is obsolete, or is speculative and such an upload begins.
func (u *Uploader) StartEarly(pass EarlyPass) (waitUntilDurable func() error, err error) {
	early := u.newUpload(pass.View, pass.LineageID, pass.Transfer)
	early.isSpeculative = pass.IsSpeculative
	early.shouldStop = func() bool {
		return pass.IsObsolete() || pass.IsSpeculative && u.config.Checkpoints.IsUploading(pass.LineageID)
	}
	if _, err := early.submit(); err != nil && !errors.Is(err, errEarlyUploadStopped) {
		_ = early.waitUntilSettled() // err is the first failure
		return nil, err
	}
	return early.waitUntilSettled, nil
}

// CountSentBytes returns the encoded size of all chunks that the hub has stored.
func (u *Uploader) CountSentBytes() uint64 { return u.packer.sentBytes.Load() }

// CountFailedRounds returns how many times in a row the hub has failed to store packs, of any files. Packs that were in flight together count once.
func (u *Uploader) CountFailedRounds() int { return int(u.packer.failedRoundCount.Load()) }

func (u *Uploader) newUpload(state extent.View, lineageID string, transfer *content.Transfer) *upload {
	created := &upload{
		config: u.config, packer: u.packer, newChunks: u.newChunks,
		view: state, lineageID: lineageID, transfer: transfer, progress: make(chan struct{}, 1),
	}
	created.consumer = fetch.NewConsumer(cache.NoReader, created.getPriority)
	if previous := u.config.Checkpoints.Get(lineageID); previous != nil && proto.Equal(previous.View.Base, state.Base) &&
		(!transfer.IgnoreStored || previous.IsUnfinishedReupload) {
		created.previous = previous
	}
	return created
}
