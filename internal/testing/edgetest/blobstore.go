package edgetest

import (
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

// PinLimit is the number of bytes that a BlobStore can pin.
const PinLimit = 100

// BlobStore is a content.Store that all machines share, with one chunk per file.
type BlobStore map[string][]byte

type blobFile struct {
	store BlobStore
	data  []byte
}

// Open implements content.Store.
func (s BlobStore) Open(draft *api.Draft) content.File {
	return &blobFile{store: s, data: []byte(s.ReadText(draft.GetBase()))}
}

// Retain implements content.Store.
func (BlobStore) Retain(*api.Draft) {}

// Release implements content.Store.
func (BlobStore) Release(*api.Draft) {}

// Prefetch implements content.Store.
func (BlobStore) Prefetch(*api.Content, content.Urgency) content.Fetch {
	return content.FinishedFetch{}
}

// GetUsage implements content.Store.
func (BlobStore) GetUsage() (total, free uint64) { return 1 << 40, 1 << 40 }

// Upload implements content.Store.
func (BlobStore) Upload(draft *api.Draft, _ *content.Transfer) (*api.Content, error) {
	return draft.GetBase(), nil
}

// GetCacheSpace implements content.Store.
func (BlobStore) GetCacheSpace() (capacityBytes, freeBytes uint64) { return 1 << 30, 1 << 30 }

// GetPinLimit implements content.Store.
func (BlobStore) GetPinLimit() uint64 { return PinLimit }

// GetPinProgress implements content.Store.
func (BlobStore) GetPinProgress(base *api.Content) (uint64, bool) { return base.GetSize(), false }

// ReadText returns the bytes of stored.
func (s BlobStore) ReadText(stored *api.Content) (text string) {
	for _, chunk := range stored.GetChunks() {
		text += string(s[string(chunk.GetHash())])
	}
	return text
}

func (f *blobFile) Size() uint64 { return uint64(len(f.data)) }
func (*blobFile) Close()         {}
func (f *blobFile) Truncate(size uint64) {
	f.data = append(f.data, make([]byte, size)...)[:size]
}

func (f *blobFile) ZeroRange(start, end uint64) {
	clear(f.data[min(start, f.Size()):min(end, f.Size())])
}

// UnreadableText is content whose download fails with ErrUnreadable.
const UnreadableText = "unreadable"

// ErrUnreadable is the error of each read of UnreadableText.
var ErrUnreadable = errors.New("download failed")

func (f *blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if string(f.data) == UnreadableText {
		return 0, ErrUnreadable
	}
	return copy(buffer, f.data[offset:]), io.EOF
}

func (f *blobFile) WriteAt(data []byte, offset int64) (int, error) {
	f.Truncate(max(f.Size(), uint64(offset)+uint64(len(data))))
	return copy(f.data[offset:], data), nil
}

func (f *blobFile) Snapshot() *api.Draft {
	base := &api.Content{Size: f.Size()}
	if hash := sha256.Sum256(f.data); f.Size() > 0 {
		f.store[string(hash[:])] = slices.Clone(f.data)
		base.Chunks = []*api.ChunkRef{{Hash: hash[:], Length: f.Size(), PackId: strings.Repeat("0", 26)}}
	}
	draft := content.NewDraft(base)
	draft.LineageId = string(f.data)
	return draft
}
