package smb

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"leasefs/internal/frontend/clientcache"
	"leasefs/internal/frontend/smb/tdb"
)

// messageBreakRequest is the message with which one smbd asks another to break a lease or an oplock.
const messageBreakRequest = 0x0306

// fileID is the key of locking.tdb.
type fileID struct{ Device, Inode, Extension uint64 }

// grantTable reads Samba's records of open handles. smbstatus shows them too, but takes 70 ms or more.
type grantTable struct {
	// device is the number that a VFS module derives for the share. It is 0 until a record has shown it.
	device          atomic.Uint64
	mountDevice     uint64 // as stat(2) reports it
	locking, leases *tdb.Database
}

// openGrantTable requires an smbd that has started.
func openGrantTable(inside *sandbox) (_ *grantTable, err error) {
	var share unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, inside.getHostPath(sharePath), unix.AT_STATX_DONT_SYNC, 0, &share); err != nil {
		return nil, fmt.Errorf("read the device number of the share: %w", err)
	}
	table := &grantTable{mountDevice: unix.Mkdev(share.Dev_major, share.Dev_minor)}
	if table.locking, err = tdb.Open(inside.getHostPath(lockPath + "/locking.tdb")); err != nil {
		return nil, err
	}
	if table.leases, err = tdb.Open(inside.getHostPath(lockPath + "/leases.tdb")); err != nil {
		table.locking.Close()
		return nil, err
	}
	return table, nil
}

func (t *grantTable) encodeKey(inode uint64) []byte {
	key, _ := binary.Append(nil, binary.LittleEndian, fileID{Device: t.device.Load(), Inode: inode}) // its size is fixed
	return key
}

func (t *grantTable) close() {
	t.locking.Close()
	t.leases.Close()
}

// getGrantTable returns nil unless Samba is running.
func (s *Server) getGrantTable() (*grantTable, *sandbox) {
	if current := s.current.Load(); current != nil {
		return current.grants.Load(), current.sandbox
	}
	return nil, nil
}

// AllowsCaching implements clientcache.Server.
func (s *Server) AllowsCaching() bool { return s.config.allowsCaching() }

// readLockingRecord returns the value that locking.tdb has for inode. table is a result of getGrantTable.
func (s *Server) readLockingRecord(table *grantTable, inode uint64) ([]byte, error) {
	if table == nil {
		return nil, clientcache.ErrNotRunning
	}
	if table.device.Load() == 0 {
		if _, err := s.ListOpenInodes(); err != nil {
			return nil, err
		}
	}
	return table.locking.Get(table.encodeKey(inode))
}

// ListGrants implements clientcache.Server.
func (s *Server) ListGrants(inode uint64) ([]clientcache.Grant, error) {
	table, _ := s.getGrantTable()
	value, err := s.readLockingRecord(table, inode)
	if err != nil {
		return nil, err
	}
	entries, err := decodeShareEntries(value)
	if err != nil {
		return nil, err
	}
	grants := make([]clientcache.Grant, len(entries))
	for index, entry := range entries {
		if entry.Inode = inode; entry.IsLease {
			if value, err = table.leases.Get([]byte(entry.LeaseKey)); err != nil {
				return nil, err
			}
			if entry.State, entry.TargetState, err = decodeLeaseStates(value); err != nil {
				return nil, err
			}
		}
		grants[index] = entry
	}
	return grants, nil
}

// ListOpenInodes implements clientcache.Server.
func (s *Server) ListOpenInodes() (inodes []uint64, err error) {
	table, _ := s.getGrantTable()
	if table == nil {
		return nil, nil
	}
	records, err := table.locking.ListRecords()
	for _, record := range records {
		var file fileID
		if _, err := binary.Decode(record.Key, binary.LittleEndian, &file); err != nil {
			continue
		}
		table.device.Store(file.Device)
		// ListGrants reports a malformed record.
		if entries, err := decodeShareEntries(record.Value); err != nil || slices.ContainsFunc(entries, func(entry clientcache.Grant) bool { return entry.IsLease || entry.State != 0 }) {
			inodes = append(inodes, file.Inode)
		}
	}
	return inodes, err
}

// BreakGrant implements clientcache.Server.
func (s *Server) BreakGrant(grant clientcache.Grant, state clientcache.State) error {
	table, inside := s.getGrantTable()
	if table == nil {
		return clientcache.ErrNotRunning
	}
	if !grant.IsLease {
		state &= clientcache.Read // an oplock can only become a shared one
	}
	err := inside.sendMessage(grant.ProcessID, messageBreakRequest, struct {
		File   fileID
		OpenID uint64
		State  clientcache.State
	}{fileID{Device: table.device.Load(), Inode: grant.Inode}, grant.OpenID, state})
	if err == nil || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ECONNREFUSED) { // a process that was killed leaves its records
		return nil
	}
	return fmt.Errorf("send a break to smbd process %d: %w", grant.ProcessID, err)
}

// RevertBreak implements clientcache.Server.
func (s *Server) RevertBreak(grant clientcache.Grant) (state, targetState clientcache.State, err error) {
	table, _ := s.getGrantTable()
	if table == nil {
		return 0, 0, clientcache.ErrNotRunning
	}
	var decodeErr error
	err = table.leases.Update([]byte(grant.LeaseKey), func(value []byte) []byte {
		if state, targetState, decodeErr = decodeLeaseStates(value); decodeErr == nil && len(value) > 0 {
			state = cmp.Or(state, clientcache.Read)
			value[leaseState], value[leaseIsBreaking] = byte(state), 0
		}
		return value
	})
	return state, targetState, errors.Join(err, decodeErr)
}
