package fuse

import (
	"errors"
	"log/slog"
	"syscall"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/core/rangelock"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/smbd"
)

// Programs open a file read-only after EACCES or EROFS; many do not after EBUSY, and LibreOffice fails
// after ETXTBSY. Samba reports ETXTBSY, and nothing else, as a sharing violation, which applications show as "in use by another user".
// A refusal that an outage causes is therefore EROFS, which Samba reports as write protection.
const (
	localBusyErrno = syscall.EACCES
	sambaBusyErrno = syscall.ETXTBSY
)

var errnoTable = []struct {
	err          error
	local, samba syscall.Errno
}{
	{filesystem.ErrOutcomeUnknown, syscall.ETIMEDOUT, syscall.ETIMEDOUT}, // before the errors that it wraps
	{filesystem.ErrNotFound, syscall.ENOENT, syscall.ENOENT},
	{filesystem.ErrNoXattr, syscall.ENODATA, syscall.ENODATA},
	{filesystem.ErrExists, syscall.EEXIST, syscall.EEXIST},
	{filesystem.ErrNotDirectory, syscall.ENOTDIR, syscall.ENOTDIR},
	{filesystem.ErrIsDirectory, syscall.EISDIR, syscall.EISDIR},
	{filesystem.ErrNotEmpty, syscall.ENOTEMPTY, syscall.ENOTEMPTY},
	{filesystem.ErrInvalid, syscall.EINVAL, syscall.EINVAL},
	{filesystem.ErrTooLarge, syscall.EFBIG, syscall.EFBIG},
	{filesystem.ErrReadOnly, syscall.EROFS, syscall.EROFS},
	{filesystem.ErrPermission, syscall.EACCES, syscall.EACCES},
	{filesystem.ErrBadHandle, syscall.EBADF, syscall.EBADF},
	{filesystem.ErrInterrupted, syscall.EINTR, syscall.EINTR},
	{filesystem.ErrPending, syscall.EAGAIN, syscall.EAGAIN},
	// After ESTALE the kernel resolves the path again. Samba opens by descriptor, so it must retry itself.
	{filesystem.ErrStale, syscall.ESTALE, syscall.EAGAIN},
	{filesystem.ErrWouldBlock, syscall.ESTALE, syscall.ESTALE},
	{filesystem.ErrCutOff, syscall.EROFS, syscall.EROFS},
	{replica.ErrTermExpired, syscall.EROFS, syscall.EROFS},
	{filesystem.ErrUnavailable, syscall.EHOSTUNREACH, syscall.EHOSTUNREACH},
	{content.ErrUnavailable, syscall.EHOSTUNREACH, syscall.EHOSTUNREACH},
	{content.ErrNoSpace, syscall.ENOSPC, syscall.ENOSPC}, // also as the cause of ErrNoQuorum
	{replica.ErrNoQuorum, syscall.EROFS, syscall.EROFS},
	{filesystem.ErrClosed, syscall.ENOTCONN, syscall.ENOTCONN},
	{filesystem.ErrQuotaExceeded, syscall.ENOSPC, syscall.ENOSPC},
	{syscall.ENOSPC, syscall.ENOSPC, syscall.ENOSPC},
	{rangelock.ErrTooManyLocks, syscall.ENOLCK, syscall.ENOLCK},
	{namespace.ErrNameTooLong, syscall.ENAMETOOLONG, syscall.ENAMETOOLONG},
	{namespace.ErrInvalidName, syscall.EILSEQ, syscall.EILSEQ},
}

// errorConverter turns errors into replies.
type errorConverter struct {
	connection *device.Connection
	restarts   *restartManager
	clients    clientTable
	caches     filesystem.CacheControl // nil without Samba
	logger     *slog.Logger
}

// convertNodeError is convertError for a request whose node the kernel has checked. After ErrStale it must check
// the present attributes, also if the second attempt reaches the node without a lookup.
func (c *errorConverter) convertNodeError(origin request, err error) gofuse.Status {
	if errors.Is(err, filesystem.ErrStale) {
		c.connection.InvalidateAttributes(uint64(origin.node))
	}
	return c.convertError(origin, err)
}

// convertError returns the reply for err. An error without an errno is logged and becomes EIO.
func (c *errorConverter) convertError(origin request, err error) gofuse.Status {
	if err == nil {
		return gofuse.OK
	}
	if !origin.isSamba && errors.Is(err, filesystem.ErrStale) {
		c.restarts.expectRepetition(origin.threadID)
	}
	selectErrno := func(local, samba syscall.Errno) gofuse.Status {
		if origin.isSamba {
			return gofuse.Status(samba)
		}
		return gofuse.Status(local)
	}
	for _, row := range errnoTable {
		if errors.Is(err, row.err) {
			return selectErrno(row.local, row.samba)
		}
	}
	if busy, isBusy := errors.AsType[*filesystem.BusyError](err); isBusy && (busy.Refusal.GetUnreachable() || busy.Refusal.GetIsCommitFailing()) {
		return gofuse.Status(syscall.EROFS)
	} else if isBusy {
		return selectErrno(localBusyErrno, sambaBusyErrno)
	}
	c.logger.Error("file operation failed", "node", origin.node, "uid", origin.caller.UID, "error", err)
	return gofuse.EIO
}

// convertSyncError is convertError for fsync, whose failure Samba does not report to its client.
func (c *errorConverter) convertSyncError(origin request, err error) gofuse.Status {
	if err != nil && origin.isSamba {
		c.logger.Warn("closing an SMB connection whose flush has failed", "uid", origin.caller.UID, "error", err)
		c.caches.MarkHandlesLost(c.clients.identifyThread(origin.threadID))
		smbd.CloseConnection(origin.threadID)
	}
	return c.convertError(origin, err)
}
