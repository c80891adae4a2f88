package editsession

import (
	"container/list"
	"iter"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// Session is a State with the names by which a Table finds it.
type Session struct {
	State
	Key         namespace.Key
	Shard       uint32
	Path        string
	AncestorIDs []string
	Companions  []string
	// Replacements are the files that an unfinished save may still rename onto Key.
	Replacements []namespace.Key
	// Head is what the name holds for this edit session, apart from uncommitted records. The feed does not change it.
	Head     *api.Entry
	HasSaved bool

	entries struct{ byName, byState []entry }
}

// IsPlaceholder reports whether the edit session only keeps the lock on a new file that a failover has lost.
// It must not hide a file that another office creates after the lease has expired.
func (s *Session) IsPlaceholder() bool {
	return s.Head.GetInode() == nil && s.HasFileOpen() && !s.HasHandle() && !s.HasSaved && s.Content == Intact
}

// IsHeadRejected reports whether Head is a save that the hub has kept only as a conflict copy.
func (s *Session) IsHeadRejected() bool { return s.IsBranch() && s.Head.GetPosition() == 0 }

// Selector names a subset of a Table.
type Selector struct {
	kind   selectorKind
	key    namespace.Key
	number uint32
}

type selectorKind uint8

const (
	selectAll selectorKind = iota
	selectDirectory
	selectAncestor
	selectPath
	selectCompanion
	selectReplacement
	selectShard
	selectEditor
)

// All selects every edit session.
func All() Selector { return Selector{kind: selectAll} }

// InDirectory selects the names of one directory.
func InDirectory(directoryID string) Selector {
	return Selector{kind: selectDirectory, key: namespace.Key{DirectoryID: directoryID}}
}

// Beneath selects the names at any depth below a directory other than the root.
func Beneath(directoryID string) Selector {
	return Selector{kind: selectAncestor, key: namespace.Key{DirectoryID: directoryID}}
}

// AtPath selects the edit sessions that have path in any spelling.
func AtPath(path string) Selector {
	return Selector{kind: selectPath, key: namespace.Key{Name: namespace.FoldName(path)}}
}

// WithCompanion selects the documents of which key is a companion.
func WithCompanion(key namespace.Key) Selector { return Selector{kind: selectCompanion, key: key} }

// WithReplacement selects the documents that have key among their Replacements.
func WithReplacement(key namespace.Key) Selector { return Selector{kind: selectReplacement, key: key} }

// EditedInShard selects the documents of a shard that are EditedBy any user.
func EditedInShard(shard uint32) Selector { return Selector{kind: selectShard, number: shard} }

// EditedBy selects the documents of a directory that a user has open, has had open to edit, or has removed.
func EditedBy(directoryID string, uid uint32) Selector {
	return Selector{kind: selectEditor, key: namespace.Key{DirectoryID: directoryID}, number: uid}
}

func (s *Session) listNameSelectors() []Selector {
	selectors := []Selector{All(), InDirectory(s.Key.DirectoryID), AtPath(s.Path)}
	for _, name := range s.Companions {
		selectors = append(selectors, WithCompanion(namespace.Key{DirectoryID: s.Key.DirectoryID, Name: name}))
	}
	for _, directoryID := range s.AncestorIDs {
		selectors = append(selectors, Beneath(directoryID))
	}
	for _, key := range s.Replacements {
		selectors = append(selectors, WithReplacement(key))
	}
	return selectors
}

// typicalStateSelectorCount sizes a slice that stays on the stack. A function that returned it would not be inlined into Table.
const typicalStateSelectorCount = 4

func (s *Session) appendStateSelectors(selectors []Selector) []Selector {
	if s.Role != Document {
		return nil
	}
	for _, member := range s.Members {
		if member.HasFileOpen() || member.IsEditor || s.Content != Intact {
			selectors = append(selectors, EditedBy(s.Key.DirectoryID, member.UID))
		}
	}
	if len(selectors) > 0 {
		selectors = append(selectors, EditedInShard(s.Shard))
	}
	return selectors
}

type entry struct {
	selector Selector
	element  *list.Element
}

// Table holds the edit sessions of an office, each with a value of the caller's. No method takes time in
// proportion to the number of other edit sessions.
type Table[V any] struct {
	values  map[namespace.Key]V
	subsets map[Selector]*list.List
}

// NewTable returns an empty table.
func NewTable[V any]() *Table[V] {
	return &Table[V]{values: map[namespace.Key]V{}, subsets: map[Selector]*list.List{}}
}

// Get returns the value for key, or the zero value.
func (t *Table[V]) Get(key namespace.Key) V { return t.values[key] }

// Put adds session, or indexes it again after the caller has changed its fields.
func (t *Table[V]) Put(session *Session, value V) {
	t.values[session.Key] = value
	session.entries.byName = t.replaceEntries(session.entries.byName, session.listNameSelectors(), value)
	session.entries.byState = t.replaceEntries(session.entries.byState, session.appendStateSelectors(make([]Selector, 0, typicalStateSelectorCount)), value)
}

// Remove drops session.
func (t *Table[V]) Remove(session *Session) {
	var none V
	session.entries.byName = t.replaceEntries(session.entries.byName, nil, none)
	session.entries.byState = t.replaceEntries(session.entries.byState, nil, none)
	delete(t.values, session.Key)
}

// Step applies event to session, which stays in the table until the caller has carried out End.
// It ignores a session that is not in the table.
func (t *Table[V]) Step(session *Session, event Event) (effects []Effect) {
	if len(session.entries.byName) > 0 {
		session.State, effects = Step(session.State, event)
		session.entries.byState = t.replaceEntries(session.entries.byState, session.appendStateSelectors(make([]Selector, 0, typicalStateSelectorCount)), t.values[session.Key])
	}
	return effects
}

// replaceEntries keeps the common prefix of entries and selectors in place.
func (t *Table[V]) replaceEntries(entries []entry, selectors []Selector, value V) []entry {
	keptCount := 0
	for keptCount < min(len(entries), len(selectors)) && entries[keptCount].selector == selectors[keptCount] {
		keptCount++
	}
	for _, removed := range entries[keptCount:] {
		subset := t.subsets[removed.selector]
		if subset.Remove(removed.element); subset.Len() == 0 {
			delete(t.subsets, removed.selector)
		}
	}
	entries = entries[:keptCount]
	for _, selector := range selectors[keptCount:] {
		if t.subsets[selector] == nil {
			t.subsets[selector] = list.New()
		}
		entries = append(entries, entry{selector, t.subsets[selector].PushBack(value)})
	}
	return entries
}

// Select iterates over a subset, oldest first. The loop body must not change the table.
func (t *Table[V]) Select(selector Selector) iter.Seq[V] {
	return func(yield func(V) bool) {
		if subset := t.subsets[selector]; subset != nil {
			for element := subset.Front(); element != nil && yield(element.Value.(V)); {
				element = element.Next()
			}
		}
	}
}

// List returns a subset, oldest first.
func (t *Table[V]) List(selector Selector) []V { return slices.Collect(t.Select(selector)) }

// Find returns the oldest value of a subset for which isMatch is true, or the zero value. A nil isMatch accepts any.
func (t *Table[V]) Find(selector Selector, isMatch func(V) bool) (found V) {
	for value := range t.Select(selector) {
		if isMatch == nil || isMatch(value) {
			return value
		}
	}
	return found
}
