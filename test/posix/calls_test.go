package posix

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSystemCalls(t *testing.T) {
	runInWorkspaces(t, map[string]func(*testing.T, workspace){
		"append": testAppend, "mmap": testMmap, "sparse": testSparse, "unlink-open": testUnlinkWhileOpen,
		"rename": testRename, "attributes": testAttributes, "permissions": testPermissions, "locks": testLocalLocks,
		"unsupported": testUnsupported, "case": testCase, "busy": testBusy, "pinned": testReadHandlePinsVersion,
		"cached-path": testCachedPathAfterMove, "two-handles": testOverwriteThroughTwoHandles,
	})
}

// testAppend does not wait for commits: each open must bring the other office's line.
func testAppend(t *testing.T, w workspace) {
	writeText(t, w.here+"/log", "")
	w.WaitCommitted()
	expected := ""
	for index := range 8 {
		line := strings.Repeat("x", index) + "\n"
		file := openWhenFree(t, []string{w.there, w.here}[index%2]+"/log", []int{os.O_WRONLY, os.O_RDWR}[index/2%2]|os.O_APPEND)
		_, err := file.WriteString(line)
		require.NoError(t, err)
		expected += line
		require.Equal(t, expected, readText(t, file.Name()))
		require.NoError(t, file.Close())
	}
	w.requireReplicated(t)
	require.Equal(t, []string{"log"}, listNames(t, w.here))
}

// openWhenFree allows for the kernel's reporting the last close after close(2) has returned.
func openWhenFree(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		file, err := os.OpenFile(path, flags, 0o644)
		if !os.IsPermission(err) || time.Now().After(deadline) {
			require.NoError(t, err)
			t.Cleanup(func() { file.Close() })
			return file
		}
	}
}

func testMmap(t *testing.T, w workspace) {
	expected := generateBytes(1, 3<<20+17)
	file := openFile(t, w.here+"/mapped", os.O_RDWR|os.O_CREATE)
	require.NoError(t, file.Truncate(int64(len(expected))))
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	copy(mapping, expected[:1<<20])
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	w.WaitCommitted()
	require.NoError(t, file.Close())
	copy(mapping[1<<20:], expected[1<<20:]) // after the close
	require.NoError(t, unix.Munmap(mapping))

	actual, err := io.ReadAll(openWhenFree(t, w.there+"/mapped", os.O_RDWR))
	require.NoError(t, err)
	require.True(t, string(expected) == string(actual))
	runShell(t, w.here, `cp /bin/echo program; test "$(./program runs)" = runs`)
}

func testSparse(t *testing.T, w workspace) {
	const offset = 1 << 40
	file := openFile(t, w.here+"/sparse", os.O_RDWR|os.O_CREATE)
	_, err := file.WriteAt([]byte("abcdef"), offset)
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset+1, 2))
	require.NoError(t, file.Truncate(offset+5))
	require.NoError(t, unix.Fallocate(int(file.Fd()), 0, offset, 7))
	require.NoError(t, file.Sync())
	w.WaitCommitted()
	tail := make([]byte, 20)
	length, err := openFile(t, w.there+"/sparse", os.O_RDONLY).ReadAt(tail, offset-2)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "\x00\x00a\x00\x00de\x00\x00", string(tail[:length]))
	require.ErrorIs(t, file.Truncate(1<<50), unix.EFBIG)
}

func testUnlinkWhileOpen(t *testing.T, w workspace) {
	writeText(t, w.here+"/file", "first")
	file := openFile(t, w.here+"/file", os.O_RDWR)
	require.NoError(t, os.Remove(w.here+"/file"))
	writeText(t, w.here+"/file", "second")
	_, err := file.WriteAt([]byte(" and private"), 5)
	require.NoError(t, err)
	require.NoError(t, file.Chmod(0o600))
	require.NoError(t, file.Sync())
	text, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "first and private", string(text))
	require.NoError(t, file.Close())
	w.requireReplicated(t)
	require.Equal(t, []string{"file"}, listNames(t, w.there))
	require.Equal(t, "second", readText(t, w.there+"/file"))
}

func testRename(t *testing.T, w workspace) {
	// Twelve directories are on more than one of the four shards.
	runShell(t, w.here, `mkdir d{0..11} d0/inner; echo text > d0/inner/file; echo old > d11/file`)
	w.WaitCommitted()
	runShell(t, w.there, `mv d0/inner/file d0; for i in {1..11}; do mv d$((i-1))/file d$((i-1))/inner d$i; done`)
	require.ErrorIs(t, unix.Rename(w.there+"/d11", w.there+"/d11/inner/cycle"), unix.EINVAL)
	require.ErrorIs(t, unix.Rename(w.there+"/d1", w.there+"/d11"), unix.ENOTEMPTY)
	require.ErrorIs(t, unix.Rmdir(w.there+"/d11"), unix.ENOTEMPTY)
	require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, w.there+"/d1", unix.AT_FDCWD, w.there+"/d2", unix.RENAME_NOREPLACE), unix.EEXIST)
	require.NoError(t, unix.Rename(w.there+"/d11", w.there+"/d1"))
	runShell(t, w.there, `rmdir d0 d{2..10}`)
	w.requireReplicated(t)
	require.Equal(t, "./d1\n./d1/file\n./d1/inner\ntext\n", runShell(t, w.here, `find . -mindepth 1 | sort; cat d1/file`))
}

