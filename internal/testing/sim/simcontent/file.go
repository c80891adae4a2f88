package simcontent

import (
	"bytes"
	"io"
	"io/fs"
	"strconv"

	"leasefs/api"
	"leasefs/internal/edge/content"
)

type file struct {
	store     *Store
	draft     *api.Draft // retained; what data was when isChanged was last false
	data      []byte
	isChanged bool
	isClosed  bool
}

// Open implements content.Store.
func (s *Store) Open(draft *api.Draft) content.File {
	s.Retain(draft)
	data := s.universe.GetBytes(draft.GetBase())
	if id := getSegmentID(draft); id != "" {
		data = s.universe.getSegment(id)
	}
	return &file{store: s, draft: draft, data: bytes.Clone(data)}
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.isChanged {
		if err := f.store.fetchDraft(f.draft); err != nil {
			return 0, err
		}
	}
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	if offset >= int64(len(f.data)) {
		return 0, io.EOF
	}
	return bytes.NewReader(f.data).ReadAt(buffer, offset)
}

func (s *Store) fetchDraft(draft *api.Draft) error {
	if id := getSegmentID(draft); id != "" {
		return s.checkPresent(id)
	}
	for _, chunk := range draft.GetBase().GetChunks() {
		if !s.disk.isCached[chunk.GetPackId()] && s.TransferWithHub(false) != nil {
			return content.ErrUnavailable
		}
		s.disk.isCached[chunk.GetPackId()] = true
	}
	return s.checkStored(draft.GetBase())
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	if f.store.RefusedData != nil && bytes.Equal(data, f.store.RefusedData) {
		return 0, content.ErrNoSpace
	}
	f.Truncate(max(f.Size(), uint64(offset)+uint64(len(data))))
	return copy(f.data[offset:], data), nil
}

func (f *file) Truncate(size uint64) {
	resized := make([]byte, size)
	copy(resized, f.data)
	f.data, f.isChanged = resized, true
}

func (f *file) ZeroRange(start, end uint64) {
	f.Truncate(f.Size())
	clear(f.data[min(start, f.Size()):min(end, f.Size())])
}

func (f *file) Size() uint64 { return uint64(len(f.data)) }

func (f *file) Snapshot() *api.Draft {
	s := f.store
	if f.isChanged && !f.isClosed {
		previous := f.draft
		f.draft, f.isChanged = &api.Draft{}, false
		if len(f.data) > 0 {
			id := strconv.Itoa(len(s.universe.segments))
			s.universe.segments = append(s.universe.segments, bytes.Clone(f.data))
			s.disk.isSynced[id] = false
			f.draft = &api.Draft{
				Size: f.Size(), Extents: []*api.Extent{{Length: f.Size(), SegmentId: id}}, Segments: []*api.SegmentRef{{Id: id, BlockCount: 1}},
			}
		}
		s.Retain(f.draft)
		s.Release(previous)
	}
	s.Retain(f.draft)
	return f.draft
}

func (f *file) Close() {
	if !f.isClosed {
		f.isClosed = true
		f.store.Release(f.draft)
	}
}
