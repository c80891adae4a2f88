package compatibility

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

// editor repeatedly adds a unique line to all members of one document.
type editor struct {
	office       int
	members      []string
	saveMember   func(file *os.File, line string) error
	saveCount    atomic.Int64
	acknowledged []string
}

func appendInPlace(file *os.File, line string) error {
	if _, err := io.Copy(io.Discard, file); err != nil {
		return err
	}
	_, err := file.WriteString(line)
	return errors.Join(err, file.Sync())
}

func saveByRename(file *os.File, line string) error {
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	temporaryPath := filepath.Join(filepath.Dir(file.Name()), strings.TrimSpace(line)+".tmp")
	if err := os.WriteFile(temporaryPath, append(data, line...), 0o644); err != nil {
		return err
	}
	return os.Rename(temporaryPath, file.Name())
}

func (e *editor) saveLine(c *harness.Cluster, line string) (err error) {
	var files []*os.File
	for _, member := range e.members {
		file, openError := os.OpenFile(c.Path(e.office, member), os.O_RDWR, 0)
		if openError != nil {
			return openError
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		files = append(files, file)
	}
	for _, file := range files {
		if err := e.saveMember(file, line); err != nil {
			return err
		}
	}
	return nil
}

// editingLoad has editors in offices 0 and 1. Some documents are edited in both.
type editingLoad struct {
	editors []*editor
	stop    func()
}

func startEditingLoad(t *testing.T, c *harness.Cluster) *editingLoad {
	load := &editingLoad{}
	for office := range 2 {
		for _, directory := range []string{"load/shared", fmt.Sprint("load/office", office)} {
			load.editors = append(load.editors,
				&editor{office: office, members: []string{directory + "/log.txt"}, saveMember: appendInPlace},
				&editor{office: office, members: []string{directory + "/plan.dwg"}, saveMember: saveByRename},
				&editor{office: office, members: listShapefile(directory + "/roads"), saveMember: appendInPlace},
				&editor{office: office, members: listGeodatabase(directory + "/site"), saveMember: appendInPlace})
		}
	}
	for _, e := range load.editors {
		writeFiles(t, c, 0, e.members, "created\n")
	}
	c.WaitCommitted()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	load.stop = func() { cancel(); group.Wait() }
	t.Cleanup(load.stop)
	for index, e := range load.editors {
		group.Go(func() {
			for attempt := 0; ctx.Err() == nil; attempt++ {
				start, line := time.Now(), fmt.Sprintf("save%d-%d\n", index, attempt)
				if e.saveLine(c, line) == nil {
					e.acknowledged = append(e.acknowledged, line)
					e.saveCount.Add(1)
				}
				time.Sleep(time.Since(start) + time.Duration(100+17*index)*time.Millisecond) // lets the other office get the lease
			}
		})
	}
	return load
}

// waitForSaves returns once every editor has saved again.
func (l *editingLoad) waitForSaves(t *testing.T) {
	t.Helper()
	var counts []int64
	for _, e := range l.editors {
		counts = append(counts, e.saveCount.Load())
	}
	for index, e := range l.editors {
		harness.WaitUntil(t, fmt.Sprintf("office%d saves %s", e.office, e.members[0]), func() bool { return e.saveCount.Load() > counts[index] })
	}
}

// requireAcknowledgedSaves checks that each acknowledged line is in its file or in a conflict copy of that file.
func (l *editingLoad) requireAcknowledgedSaves(t *testing.T, c *harness.Cluster) {
	tree, copies := readTree(t, c.Path(0, "load")), map[string]string{}
	for _, conflict := range listConflicts(t, c, "load") {
		copies[conflict.OriginalPath] += conflict.Text
	}
	for _, e := range l.editors {
		for _, member := range e.members {
			kept := tree[strings.TrimPrefix(member, "load/")] + copies[member]
			for _, line := range e.acknowledged {
				require.Contains(t, kept, line, member)
			}
		}
	}
}
