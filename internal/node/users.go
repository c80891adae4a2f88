package node

import (
	"os/user"
	"strconv"
	"time"
)

// nameRetryInterval follows a lookup without a result, so that a stalled winbind does not delay every change.
const nameRetryInterval = 5 * time.Second

type cachedName struct {
	name      string
	retryTime time.Time // zero if the lookup has found a name
}

// findUserName returns the UID in decimal if it has no name.
func (e *edge) findUserName(uid uint32) string {
	if value, isCached := e.services.userNames.Load(uid); isCached {
		if cached := value.(cachedName); cached.retryTime.IsZero() || time.Now().Before(cached.retryTime) {
			return cached.name
		}
	}
	var found cachedName
	if e.samba != nil {
		found.name = e.samba.FindUserName(uid)
	}
	if number := strconv.FormatUint(uint64(uid), 10); found.name == "" {
		if account, err := user.LookupId(number); err == nil {
			found.name = account.Username
		} else {
			found = cachedName{name: number, retryTime: time.Now().Add(nameRetryInterval)}
		}
	}
	e.services.userNames.Store(uid, found)
	return found.name
}

func (e *edge) findUIDs(name string) (uids []uint32) {
	if e.samba != nil {
		uids = e.samba.FindUIDs(name)
	}
	if account, err := user.Lookup(name); err == nil {
		if uid, err := strconv.ParseUint(account.Uid, 10, 32); err == nil && e.config.AdmitsUnixAccount(uint32(uid)) {
			uids = append(uids, uint32(uid))
		}
	}
	return uids
}
