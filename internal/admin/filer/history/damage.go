package history

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/chunk"
	"leasefs/internal/net/wire"
)

const (
	maxDamageRequestBytes = 256 << 10
	maxDamageRequests     = 4
	// maxCheckedContents bounds Reader.damages.
	maxCheckedContents = 16 * PageLength
)

// damageRequest is one request to the hub, and the index of the file of each of its ranges.
type damageRequest struct {
	ranges               []*api.ContentRange
	fileIndexes          []int
	length, requestBytes uint64
}

// CheckIntact fails unless the object store has every byte of a committed inode.
func (h *Reader) CheckIntact(inode *api.Inode) error {
	if err := h.LoadDamages(inode); err != nil {
		return err
	}
	if damage := h.damages[hashContent(inode.GetContent())]; damage != "" {
		return fmt.Errorf("the object store has lost or damaged these contents (%s); see 'leasefs fsck'", damage)
	}
	return nil
}

// LoadDamages makes the hub read the contents of inodes, and adds the results to h.damages. No contents cross the link.
func (h *Reader) LoadDamages(inodes ...*api.Inode) error {
	var contents []*api.Content
	for _, inode := range inodes {
		if _, isLoaded := h.damages[hashContent(inode.GetContent())]; !isLoaded && len(inode.GetContent().GetChunks()) > 0 {
			contents = append(contents, inode.GetContent())
		}
	}
	if err := h.view.CheckConnected(); err != nil || len(contents) == 0 { // afterwards the requests change nothing in h
		return err
	}
	var mutex sync.Mutex
	damages := make([]string, len(contents))
	calls, ctx := errgroup.WithContext(h.view.Ctx)
	calls.SetLimit(maxDamageRequests)
	for request := range splitContents(contents) {
		if ctx.Err() != nil {
			break
		}
		calls.Go(func() error {
			response, err := h.view.InspectTree(&api.InspectRequest{Body: &api.InspectRequest_FindDamage{FindDamage: &api.ContentRangeList{Ranges: request.ranges}}})
			if err == nil && len(response.GetDamages()) != len(request.ranges) {
				err = fmt.Errorf("the hub has checked %d ranges, expected %d", len(response.GetDamages()), len(request.ranges))
			}
			if err != nil {
				return fmt.Errorf("check the contents in the object store: %w", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, fileIndex := range request.fileIndexes {
				damages[fileIndex] = cmp.Or(damages[fileIndex], response.GetDamages()[index])
			}
			return nil
		})
	}
	if err := cmp.Or(calls.Wait(), h.view.Ctx.Err()); err != nil {
		return err
	}
	if h.damages == nil || len(h.damages) > maxCheckedContents {
		h.damages = map[contentHash]string{}
	}
	for index, content := range contents {
		h.damages[hashContent(content)] = damages[index]
	}
	return nil
}

type contentHash [sha256.Size]byte

func hashContent(content *api.Content) contentHash { return sha256.Sum256(wire.MustMarshal(content)) }

// splitContents yields requests that cover contents, except for the holes in their roots.
func splitContents(contents []*api.Content) iter.Seq[damageRequest] {
	return func(yield func(damageRequest) bool) {
		var request damageRequest
		for index, content := range contents {
			for offset := skipHoles(content, 0); offset < content.GetSize(); {
				length := min(content.GetSize()-offset, api.MaxDamageSearchBytes-request.length)
				request.ranges = append(request.ranges, &api.ContentRange{Content: content, Offset: offset, Length: length})
				request.fileIndexes = append(request.fileIndexes, index)
				request.length, request.requestBytes = request.length+length, request.requestBytes+uint64(proto.Size(content))
				offset = skipHoles(content, offset+length)
				if request.length == api.MaxDamageSearchBytes || request.requestBytes >= maxDamageRequestBytes || len(request.ranges) == api.MaxDamageSearchRanges {
					if !yield(request) {
						return
					}
					request = damageRequest{}
				}
			}
		}
		if len(request.ranges) > 0 {
			yield(request)
		}
	}
}

// skipHoles returns the first offset from start on that is in no hole of root.
func skipHoles(root *api.Content, start uint64) uint64 {
	var end uint64
	for _, ref := range root.GetChunks() {
		if end += ref.GetLength(); end > start {
			if !chunk.IsHole(ref) {
				break
			}
			start = end
		}
	}
	return start
}
