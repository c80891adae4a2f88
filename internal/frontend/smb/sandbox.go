package smb

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Paths inside a sandbox. They are short enough for a socket address, and every user can traverse them,
// neither of which need be true of the configured directories.
const (
	runPath     = "/run/samba"
	statePath   = runPath + "/state"
	sharePath   = runPath + "/share"
	configPath  = runPath + "/smb.conf"
	keytabPath  = runPath + "/service.keytab"
	lockPath    = runPath + "/lock"
	socketsPath = lockPath + "/msg.sock"
	hostEtc     = runPath + "/host-etc"
)

// sandbox is a PID and mount namespace. Its first process only waits for the end of a pipe that this
// process holds. When that ends, the kernel kills every process inside and removes the mounts.
type sandbox struct {
	initProcess *exec.Cmd
	initInput   io.Closer
}

func startSandbox(config *Config, sections []section) (*sandbox, error) {
	if err := os.MkdirAll(runPath, 0o755); err != nil {
		return nil, err
	}
	// Ignoring SIGCHLD reaps the daemons that Samba detaches.
	initProcess := exec.Command("env", "--ignore-signal=CHLD", "cat")
	initProcess.Dir = "/"
	initProcess.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWPID | unix.CLONE_NEWNS}
	initInput, err := initProcess.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := initProcess.Start(); err != nil {
		return nil, fmt.Errorf("create namespaces: %w", err)
	}
	started := &sandbox{initProcess: initProcess, initInput: initInput}
	if err := started.runInside(func() error { return prepareMounts(config, sections) }); err != nil {
		started.stop()
		return nil, fmt.Errorf("prepare mounts: %w", err)
	}
	return started, nil
}

// stop kills all processes. It does not wait, because one may be blocked on the mount until that ends.
func (s *sandbox) stop() {
	s.initInput.Close()
	_ = s.initProcess.Process.Kill() // fails only if it has ended
	go func() { _ = s.initProcess.Wait() }()
}

// holdFiles keeps files open until the kernel kills the sandbox's processes. The first process cannot do that, because its
// own files close before the others are killed.
func (s *sandbox) holdFiles(files []*os.File) error {
	holder := exec.Command("sleep", "infinity")
	holder.Dir, holder.ExtraFiles, holder.SysProcAttr = "/", files, &syscall.SysProcAttr{Setsid: true}
	if err := s.runInside(holder.Start); err != nil {
		return fmt.Errorf("hold the mount's device: %w", err)
	}
	go func() { _ = holder.Wait() }()
	return nil
}

// getHostPath returns the path by which this process reaches path of the sandbox.
func (s *sandbox) getHostPath(path string) string {
	return fmt.Sprintf("/proc/%d/root%s", s.initProcess.Process.Pid, path)
}

// runInside calls function on a thread that has entered the sandbox, and is discarded afterwards.
func (s *sandbox) runInside(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the main thread cannot be discarded
			defer runtime.UnlockOSThread()
			result <- s.runInside(function)
		} else if err := s.enter(); err != nil {
			result <- fmt.Errorf("enter Samba's namespaces: %w", err)
		} else {
			result <- function()
		}
	}()
	return <-result
}

func (s *sandbox) enter() error {
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return err
	}
	_ = disableCopyFileRange() // on a kernel without seccomp, a server-side copy only delays its connection
	var setError error
	err := s.initProcess.Process.WithHandle(func(handle uintptr) {
		setError = unix.Setns(int(handle), unix.CLONE_NEWPID|unix.CLONE_NEWNS)
	})
	return cmp.Or(err, setError)
}

// runCommand runs command to its end, and returns its output.
func (s *sandbox) runCommand(command *exec.Cmd) (output []byte, err error) {
	err = s.runInside(func() (err error) {
		output, err = command.CombinedOutput()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return output, nil
}

func mountAt(source, target, fileSystemType string, flags uintptr, options string) error {
	if err := os.MkdirAll(target, 0o755); err != nil {
		return err
	}
	if err := unix.Mount(source, target, fileSystemType, flags, options); err != nil {
		return fmt.Errorf("mount %s at %s: %w", source, target, err)
	}
	return nil
}

func prepareMounts(config *Config, sections []section) error {
	unix.Umask(0o022)
	// Nothing below may reach the host's mount table.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	otherMounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.leasefs"))
	if err != nil {
		return err
	}
	if err := mountAt("tmpfs", runPath, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=0755"); err != nil {
		return err
	}
	for target, source := range map[string]string{statePath: config.StateDirectory, sharePath: config.MountPoint, hostEtc: "/etc"} {
		if err := mountAt(source, target, "", unix.MS_BIND|unix.MS_REC, ""); err != nil {
			return err
		}
	}
	// Debian's Samba has its message sockets in the lock directory, and the original in the private one.
	if err := errors.Join(os.MkdirAll(socketsPath, 0o755), os.Chmod(socketsPath, 0o700)); err != nil {
		return err
	}
	if err := mountAt(socketsPath, statePath+"/private/msg.sock", "", unix.MS_BIND, ""); err != nil {
		return err
	}
	// Samba examines every mount at each connection, and would hang on that of a paused edge on this machine.
	for _, other := range otherMounts {
		_ = unix.Unmount(other.Mountpoint, unix.MNT_DETACH) // fails if its edge has removed it meanwhile
	}
	if config.Domain != nil && config.Domain.Keytab != nil {
		if err := os.WriteFile(keytabPath, config.Domain.Keytab, 0o600); err != nil {
			return err
		}
	}
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	hostsFile, err := os.ReadFile("/etc/hosts")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(
		os.WriteFile(configPath, formatSambaConfig(config, sections), 0o644),
		os.WriteFile(runPath+"/smbpasswd", formatPasswordFile(config.listAccounts()), 0o600),
		linkPreloadedModules(config),
		replaceEtc(formatEtcFiles(config, hostName, hostsFile)))
}

// replaceEtc makes /etc a directory of files and of links to the rest of the host's. A bind mount on
// a single file would vanish when the host replaces that file.
func replaceEtc(files map[string]string) error {
	entries, err := os.ReadDir(hostEtc)
	if err != nil {
		return err
	}
	if err := mountAt("tmpfs", "/etc", "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=0755"); err != nil {
		return err
	}
	var problems []error
	for name, text := range files {
		problems = append(problems, os.WriteFile(filepath.Join("/etc", name), []byte(text), 0o644))
	}
	for _, entry := range entries {
		if _, isReplaced := files[entry.Name()]; isReplaced {
			continue
		}
		target := filepath.Join(hostEtc, entry.Name())
		if linkTarget, err := os.Readlink(target); err == nil { // it may be relative to /etc
			target = linkTarget
		}
		problems = append(problems, os.Symlink(target, filepath.Join("/etc", entry.Name())))
	}
	return errors.Join(problems...)
}
