package share

import (
	"cmp"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
)

// FormatLockCursor returns the path of lock as the hub writes it.
func FormatLockCursor(lock admin.Lock) string {
	if lock.IsDirectory && lock.Path != "" {
		return "/" + lock.Path + "/"
	}
	return "/" + lock.Path
}

// ReadLocks sends request to the hub, and does not check permissions.
func (v *View) ReadLocks(request *api.ListLocksRequest) (*api.ListLocksResponse, error) {
	response, err := v.CallHub(&api.HubRequest{Body: &api.HubRequest_ListLocks{ListLocks: request}})
	return response.GetListLocks(), err
}

// ListFileLocks returns the lease on one name, those of its file's flocks that refuse somebody, and this office's edit session if that has lost it.
func (v *View) ListFileLocks(target *Location) (response admin.LocksResponse) {
	list, err := v.ReadLocks(&api.ListLocksRequest{Key: target.GetKey(), IncludeIdle: true, Limit: 1})
	if err != nil {
		response.HubError = err.Error()
	}
	locks := list.GetLocks()
	if err == nil && target.Attributes != nil {
		key := &api.Key{DirectoryId: filesystem.FormatLockDirectoryID(target.Attributes.Inode.GetFileId())}
		if list, err = v.ReadLocks(&api.ListLocksRequest{Key: key, Limit: admin.MaxPageLength}); err != nil {
			response.HubError = err.Error()
		}
		locks = addFileLocks(locks, list.GetLocks())
	}
	for _, lock := range locks {
		lock.Path = target.Path
	}
	sessions := slices.DeleteFunc(v.ListSessions(), func(session admin.Lock) bool { return !IsSamePath(session.Path, target.Path) })
	response.Locks = MergeLocks(locks, sessions)
	return response
}

// addFileLocks keeps one row for each office, which is in use if any of its leases is.
func addFileLocks(locks, fileLocks []*api.Lock) []*api.Lock {
	for _, added := range fileLocks {
		index := slices.IndexFunc(locks, func(lock *api.Lock) bool { return lock.GetUser().GetOffice() == added.GetUser().GetOffice() })
		if index < 0 {
			locks = append(locks, added)
		} else if added.GetInUse() && !locks[index].GetInUse() {
			locks[index] = added
		}
	}
	return locks
}

// MergeLocks merges the hub's view with this office's edit sessions, which the hub learns of late or never.
func MergeLocks(hubLocks []*api.Lock, sessions []admin.Lock) []admin.Lock {
	identify := func(lock admin.Lock) [2]string {
		return [2]string{lock.Holder.Office, namespace.FoldName(FormatLockCursor(lock))}
	}
	locks, indexes := make([]admin.Lock, len(hubLocks)), map[[2]string]int{}
	for index, hubLock := range hubLocks {
		locks[index] = convertLock(hubLock)
		indexes[identify(locks[index])] = index
	}
	for _, session := range sessions {
		if index, isKnown := indexes[identify(session)]; isKnown {
			lock := &locks[index]
			lock.Holder, lock.IsInUse, lock.OpenTime, lock.IsBranch = session.Holder, true, session.OpenTime, session.IsBranch
		} else {
			locks = append(locks, session)
		}
	}
	slices.SortStableFunc(locks, func(first, second admin.Lock) int {
		return cmp.Compare(FormatLockCursor(first), FormatLockCursor(second))
	})
	return locks
}

// ListSessions returns the edit sessions of this office, and does not check permissions.
func (v *View) ListSessions() []admin.Lock {
	sessions, status := []admin.Lock{}, v.FileSystem.GetStatus()
	for _, file := range status.OpenFiles {
		sessions = append(sessions, ConvertOpenFile(file, &status))
	}
	return sessions
}

// ConvertOpenFile describes an edit session of this office as a lock.
func ConvertOpenFile(file filesystem.OpenFile, status *filesystem.Status) admin.Lock {
	return admin.Lock{
		Path: CleanPath(file.Path), Holder: ConvertUser(file.User), Fence: file.Fence,
		IsInUse: true, OpenTime: file.OpenTime, IsBranch: file.IsBranch, IsExpired: !status.IsConnected && status.LeaseRemaining <= 0,
	}
}

func convertLock(hubLock *api.Lock) admin.Lock {
	lock := admin.Lock{
		Path:           CleanPath(hubLock.GetPath()),
		Holder:         ConvertUser(hubLock.GetUser()),
		Fence:          hubLock.GetFence(),
		IsDirectory:    hubLock.GetKey().GetName() == "",
		IsInUse:        hubLock.GetInUse(),
		OpenTime:       ConvertTime(hubLock.GetOpenTime()),
		IsUnreachable:  hubLock.GetUnreachable(),
		AvailableTime:  time.Now().Add(time.Duration(hubLock.GetAvailableIn())),
		RemainingBytes: hubLock.GetProgress().GetRemainingBytes(),
	}
	for _, waiter := range hubLock.GetWaiters() {
		lock.Waiters = append(lock.Waiters, ConvertUser(waiter))
	}
	return lock
}
