package edgetest

import (
	"leasefs/api"
	"leasefs/internal/edge/content"
)

// DamagedText is content that a DamagedStore cannot upload.
const DamagedText = "damaged"

// DamagedStore fails each upload of DamagedText with content.ErrCorrupt, until IsRepaired.
type DamagedStore struct {
	content.Store
	IsRepaired bool
}

// Upload implements content.Store.
func (s *DamagedStore) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	if draft.GetLineageId() == DamagedText && !s.IsRepaired {
		return nil, content.ErrCorrupt
	}
	return s.Store.Upload(draft, transfer)
}

// PrefetchRecorder records the text of each file that is prefetched.
type PrefetchRecorder struct {
	BlobStore
	Texts                    map[content.Urgency][]string
	CapacityBytes, FreeBytes uint64
	Err                      error // of each prefetch
}

// NewPrefetchRecorder returns a recorder with an empty cache of 1 GiB.
func NewPrefetchRecorder(blobs BlobStore) *PrefetchRecorder {
	return &PrefetchRecorder{BlobStore: blobs, Texts: map[content.Urgency][]string{}, CapacityBytes: 1 << 30, FreeBytes: 1 << 30}
}

// GetCacheSpace implements content.Store.
func (r *PrefetchRecorder) GetCacheSpace() (capacityBytes, freeBytes uint64) {
	return r.CapacityBytes, r.FreeBytes
}

// Prefetch implements content.Store.
func (r *PrefetchRecorder) Prefetch(root *api.Content, urgency content.Urgency) content.Fetch {
	if r.Err != nil || root.GetSize() == 0 {
		return content.FinishedFetch{Err: r.Err}
	}
	r.Texts[urgency] = append(r.Texts[urgency], r.ReadText(root))
	return completeFetch{size: root.GetSize()}
}

type completeFetch struct {
	content.FinishedFetch
	size uint64
}

func (f completeFetch) Wait() (uint64, error) { return f.size, nil }
