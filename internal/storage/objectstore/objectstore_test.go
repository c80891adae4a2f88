package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// startMinIO returns the URL of a prefix in a new bucket.
func startMinIO(t *testing.T) string {
	if _, err := exec.LookPath("minio"); err != nil {
		t.Skip("minio is not on PATH; the test script installs it")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	directory := t.TempDir()
	server := exec.Command("minio", "server", "--quiet", "--address", address, "--certs-dir", directory, filepath.Join(directory, "data"))
	server.Env = []string{"HOME=" + directory, "MINIO_ROOT_USER=test-user", "MINIO_ROOT_PASSWORD=test-password", "MINIO_UPDATE=off", "MINIO_BROWSER=off"}
	server.Stderr = os.Stderr
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })

	credentialsPath := filepath.Join(directory, "credentials.toml")
	require.NoError(t, os.WriteFile(credentialsPath, []byte("access_key_id = 'test-user'\nsecret_access_key = 'test-password'\n"), 0o600))
	location := fmt.Sprintf("s3://bucket/some/prefix?endpoint=http://%s&credentials_file=%s", address, credentialsPath)
	client := openStore(t, location).(*s3Store).client
	require.Eventually(t, func() bool {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("bucket")},
			func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		return err == nil
	}, 2*time.Minute, 50*time.Millisecond)
	return location
}

func openStore(t *testing.T, location string) Store {
	store, err := Open(location)
	require.NoError(t, err)
	return store
}

func TestContract(t *testing.T) {
	for name, getLocation := range map[string]func(*testing.T) string{
		"directory": func(t *testing.T) string { return "file://" + t.TempDir() + "/new/store" },
		"s3":        startMinIO,
		"versioned": startVersionedMinIO,
	} {
		t.Run(name, func(t *testing.T) {
			location := getLocation(t)
			store := openStore(t, location)
			t.Run("ranges", func(t *testing.T) { checkRanges(t, store) })
			t.Run("lifecycle", func(t *testing.T) { checkLifecycle(t, store) })
			t.Run("listing", func(t *testing.T) { checkListing(t, store) })
			t.Run("invalid arguments", func(t *testing.T) { checkInvalidArguments(t, store) })
			t.Run("concurrent writers", func(t *testing.T) { checkConcurrentWriters(t, location) })
		})
	}
}

func requireObject(t *testing.T, store Store, key string, offset, length int64, expected string) {
	data, err := store.Get(t.Context(), key, offset, length)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
}

func checkRanges(t *testing.T, store Store) {
	require.NoError(t, store.Put(t.Context(), "ranges/digits", []byte("0123456789")))
	requireObject(t, store, "ranges/digits", 0, 10, "0123456789")
	requireObject(t, store, "ranges/digits", 3, 2, "34")
	requireObject(t, store, "ranges/digits", 8, 1<<40, "89")
	requireObject(t, store, "ranges/digits", 10, 1, "")
	requireObject(t, store, "ranges/digits", 50, 1, "")
	require.NoError(t, store.Put(t.Context(), "ranges/empty", nil))
	requireObject(t, store, "ranges/empty", 0, 1, "")
}

func checkLifecycle(t *testing.T, store Store) {
	const key = "lifecycle/a/object"
	_, err := store.Get(t.Context(), key, 0, 1)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, store.Delete(t.Context(), key))
	require.NoError(t, store.Create(t.Context(), key, []byte("first")))
	require.ErrorIs(t, store.Create(t.Context(), key, []byte("second")), ErrExists)
	requireObject(t, store, key, 0, 100, "first")
	require.NoError(t, store.Put(t.Context(), key, []byte("new")))
	requireObject(t, store, key, 0, 100, "new")
	require.NoError(t, store.Delete(t.Context(), key))
	_, err = store.Get(t.Context(), key, 0, 1)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoError(t, store.Create(t.Context(), key, []byte("again")))
}

