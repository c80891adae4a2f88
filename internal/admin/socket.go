package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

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
