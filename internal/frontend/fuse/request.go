package fuse

import (
	"errors"
	"sync/atomic"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/frontend/fuse/device"
	"leasefs/internal/frontend/fuse/procinfo"
	"leasefs/internal/frontend/fuse/smbd"
)

// request is the origin of one kernel request.
type request struct {
	caller   filesystem.Caller
	node     filesystem.NodeID
	threadID uint32
	isSamba  bool
}

// requestParser identifies the origin of requests.
type requestParser struct {
	samba        Samba // nil if the mount is not exported
	smbd         *smbd.Observer
	connection   *device.Connection
	clients      clientTable
	symlinks     symlinkTable
	isUnmounting atomic.Bool
}

// isSambaThread is request.isSamba for a request that is not parsed.
func (p *requestParser) isSambaThread(threadID uint32) bool {
	return p.samba != nil && p.samba.OwnsThread(threadID)
}

func (p *requestParser) parseRequest(cancel <-chan struct{}, header *gofuse.InHeader) request {
	threadID := header.Pid
	parsed := request{
		caller:   filesystem.Caller{UID: header.Uid, GID: header.Gid, ThreadID: threadID, ReadGroups: procinfo.ReadGroups},
		node:     filesystem.NodeID(header.NodeId),
		threadID: threadID,
		isSamba:  p.isSambaThread(threadID),
	}
	if clientOpcodes>>header.Opcode&1 != 0 {
		parsed.caller.Client = p.clients.identifyThread(threadID)
		parsed.caller.Symlinks = p.symlinks.listRecent(threadID)
	}
	parsed.caller.IsInterrupted = func() bool {
		select {
		case <-cancel:
			// Any handled signal interrupts a request, and the kernel does not restart it. Programs do not
			// expect EINTR from a disk, so only a signal that asks for termination ends the wait.
			return p.isUnmounting.Load() || isTerminating(threadID)
		case <-p.connection.Ended():
			return true
		default:
			return false
		}
	}
	if parsed.isSamba {
		parsed.caller.MaxWait, parsed.caller.IsRemote = smbd.ChangeWait, true
		p.smbd.RecordUser(threadID, header.Uid)
	}
	return parsed
}

// parseChangeRequest attributes a change that Samba makes as root to its user.
// The change then belongs to that user's edit session and history.
func (p *requestParser) parseChangeRequest(cancel <-chan struct{}, header *gofuse.InHeader) request {
	origin := p.parseRequest(cancel, header)
	if origin.isSamba {
		origin.caller.UID = p.smbd.FindAuthor(origin.threadID, origin.caller.UID)
	}
	p.requireSambaCheck(&origin)
	return origin
}

// requireSambaCheck restricts a request from Samba to the revisions whose ACL its thread has read.
func (p *requestParser) requireSambaCheck(origin *request) {
	if threadID := origin.threadID; origin.isSamba {
		origin.caller.IsChecked = func(revision filesystem.Revision) bool { return p.smbd.HasChecked(threadID, revision) }
	}
}

// limitOpenWait shortens the wait of an open from Samba. The caller calls finish after the open.
func (p *requestParser) limitOpenWait(origin *request, name string) (finish func()) {
	if !origin.isSamba {
		return func() {}
	}
	return p.smbd.LimitOpenWait(origin.threadID, smbd.OpenTarget{Node: origin.node, Name: name}, &origin.caller)
}

// recordOpenResult returns 0 unless Samba repeats the open.
func (p *requestParser) recordOpenResult(origin request, name string, err error) (retryDelay time.Duration) {
	if !origin.isSamba || errors.Is(err, filesystem.ErrWouldBlock) {
		return 0
	}
	return p.smbd.RecordOpenResult(smbd.OpenTarget{Node: origin.node, Name: name}, err)
}
