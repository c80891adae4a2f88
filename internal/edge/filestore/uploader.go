package filestore

import (
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/packstore"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/filestore/cache"
	"leasefs/internal/edge/filestore/task"
)

// uploadConfig holds the dependencies of an uploader.
type uploadConfig struct {
	Cache       *cache.Cache
	Packs       packstore.Client
	Fetcher     *fetcher
	Reader      *extentReader
	Checkpoints *checkpointTable
	Tasks       *task.Group
}

// uploader is safe for concurrent use.
type uploader struct {
	config uploadConfig
	packer *packer
	// newChunks names, by lineage, the first chunks that unfinished uploads have submitted. A later upload finds
	// them stored, perhaps before a checkpoint has them, but they are still new to other offices.
	newChunks *lru.Cache[string, []uint64]
}

// newUploader starts no task.
func newUploader(config uploadConfig) (*uploader, error) {
	newChunks, err := lru.New[string, []uint64](maxCheckpointCount)
	if err != nil {
		return nil, err
	}
	return &uploader{config: config, packer: newPacker(config), newChunks: newChunks}, nil
}

// uploadRetained blocks, and returns the manifest of a retained draft that is not empty.
func (u *uploader) uploadRetained(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	defer u.config.Checkpoints.watch(draft.LineageId, transfer)()
	extents, _, err := readExtentLog(draft.ExtentLog, u.config.Reader.readSegment)
	if err != nil {
		return nil, err
	}
	extents.putEncoded(draft.Extents)
	root, err := u.newUpload(view{size: draft.Size, base: draft.Base, extents: extents}, draft.LineageId, transfer).run()
	if err != nil {
		return nil, fmt.Errorf("upload %d bytes: %w", draft.Size, err)
	}
	return root, nil
}

// earlyPass describes the upload of a file that is still being written.
type earlyPass struct {
	View          view // its segments are retained
	LineageID     string
	Transfer      *content.Transfer
	IsSpeculative bool // nobody waits, and the bytes may never be saved
	IsObsolete    func() bool
}

// uploadEarly blocks, and leaves a checkpoint from which the upload of a later draft continues. It stops, without
// an error, when pass is obsolete or such an upload begins.
func (u *uploader) uploadEarly(pass earlyPass) error {
	early := u.newUpload(pass.View, pass.LineageID, pass.Transfer)
	early.isSpeculative = pass.IsSpeculative
	early.shouldStop = func() bool { return pass.IsObsolete() || u.config.Checkpoints.isUploading(pass.LineageID) }
	if _, err := early.run(); !errors.Is(err, errEarlyUploadStopped) {
		return err
	}
	return nil
}

func (u *uploader) newUpload(state view, lineageID string, transfer *content.Transfer) *upload {
	created := &upload{
		config: u.config, packer: u.packer, newChunks: u.newChunks,
		view: state, lineageID: lineageID, transfer: transfer, progress: make(chan struct{}, 1),
	}
	created.source = newContentSource(cache.NoReader, created.getPriority)
	if previous := u.config.Checkpoints.get(lineageID); previous != nil && proto.Equal(previous.view.base, state.base) &&
		(!transfer.IgnoreStored || previous.isUnfinishedReupload) {
		created.previous = previous
	}
	return created
}
