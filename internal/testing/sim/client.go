package sim

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/dev/editor/program"
	"leasefs/internal/testing/sim/simcontent"
)

const (
	// handOffTimeout is how long Samba retries an open that waits for another office.
	handOffTimeout = 70 * time.Second
	// maxStaleRetries is how often the kernel walks a path again after ESTALE.
	maxStaleRetries = 1
)

// client implements program.Client with the calls that a kernel makes for one process of one user.
// It runs in the process of its mount.
type client struct {
	simulation *simulation
	mount      *mount
	office     *office
	caller     filesystem.Caller
	references []filesystem.NodeID
	files      []*openFile
	walk       []directoryLink // of the last path that was resolved
	// isDisconnected tells an activity that its user has timed out and gone to the other machine.
	isDisconnected  bool
	isUncooperative bool
	isLastAttempt   bool // of the system call in progress
}

func (s *simulation) newClient(m *mount, uid uint32) *client {
	s.lastClientID++
	return &client{
		simulation: s, mount: m, office: m.edge.office,
		caller: filesystem.Caller{UID: uid, GID: uid, Client: s.lastClientID, MaxWait: handOffTimeout},
	}
}

func (c *client) String() string {
	return fmt.Sprintf("%s/user%d.%d", c.mount.edge.name, c.caller.UID, c.caller.Client)
}

func (c *client) traceCall(description string, err error) error {
	if c.simulation.trace != nil {
		c.simulation.tracef(c.String(), "%s: %v", description, err)
	}
	if errors.Is(err, simcontent.ErrMissing) && !c.mount.hasEnded() {
		c.simulation.fail("P1", "%s: %s: %v", c, description, err)
	}
	return err
}

// disconnect closes the remaining files and returns the references.
func (c *client) disconnect() {
	for len(c.files) > 0 {
		_ = c.files[0].Close() // the user has already seen the failure that left the file open
	}
	if c.simulation.isOneIn(2) {
		for _, node := range c.references {
			c.mount.fs.Forget(node, 1)
		}
	}
}

func (c *client) lookUp(name string) (attributes filesystem.Attributes, err error) {
	attributes.Node, c.walk = filesystem.RootNode, nil
	parentID := namespace.RootID
	for component := range strings.SplitSeq(name, "/") {
		if component == "." {
			continue
		}
		if attributes, err = c.mount.fs.Lookup(c.caller, attributes.Node, component); err != nil {
			return attributes, err
		}
		c.references = append(c.references, attributes.Node)
		c.walk = append(c.walk, directoryLink{namespace.NewKey(parentID, component), attributes.Inode.GetFileId()})
		parentID = attributes.Inode.GetFileId()
	}
	return attributes, nil
}

// runInParent resolves the directory of name for call, and repeats both after ErrStale.
func (c *client) runInParent(operation, name string, call func(parent filesystem.NodeID, base string) error) (err error) {
	for attempt := range 1 + maxStaleRetries {
		var parent filesystem.Attributes
		if parent, err = c.lookUp(path.Dir(name)); err == nil {
			c.isLastAttempt = attempt == maxStaleRetries
			if err = call(parent.Node, path.Base(name)); errors.Is(err, filesystem.ErrReady) {
				c.isLastAttempt = true
				err = call(parent.Node, path.Base(name))
				break
			}
		}
		if !errors.Is(err, filesystem.ErrStale) {
			break
		}
	}
	return c.traceCall(operation+" "+name, err)
}

// changeNames makes a change as the mount does. It returns ErrReady if the change has waited, and must be repeated.
func (c *client) changeNames(change func(filesystem.Caller) error) error {
	caller := c.caller
	caller.IsNonblocking = !c.isLastAttempt
	err := change(caller)
	if errors.Is(err, filesystem.ErrWouldBlock) {
		caller.IsNonblocking, caller.IsDryRun = false, true
		if err = change(caller); filesystem.AllowsRepetition(err) {
			return filesystem.ErrReady
		}
	}
	return err
}

