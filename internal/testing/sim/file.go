package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/filesystem"
)

// openFile implements program.File for a handle of a client.
type openFile struct {
	client *client
	path   string
	node   filesystem.NodeID
	handle filesystem.HandleID
	// usesPageCache: the kernel may answer a read without asking the file system.
	usesPageCache bool
	written       *save // the last save of which the handle has written a half, or nil
}

// cachedVersion identifies the pages that a kernel has cached.
type cachedVersion struct {
	node      filesystem.NodeID
	versionID string
}

func (f *openFile) Read(limit int) ([]byte, error) {
	c := f.client
	label, err := c.mount.fs.GetLabel(f.node)
	key, isCacheable := cachedVersion{f.node, label.VersionID}, f.usesPageCache && err == nil && !label.IsUncommitted
	data, isCached := c.mount.pageCache[key]
	if !isCacheable || !isCached {
		if data = make([]byte, 4*saveBytes); !f.usesPageCache { // otherwise the kernel reads ahead
			data = data[:min(len(data), limit)]
		}
		var count int
		count, err = c.mount.fs.Read(f.handle, data, 0)
		if data = data[:count]; isCacheable && err == nil {
			if after, _ := c.mount.fs.GetLabel(f.node); after == label { // no write has overtaken the read
				c.mount.pageCache[key] = data
			}
		}
	}
	data = data[:min(len(data), limit)]
	if key, content := (userPath{c.caller.UID, f.path}), c.simulation.history.parseSave(string(data)); content != nil {
		c.simulation.history.reads[key] = append(c.simulation.history.reads[key], observedRead{content, c.simulation.world.Now()})
	}
	return data, c.traceCall(fmt.Sprintf("read %s = %q", f.path, data), err)
}

func (f *openFile) Write(data []byte, offset int) error {
	c := f.client
	isUnreliable := c.isUncooperative && c.simulation.scenario.HasUnreliableClients
	if isUnreliable && c.simulation.isOneIn(20) {
		c.simulation.counts["writes to a full disk"]++
		c.mount.content.RefusedData = data
		defer func() { c.mount.content.RefusedData = nil }()
	}
	f.written = c.simulation.history.parseSave(strings.Repeat(string(data), 2))
	_, err := c.mount.fs.Write(f.handle, data, int64(offset))
	if f.observeResult(fmt.Sprintf("write %s at %d = %q", f.path, offset, data), err) != nil {
		return err
	}
	if c.isUncooperative {
		c.simulation.faults.triggerFault(c.office)
	}
	if isUnreliable && c.simulation.isOneIn(20) {
		c.simulation.counts["disconnects after a write"]++
		for c.isDisconnected = true; len(c.files) > 0; {
			c.files[0].abandon()
		}
	}
	return nil
}

// observeResult takes the result of a write, an fsync or a close. The outcome of a call is unknown if its machine
// has stopped serving.
func (f *openFile) observeResult(description string, err error) error {
	if err != nil && f.written != nil && f.written.acknowledgeTime == 0 && !f.client.mount.hasEnded() {
		f.written.refusedBy, f.written.refusalTime = f.client.mount.edge, f.client.simulation.world.Now()
	}
	return f.client.traceCall(description, err)
}

func (f *openFile) Truncate(size int) error {
	_, err := f.client.mount.fs.SetAttributes(f.client.caller, f.node, f.handle, filesystem.Change{Size: new(uint64(size))})
	return f.client.traceCall(fmt.Sprintf("truncate %s to %d", f.path, size), err)
}

func (f *openFile) Flush() error {
	return f.observeResult("flush "+f.path, f.client.mount.fs.Flush(f.handle))
}

func (f *openFile) Sync() error {
	return f.observeResult("fsync "+f.path, f.client.mount.fs.Fsync(f.handle))
}

// Close does nothing for a file that is nil or closed.
func (f *openFile) Close() error {
	if f == nil || !f.detach() {
		return nil
	}
	c := f.client
	err := f.observeResult("close "+f.path, c.mount.fs.Flush(f.handle))
	if err == nil && c.simulation.isOneIn(4) { // the kernel sends the release after close(2) has returned
		c.mount.process.Go(func() {
			c.simulation.sleepUpTo(5 * time.Millisecond)
			c.mount.fs.Release(f.handle)
		})
	} else {
		c.mount.fs.Release(f.handle)
	}
	return err
}

// abandon closes the file as Samba does after a disconnect.
func (f *openFile) abandon() {
	f.detach()
	f.client.simulation.history.abandonedWrites = append(f.client.simulation.history.abandonedWrites, userPath{f.client.caller.UID, f.path})
	f.client.mount.fs.Abandon(f.handle)
	_ = f.client.traceCall("abandon "+f.path, f.client.mount.fs.Flush(f.handle))
	f.client.mount.fs.Release(f.handle)
}

// takeAbandonedWrite reports whether the user has disconnected with name open. Each disconnect excuses one failed write-open.
func (c *client) takeAbandonedWrite(name string) bool {
	index := slices.Index(c.simulation.history.abandonedWrites, userPath{c.caller.UID, name})
	if index >= 0 {
		c.simulation.history.abandonedWrites = slices.Delete(c.simulation.history.abandonedWrites, index, index+1)
	}
	return index >= 0
}

// detach removes the file from its client's open files, and reports whether it was one.
func (f *openFile) detach() bool {
	index := slices.Index(f.client.files, f)
	if index >= 0 {
		f.client.files = slices.Delete(f.client.files, index, index+1)
	}
	return index >= 0
}
