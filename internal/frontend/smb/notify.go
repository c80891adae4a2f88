package smb

import (
	"errors"
	"net"
	"path"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"leasefs/internal/core/filesystem"
)

// Samba has no command that announces a change, so this file sends the message with which smbd itself
// tells notifyd of one. Its body is:
//
//	time         16 bytes: seconds, nanoseconds
//	action       4 bytes
//	filter       4 bytes
//	path         absolute, NUL-terminated
const (
	messageNotifyTrigger = 0x031b

	actionAdded, actionRemoved, actionModified = 1, 2, 3
	actionOldName, actionNewName               = 4, 5

	filterNames    = 0x001 | 0x002                         // file name, directory name
	filterContents = 0x004 | 0x008 | 0x010 | 0x040 | 0x100 // attributes, size, last write, creation, security

	notifyTimeout = time.Second

	// unencodableName has no UTF-16 form. smbd answers each watch that covers it with STATUS_NOTIFY_ENUM_DIR, which
	// carries no path and makes the client list its directory again.
	unencodableName = "\xff"
)

// notifier is the connection to notifyd. The zero value connects on first use.
type notifier struct {
	mutex      sync.Mutex
	connection net.Conn
	processID  uint64 // notifyd's, inside the sandbox
	isClosed   bool
}

// NotifyChange completes the change notifications that SMB clients have requested for a path.
func (s *Server) NotifyChange(change filesystem.RemoteChange) {
	current := s.current.Load()
	if current == nil {
		return
	}
	if err := current.notifier.send(current, change); err != nil {
		s.config.Logger.Debug("SMB change notification was dropped", "path", change.Path, "error", err)
	}
}

func (n *notifier) send(owner *instance, change filesystem.RemoteChange) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return nil
	}
	if n.connection == nil {
		if n.processID, err = findNotifyDaemon(int(owner.sessionID.Load())); err != nil {
			return err
		}
		if n.connection, err = net.Dial("unixgram", owner.sandbox.getSocketPath(n.processID)); err != nil {
			return err
		}
	}
	now := time.Now()
	err = n.connection.SetWriteDeadline(now.Add(notifyTimeout))
	for _, next := range listTriggers(change) {
		if err == nil {
			_, err = n.connection.Write(next.encode(n.processID, now))
		}
	}
	if err != nil { // smbd replaces a notifyd that has ended
		n.connection.Close()
		n.connection = nil
	}
	return err
}

func (n *notifier) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	if n.connection != nil {
		n.connection.Close()
	}
}

// findNotifyDaemon returns the process ID, inside its namespace, of the notifyd in a session.
func findNotifyDaemon(sessionID int) (uint64, error) {
	processes, err := procfs.AllProcs()
	if err != nil {
		return 0, err
	}
	for _, process := range processes {
		if found, err := unix.Getsid(process.PID); err != nil || found != sessionID {
			continue
		}
		if status, err := process.NewStatus(); err == nil && status.Name == "smbd-notifyd" && len(status.NSpids) > 0 {
			return status.NSpids[len(status.NSpids)-1], nil
		}
	}
	return 0, errors.New("notifyd is not running")
}

// trigger is one event for notifyd. Its path is relative to the root.
type trigger struct {
	action, filter uint32
	path           string
}

func listTriggers(change filesystem.RemoteChange) []trigger {
	if change.IsPrivate {
		change.Path, change.FormerName = path.Join(path.Dir(change.Path), unencodableName), ""
	}
	switch {
	case change.FormerName != "":
		return []trigger{{actionOldName, filterNames, path.Join(path.Dir(change.Path), change.FormerName)}, {actionNewName, filterNames, change.Path}}
	case change.IsDeleted:
		return []trigger{{actionRemoved, filterNames, change.Path}}
	case change.IsCreated:
		return []trigger{{actionAdded, filterNames, change.Path}}
	}
	return []trigger{{actionModified, filterContents, change.Path}}
}

func (t trigger) encode(processID uint64, now time.Time) []byte {
	message := encodeMessage(processID, messageNotifyTrigger, struct {
		Seconds, Nanoseconds int64
		Action, Filter       uint32
	}{now.Unix(), int64(now.Nanosecond()), t.action, t.filter})
	return append(message, sharePath+"/"+t.path+"\x00"...)
}
