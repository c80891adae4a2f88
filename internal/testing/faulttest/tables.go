package faulttest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"leasefs/internal/dev/editor"
	"leasefs/internal/testing/history"
)

// The clients of this file change a few bytes of a document in place, and open it at the same moment.

const (
	tableRoot = "fault-test/tables"
	// Tables with an even index grow by a row at each save. The others have only their header overwritten, also without a lock.
	tableCount            = 4
	tableClientsPerOffice = 2
	maxConcurrentOpeners  = 4
	tableStyle            = "partial"
)

func formatTableName(index int) string { return fmt.Sprintf("%s/table%d.dat", tableRoot, index) }

// RunTableClients is RunClients for partial writers and concurrent openers.
func (w Workload) RunTableClients(ctx context.Context, name string, random *rand.Rand, chooseMachine func(*rand.Rand) Machine) {
	o := &office{Workload: w, name: name}
	var clients sync.WaitGroup
	defer clients.Wait()
	for range tableClientsPerOffice {
		random, pool := rand.New(rand.NewPCG(random.Uint64(), 0)), newUserPool()
		users := make([]int, maxConcurrentOpeners)
		for index := range users {
			users[index] = <-pool
		}
		clients.Go(func() {
			for sleep(ctx, drawExponential(random, 500*time.Millisecond)) {
				random.Shuffle(len(users), func(a, b int) { users[a], users[b] = users[b], users[a] })
				index, machine := random.IntN(tableCount), chooseMachine(random)
				client := history.Client{Document: formatTableName(index), Office: name, Machine: machine.Name, User: users[0]}
				path, appendsRows := filepath.Join(machine.MountPoint, client.Document), index%2 == 0
				// Without root all these editors are one client, which may replace its own versions.
				if !appendsRows && random.IntN(2) == 0 && os.Geteuid() == 0 {
					o.patchWithoutLock(ctx, random, client, path)
				} else {
					o.editTable(ctx, random, client, path, users[:1+random.IntN(len(users))], appendsRows)
				}
			}
		})
	}
}

// tableHandle is an open table, and the record of its open.
type tableHandle struct {
	*history.Session
	file *os.File // nil if the open has failed
	size int64
}

func openAs(user int, path string, flags int) (file *os.File, err error) {
	directory, err := os.OpenRoot(filepath.Dir(path)) // the path to the mount may be closed to the user
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	err = editor.RunAs(user, func() error {
		file, err = directory.OpenFile(filepath.Base(path), flags, 0)
		return err
	})
	return file, err
}

// openTable opens and reads a table. The caller holds the share mode for reading.
func (o *office) openTable(client history.Client, path string, flags int) *tableHandle {
	opened := &tableHandle{Session: &history.Session{Client: client, ID: generateID(), Style: tableStyle, HasLock: flags == os.O_RDWR}}
	var err error
	opened.Open, err = recordCall(func() (err error) {
		opened.file, err = openAs(client.User, path, flags)
		return err
	})
	if isDocumentMissing(err) {
		opened.Content = &history.Content{IsMissing: true}
	} else if err == nil {
		opened.Content, opened.size, _ = readHandle(client.Document, opened.file) // a session without content makes no save
	}
	if !opened.HasLock {
		opened.Open.End = history.Now()
	}
	o.Recorder.Record(history.Event{Session: opened.Session})
	return opened
}

func (o *office) closeTable(opened *tableHandle) {
	if opened.file != nil {
		_ = opened.file.Close() // every acknowledgement came before
	}
	opened.End = history.Now()
	o.Recorder.Record(history.Event{Session: opened.Session})
}

// getParent returns the save that the handle has read, or "".
func (h *tableHandle) getParent() string {
	if h.Content == nil || h.Content.IsTorn {
		return ""
	}
	return h.Content.Save
}

// editTable opens a table as all of users at once, beside a reader. The first of them then saves, at the size that fstat has reported.
func (o *office) editTable(ctx context.Context, random *rand.Rand, client history.Client, path string, users []int, appendsRows bool) {
	modes := o.getShareModes(client)
	if !modes.editing.TryLock() {
		return
	}
	defer modes.editing.Unlock()
	handles := make([]*tableHandle, len(users))
	var openers sync.WaitGroup
	openers.Go(func() {
		o.read(history.Client{Document: client.Document, Office: client.Office, Machine: client.Machine}, path)
	})
	modes.saving.RLock()
	for index, user := range users {
		opener, delay := client, drawExponential(random, 20*time.Millisecond)*time.Duration(random.IntN(2))
		opener.User = user
		openers.Go(func() {
			time.Sleep(delay)
			handles[index] = o.openTable(opener, path, os.O_RDWR)
		})
	}
	openers.Wait()
	modes.saving.RUnlock()
	for _, other := range handles[1:] {
		o.closeTable(other)
	}
	writer := handles[0]
	defer o.closeTable(writer)
	parent := writer.getParent()
	for count := random.IntN(3); count > 0 && parent != "" && sleep(ctx, drawExponential(random, 100*time.Millisecond)); count-- {
		parent, _ = o.save(writer.Session, parent, true, func(saveID string) (bool, error) {
			var err error
			if appendsRows {
				row := history.FormatTableRow(saveID, parent)
				_, err = writer.file.WriteAt(row, writer.size)
				writer.size += int64(len(row))
			}
			if err == nil {
				_, err = writer.file.WriteAt(history.FormatTableHeader(saveID, writer.size), 0)
			}
			if err == nil {
				err = writer.file.Sync()
			}
			if err != nil {
				_ = writer.file.Close() // before a reader may open the table
			}
			return err == nil, err
		})
	}
}

// patchWithoutLock reads a table, closes it, and later overwrites its header without reading it again.
func (o *office) patchWithoutLock(ctx context.Context, random *rand.Rand, client history.Client, path string) {
	modes := o.getShareModes(client)
	modes.saving.RLock()
	reader := o.openTable(client, path, os.O_RDONLY)
	if reader.file != nil {
		_ = reader.file.Close() // a read-only handle has no writes to lose
	}
	modes.saving.RUnlock()
	reader.file = nil
	defer o.closeTable(reader)
	if reader.getParent() == "" || !sleep(ctx, drawExponential(random, time.Second)) {
		return
	}
	o.save(reader.Session, reader.getParent(), true, func(saveID string) (bool, error) {
		file, err := openAs(client.User, path, os.O_WRONLY)
		if err != nil {
			return false, err
		}
		_, err = file.WriteAt(history.FormatTableHeader(saveID, reader.size), 0)
		err = errors.Join(err, file.Close())
		return err == nil, err
	})
}
