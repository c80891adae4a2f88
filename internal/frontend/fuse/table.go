package fuse

import (
	"sync"
	"sync/atomic"
)

// table maps the handle numbers given to the kernel to their state. The zero value is empty.
type table[T any] struct {
	lastNumber atomic.Uint64
	values     sync.Map
}

func (t *table[T]) add(value T) uint64 {
	number := t.lastNumber.Add(1)
	t.values.Store(number, value)
	return number
}

// get panics for an unknown number, because the kernel uses no handle after its release.
func (t *table[T]) get(number uint64) T {
	value, _ := t.values.Load(number)
	return value.(T)
}

func (t *table[T]) remove(number uint64) T {
	value, _ := t.values.LoadAndDelete(number)
	return value.(T)
}

func (t *table[T]) find(isMatch func(T) bool) (found T, isFound bool) {
	for _, value := range t.values.Range {
		if isMatch(value.(T)) {
			return value.(T), true
		}
	}
	return found, false
}

func (t *table[T]) removeAll() (values []T) {
	for number := range t.values.Range {
		values = append(values, t.remove(number.(uint64)))
	}
	return values
}
