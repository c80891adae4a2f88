// Package freelist reuses large buffers.
//
// Invariant: a List retains a fixed number of buffers, whereas a sync.Pool retains one for each processor.
package freelist

import "sync"

var registry struct {
	sync.Mutex
	releases []func()
}

// ReleaseAll empties every List. Call it when the process is idle.
func ReleaseAll() {
	registry.Lock()
	defer registry.Unlock()
	for _, release := range registry.releases {
		release()
	}
}

// List is safe for concurrent use.
type List[T any] chan *T

// New returns an empty List that retains at most capacity values. It lasts as long as the process.
func New[T any](capacity int) List[T] {
	list := make(List[T], capacity)
	registry.Lock()
	defer registry.Unlock()
	registry.releases = append(registry.releases, func() {
		for range len(list) {
			list.Get()
		}
	})
	return list
}

// Get returns a new value or, with its old contents, a retained one.
func (l List[T]) Get() *T {
	select {
	case value := <-l:
		return value
	default:
		return new(T)
	}
}

// Put retains value unless the list is full.
func (l List[T]) Put(value *T) {
	select {
	case l <- value:
	default:
	}
}
