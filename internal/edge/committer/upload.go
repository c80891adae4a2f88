package committer

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

const (
	// The upload of a draft up to maxConcurrentDraftBytes is bound by round trips. The first version of a larger
	// file goes by itself, so that it reuses the chunks of the file before.
	maxConcurrentDraftBytes = 1 << 20
	// maxSmallDraftBytes is that limit for the later versions of one file. Larger ones wait for the first, and are sent as differences.
	maxSmallDraftBytes = 64 << 10
	// A batch is the drafts that are uploaded concurrently.
	maxBatchBytes, maxBatchDrafts = 16 << 20, 128
	// segmentBlockBytes is the unit of api.SegmentRef.BlockCount.
	segmentBlockBytes = 4096
)

// Config holds the collaborators of the functions that block.
type Config struct {
	Scheduler sched.Scheduler
	Hub       control.Caller
	Content   content.Store
	Logger    *slog.Logger
}

// UploadError is the failure of one record's upload.
type UploadError struct {
	Record *oplog.Record
	Cause  error
}

func (e *UploadError) Error() string {
	return fmt.Sprintf("upload %q: %v", e.Record.Mutation.GetInode().GetName(), e.Cause)
}

func (e *UploadError) Unwrap() error { return e.Cause }

// UploadDrafts stores the bytes of each record in the object store and names them in its mutation. pipeline may be nil.
func UploadDrafts(config Config, records []*oplog.Record, mutations []*api.Mutation, transfer *content.Transfer, pipeline *Pipeline) error {
	upload := func(index int, transfer *content.Transfer) (err error) {
		inode := mutations[index].GetInode()
		mutations[index].IsWholeSave = records[index].Draft.GetBase().GetSize() == 0
		if inode.Content, err = pipeline.uploadDraft(config.Content, records[index].Draft, transfer); err != nil {
			return &UploadError{records[index], err}
		}
		return nil
	}
	for _, batch := range planBatches(records) {
		if len(batch) == 1 {
			if err := upload(batch[0], transfer); err != nil {
				return err
			}
			continue
		}
		transfer.SetRemainingBytes(0)
		var mutex sync.Mutex
		var results []error
		finished := config.Scheduler.NewCond(&mutex)
		for _, index := range batch {
			config.Scheduler.Go(func() {
				err := upload(index, &content.Transfer{IgnoreStored: transfer.IgnoreStored, Parent: transfer})
				mutex.Lock()
				defer mutex.Unlock()
				results = append(results, err)
				finished.Broadcast()
			})
		}
		mutex.Lock()
		for len(results) < len(batch) {
			finished.Wait()
		}
		mutex.Unlock()
		if err := cmp.Or(results...); err != nil {
			return err
		}
	}
	return nil
}

// splitBatches divides indexes of records by maxBatchBytes and maxBatchDrafts. uploaded has the last draft of each lineage
// that an earlier batch has stored, and gets those of these batches.
func splitBatches(records []*oplog.Record, indexes []int, uploaded map[string]*api.Draft) (batches [][]int) {
	for len(indexes) > 0 {
		draftCount := 0
		for byteCount := uint64(0); draftCount < min(len(indexes), maxBatchDrafts); draftCount++ {
			draft := records[indexes[draftCount]].Draft
			if byteCount += countNewBytes(draft, uploaded[draft.GetLineageId()]); byteCount > maxBatchBytes && draftCount > 0 {
				break
			}
		}
		for _, index := range indexes[:draftCount] {
			uploaded[records[index].Draft.GetLineageId()] = records[index].Draft
		}
		batches, indexes = append(batches, indexes[:draftCount]), indexes[draftCount:]
	}
	return batches
}

// countNewBytes estimates what has been written to draft since earlier, a draft of its lineage or nil. Segments only grow.
func countNewBytes(draft, earlier *api.Draft) uint64 {
	if len(earlier.GetSegments()) == 0 {
		return draft.GetSize()
	}
	earlierCounts := map[string]uint64{}
	for _, segment := range earlier.GetSegments() {
		earlierCounts[segment.GetId()] = segment.GetBlockCount()
	}
	var blockCount uint64
	for _, segment := range draft.GetSegments() {
		blockCount += segment.GetBlockCount() - min(earlierCounts[segment.GetId()], segment.GetBlockCount())
	}
	return min(blockCount*segmentBlockBytes, draft.GetSize())
}

// planBatches divides the indexes of the records that are files. Drafts of one lineage share their bytes. Its later versions
// share round trips too, because a database can get a version with each transaction.
func planBatches(records []*oplog.Record) [][]int {
	isLineageSeen := map[string]bool{}
	var concurrent, sequential, laterVersions []int
	for index, record := range records {
		if record.Mutation.GetInode().GetKind() != api.Kind_KIND_FILE {
			continue
		}
		lineageID, size := record.Draft.GetLineageId(), record.Draft.GetSize()
		switch {
		case lineageID == "": // the draft has been committed
			sequential = append(sequential, index)
		case size <= maxSmallDraftBytes || size <= maxConcurrentDraftBytes && !isLineageSeen[lineageID]:
			concurrent = append(concurrent, index)
		case isLineageSeen[lineageID]:
			laterVersions = append(laterVersions, index)
		default:
			sequential = append(sequential, index)
		}
		isLineageSeen[lineageID] = true
	}
	if len(concurrent) < 2 {
		concurrent, sequential = nil, slices.Sorted(slices.Values(slices.Concat(concurrent, sequential)))
	}
	uploaded := map[string]*api.Draft{}
	batches := splitBatches(records, concurrent, uploaded)
	for _, index := range sequential {
		batches = append(batches, splitBatches(records, []int{index}, uploaded)...)
	}
	return append(batches, splitBatches(records, laterVersions, uploaded)...)
}
