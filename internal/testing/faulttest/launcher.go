package faulttest

// On a mount a client is a process, so each connection of an uncooperative editor has a new one.
// A launcher starts them, because a child of the test itself would close inherited descriptors of half-written files.

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"leasefs/internal/testing/history"
)

const (
	roleVariable = "LEASEFS_FAULT_TEST_ROLE"
	launcherRole = "launcher"
	clientRole   = "client"
	socketFD     = 3
)

// RunIfChildProcess must be the first call of a program that uses this package. In a process that the
// package has started it does not return.
func RunIfChildProcess() {
	switch os.Getenv(roleVariable) {
	case launcherRole:
		log.Fatalf("launcher of client processes: %v", runLauncher())
	case clientRole:
		syscall.Umask(0)
		if err := rpc.Register(&FileServer{}); err != nil {
			log.Fatalf("client process: %v", err)
		}
		rpc.ServeConn(os.NewFile(socketFD, "connection"))
		os.Exit(0)
	}
}

// startChild starts this program with a duplicate of socket.
func startChild(role string, socket interface{ File() (*os.File, error) }) (child *exec.Cmd, stdin io.Closer, err error) {
	file, err := socket.File()
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	child = exec.Command("/proc/self/exe")
	child.Env, child.ExtraFiles, child.Stderr = append(os.Environ(), roleVariable+"="+role), []*os.File{file}, os.Stderr
	if stdin, err = child.StdinPipe(); err != nil {
		return nil, nil, err
	}
	return child, stdin, child.Start()
}

// runLauncher starts a client process for each connection, and exits when its standard input is closed.
func runLauncher() error {
	listener, err := net.FileListener(os.NewFile(socketFD, "listener"))
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		child, _, err := startChild(clientRole, connection.(*net.UnixConn))
		if err := errors.Join(err, connection.Close()); err != nil {
			return err
		}
		go func() { _ = child.Wait() }() // the editor sees a failure as a lost connection
	}
}

// Launcher starts client processes.
type Launcher struct {
	socketPath string
	process    *exec.Cmd
	stdin      io.Closer
}

// StartLauncher must be called while the process has no file open on a mount.
func StartLauncher() (*Launcher, error) {
	directory, err := os.MkdirTemp("", "leasefs-faults")
	if err != nil {
		return nil, err
	}
	l := &Launcher{socketPath: filepath.Join(directory, "launcher")}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: l.socketPath})
	if err == nil {
		listener.SetUnlinkOnClose(false)
		defer listener.Close()
		l.process, l.stdin, err = startChild(launcherRole, listener)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the launcher of client processes: %w", err), os.RemoveAll(directory))
	}
	return l, nil
}

// Close ends the launcher. Each client process ends when its connection is closed.
func (l *Launcher) Close() error {
	return errors.Join(l.stdin.Close(), l.process.Wait(), os.RemoveAll(filepath.Dir(l.socketPath)))
}

// startClient returns a new process that has opened directory as the user uid.
func (l *Launcher) startClient(directory string, uid int, recordStep func(history.Step)) (*processClient, error) {
	connection, err := rpc.Dial("unix", l.socketPath)
	if err != nil {
		return nil, err
	}
	client := &processClient{connection: connection, uid: uid, id: generateID(), recordStep: recordStep}
	if _, err := client.sendRequest(FileRequest{Operation: history.OperationConnect, Name: directory}); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return client, nil
}