func checkListing(t *testing.T, store Store) {
	// In byte order, "-" and "." sort before "/", and "0" after it.
	keys := []string{"list/a-b", "list/a.b", "list/a/a/a", "list/a/b", "list/a/c", "list/a0", "list/b/a", "listing"}
	for _, key := range slices.Backward(keys) {
		require.NoError(t, store.Put(t.Context(), key, []byte(key)))
	}
	for _, prefix := range []string{"list", "list/", "list/a", "list/a/", "list/a/b", "list/c"} {
		for _, firstStartAfter := range []string{"", "a", "list/a/az", "z"} {
			expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= firstStartAfter })
			for _, pageSize := range []int{1, 3, MaxPageSize} {
				actual := []string{}
				for startAfter := firstStartAfter; ; startAfter = actual[len(actual)-1] {
					page, err := store.List(t.Context(), prefix, startAfter, pageSize)
					require.NoError(t, err)
					require.LessOrEqual(t, len(page), pageSize)
					for _, object := range page {
						require.EqualValues(t, len(object.Key), object.Size)
						require.WithinDuration(t, time.Now(), object.ModifiedAt, time.Hour)
						actual = append(actual, object.Key)
					}
					if len(page) < pageSize {
						break
					}
				}
				require.Equal(t, expected, actual, "prefix %q after %q in pages of %d", prefix, firstStartAfter, pageSize)
			}
		}
	}
}

func checkInvalidArguments(t *testing.T, store Store) {
	for _, key := range []string{"", "/a", "a/", "a//b", "../a", "a/../b", ".tmp/a", "a b", "a\n", strings.Repeat("a", MaxKeyLength+1)} {
		_, err := store.Get(t.Context(), key, 0, 1)
		require.ErrorIs(t, err, ErrInvalidArgument, key)
		require.ErrorIs(t, store.Put(t.Context(), key, nil), ErrInvalidArgument, key)
		require.ErrorIs(t, store.Create(t.Context(), key, nil), ErrInvalidArgument, key)
		require.ErrorIs(t, store.Delete(t.Context(), key), ErrInvalidArgument, key)
	}
	_, err := store.Get(t.Context(), "a", -1, 1)
	require.ErrorIs(t, err, ErrInvalidArgument)
	_, err = store.List(t.Context(), "", "", MaxPageSize+1)
	require.ErrorIs(t, err, ErrInvalidArgument)
}

// checkConcurrentWriters opens the store once per writer, as separate hub processes do.
func checkConcurrentWriters(t *testing.T, location string) {
	const writerCount, size = 8, 200_000
	createErrors, otherErrors := make([]error, writerCount), make([]error, writerCount)
	var writers sync.WaitGroup
	for index := range writerCount {
		store := openStore(t, location)
		writers.Go(func() {
			data := bytes.Repeat([]byte{byte(index)}, size)
			createErrors[index] = store.Create(t.Context(), "shared/created", data)
			putErr := store.Put(t.Context(), "shared/replaced", data)
			data, err := store.Get(t.Context(), "shared/replaced", 0, size)
			if err == nil && (len(data) != size || bytes.Count(data, data[:1]) != size) {
				err = errors.New("read a mixture of objects")
			}
			otherErrors[index] = errors.Join(putErr, err)
		})
	}
	writers.Wait()
	require.NoError(t, errors.Join(otherErrors...))
	winner := slices.Index(createErrors, nil)
	for _, err := range slices.Delete(createErrors, winner, winner+1) {
		require.ErrorIs(t, err, ErrExists)
	}
	requireObject(t, openStore(t, location), "shared/created", size-1, 1, string(byte(winner)))
}

