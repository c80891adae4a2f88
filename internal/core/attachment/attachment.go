// Package attachment lets a package keep private state with an object that another package owns.
//
// The owner has no field for that state and cannot reach it. Unlike an entry in a map by ID, the state lives exactly as long as
// the object, so its package needs no notice of the object's end. The caller serializes all calls on one Set.
//
// Invariant: each call of Get for one type and one Set returns the same value.
package attachment

// Set holds at most one value of each type. The zero value is empty.
type Set struct{ values []any }

// Get returns the value of type T in set, and adds a zero value if there is none. T should be unexported.
func Get[T any](set *Set) *T {
	for _, value := range set.values {
		if found, isMatch := value.(*T); isMatch {
			return found
		}
	}
	added := new(T)
	set.values = append(set.values, added)
	return added
}

// IsEmpty reports whether Get has never been called for s.
func (s *Set) IsEmpty() bool { return len(s.values) == 0 }
