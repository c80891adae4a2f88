package posix

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/test/harness"
)

const (
	turnCount         = 10
	operationsPerTurn = 40
)

// TestRandomOperations lets two offices take turns at seeded operations, and expects each result and the
// final tree that the local disk gives. LEASEFS_TEST_SEED_COUNT runs more seeds.
func TestRandomOperations(t *testing.T) {
	t.Parallel()
	seedCount, err := strconv.Atoi(cmp.Or(os.Getenv("LEASEFS_TEST_SEED_COUNT"), "3"))
	require.NoError(t, err)
	cluster := harness.Start(t, harness.Options{})
	for seed := range seedCount {
		name := fmt.Sprintf("seed%d", seed)
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.Mkdir(cluster.Path(0, name), 0o755))
			runRandomOperations(t, cluster.ForTest(t), name, rand.New(rand.NewPCG(uint64(seed), 0)))
		})
	}
}

// openFiles holds the handles that stay open from one operation to the next, on one file system.
type openFiles [3]*os.File

func (o *openFiles) closeFile(index int) (err error) {
	if o[index] != nil {
		err = o[index].Close()
	}
	o[index] = nil
	return err
}

// checkLinks reports for each handle whether it is open on a file that has a name.
func (o *openFiles) checkLinks() (isLinked [len(openFiles{})]bool) {
	for index, file := range o {
		if info, err := file.Stat(); err == nil {
			isLinked[index] = info.Sys().(*syscall.Stat_t).Nlink > 0
		}
	}
	return isLinked
}

// operation acts below root and returns what it observed.
type operation func(root string, files *openFiles) (string, error)

func runRandomOperations(t *testing.T, cluster *harness.Cluster, name string, random *rand.Rand) {
	model := t.TempDir()
	var trace []string
	var modelFiles, mountFiles openFiles
	closeAll := func() {
		for index := range mountFiles {
			require.NoError(t, errors.Join(modelFiles.closeFile(index), mountFiles.closeFile(index)))
		}
	}
	defer func() {
		if t.Failed() {
			t.Log(strings.Join(trace, "\n"))
		}
	}()
	defer closeAll()
	for turn := range turnCount {
		root := cluster.Path(turn%2, name)
		trace = append(trace, fmt.Sprintf("office%d:", turn%2))
		for range operationsPerTurn {
			description, apply := drawOperation(random, model)
			wasLinked := modelFiles.checkLinks()
			expected, expectedError := apply(model, &modelFiles)
			for index, isLinked := range modelFiles.checkLinks() {
				if wasLinked[index] && !isLinked && strings.HasPrefix(description, "rename") {
					// Unlike the local disk, the mount would keep unsaved and later writes to the replaced file as a conflict copy.
					require.NoError(t, errors.Join(modelFiles.closeFile(index), mountFiles.closeFile(index)))
				}
			}
			actual, actualError := apply(root, &mountFiles)
			// An open file keeps its former names in use, and an operation on a directory refuses a name in use.
			if strings.Contains(description, "directory") && expectedError == nil && actualError != nil && mountFiles != (openFiles{}) {
				closeAll()
				actual, actualError = apply(root, &mountFiles)
			}
			trace = append(trace, fmt.Sprintf("  %s: %v", description, findErrno(expectedError)))
			require.Equal(t, findErrno(expectedError), findErrno(actualError), "%s: %v", description, actualError)
			require.True(t, expected == actual, "%s: %d bytes differ from the expected %d", description, len(actual), len(expected))
			if strings.HasPrefix(description, "rename directory") && expectedError == nil {
				// Overwriting the other office's file would leave a conflict copy if it had not been read by its new path.
				require.Equal(t, describeTree(t, model, false), describeTree(t, root, false))
			}
		}
		closeAll()
		expected := describeTree(t, model, false)
		require.Equal(t, expected, describeTree(t, root, false))
		cluster.WaitCommitted()
		require.Equal(t, expected, describeTree(t, cluster.Path(1-turn%2, name), false))
	}
}

func findErrno(err error) error {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return errno
	}
	return err
}

