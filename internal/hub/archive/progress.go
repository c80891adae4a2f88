package archive

import (
	"context"
	"sync"
	"time"

	"leasefs/internal/core/sched"
	"leasefs/internal/storage/objectstore"
)

// progressStore tells a slow store from a silent one, by the requests that a commit can wait for.
type progressStore struct {
	objectstore.Store
	scheduler sched.Scheduler

	mutex        sync.Mutex
	runningCount int
	silenceStart time.Duration
}

// measureSilence returns how long requests have been in progress without the success of one.
func (s *progressStore) measureSilence() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount == 0 {
		return 0
	}
	return s.scheduler.Now() - s.silenceStart
}

func (s *progressStore) beginRequest() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount++; s.runningCount == 1 {
		s.silenceStart = s.scheduler.Now()
	}
}

func (s *progressStore) endRequest(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount--; err == nil {
		s.silenceStart = s.scheduler.Now()
	}
}

func (s *progressStore) Put(ctx context.Context, key string, data []byte) error {
	s.beginRequest()
	err := s.Store.Put(ctx, key, data)
	s.endRequest(err)
	return err
}

func (s *progressStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.beginRequest()
	data, err := s.Store.Get(ctx, key, offset, length)
	s.endRequest(err)
	return data, err
}

func (s *progressStore) List(ctx context.Context, prefix, startAfter string, pageSize int) ([]objectstore.Object, error) {
	s.beginRequest()
	page, err := s.Store.List(ctx, prefix, startAfter, pageSize)
	s.endRequest(err)
	return page, err
}
