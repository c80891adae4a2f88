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
	// helperTimeout is how long that may delay a reply, and with it the client's other requests.
	helperTimeout = 50 * time.Millisecond
	// sambaRetryInterval is Samba's own timer.
	sambaRetryInterval = time.Second
	watchTimeout       = 250 * time.Millisecond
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

// PrepareRetry does not block. It gives a record to the file at path, which has the inode number inode, while an open of it waits.
// The caller calls finish before its reply: with the delay after which Samba should repeat that open, or with 0 if there is no EAGAIN.
// After any failure, Samba's timer applies.
func (s *Server) PrepareRetry(path string, inode uint64) (finish func(retryDelay time.Duration)) {
	current := s.current.Load()
	if current == nil || !current.helper.handles.TryAcquire(1) {
		return func(time.Duration) {}
	}
	opened, closed, retryDelays := make(chan struct{}), make(chan struct{}), make(chan time.Duration, 1)
	go func() {
		defer current.helper.handles.Release(1)
		defer close(closed)
		file, err := current.openWithoutRights(path)
		if close(opened); err != nil {
			s.config.Logger.Debug("an SMB open depends on Samba's timer", "path", path, "error", err)
			return
		}
		defer file.Close()
		if delay := <-retryDelays; delay > 0 && delay < sambaRetryInterval {
			time.Sleep(delay)
			for deadline := time.Now().Add(watchTimeout); !s.mayBeWatched(inode) && time.Now().Before(deadline); {
				time.Sleep(watchPollInterval)
			}
		}
	}()
	return func(retryDelay time.Duration) {
		awaited := opened
		if retryDelays <- retryDelay; retryDelay == 0 {
			awaited = closed // beside that handle, Samba 4.17 would grant no write caching
		}
		select {
		case <-awaited:
		case <-time.After(helperTimeout):
		}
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
