// Package freelist reuses large buffers.
//
// Invariant: a List retains a fixed number of buffers, whereas a sync.Pool retains one for each processor.
package freelist

// List is safe for concurrent use.
type List[T any] chan *T

// New returns an empty List that retains at most capacity values.
func New[T any](capacity int) List[T] { return make(List[T], capacity) }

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