func TestDirectorySyncsDataThenEveryNewName(t *testing.T) {
	root := t.TempDir()
	store := openStore(t, root).(*directoryStore)
	var events []string
	var syncErr error
	store.syncFile = func(file *os.File) error {
		name := strings.TrimPrefix(file.Name(), root)
		if strings.HasPrefix(name, "/"+temporaryDirectory) {
			name = "data"
		}
		_, err := os.Stat(filepath.Join(root, "a/b/object"))
		events = append(events, fmt.Sprintf("%s published=%t", name, err == nil))
		return syncErr
	}
	require.NoError(t, store.Create(t.Context(), "a/b/object", []byte("x")))
	require.Equal(t, []string{"data published=false", " published=false", "/a published=false", "/a/b published=true"}, events)

	events = nil
	require.ErrorIs(t, store.Create(t.Context(), "a/b/object", []byte("x")), ErrExists)
	require.Equal(t, []string{"data published=true", "/a/b published=true"}, events)

	syncErr = syscall.EIO
	require.ErrorIs(t, store.Put(t.Context(), "a/b/object", []byte("y")), syscall.EIO)
	requireObject(t, store, "a/b/object", 0, 1, "x")
	entries, err := os.ReadDir(filepath.Join(root, temporaryDirectory))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestDirectoryRemovesOnlyOldTemporaryFiles(t *testing.T) {
	root := t.TempDir()
	openStore(t, root)
	oldPath, newPath := filepath.Join(root, temporaryDirectory, "old"), filepath.Join(root, temporaryDirectory, "new")
	require.NoError(t, errors.Join(os.WriteFile(oldPath, nil, 0o600), os.WriteFile(newPath, nil, 0o600),
		os.Chtimes(oldPath, time.Time{}, time.Now().Add(-2*maxTemporaryAge))))
	openStore(t, root)
	require.NoFileExists(t, oldPath)
	require.FileExists(t, newPath)
}

func TestMissingDirectoryIsNotAnEmptyStore(t *testing.T) {
	root := filepath.Join(t.TempDir(), "store")
	store := openStore(t, root)
	require.NoError(t, os.Rename(root, root+".moved"))
	_, err := store.Get(t.Context(), "a", 0, 1)
	require.ErrorContains(t, err, "unavailable")
	require.NotErrorIs(t, err, ErrNotFound)
	_, err = store.List(t.Context(), "", "", 1)
	require.ErrorContains(t, err, "unavailable")
	require.Error(t, store.Put(t.Context(), "a", nil))
	require.NoDirExists(t, root)
}

func TestOpenRejectsInvalidLocations(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, expected := range map[string]string{
		"":                                    "empty",
		"gs://bucket":                         "neither",
		"file://relative/path":                "neither",
		"s3:///prefix":                        "no bucket",
		"s3://user:secret@bucket":             "must not contain credentials",
		"s3://user:secret@bucket/%zz":         "invalid URL escape",
		"s3://bucket/../a":                    "prefix",
		"s3://bucket?endpiont=x":              `"endpiont"`,
		"s3://bucket?endpoint=127.0.0.1:1":    "not an http or https URL",
		"s3://bucket?credentials_file=/none":  "/none",
		"s3://bucket?endpoint=http://[::1]:1": "AWS_ACCESS_KEY_ID",
	} {
		_, err := Open(location)
		require.ErrorContains(t, err, expected, location)
		require.NotContains(t, err.Error(), "secret@")
	}
}

func TestCredentialsFromEnvironment(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "identifier")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	provider, err := newCredentialsProvider("", credentialsLifetime)
	require.NoError(t, err)
	keys, err := provider.Retrieve(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"identifier", "secret"}, []string{keys.AccessKeyID, keys.SecretAccessKey})
}

func TestBareMountPointIsNoStoreAfterAnotherProcessOpensIt(t *testing.T) {
	root := filepath.Join(t.TempDir(), "store")
	require.NoError(t, openStore(t, root).Put(t.Context(), "archive/a", []byte("x")))
	store := openStore(t, root)
	requireObject(t, store, "archive/a", 0, 1, "x")
	require.NoError(t, os.Rename(root, root+".moved"))
	openStore(t, root)
	_, err := store.Get(t.Context(), "archive/a", 0, 1)
	require.ErrorContains(t, err, "unavailable")
	require.ErrorContains(t, store.Put(t.Context(), "packs/b", nil), "unavailable")
	require.NoError(t, errors.Join(os.RemoveAll(root), os.Rename(root+".moved", root)))
	require.NoError(t, store.Put(t.Context(), "packs/b", nil))
}
