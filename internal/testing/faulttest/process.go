package faulttest

import (
	"errors"
	"io/fs"
	"net/rpc"
	"syscall"

	"leasefs/internal/dev/editor"
	"leasefs/internal/dev/editor/program"
	"leasefs/internal/testing/history"
)

// FileRequest is one call of program.Client or program.File.
type FileRequest struct {
	Operation      history.Operation
	UID, FileIndex int
	Name, NewName  string
	Flags          program.OpenFlags
	Number         int // the mode, limit, offset or size
	Data           []byte
}

// FileResponse is the result of a FileRequest.
type FileResponse struct {
	FileIndex int
	Data      []byte
	Message   string // empty on success
	Errno     syscall.Errno
}

// FileServer makes the system calls of a client process, one at a time.
type FileServer struct {
	directory *editor.Directory
	files     []program.File
}

// Call is the method that package rpc serves.
func (s *FileServer) Call(request FileRequest, response *FileResponse) error {
	if err := editor.RunAs(request.UID, func() error { return s.runRequest(request, response) }); err != nil {
		response.Message = err.Error()
		response.Errno, _ = errors.AsType[syscall.Errno](err)
	}
	return nil
}

func (s *FileServer) runRequest(request FileRequest, response *FileResponse) (err error) {
	switch request.Operation {
	case history.OperationConnect:
		s.directory, err = editor.OpenDirectory(request.Name)
	case history.OperationOpen:
		var file program.File
		file, err = s.directory.Open(request.Name, request.Flags)
		response.FileIndex, s.files = len(s.files), append(s.files, file)
	case history.OperationRename:
		err = s.directory.Rename(request.Name, request.NewName)
	case history.OperationRemove:
		err = s.directory.Remove(request.Name)
	case history.OperationChmod:
		err = s.directory.Chmod(request.Name, uint32(request.Number))
	case history.OperationMakeDirectory:
		err = s.directory.MakeDirectory(request.Name)
	case history.OperationRead:
		response.Data, err = s.files[request.FileIndex].Read(request.Number)
	case history.OperationWrite:
		err = s.files[request.FileIndex].Write(request.Data, request.Number)
	case history.OperationTruncate:
		err = s.files[request.FileIndex].Truncate(request.Number)
	case history.OperationFlush:
		err = s.files[request.FileIndex].Flush()
	case history.OperationSync:
		err = s.files[request.FileIndex].Sync()
	case history.OperationClose:
		err = s.files[request.FileIndex].Close()
	}
	return err
}

// processClient implements program.Client with the calls of a client process.
type processClient struct {
	connection *rpc.Client
	uid        int
	isLost     bool // its mount has stopped serving
	id         string
	recordStep func(history.Step)
	opens      []history.Step // by FileIndex
}

// remoteError is an error of a client process.
type remoteError struct {
	message string
	errno   syscall.Errno
}

func (e remoteError) Error() string { return e.message }

func (e remoteError) Unwrap() error { return e.errno }

func (e remoteError) Is(target error) bool {
	return target == program.ErrRefused && (e.errno == syscall.EACCES || e.errno == syscall.EROFS)
}

func (c *processClient) sendRequest(request FileRequest) (response FileResponse, err error) {
	if request.Operation != history.OperationConnect { // the path to the mount may be closed to the user
		request.UID = c.uid
	}
	step := history.Step{Process: c.id, Name: request.Name, NewName: request.NewName}
	if request.Name == "" {
		step = c.opens[request.FileIndex]
	}
	step.Call, err = recordCall(func() error {
		if err := c.connection.Call("FileServer.Call", request, &response); err != nil || response.Message == "" {
			return err
		}
		return remoteError{response.Message, response.Errno}
	})
	if step.Operation = request.Operation; step.Operation == history.OperationOpen {
		step.OpenTime, step.IsWriter = step.Start, request.Flags.Write
		c.opens = append(c.opens, step)
	}
	c.recordStep(step)
	c.isLost = c.isLost || isDisconnected(err)
	return response, err
}

// exit ends the process.
func (c *processClient) exit() error {
	call, err := recordCall(c.connection.Close)
	c.recordStep(history.Step{Call: call, Process: c.id, Operation: history.OperationExit})
	return err
}

func (c *processClient) runRequest(request FileRequest) error {
	_, err := c.sendRequest(request)
	return err
}

func (c *processClient) Open(name string, flags program.OpenFlags) (program.File, error) {
	response, err := c.sendRequest(FileRequest{Operation: history.OperationOpen, Name: name, Flags: flags})
	if err != nil {
		return nil, err
	}
	return processFile{c, response.FileIndex}, nil
}

func (c *processClient) Rename(source, destination string) error {
	return c.runRequest(FileRequest{Operation: history.OperationRename, Name: source, NewName: destination})
}

func (c *processClient) Remove(name string) error {
	return c.runRequest(FileRequest{Operation: history.OperationRemove, Name: name})
}

func (c *processClient) Chmod(name string, mode uint32) error {
	return c.runRequest(FileRequest{Operation: history.OperationChmod, Name: name, Number: int(mode)})
}

func (c *processClient) MakeDirectory(name string) error {
	return c.runRequest(FileRequest{Operation: history.OperationMakeDirectory, Name: name})
}

func (c *processClient) RemoveDirectory(name string) error { return c.Remove(name) }

func (*processClient) IsNotFound(err error) bool { return errors.Is(err, fs.ErrNotExist) }

type processFile struct {
	client *processClient
	index  int
}

func (f processFile) Read(limit int) ([]byte, error) {
	response, err := f.client.sendRequest(FileRequest{Operation: history.OperationRead, FileIndex: f.index, Number: limit})
	return response.Data, err
}

func (f processFile) runOperation(operation history.Operation, number int, data []byte) error {
	return f.client.runRequest(FileRequest{Operation: operation, FileIndex: f.index, Number: number, Data: data})
}

func (f processFile) Write(data []byte, offset int) error {
	return f.runOperation(history.OperationWrite, offset, data)
}

func (f processFile) Truncate(size int) error {
	return f.runOperation(history.OperationTruncate, size, nil)
}

func (f processFile) Flush() error { return f.runOperation(history.OperationFlush, 0, nil) }

func (f processFile) Sync() error { return f.runOperation(history.OperationSync, 0, nil) }

func (f processFile) Close() error { return f.runOperation(history.OperationClose, 0, nil) }
