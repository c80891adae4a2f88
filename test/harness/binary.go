package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// packageDirectory is the working directory that `go test` has set, before any test changes it.
var packageDirectory, _ = os.Getwd()

// FindModuleRoot returns the directory of go.mod.
func FindModuleRoot() string {
	for directory := packageDirectory; directory != filepath.Dir(directory); directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		}
	}
	panic("no go.mod above the working directory " + packageDirectory)
}

func getToolPath(name string) string {
	return filepath.Join(FindModuleRoot(), ".tools", "harness", name)
}

var usesInvariants bool

// EnableInvariants gives the program the checks of package invariants. It must precede the first BuildBinary.
func EnableInvariants() { usesInvariants = true }

var buildOnce = sync.OnceValues(func() (string, error) {
	// Examining the sources makes them inputs of the test result that `go test` caches.
	for _, name := range []string{"api", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(FindModuleRoot(), name), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return "", err
		}
	}
	path, arguments := getToolPath("leasefs"), []string{"build", "-buildvcs=false"}
	if usesInvariants {
		path, arguments = getToolPath("invariants/leasefs"), append(arguments, "-tags", "invariants")
	}
	if os.Getenv("LEASEFS_TEST_RACE") != "" {
		path, arguments = getToolPath("race/leasefs"), append(arguments, "-race")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	build := exec.Command("go", append(arguments, "-o", path, "./cmd/leasefs")...)
	build.Dir = FindModuleRoot()
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build leasefs: %w\n%s", err, output)
	}
	return path, nil
})

// BuildBinary returns the path of the leasefs program, which it builds once per test process.
// With LEASEFS_TEST_RACE=1 the program has the race detector.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// AcquireSlot waits until the machine has room for one more cluster, counting the test processes of all
// packages, and holds the slot until the test ends. Start calls it, so a test needs it only if it runs
// nodes by other means. A test that holds a slot must not wait for another.
func AcquireSlot(t testing.TB) {
	t.Helper()
	require.NoError(t, os.MkdirAll(getToolPath(""), 0o755))
	for {
		for index := range max(2, min(runtime.NumCPU()*3/4, 16)) {
			lock := flock.New(getToolPath(fmt.Sprintf("slot%d.lock", index)))
			isLocked, err := lock.TryLock()
			require.NoError(t, err)
			if isLocked {
				t.Cleanup(func() { lock.Close() })
				return
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// startChild starts a process that gets deathSignal if the test process ends. The result is closed
// when the child has ended.
func startChild(t testing.TB, command *exec.Cmd, deathSignal syscall.Signal) <-chan struct{} {
	t.Helper()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: deathSignal}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		// The kernel sends the signal when the starting thread ends, and other tests may end threads.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait() // its log has the error
		}
	}()
	require.NoError(t, <-started)
	return exited
}
