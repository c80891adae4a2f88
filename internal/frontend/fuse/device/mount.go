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
	if err != nil {
		return 0, fmt.Errorf("open FUSE device %s (it must exist and admit this user: run `modprobe fuse` and `chmod 666` on it, or pass it to the container): %w", path, err)
	}
	return descriptor, nil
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
