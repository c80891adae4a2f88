package procinfo_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"leasefs/internal/frontend/fuse/procinfo"
)

func TestProcessIsExitingBeforeItsParentWaitsForIt(t *testing.T) {
	child := exec.Command("sleep", "infinity")
	require.NoError(t, child.Start())
	processID := uint32(child.Process.Pid)
	require.False(t, procinfo.IsExiting(processID))
	require.NoError(t, child.Process.Kill())
	require.NoError(t, unix.Waitid(unix.P_PID, child.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.True(t, procinfo.IsExiting(processID))
	require.Error(t, child.Wait())
	require.True(t, procinfo.IsExiting(processID))
}

func TestLikelyDescriptorDoesNotChangeTheResult(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	var status unix.Stat_t
	processID, expected := uint32(os.Getpid()), int(file.Fd())
	require.NoError(t, unix.Fstat(expected, &status))
	for _, likelyDescriptor := range []int{0, expected, 1 << 20} {
		actual, mayBeOpen := procinfo.FindInodeDescriptor(processID, status.Ino, likelyDescriptor)
		require.True(t, mayBeOpen)
		require.Equal(t, expected, actual)
	}
	require.NoError(t, file.Close())
	_, mayBeOpen := procinfo.FindInodeDescriptor(processID, status.Ino, expected)
	require.False(t, mayBeOpen)
}
