package fetch

import (
	"context"
	"crypto/sha256"
	"time"

	"leasefs/api"
	"leasefs/internal/core/chunk"
)

const partnerCacheTimeout = time.Second // adds to the time that an unavailable read takes

// ReadFromPartner returns the verified bytes of each of refs, or nil where the partner has none.
func (f *Fetcher) ReadFromPartner(refs []*api.ChunkRef) [][]byte {
	chunks := make([][]byte, len(refs))
	if f.config.Peer == nil {
		return chunks
	}
	ctx, cancel := context.WithTimeout(f.config.Tasks.Context(), partnerCacheTimeout)
	defer cancel()
	response, err := f.config.Peer.CallSegment(ctx, &api.SegmentRequest{Operation: &api.SegmentRequest_CacheRead{CacheRead: &api.CacheRead{Chunks: refs}}})
	if err != nil {
		f.config.Logger.Debug("cannot read the partner's cache", "error", err)
		return chunks
	}
	for index, data := range response.Chunks[:min(len(refs), len(response.Chunks))] {
		if sha256.Sum256(data) == chunk.Hash(refs[index].Hash) {
			chunks[index] = data
		}
	}
	return chunks
}