func testAttributes(t *testing.T, w workspace) {
	path := w.here + "/file"
	writeText(t, path, "text")
	accessTime, modifyTime := time.Unix(-1000, 1), time.Unix(1<<32, 999_999_999)
	require.NoError(t, os.Chtimes(path, accessTime, modifyTime))
	require.NoError(t, unix.Setxattr(path, "user.large", generateBytes(1, 1<<16), unix.XATTR_CREATE))
	require.NoError(t, unix.Setxattr(path, "user.empty", nil, 0))
	require.ErrorIs(t, unix.Setxattr(path, "user.large", nil, unix.XATTR_CREATE), unix.EEXIST)
	require.ErrorIs(t, unix.Setxattr(path, "user.absent", nil, unix.XATTR_REPLACE), unix.ENODATA)
	require.ErrorIs(t, unix.Setxattr(path, "user.leasefs.version", []byte("9"), 0), unix.EPERM)
	_, err := unix.Getxattr(path, "user.large", make([]byte, 1))
	require.ErrorIs(t, err, unix.ERANGE)
	w.requireReplicated(t)
	require.Equal(t, []string{"user.empty", "user.large"}, listXattrs(t, w.there+"/file"))

	var here, there unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_ALL, &here))
	require.NoError(t, unix.Statx(unix.AT_FDCWD, w.there+"/file", 0, unix.STATX_ALL, &there))
	require.Equal(t, accessTime, time.Unix(there.Atime.Sec, int64(there.Atime.Nsec)))
	require.Equal(t, modifyTime, time.Unix(there.Mtime.Sec, int64(there.Mtime.Nsec)))
	require.Equal(t, here.Ino, there.Ino)
	require.WithinDuration(t, time.Now(), time.Unix(there.Btime.Sec, 0), time.Hour)
	var space unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &space))
	require.True(t, space.Bavail > 0 && space.Bavail <= space.Blocks && space.Namelen == 255, "%+v", space)
}

func testPermissions(t *testing.T, w workspace) {
	if os.Geteuid() != 0 {
		t.Skip("acting as another user needs root")
	}
	runShell(t, w.here, `echo secret > private; chmod 600 private; echo text > public; echo text > program; chmod 6777 program
		mkdir team; chgrp 4000 team; chmod 2777 team; mkdir -m 1777 sticky; touch sticky/file`)
	w.WaitCommitted()
	command := exec.Command("bash", "-c", `exec 2>&1; cd /proc/self/fd/3; export LC_ALL=C; umask 027
		cat private; cat public; tee public </dev/null; touch new; rm -f sticky/file; echo more >> program; touch team/file; mkdir team/inner`)
	command.ExtraFiles = []*os.File{openFile(t, w.there, os.O_RDONLY)} // the user may not traverse the cluster's directory
	command.Dir = "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 2000, Gid: 2000}}
	output, err := command.Output()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "cat: private: Permission denied\ntext\ntee: public: Permission denied\ntouch: cannot touch 'new': Permission denied\n"+
		"rm: cannot remove 'sticky/file': Operation not permitted\n", string(output))
	w.WaitCommitted()
	require.Equal(t, "777 0:0\n640 2000:4000\n2750 2000:4000\n", runShell(t, w.here, `stat -c '%a %u:%g' program team/file team/inner`))
}

func testLocalLocks(t *testing.T, w workspace) {
	first, second := openFile(t, w.here+"/file", os.O_RDWR|os.O_CREATE), openFile(t, w.here+"/FILE", os.O_RDWR)
	require.NoError(t, unix.Flock(int(first.Fd()), unix.LOCK_EX))
	require.ErrorIs(t, unix.Flock(int(second.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.NoError(t, unix.FcntlFlock(first.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: 10}))
	require.ErrorIs(t, unix.FcntlFlock(second.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 9, Len: 1}), unix.EAGAIN)
	require.NoError(t, unix.FcntlFlock(second.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 10, Len: 1}))
}

func testUnsupported(t *testing.T, w workspace) {
	writeText(t, w.here+"/file", "text")
	require.ErrorIs(t, os.Link(w.here+"/file", w.here+"/link"), unix.EPERM)
	require.ErrorIs(t, unix.Mkfifo(w.here+"/fifo", 0o644), unix.EPERM)
	require.ErrorIs(t, os.Mkdir(w.here+"/"+strings.Repeat("n", 256), 0o755), unix.ENAMETOOLONG)
	require.ErrorIs(t, os.Mkdir(w.here+"/\xff", 0o755), unix.EILSEQ)
	require.Equal(t, []string{"file"}, listNames(t, w.here))
}

