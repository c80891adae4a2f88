package bufferedkv

import "github.com/google/btree"

// generation is one of the two sets of cached rows. Only the first use of a key, and the deletion of a range, touch its tree.
type generation struct {
	rows      map[string]row
	keys      *btree.BTreeG[string]
	byteCount int
}

func newGeneration() *generation {
	return &generation{rows: map[string]row{}, keys: btree.NewOrderedG[string](treeDegree)}
}

func (g *generation) hasKey(key string) bool {
	_, isFound := g.rows[key]
	return isFound
}

func (g *generation) put(added row) {
	g.byteCount += added.getSize()
	if replaced, isReplaced := g.rows[added.key]; isReplaced {
		g.byteCount -= replaced.getSize()
	} else {
		g.keys.ReplaceOrInsert(added.key)
	}
	g.rows[added.key] = added
}

func (g *generation) removeRows(keys keyRange) {
	var removedKeys []string
	g.keys.AscendRange(keys.start, keys.end, func(key string) bool {
		removedKeys = append(removedKeys, key)
		return true
	})
	for _, key := range removedKeys {
		g.byteCount -= g.rows[key].getSize()
		delete(g.rows, key)
		g.keys.Delete(key)
	}
}
