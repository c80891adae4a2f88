// Package posix tests ordinary programs and system calls on the mounts of a real cluster.
package posix

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/test/harness"
)

// workspace is one test's directory, as each of two offices sees it.
type workspace struct {
	*harness.Cluster
	here, there string
}

// runInWorkspaces runs each test in a directory of its own, on one cluster.
func runInWorkspaces(t *testing.T, tests map[string]func(*testing.T, workspace)) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			w := workspace{cluster.ForTest(t), cluster.Path(0, name), cluster.Path(1, name)}
			require.NoError(t, os.Mkdir(w.here, 0o755))
			test(t, w)
		})
	}
}

var directoryTimePattern = regexp.MustCompile(`( d\S+ \d+:\d+) mtime=\d+`)

// requireReplicated checks that both offices have the same tree, in every attribute but the times of
// directories, which each office derives for itself; see TestDirectoryTimes.
func (w workspace) requireReplicated(t *testing.T) {
	t.Helper()
	w.WaitCommitted()
	describe := func(root string) string {
		return directoryTimePattern.ReplaceAllString(strings.Join(describeTree(t, root, true), "\n"), "$1")
	}
	require.Equal(t, describe(w.here), describe(w.there))
}

func runShell(t *testing.T, directory, script string, arguments ...string) string {
	t.Helper()
	command := exec.Command("bash", append([]string{"-euo", "pipefail", "-c", `cd "$0"; ` + script, directory}, arguments...)...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return string(output)
}

func generateBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = newRandomReader(seed).Read(data) // never fails
	return data
}

func newRandomReader(seed uint64) io.Reader {
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	return rand.NewChaCha8(key)
}

func hashFile(t *testing.T, path string) string {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	hash := sha256.New()
	size, err := io.CopyBuffer(hash, struct{ io.Reader }{file}, make([]byte, 1<<20))
	require.NoError(t, err)
	return fmt.Sprintf("%d bytes %.8x", size, hash.Sum(nil))
}

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func writeText(t *testing.T, path, text string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
}

func openFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func readXattr(t *testing.T, path, name string) string {
	t.Helper()
	value := make([]byte, 1<<16)
	length, err := unix.Lgetxattr(path, name, value)
	require.NoError(t, err, name)
	return string(value[:length])
}

func listXattrs(t *testing.T, path string) []string {
	t.Helper()
	names := make([]byte, 1<<16)
	length, err := unix.Llistxattr(path, names)
	require.NoError(t, err)
	return slices.Sorted(strings.FieldsFuncSeq(string(names[:length]), func(character rune) bool { return character == 0 }))
}

func listNames(t *testing.T, directory string) (names []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// describeTree returns a line for each name below root, with its type, mode, owner, bytes and attributes.
func describeTree(t *testing.T, root string, withTimes bool) (lines []string) {
	t.Helper()
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		status := info.Sys().(*syscall.Stat_t)
		line := fmt.Sprintf("%s %s %d:%d", strings.TrimPrefix(path, root), info.Mode(), status.Uid, status.Gid)
		if withTimes {
			line += fmt.Sprintf(" mtime=%d", info.ModTime().UnixNano())
		}
		if info.Mode().IsRegular() {
			line += fmt.Sprintf(" size=%d %s", info.Size(), hashFile(t, path))
		} else if !info.IsDir() {
			target, err := os.Readlink(path)
			require.NoError(t, err)
			line += fmt.Sprintf(" size=%d -> %s", info.Size(), target)
		}
		for _, name := range listXattrs(t, path) {
			if strings.HasPrefix(name, "user.") {
				line += fmt.Sprintf(" %s=%q", name, readXattr(t, path, name))
			}
		}
		lines = append(lines, line)
		return nil
	}))
	return lines
}