func testCase(t *testing.T, w workspace) {
	writeText(t, w.here+"/Plan.dwg", "first")
	writeText(t, w.here+"/plan.DWG", "second")
	writeText(t, w.here+"/Cafe\u0301.xlsx", "decomposed")
	require.ErrorIs(t, os.Mkdir(w.here+"/PLAN.dwg", 0o755), unix.EEXIST)
	w.WaitCommitted()
	require.Equal(t, []string{"Cafe\u0301.xlsx", "Plan.dwg"}, listNames(t, w.there))
	require.Equal(t, "decomposed", readText(t, w.there+"/CAF\u00c9.xlsx"))
	writeText(t, w.here+"/Gone", "text")
	require.NoError(t, os.Remove(w.here+"/GONE"))
	require.NoFileExists(t, w.here+"/Gone")
	if os.Geteuid() != 0 {
		t.Skip("recognizing a change of case needs root")
	}
	require.NoError(t, os.Rename(w.there+"/Plan.dwg", w.there+"/PLAN.DWG"))
	runShell(t, w.there, `test "$(ls -d P*)" = PLAN.DWG; mv PLAN.DWG plan.dwg; mkdir Site; mv -T Site SITE; mv plan.dwg site/; mv SITE/plan.dwg site/Plan.dwg`)
	w.requireReplicated(t)
	require.Equal(t, "SITE/Plan.dwg\nsecond", runShell(t, w.here, `ls S*/*; cat site/plan.dwg`))
}

func testBusy(t *testing.T, w workspace) {
	writeText(t, w.here+"/plan.dwg", "text")
	w.WaitCommitted()
	file := openFile(t, w.here+"/plan.dwg", os.O_RDWR)
	path := w.there + "/PLAN.dwg"
	_, err := os.OpenFile(path, os.O_RDWR, 0)
	for _, err := range []error{err, os.Truncate(path, 0), os.Remove(path), os.Chmod(path, 0o600), os.Rename(path, w.there+"/other.dwg")} {
		require.ErrorIs(t, err, unix.EACCES)
	}
	require.Equal(t, "text", readText(t, path))
	require.NoError(t, file.Close())
	openWhenFree(t, path, os.O_RDWR)
}

func testReadHandlePinsVersion(t *testing.T, w workspace) {
	first, second := string(generateBytes(1, 2<<20)), string(generateBytes(2, 2<<20))
	writeText(t, w.here+"/file", first)
	w.WaitCommitted()
	reader := openFile(t, w.there+"/file", os.O_RDONLY)
	require.Equal(t, "1", readXattr(t, w.there+"/file", "user.leasefs.version"))
	writeText(t, w.here+"/file", second)
	w.WaitCommitted()
	require.True(t, second == readText(t, w.there+"/file"))
	require.Equal(t, "2", readXattr(t, w.there+"/file", "user.leasefs.version"))
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, first == string(actual))
}

// testCachedPathAfterMove keeps a path in one office's kernel cache while the other moves the directory
// and makes a new one. A write-open after that commit must not reach the moved file.
func testCachedPathAfterMove(t *testing.T, w workspace) {
	runShell(t, w.here, `mkdir current; echo -n 0 > current/plan`)
	w.WaitCommitted()
	for round := 1; round <= 5; round++ {
		stopped, done := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(done)
			for {
				select {
				case <-stopped:
					return
				default:
					_, _ = os.Stat(w.there + "/current/plan") // it is missing at times
				}
			}
		}()
		require.NoError(t, os.Rename(w.here+"/current", fmt.Sprint(w.here, "/archive", round)))
		_, err := os.OpenFile(w.there+"/current/plan", os.O_RDWR, 0)
		close(stopped)
		<-done
		require.ErrorIs(t, err, os.ErrNotExist)
		runShell(t, w.here, `mkdir current; echo -n "$1" > current/plan`, fmt.Sprint(round))
		w.WaitCommitted()
		require.Equal(t, fmt.Sprint(round), readText(t, w.there+"/current/plan"))
	}
}

func testOverwriteThroughTwoHandles(t *testing.T, w workspace) {
	writeText(t, w.here+"/file", "first")
	w.WaitCommitted()
	require.Equal(t, "first", readText(t, w.there+"/file"))
	file := openFile(t, w.there+"/file", os.O_RDWR)
	writeText(t, w.there+"/file", "second")
	w.WaitCommitted()
	_, err := file.WriteString("S")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	w.requireReplicated(t)
	require.Equal(t, []string{"file"}, listNames(t, w.here), "a user who has read a version makes no conflict copy")
	require.Equal(t, "Second", readText(t, w.here+"/file"))
}
