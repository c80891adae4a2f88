package bufferedkv

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/memkv"
)

// stalledStore returns from no Apply or Get until resume is closed.
type stalledStore struct {
	*memkv.Store
	resume chan struct{}
}

func (s stalledStore) Apply(batch []kv.Write) {
	<-s.resume
	s.Store.Apply(batch)
}

func (s stalledStore) Get(key string) ([]byte, bool) {
	defer func() { <-s.resume }()
	return s.Store.Get(key)
}

func requireValue(t *testing.T, reader kv.Reader, key, expected string) {
	value, _ := reader.Get(key)
	require.Equal(t, expected, string(value))
}

func TestStalledDiskBlocksNoWriteAndNoCachedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := stalledStore{memkv.New(nil), make(chan struct{})}
		store := New(base)
		store.Apply([]kv.Write{{Key: "a", Value: []byte("1")}})
		go store.Sync()
		go store.Get("b")
		synctest.Wait()
		store.Apply([]kv.Write{{Key: "b", Value: []byte("2")}})
		requireValue(t, store, "a", "1")

		close(base.resume)
		synctest.Wait()
		requireValue(t, store, "b", "2") // the read that began before the write has cached nothing
		afterCrash := base.CloneAfterCrash(nil, nil)
		requireValue(t, afterCrash, "a", "1")
		requireValue(t, afterCrash, "b", "")
	})
}

func TestCacheIsBoundedAndStaysCurrent(t *testing.T) {
	store := New(memkv.New(nil))
	for index := range 40 {
		requireValue(t, store, fmt.Sprint(index), "")
		store.Apply([]kv.Write{{Key: fmt.Sprint(index), Value: make([]byte, 1<<20)}, {Key: "last", Value: fmt.Append(nil, index)}})
		store.Sync()
		requireValue(t, store, "last", fmt.Sprint(index))
	}
	require.Less(t, len(store.recent.rows)+len(store.older.rows), 2*generationBytes>>20)
	value, _ := store.Get("0")
	require.Len(t, value, 1<<20)
}

func TestOnlyWritesOfReadKeysAreCached(t *testing.T) {
	store := New(memkv.New(nil))
	requireValue(t, store, "read", "")
	store.Apply([]kv.Write{{Key: "read", Value: []byte("1")}, {Key: "unread", Value: []byte("2")}})
	require.Equal(t, map[string]row{"read": {"read", []byte("1"), true}}, store.recent.rows)
	requireValue(t, store, "unread", "2")
}
