package posix

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrograms(t *testing.T) {
	runInWorkspaces(t, map[string]func(*testing.T, workspace){
		"cp": testCopy, "rsync": testRsync, "tar": testTar, "git": testGit, "fio": testFio,
	})
}

// makeSourceTree returns a tree on the local disk with every kind of entry and attribute.
func makeSourceTree(t *testing.T) string {
	root := t.TempDir()
	sizes := []int{0, 1, 4095, 4096, 70_000, 1<<20 + 1, 5 << 20}
	for index := range 42 {
		path := filepath.Join(root, fmt.Sprintf("site %d/уровень-%d/図面 %d.dat", index%3, index%4, index))
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
		require.NoError(t, os.WriteFile(path, generateBytes(uint64(index), sizes[index%len(sizes)]), 0o600))
		require.NoError(t, unix.Setxattr(path, "user.index", []byte{byte(index), 0, 0xff}, 0))
		if os.Geteuid() == 0 {
			require.NoError(t, os.Chown(path, 2000+index, 3000+index))
		}
		require.NoError(t, unix.Chmod(path, []uint32{0o644, 0o400, 0o4755, 0o660}[index%4]))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1_600_000_000+int64(index), 123_456_789)))
	}
	runShell(t, root, `mkdir -m 1777 empty; ln -s "site 0" link; ln -s /no/such/file dangling
		truncate -s 20M sparse; echo middle | dd of=sparse bs=1M seek=9 conv=notrunc status=none`)
	return root
}

func testCopy(t *testing.T, w workspace) {
	source, copied := makeSourceTree(t), t.TempDir()
	runShell(t, w.here, `cp -a "$1" tree`, source)
	w.requireCopyOf(t, source)
	w.requireReplicated(t)

	runShell(t, w.there, `cp -a tree/. "$1"; cp -a tree second; rm -r tree`, copied)
	require.Equal(t, describeTree(t, source, true), describeTree(t, copied, true), "no label may be copied")
	w.requireReplicated(t)
	require.Equal(t, []string{"second"}, listNames(t, w.here))
}

func testRsync(t *testing.T, w workspace) {
	const synchronize = `rsync -aX --sparse --delete --modify-window=-1 "$1/" tree`
	source := makeSourceTree(t)
	runShell(t, w.here, synchronize, source)
	w.requireReplicated(t)

	runShell(t, source, `rm -r "site 1"; mv "site 2" moved; echo end >> sparse; ln -sfn moved link`)
	runShell(t, w.there, synchronize+` --no-whole-file`, source)
	w.requireReplicated(t)
	w.requireCopyOf(t, source)
	require.Empty(t, runShell(t, w.here, `rsync -aXn --checksum --delete --itemize-changes "$1/" tree`, source))
}

func testTar(t *testing.T, w workspace) {
	source := makeSourceTree(t)
	runShell(t, w.here, `tar --format=posix --xattrs --sparse -cf all.tar -C "$1" .; mkdir tree`, source)
	w.WaitCommitted()
	runShell(t, w.there, `tar --xattrs -xpf all.tar -C tree`)
	w.requireReplicated(t)
	w.requireCopyOf(t, source)
	runShell(t, w.here, `tar --compare -f all.tar -C tree`)
}

func testGit(t *testing.T, w workspace) {
	const setUp = `export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=test GIT_{AUTHOR,COMMITTER}_EMAIL=test@example.com; `
	runShell(t, w.here, setUp+`git init -q -b main repository; cd repository; mkdir source
		for index in $(seq 30); do seq $((index * 300)) > source/$index.txt; done
		git add .; git commit -qm first; git checkout -qb topic; git mv source moved; git commit -qm second; git gc -q`)
	w.requireReplicated(t)
	runShell(t, w.there, setUp+`cd repository; git fsck --strict; git checkout -q main; echo more >> source/1.txt
		git commit -qam third; git merge -q --no-edit topic; cd ..; git clone -q repository clone`)
	w.requireReplicated(t)
	output := runShell(t, w.here, setUp+`cd clone; git fsck --strict; git status --short; git rev-list --count HEAD; tail -1 moved/1.txt`)
	require.Equal(t, "4\nmore\n", output)
}

func testFio(t *testing.T, w workspace) {
	const jobs = `fio --verify=crc32c --verify_fatal=1 --verify_state_save=0 --randseed=7 --size=16m "$@" \
		--name=sequential --rw=write --bs=1m --end_fsync=1 --name=random --rw=randwrite --bsrange=1k-64k --fsync=200 \
		--name=mapped --rw=randwrite --bs=4k --ioengine=mmap --size=4m --name=direct --rw=randwrite --bs=32k --direct=1`
	runShell(t, w.here, jobs)
	w.requireReplicated(t)
	runShell(t, w.there, jobs, "--verify_only")
}

// requireCopyOf checks that "tree" equals source in both offices, with the times that were set on its directories.
func (w workspace) requireCopyOf(t *testing.T, source string) {
	t.Helper()
	expected := describeTree(t, source, true)
	require.Equal(t, expected, describeTree(t, w.here+"/tree", true))
	w.WaitCommitted()
	require.Equal(t, expected, describeTree(t, w.there+"/tree", true))
}
