package fuse

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/device"
)

const (
	waitTimeout = time.Minute
	// ownerVariable makes the test binary a process that serves the mount point in it until it is killed.
	ownerVariable = "LEASEFS_TEST_MOUNT_OWNER"

	fileNode filesystem.NodeID = 2
)

// waitingFileSystem has one file, whose write-open waits until it is interrupted.
type waitingFileSystem struct {
	filesystem.FileSystem
	waits chan struct{} // receives when a write-open starts to wait
}

func (waitingFileSystem) GetAttributes(node filesystem.NodeID) (filesystem.Attributes, error) {
	if node == fileNode {
		return filesystem.Attributes{Node: node, Inode: &api.Inode{Kind: api.Kind_KIND_FILE, Name: "file", FileId: "file", Mode: 0o666}}, nil
	}
	return filesystem.Attributes{Node: node, Inode: &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Mode: 0o777}}, nil
}

func (f waitingFileSystem) Lookup(filesystem.Caller, filesystem.NodeID, string) (filesystem.Attributes, error) {
	return f.GetAttributes(fileNode)
}

func (f waitingFileSystem) Open(caller filesystem.Caller, _ filesystem.NodeID, flags filesystem.OpenFlags) (filesystem.OpenResult, error) {
	if !flags.Write {
		return filesystem.OpenResult{Handle: 1}, nil
	}
	f.waits <- struct{}{}
	for !caller.IsInterrupted() {
		time.Sleep(time.Millisecond)
	}
	return filesystem.OpenResult{}, filesystem.ErrInterrupted
}

func (waitingFileSystem) GetSpace(filesystem.NodeID) (totalBytes, freeBytes uint64) { return 0, 0 }

func (waitingFileSystem) Forget(filesystem.NodeID, uint64)       {}
func (waitingFileSystem) Release(filesystem.HandleID)            {}
func (waitingFileSystem) AbandonUnlessSaved(filesystem.HandleID) {}
func (waitingFileSystem) GetSummary() filesystem.Status          { return filesystem.Status{IsConnected: true} }

func TestMain(m *testing.M) {
	mountPoint := os.Getenv(ownerVariable)
	if mountPoint == "" {
		os.Exit(m.Run())
	}
	// The child would keep the connection open if it inherited the device.
	child := exec.Command("cat")
	child.Stdin = os.Stdin
	if _, err := Mount(Config{MountPoint: mountPoint, FileSystem: waitingFileSystem{}}); err != nil || child.Start() != nil {
		os.Exit(1)
	}
	fmt.Println("mounted")
	time.Sleep(waitTimeout)
}

func mountForTest(t *testing.T) (server *Server, mountPoint string, waits chan struct{}) {
	mountPoint, waits = filepath.Join(t.TempDir(), "mount"), make(chan struct{}, 1)
	server, err := Mount(Config{MountPoint: mountPoint, FileSystem: waitingFileSystem{waits: waits}, AdminSocket: "/run/admin.sock"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	return server, mountPoint, waits
}

func TestMissingDeviceIsReported(t *testing.T) {
	_, err := device.Open(filepath.Join(t.TempDir(), "fuse"))
	require.ErrorContains(t, err, "modprobe fuse")
}

func TestLiveMountIsNotReplaced(t *testing.T) {
	_, mountPoint, _ := mountForTest(t)
	require.ErrorContains(t, Preflight(mountPoint), "is in use")
	value := make([]byte, 100)
	length, err := unix.Getxattr(mountPoint, XattrAdminSocket, value)
	require.NoError(t, err)
	require.Equal(t, "/run/admin.sock", string(value[:length]))
}

func TestUnmountEndsOpenFilesAndWaits(t *testing.T) {
	server, mountPoint, waits := mountForTest(t)
	writer := exec.Command("bash", "-c", `exec tee "$0" 3< "$0"`, mountPoint+"/file")
	require.NoError(t, writer.Start())
	<-waits

	require.NoError(t, server.Unmount())
	require.Error(t, writer.Wait())
	require.NoError(t, Preflight(mountPoint))
	require.NoFileExists(t, mountPoint+"/file")
}

func TestOnlyTerminationInterruptsWait(t *testing.T) {
	_, mountPoint, waits := mountForTest(t)
	writer := exec.Command("bash", "-c", `trap : USR1; : >> "$0"; exit 7`, mountPoint+"/file")
	require.NoError(t, writer.Start())
	<-waits
	require.NoError(t, writer.Process.Signal(unix.SIGUSR1))
	time.Sleep(200 * time.Millisecond)
	require.Empty(t, waits, "the open was interrupted and repeated")
	require.NoError(t, writer.Process.Kill())
	require.ErrorContains(t, writer.Wait(), "killed")
}

func TestDeadMountIsCleared(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "mount")
	childInput, childFeed, err := os.Pipe()
	require.NoError(t, err)
	defer childInput.Close()
	defer childFeed.Close()
	owner := exec.Command(os.Args[0])
	owner.Env, owner.Stdin = append(os.Environ(), ownerVariable+"="+mountPoint), childInput
	output, err := owner.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, owner.Start())
	_, err = fmt.Fscan(output, new(string))
	require.NoError(t, err)
	require.NoError(t, owner.Process.Kill())
	require.Error(t, owner.Wait())

	require.ErrorIs(t, unix.Statfs(mountPoint, new(unix.Statfs_t)), unix.ENOTCONN)
	require.NoError(t, Preflight(mountPoint))
	require.NoError(t, os.Remove(mountPoint))
}

func TestConvertError(t *testing.T) {
	converter := &errorConverter{restarts: &restartManager{}, logger: slog.New(slog.DiscardHandler)}
	for err, expected := range map[error][2]unix.Errno{
		&filesystem.BusyError{}: {unix.EACCES, unix.ETXTBSY},
		filesystem.ErrCutOff:    {unix.EROFS, unix.EROFS},
		&filesystem.BusyError{Refusal: &api.Refusal{Unreachable: true}}:     {unix.EROFS, unix.EROFS},
		&filesystem.BusyError{Refusal: &api.Refusal{IsCommitFailing: true}}: {unix.EROFS, unix.EROFS},
		filesystem.ErrStale:      {unix.ESTALE, unix.EAGAIN},
		namespace.ErrNameTooLong: {unix.ENAMETOOLONG, unix.ENAMETOOLONG},
		os.ErrClosed:             {unix.EIO, unix.EIO},
	} {
		for index, isSamba := range []bool{false, true} {
			require.Equal(t, gofuse.Status(expected[index]), converter.convertError(request{isSamba: isSamba}, fmt.Errorf("open: %w", err)), err)
		}
	}
}
