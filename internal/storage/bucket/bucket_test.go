package bucket

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/chunk"
	"leasefs/internal/storage/objectstore"
)

func openStore(t testing.TB, directory string, key Key) *Store {
	store, err := OpenWithKey(directory, key)
	require.NoError(t, err)
	return store
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func TestRangesAndSizesAreThoseOfThePlaintext(t *testing.T) {
	store := openStore(t, t.TempDir(), GenerateKey())
	boundaries := []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, 2 * blockBytes, 3*blockBytes + 7}
	for _, size := range boundaries {
		data := generateBytes(size)
		require.NoError(t, store.Put(t.Context(), "object", data))
		objects, err := store.List(t.Context(), "object", "", 1)
		require.NoError(t, err)
		require.EqualValues(t, size, objects[0].Size)
		for _, offset := range boundaries {
			for _, length := range append(boundaries[1:], MaxObjectBytes) {
				actual, err := store.Get(t.Context(), "object", int64(offset), int64(length))
				require.NoError(t, err)
				require.True(t, bytes.Equal(data[min(offset, size):min(offset+length, size)], actual), "size %d, offset %d, length %d", size, offset, length)
			}
		}
	}
}

func TestChangedObjectIsCorrupt(t *testing.T) {
	directory, data := t.TempDir(), generateBytes(3*blockBytes)
	store := openStore(t, directory, GenerateKey())
	readStored := func(key string) []byte {
		require.NoError(t, store.Put(t.Context(), key, data))
		stored, err := os.ReadFile(filepath.Join(directory, key))
		require.NoError(t, err)
		require.False(t, bytes.Contains(stored, data[:16]))
		return stored
	}
	stored := readStored("object")
	flipped := slices.Clone(stored)
	flipped[storedBlockBytes+100] ^= 1
	for name, changed := range map[string][]byte{
		"flipped bit":             flipped,
		"empty":                   nil,
		"truncated at a boundary": stored[:2*storedBlockBytes],
		"reordered":               slices.Concat(stored[storedBlockBytes:2*storedBlockBytes], stored[:storedBlockBytes], stored[2*storedBlockBytes:]),
		"of another object":       readStored("other"),
		"later format":            slices.Concat([]byte{formatVersion + 1}, stored[1:]),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "object"), changed, 0o600))
		_, err := store.Get(t.Context(), "object", 0, MaxObjectBytes)
		require.ErrorIs(t, err, chunk.ErrCorrupt, name)
	}
}

func TestWrongKeyIsRefusedByEveryOperation(t *testing.T) {
	directory, key := t.TempDir(), GenerateKey()
	other := openStore(t, directory, GenerateKey())
	require.NoError(t, other.CheckKey(t.Context()), "an empty store matches any key")
	require.NoError(t, openStore(t, directory, key).Put(t.Context(), "object", []byte("text")))
	for range 2 {
		_, getErr := other.Get(t.Context(), "object", 0, 1)
		_, listErr := other.List(t.Context(), "", "", 1)
		for _, err := range []error{getErr, listErr, other.Put(t.Context(), "new", nil), other.Create(t.Context(), "new", nil), other.Delete(t.Context(), "object")} {
			require.ErrorIs(t, err, ErrWrongKey)
		}
		require.NoError(t, openStore(t, directory, key).CheckKey(t.Context()))
		require.NoError(t, os.WriteFile(filepath.Join(directory, keyCheckKey), []byte("damaged"), 0o600))
	}
}

func TestKeyIsPrivate(t *testing.T) {
	directory, key := t.TempDir(), GenerateKey()
	_, err := LoadKey(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, key.Save(directory))
	loaded, err := LoadKey(directory)
	require.NoError(t, err)
	require.Equal(t, key.Export(), loaded.Export())
	require.Regexp(t, `^\{0x[0-9a-f]{1,16}\}$`, fmt.Sprint(key))
	require.NoError(t, os.Chmod(GetKeyPath(directory), 0o640))
	_, err = LoadKey(directory)
	require.ErrorContains(t, err, "expected 0600")
}

func FuzzDecrypt(f *testing.F) {
	objectCipher, err := GenerateKey().newObjectCipher("object")
	require.NoError(f, err)
	f.Add(objectCipher.encrypt([]byte("text")))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if data, err := objectCipher.decrypt(stored, 0, 2, 0); err == nil {
			require.Equal(t, "text", string(data))
		}
	})
}

func BenchmarkCipher(b *testing.B) {
	objectCipher, err := GenerateKey().newObjectCipher("object")
	require.NoError(b, err)
	data := generateBytes(4 << 20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, err := objectCipher.decrypt(objectCipher.encrypt(data), 0, MaxObjectBytes/blockBytes, 0)
		require.NoError(b, err)
	}
}

// retryingStore loses the response to the first attempt of each Create.
type retryingStore struct{ objectstore.Store }

func (s retryingStore) Create(ctx context.Context, key string, data []byte) error {
	_ = s.Store.Create(ctx, key, data)
	return s.Store.Create(ctx, key, data)
}

func TestRetriedCreateAcceptsOnlyItsOwnObject(t *testing.T) {
	store := openStore(t, t.TempDir(), GenerateKey())
	store.objects = retryingStore{store.objects}
	for _, size := range []int{0, 1, 3 * blockBytes} {
		key, data := fmt.Sprint("object", size), generateBytes(size)
		require.NoError(t, store.Create(t.Context(), key, data))
		require.ErrorIs(t, store.Create(t.Context(), key, data), objectstore.ErrExists)
	}
}