func (c *client) Open(name string, flags program.OpenFlags) (program.File, error) {
	file, err := c.open(name, flags)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (c *client) open(name string, requested program.OpenFlags) (file *openFile, err error) {
	flags := filesystem.OpenFlags{Write: requested.Write, Exclusive: requested.Exclusive, Truncate: requested.Truncate}
	operation := map[bool]string{false: "open", true: "write-open"}[flags.Write]
	if flags.Truncate {
		operation = "truncating open"
	}
	if flags.Write { // it may continue the edit session of a client that has lost its machine
		delete(c.simulation.history.writeOpens, officePath{c.office, name})
	}
	err = c.runInParent(operation, name, func(parent filesystem.NodeID, base string) error {
		var result filesystem.OpenResult
		attributes, err := c.mount.fs.Lookup(c.caller, parent, base)
		switch {
		case err == nil && flags.Exclusive:
			c.references = append(c.references, attributes.Node)
			return filesystem.ErrExists
		case err == nil:
			c.references = append(c.references, attributes.Node)
			result, err = c.mount.fs.Open(c.caller, attributes.Node, flags)
		case errors.Is(err, filesystem.ErrNotFound) && requested.Create:
			if err = c.changeNames(func(caller filesystem.Caller) (err error) {
				attributes, result, err = c.mount.fs.Create(caller, parent, base, 0o666, flags)
				return err
			}); err == nil {
				c.references = append(c.references, attributes.Node)
			}
		}
		if err == nil {
			file = &openFile{client: c, path: name, node: attributes.Node, handle: result.Handle, usesPageCache: !flags.Write && !result.NeedsDirectIO}
			c.files = append(c.files, file)
		}
		return err
	})
	if c.IsNotFound(err) && slices.Contains(c.simulation.history.uncooperativePaths, name) {
		c.checkMayBeMissing(name)
	}
	return file, err
}

func (c *client) writeNewFile(name string, data []byte) error {
	return (&program.Document{Client: c, Name: name, Random: c.simulation.random, Sleep: c.simulation.sleepUpTo}).Create(data)
}

func (c *client) Remove(name string) error {
	return c.runInParent("unlink", name, func(parent filesystem.NodeID, base string) error {
		return c.changeNames(func(caller filesystem.Caller) error {
			return c.observeRemoval(name, "", func() error { return c.mount.fs.Unlink(caller, parent, base) })
		})
	})
}

func (*client) IsNotFound(err error) bool { return errors.Is(err, filesystem.ErrNotFound) }

func (c *client) Chmod(name string, mode uint32) error {
	return c.runInParent("chmod", name, func(filesystem.NodeID, string) error {
		attributes, err := c.lookUp(name)
		if err == nil {
			_, err = c.mount.fs.SetAttributes(c.caller, attributes.Node, 0, filesystem.Change{Mode: &mode})
		}
		return err
	})
}

func (c *client) Rename(source, destination string) error {
	return c.rename(source, destination, false)
}

func (c *client) rename(source, destination string, noReplace bool) error {
	key := userPath{c.caller.UID, destination}
	c.simulation.history.reads[key] = append(c.simulation.history.reads[key], observedRead{time: c.simulation.world.Now()})
	return c.runInParent("rename to "+destination+" from", source, func(parent filesystem.NodeID, base string) error {
		newParent, err := c.lookUp(path.Dir(destination))
		if err != nil {
			return err
		}
		return c.changeNames(func(caller filesystem.Caller) error {
			return c.observeRemoval(source, destination, func() error {
				return c.mount.fs.Rename(caller, parent, base, newParent.Node, path.Base(destination), noReplace)
			})
		})
	})
}

func (c *client) MakeDirectory(name string) error {
	return c.runInParent("mkdir", name, func(parent filesystem.NodeID, base string) error {
		return c.changeNames(func(caller filesystem.Caller) error {
			attributes, err := c.mount.fs.MakeDirectory(caller, parent, base, 0o777)
			if err == nil {
				c.references = append(c.references, attributes.Node)
			}
			return err
		})
	})
}

func (c *client) RemoveDirectory(name string) error {
	return c.runInParent("rmdir", name, func(parent filesystem.NodeID, base string) error {
		return c.changeNames(func(caller filesystem.Caller) error { return c.mount.fs.RemoveDirectory(caller, parent, base) })
	})
}

// pause separates two steps of a program.
func (c *client) pause() {
	if c.simulation.isOneIn(3) {
		c.simulation.sleepUpTo(300 * time.Millisecond)
	}
}

// think separates two actions of a person.
func (c *client) think() {
	if c.simulation.isLoadRunning {
		c.simulation.world.Sleep(time.Duration(c.simulation.random.Int64N(int64(c.simulation.scenario.ThinkTime))) / pick[time.Duration](c.simulation.random, 1, 1, 10))
	}
}

// runClient runs activity on a mount and reports whether it returned within timeout.
func (s *simulation) runClient(m *mount, uid uint32, timeout time.Duration, activity func(*client)) (isDone bool) {
	c := s.newClient(m, uid)
	m.process.Go(func() {
		activity(c)
		c.disconnect()
		isDone = true
	})
	s.waitUntil(timeout, func() bool { return isDone || m.process.IsKilled() })
	c.isDisconnected = true
	return isDone
}
