package comparison

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// NetBench replays the start of dbench's trace over SMB, on a filer and on default Samba. Each client has its own
// directory. Byte-range locks are skipped, and a change of a handle's times becomes one of its DOS attributes.
type NetBench struct {
	TracePath      string
	ClientCounts   []int
	OperationCount int // of each client
}

const (
	maxNetBenchClients = 500
	// Reads and writes of the trace have at most traceBlockBytes. The written bytes repeat with that period.
	traceBlockBytes = 1 << 16
	maxTraceFields  = 6
)

// traceOperation is a line of the trace: the command, its arguments, and empty strings.
type traceOperation struct {
	fields       [maxTraceFields]string
	isSuccessful bool
}

func readTrace(tracePath string, limit int) (operations []traceOperation, err error) {
	text, err := os.ReadFile(tracePath)
	if err != nil {
		return nil, fmt.Errorf("read the trace of the dbench package: %w", err)
	}
	replacer := strings.NewReplacer(`"\`, "", `"`, "", `\`, "/")
	for line := range strings.Lines(string(text)) {
		if len(operations) == limit {
			break
		}
		// A search becomes a listing, which succeeds without a match too.
		operation := traceOperation{isSuccessful: strings.Contains(line, "NT_STATUS_OK") || strings.HasPrefix(line, "FIND_FIRST")}
		copy(operation.fields[:], strings.Fields(replacer.Replace(line)))
		operations = append(operations, operation)
	}
	return operations, nil
}

// Run implements bench.Scenario.
func (n *NetBench) Run(ctx context.Context, e *bench.Environment) error {
	operations, err := readTrace(n.TracePath, n.OperationCount)
	if err != nil {
		return err
	}
	for _, clientCount := range n.ClientCounts {
		if clientCount < 1 || clientCount > maxNetBenchClients {
			return fmt.Errorf("the client count %d is outside 1 to %d", clientCount, maxNetBenchClients)
		}
		e.UsesSMB, e.UserCount = true, max(e.UserCount, clientCount)
	}
	c, err := startComparison(ctx, e)
	if err != nil {
		return err
	}
	for round, clientCount := range n.ClientCounts {
		name := fmt.Sprintf("%d clients, %d operations each", clientCount, len(operations))
		err := compareServers(e, c, name, "target 2", func(server fileServer) (time.Duration, error) {
			err := connectClients(ctx, server.SMB, clientCount)
			startTime := time.Now()
			err = errors.Join(err, bench.RunForIndexes(ctx, clientCount, clientCount, func(index int) error {
				block := workload.GenerateFileBytes(e.Seed, index, traceBlockBytes)
				player := tracePlayer{root: fmt.Sprint(round, "-", index), files: map[string]*smb2.File{}, pattern: append(block, block...)}
				return player.replayTrace(ctx, server.SMB.GetClient(index), operations)
			}))
			return time.Since(startTime), err
		})
		if err != nil {
			return err
		}
		if err := c.drainQuickly(ctx); err != nil {
			return err
		}
	}
	return nil
}

// tracePlayer is one client of the trace.
type tracePlayer struct {
	share   *smb2.Share
	root    string
	files   map[string]*smb2.File // by the trace's handle; a directory has none
	pattern []byte                // two periods
	buffer  [traceBlockBytes]byte
}

func (p *tracePlayer) replayTrace(ctx context.Context, user *workload.SMBClient, operations []traceOperation) (err error) {
	if p.share, err = user.Connect(); err != nil {
		return err
	}
	for index, operation := range operations {
		err := p.runOperation(operation.fields)
		if ctx.Err() != nil || operation.isSuccessful && err != nil || !operation.isSuccessful && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("line %d of the trace, %v, has another result", index+1, operation.fields), err, ctx.Err())
		}
	}
	for _, file := range p.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (p *tracePlayer) runOperation(fields [maxTraceFields]string) (err error) {
	name, file := path.Join(p.root, fields[1]), p.files[fields[1]]
	var numbers [maxTraceFields]int64
	for index, field := range fields {
		numbers[index], _ = strconv.ParseInt(field, 0, 64) // the other fields are not used as numbers
	}
	switch fields[0] {
	case "Mkdir":
		err = p.share.MkdirAll(name, 0o777)
	case "NTCreateX":
		err = p.openFile(name, numbers[2], numbers[3], fields[4])
	case "Unlink":
		err = p.share.Remove(name)
	case "Rename":
		err = p.share.Rename(name, path.Join(p.root, fields[2]))
	case "QUERY_PATH_INFORMATION":
		_, err = p.share.Stat(name)
	case "QUERY_FS_INFORMATION":
		_, err = p.share.Statfs("")
	case "FIND_FIRST":
		var entries []fs.FileInfo
		if entries, err = p.share.ReadDir(path.Dir(name)); err == nil && path.Base(name) == "*" && int64(len(entries)+2) != numbers[4] {
			err = fmt.Errorf("the listing has %d entries", len(entries)+2)
		}
	}
	if file == nil {
		return err
	}
	switch fields[0] {
	case "Close":
		delete(p.files, fields[1])
		err = file.Close()
	case "Flush":
		err = file.Sync()
	case "QUERY_FILE_INFORMATION":
		_, err = file.Stat()
	case "SET_FILE_INFORMATION":
		err = file.Chmod(0o666)
	case "WriteX":
		_, err = file.WriteAt(p.pattern[numbers[2]%traceBlockBytes:][:numbers[3]], numbers[2])
	case "ReadX":
		err = p.checkRead(file, numbers[2], numbers[3], numbers[4])
	}
	return err
}

func (p *tracePlayer) openFile(name string, options, disposition int64, handle string) (err error) {
	const optionDirectory, dispositionCreate, dispositionOverwriteIf = 1, 2, 5
	flags := os.O_RDWR
	switch {
	case options&optionDirectory != 0 && disposition == dispositionCreate:
		return p.share.Mkdir(name, 0o777)
	case options&optionDirectory != 0:
		_, err = p.share.Stat(name)
		return err
	case disposition == dispositionCreate:
		flags |= os.O_CREATE | os.O_EXCL
	case disposition == dispositionOverwriteIf:
		flags |= os.O_CREATE | os.O_TRUNC
	}
	file, err := p.share.OpenFile(name, flags, 0o666)
	if err == nil {
		p.files[handle] = file
	}
	return err
}

// checkRead accepts zeros, because the trace leaves holes in its files.
func (p *tracePlayer) checkRead(file *smb2.File, offset, size, expectedCount int64) error {
	byteCount, err := file.ReadAt(p.buffer[:size], offset)
	if int64(byteCount) != expectedCount || err != nil && !errors.Is(err, io.EOF) {
		return errors.Join(fmt.Errorf("the read returned %d bytes", byteCount), err)
	}
	for index, expected := range p.pattern[offset%traceBlockBytes:][:byteCount] {
		if actual := p.buffer[index]; actual != expected && actual != 0 {
			return fmt.Errorf("the byte at offset %d is %d, expected %d", offset+int64(index), actual, expected)
		}
	}
	return nil
}
