package smb

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/semaphore"
)

// Samba repeats an open that got EAGAIN after one second, or when the file's record in locking.tdb changes. Only a file with
// an SMB handle has a record. So the filer opens a handle without any rights before the EAGAIN, and closes it to cause the retry.

const (
	// helperOpenTimeout is how long that may delay the EAGAIN, and with it the client's other requests.
	helperOpenTimeout = 50 * time.Millisecond
	// sambaRetryInterval is Samba's own timer.
	sambaRetryInterval = time.Second
	watchPollInterval  = 2 * time.Millisecond
	maxHelperHandles   = 64
	// noAccess makes go-smb2 ask for no rights. Neither share modes nor ACLs apply to such an open.
	noAccess = os.O_WRONLY | os.O_RDWR
)

// helperConnection is the filer's own connection to an instance. It ends with that instance.
type helperConnection struct {
	handles *semaphore.Weighted
	mutex   sync.Mutex // held while connecting
	share   *smb2.Share
}

// ScheduleRetry precedes the EAGAIN of an open of path, for which Samba has read the inode number inode. It makes Samba repeat that open
// after delay. If it cannot, Samba's timer applies.
func (s *Server) ScheduleRetry(path string, inode uint64, delay time.Duration) {
	current := s.current.Load()
	if current == nil || delay >= sambaRetryInterval || !current.helper.handles.TryAcquire(1) {
		return
	}
	opened := make(chan struct{})
	go func() {
		defer current.helper.handles.Release(1)
		startTime := time.Now()
		file, err := current.openWithoutRights(path)
		if close(opened); err != nil {
			s.config.Logger.Debug("an SMB open waits for Samba's timer", "path", path, "error", err)
			return
		}
		defer file.Close()
		if time.Since(startTime) > helperOpenTimeout {
			return // Samba has found no record to watch
		}
		for time.Sleep(delay); !s.mayBeWatched(inode) && time.Since(startTime) < sambaRetryInterval/4; {
			time.Sleep(watchPollInterval)
		}
	}()
	select {
	case <-opened:
	case <-time.After(helperOpenTimeout):
	}
}

// mayBeWatched reports false only while the record of inode exists and no process waits for its change.
func (s *Server) mayBeWatched(inode uint64) bool {
	table, _ := s.getGrantTable()
	value, _ := s.readLockingRecord(table, inode) // the breaker reports errors
	return len(value) < lockingHeaders[0].fixedBytes || binary.LittleEndian.Uint32(value) > 0
}

func (i *instance) openWithoutRights(path string) (*smb2.File, error) {
	i.helper.mutex.Lock()
	share, err := i.helper.share, error(nil)
	if share == nil {
		ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
		share, _, err = i.connectShare(ctx)
		i.helper.share = share
		cancel()
	}
	i.helper.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	file, err := share.OpenFile(path, noAccess, 0o666)
	if _, isBroken := errors.AsType[*smb2.TransportError](err); isBroken {
		i.helper.mutex.Lock()
		defer i.helper.mutex.Unlock()
		if i.helper.share == share {
			i.helper.share = nil
		}
	}
	return file, err
}