// drawPath mostly returns a name in an existing directory. The names include temporary and companion ones.
func drawPath(random *rand.Rand, model string) string {
	names := []string{"a", "b", "c", "plan.dwg", "plan.bak", "plan.dwl", "save.tmp"}
	path := names[random.IntN(len(names))]
	for info, err := os.Lstat(filepath.Join(model, path)); err == nil && info.IsDir() && random.IntN(4) > 0; info, err = os.Lstat(filepath.Join(model, path)) {
		path += "/" + names[random.IntN(len(names))]
	}
	return path
}

func drawOperation(random *rand.Rand, model string) (string, operation) {
	path, otherPath, index := drawPath(random, model), drawPath(random, model), random.IntN(len(openFiles{}))
	offset, data := random.Int64N(1<<random.IntN(21)), generateBytes(random.Uint64(), 1+random.IntN(1<<random.IntN(20)))
	flags := os.O_RDWR | []int{0, os.O_CREATE, os.O_CREATE, os.O_CREATE | os.O_EXCL, os.O_CREATE | os.O_TRUNC}[random.IntN(5)]
	mode := 0o700 | os.FileMode(random.IntN(0o100))
	onPath := func(description string, call func(path string) error) (string, operation) {
		return description + " " + path, func(root string, _ *openFiles) (string, error) { return "", call(root + "/" + path) }
	}
	onHandle := func(description string, call func(*os.File) (string, error)) (string, operation) {
		return fmt.Sprintf("%s on handle %d", description, index), func(_ string, files *openFiles) (string, error) {
			if files[index] == nil {
				return "", nil
			}
			return call(files[index])
		}
	}
	switch random.IntN(22) {
	case 0, 1, 2:
		return onPath(fmt.Sprint("write ", len(data)), func(path string) error { return os.WriteFile(path, data, 0o644) })
	case 3:
		return onPath("mkdir", func(path string) error { return os.Mkdir(path, mode) })
	case 4:
		return onPath("remove directory", unix.Rmdir)
	case 5, 6:
		return onPath("unlink", unix.Unlink)
	case 7, 8, 9:
		kind := "file"
		if info, err := os.Lstat(filepath.Join(model, path)); err == nil && info.IsDir() {
			kind = "directory"
		}
		return fmt.Sprintf("rename %s %s to %s", kind, path, otherPath), func(root string, _ *openFiles) (string, error) {
			return "", unix.Rename(root+"/"+path, root+"/"+otherPath)
		}
	case 10:
		return onPath(fmt.Sprint("truncate ", offset), func(path string) error { return os.Truncate(path, offset) })
	case 11:
		return onPath("chmod", func(path string) error { return os.Chmod(path, mode) })
	case 12:
		return onPath("setxattr", func(path string) error { return unix.Setxattr(path, "user.note", data[:min(len(data), 30)], 0) })
	case 13:
		return onPath("symlink", func(path string) error { return os.Symlink("missing/target", path) })
	case 14:
		return "read " + path, func(root string, _ *openFiles) (string, error) {
			data, err := os.ReadFile(root + "/" + path)
			return string(data), err
		}
	case 15, 16:
		return fmt.Sprintf("open %s with flags %#x as handle %d", path, flags, index), func(root string, files *openFiles) (_ string, err error) {
			if err = files.closeFile(index); err == nil {
				files[index], err = os.OpenFile(root+"/"+path, flags, 0o644)
			}
			return "", err
		}
	case 17, 18:
		return onHandle(fmt.Sprintf("write %d at %d", len(data), offset), func(file *os.File) (string, error) {
			_, err := file.WriteAt(data, offset)
			return "", err
		})
	case 19:
		return onHandle(fmt.Sprintf("read %d at %d", len(data), offset), func(file *os.File) (string, error) {
			buffer := make([]byte, len(data))
			length, err := file.ReadAt(buffer, offset)
			return string(buffer[:length]), err
		})
	case 20:
		return onHandle(fmt.Sprint("truncate ", offset), func(file *os.File) (string, error) { return "", file.Truncate(offset) })
	default:
		return onHandle("fsync", func(file *os.File) (string, error) { return "", file.Sync() })
	}
}
