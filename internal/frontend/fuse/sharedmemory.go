package fuse

import (
	"sync"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// The programs that use a SQLite database in WAL mode share the pages of its -shm file, which only one kernel can give them.
// So one machine at a time may open that file or change its attributes: the filer, or the client of one SMB connection.
// Any other access would also break that client's lease, and Linux then discards the dirty page.

// localMachine stands for the filer's own programs.
const localMachine filesystem.ClientID = 0

// sharedMemoryTable has the machine that uses each open -shm file.
type sharedMemoryTable struct {
	fileSystem filesystem.FileSystem
	clients    clientTable
	isExported bool

	mutex sync.Mutex
	users map[filesystem.NodeID]*sharedMemoryUser
}

type sharedMemoryUser struct {
	machine  filesystem.ClientID
	useCount int
	released chan struct{} // closed when useCount reaches 0
}

// tryAdmit returns nil if machine now uses node, and otherwise a channel that is closed when another attempt may succeed.
func (t *sharedMemoryTable) tryAdmit(node filesystem.NodeID, machine filesystem.ClientID) (released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.users == nil {
		t.users = map[filesystem.NodeID]*sharedMemoryUser{}
	}
	user := t.users[node]
	if user == nil {
		user = &sharedMemoryUser{machine: machine, released: make(chan struct{})}
		t.users[node] = user
	} else if user.machine != machine {
		return user.released
	}
	user.useCount++
	return nil
}

func (t *sharedMemoryTable) release(node filesystem.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	user := t.users[node]
	if user.useCount--; user.useCount == 0 {
		close(user.released)
		delete(t.users, node)
	}
}

// admitMachine precedes an open of node or a change of its attributes. It returns a BusyError for a -shm file that another machine uses.
func (t *sharedMemoryTable) admitMachine(origin request, node filesystem.NodeID) (release func(), err error) {
	if !t.isExported {
		return func() {}, nil
	}
	if file, _ := t.fileSystem.GetAttributes(node); !namespace.IsSharedMemoryName(file.Inode.GetName()) { // the request itself reports an error
		return func() {}, nil
	}
	machine := localMachine
	if origin.isSamba {
		machine = t.clients.identifyThread(origin.threadID)
	}
	for timeout := time.After(releaseTimeout); ; {
		released := t.tryAdmit(node, machine)
		if released == nil {
			return func() { t.release(node) }, nil
		}
		select {
		case <-released:
		case <-timeout:
			return func() {}, &filesystem.BusyError{}
		}
	}
}
