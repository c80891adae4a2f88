package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// useShortPath calls use with an alias of socketPath that fits the 108 bytes of a socket address.
func useShortPath[T any](socketPath string, use func(shortPath string) (T, error)) (result T, err error) {
	directory, err := os.OpenFile(filepath.Dir(socketPath), unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return result, err
	}
	defer directory.Close()
	result, err = use(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(socketPath)))
	if operationError, ok := errors.AsType[*net.OpError](err); ok {
		err = operationError.Err // without the alias
	}
	return result, err
}

func dial(ctx context.Context, socketPath string) (net.Conn, error) {
	return useShortPath(socketPath, func(shortPath string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", shortPath)
	})
}

func listen(socketPath string) (net.Listener, error) {
	if info, err := os.Lstat(socketPath); err == nil {
		if info.Mode().Type() != fs.ModeSocket {
			return nil, errors.New("the path exists and is not a socket")
		}
		conn, err := dial(context.Background(), socketPath)
		if err == nil {
			conn.Close()
			return nil, errors.New("another process listens there")
		}
		if !errors.Is(err, unix.ECONNREFUSED) {
			return nil, err
		}
		os.Remove(socketPath)
	}
	listener, err := useShortPath(socketPath, func(shortPath string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: shortPath})
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // the alias is no longer valid
	if err := os.Chmod(socketPath, 0o666); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

// readCaller returns the credentials that the peer had when it connected.
func readCaller(conn *net.UnixConn) (caller Caller, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return Caller{}, err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		var credentials *unix.Ucred
		if credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			caller = Caller{UID: credentials.Uid, GID: credentials.Gid}
			caller.Groups, err = readPeerGroups(descriptor)
		}
	})
	return caller, errors.Join(controlErr, err)
}

func readPeerGroups(descriptor uintptr) ([]uint32, error) {
	const groupBytes = 4
	size := uint32(64 * groupBytes)
	for {
		groups := make([]uint32, size/groupBytes)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			return groups[:size/groupBytes], nil
		}
		if errno != unix.ERANGE { // with ERANGE the kernel has stored the required size
			return nil, errno
		}
	}
}
