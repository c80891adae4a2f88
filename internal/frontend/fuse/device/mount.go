package device

import (
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// Path is the FUSE device.
const Path = "/dev/fuse"

// Open returns a descriptor of the FUSE device at path that no child process inherits.
func Open(path string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EACCES) {
		return 0, fmt.Errorf("open FUSE device %s as uid %d: %w; run as root, or have root run `chmod 666 %[1]s`", path, os.Geteuid(), err)
	} else if err != nil {
		return 0, fmt.Errorf("open FUSE device %s: %w; run `modprobe fuse`, or pass the device to the container", path, err)
	}
	return descriptor, nil
}

// CheckAccess returns an error that names what this user lacks for a mount.
func CheckAccess() error {
	descriptor, err := Open(Path)
	if err == nil {
		err = unix.Close(descriptor)
	}
	if _, lookupErr := exec.LookPath("fusermount3"); lookupErr != nil && os.Geteuid() != 0 {
		err = errors.Join(err, errors.New("fusermount3 is not on the PATH; install the package fuse3, or run as root"))
	}
	return err
}

// mountDirectly requires root, and admits all users.
func mountDirectly(name, mountPoint string) (descriptor int, err error) {
	if descriptor, err = Open(Path); err != nil {
		return 0, err
	}
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=0,max_read=%d,allow_other,default_permissions", descriptor, unix.S_IFDIR, MaxDataBytes)
	if err := unix.Mount(name, mountPoint, "fuse."+name, unix.MS_NOSUID|unix.MS_NODEV, data); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// mountWithFusermount admits only this process's user. The program returns the descriptor through a socket.
func mountWithFusermount(name, mountPoint string) (descriptor int, err error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("create a socket for fusermount3: %w", err)
	}
	defer unix.Close(sockets[0])
	childSocket := os.NewFile(uintptr(sockets[1]), "fusermount3 socket")
	defer childSocket.Close()
	options := fmt.Sprintf("default_permissions,fsname=%s,subtype=%[1]s,max_read=%d", name, MaxDataBytes)
	command := exec.Command("fusermount3", "-o", options, "--", mountPoint)
	command.Env, command.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{childSocket}
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("fusermount3: %w: %s", err, output)
	}
	if descriptor, err = receiveDescriptor(sockets[0]); err != nil {
		return 0, fmt.Errorf("receive the descriptor from fusermount3: %w", err)
	}
	return descriptor, nil
}

func receiveDescriptor(socket int) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	if _, _, _, _, err := unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC); err != nil {
		return 0, err
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(control)
	if err != nil {
		return 0, err
	}
	descriptors, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}
