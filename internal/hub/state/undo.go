package state

import (
	"slices"

	"leasefs/internal/storage/kv"
)

// undoStore is a Store whose writes can be reverted.
type undoStore struct {
	Store
	isRecording bool
	undoLog     []kv.Write
}

func (s *undoStore) Set(key string, value []byte) {
	s.logUndo(key)
	s.Store.Set(key, value)
}

func (s *undoStore) Delete(key string) {
	s.logUndo(key)
	s.Store.Delete(key)
}

func (s *undoStore) logUndo(key string) {
	if s.isRecording {
		value, found := s.Get(key)
		s.undoLog = append(s.undoLog, kv.Write{Key: key, Value: value, Delete: !found})
	}
}

// recordWrites runs work, and returns a function that reverts its writes.
func (s *undoStore) recordWrites(work func()) (revert func()) {
	s.isRecording = true
	work()
	s.isRecording = false
	return func() {
		for _, write := range slices.Backward(s.undoLog) {
			if write.Delete {
				s.Store.Delete(write.Key)
			} else {
				s.Store.Set(write.Key, write.Value)
			}
		}
		s.undoLog = nil
	}
}
