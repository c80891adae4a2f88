package retention

import (
	"sync"

	"leasefs/api"
	"leasefs/internal/edge/filestore/fetch"
)

// estimateCachedSize allows for index chunks and record headers, which dominate in tiny files.
func estimateCachedSize(root *api.Content) uint64 { return root.Size + root.Size/256 + 256 }

// baseTable counts the open files and retained drafts of each base.
type baseTable struct {
	mutex sync.Mutex
	uses  map[fetch.ContentKey]baseUse
}

type baseUse struct {
	root  *api.Content
	count int
}

func newBaseTable() *baseTable { return &baseTable{uses: map[fetch.ContentKey]baseUse{}} }

func (t *baseTable) add(root *api.Content, delta int) {
	if root.GetSize() == 0 {
		return
	}
	key := fetch.GetContentKey(root)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := t.uses[key].count + delta; count > 0 {
		t.uses[key] = baseUse{root, count}
	} else {
		delete(t.uses, key)
	}
}

// listRoots returns each base once, in no order.
func (t *baseTable) listRoots() (roots []*api.Content) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, use := range t.uses {
		roots = append(roots, use.root)
	}
	return roots
}
