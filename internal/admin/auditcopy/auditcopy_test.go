package auditcopy

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/storage/bucket"
	"leasefs/internal/storage/objectstore"
)

func TestLaterProcessDownloadsEachEarlierLineOnce(t *testing.T) {
	objects, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	var expected, downloaded bytes.Buffer
	for range 2 {
		process := New(objects, "hub0")
		for index := range 30_000 {
			fmt.Fprintf(io.MultiWriter(process, &expected), "%099d\n", index)
			if index%4000 == 0 {
				require.NoError(t, process.Upload(t.Context()))
			}
		}
		require.NoError(t, process.Upload(t.Context()))
	}
	restored := New(objects, "hub0")
	fmt.Fprintln(restored, "an event that is on the new disk")
	require.NoError(t, restored.Upload(t.Context()))
	_, err = restored.Download(t.Context(), &downloaded)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected.Bytes(), downloaded.Bytes()))
}

func TestDownloadContinuesAfterDamagedSegments(t *testing.T) {
	directory := t.TempDir()
	objects, err := bucket.OpenWithKey(directory, bucket.GenerateKey())
	require.NoError(t, err)
	var keys []string
	for index := range 4 {
		process := New(objects, "hub0")
		fmt.Fprintln(process, index)
		require.NoError(t, process.Upload(t.Context()))
		keys = append(keys, process.key)
	}
	for index, offset := range []int{0, 20} { // the format version, and the tag
		path := filepath.Join(directory, keys[index+1])
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		stored[offset] ^= 4
		require.NoError(t, os.WriteFile(path, stored, 0o600))
	}
	var downloaded bytes.Buffer
	damagedKeys, err := New(objects, "hub0").Download(t.Context(), &downloaded)
	require.NoError(t, err)
	require.Equal(t, keys[1:3], damagedKeys)
	require.Equal(t, "0\n3\n", downloaded.String())
}
