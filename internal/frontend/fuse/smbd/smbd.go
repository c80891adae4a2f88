// Package smbd infers the purpose of the FUSE requests that Samba's smbd sends.
//
// Samba tells a file system nothing about the SMB request that it serves. This package holds all that the mount
// assumes about the inside of smbd, and test/smb tests each assumption on Samba 4.17 and 4.22. One process serves
// each client connection, and opens and closes files on its main thread.
//
// Invariant: a close that Samba has acknowledged to its client is never reported as a cleanup.
package smbd

import (
	"cmp"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

// Observer follows the requests that smbd sends to one mount. It is safe for concurrent use.
type Observer struct {
	*checkTable
	pendingOpens     *lru.Cache[OpenTarget, openAttempts]
	userIDs          threadValues // the last UID other than root
	longMisses       threadValues // 1 if the last lookup missed a long name
	streamMisses     threadValues // the low bits of a node; see RecordXattrRead
	xattrReads       xattrHistory
	streamSteps      *lru.Cache[uint32, streamStep] // by thread ID
	logoffCode       atomic.Pointer[logoffCode]
	socketDescriptor atomic.Int32 // where the last search found a client's socket
}

// NewObserver returns an Observer that has seen no request.
func NewObserver() *Observer {
	pendingOpens, _ := lru.New[OpenTarget, openAttempts](maxPendingOpens) // fails only for a size below 1
	streamSteps, _ := lru.New[uint32, streamStep](maxStreamStepCount)     // likewise
	return &Observer{checkTable: newCheckTable(), pendingOpens: pendingOpens, streamSteps: streamSteps}
}

// threadValues stores one number for each recently active thread. An evicted number reads as 0.
type threadValues [4096]atomic.Uint64

func (t *threadValues) set(threadID, value uint32) {
	t[threadID%uint32(len(t))].Store(uint64(threadID)<<32 | uint64(value))
}

func (t *threadValues) get(threadID uint32) uint32 {
	if slot := t[threadID%uint32(len(t))].Load(); uint32(slot>>32) == threadID {
		return uint32(slot)
	}
	return 0
}

// RecordUser is called with the uid of each request.
func (o *Observer) RecordUser(threadID, uid uint32) {
	if uid != 0 {
		o.userIDs.set(threadID, uid)
	}
}

// FindAuthor returns uid, or for a change that Samba makes as root, such as storing an ACL, the user whom the thread served last.
func (o *Observer) FindAuthor(threadID, uid uint32) uint32 {
	return cmp.Or(uid, o.userIDs.get(threadID))
}

// CloseConnection ends the thread's process, which fails all requests of its client. Samba may never answer a FLUSH
// whose fsync has failed, and the application would wait with its files locked.
func CloseConnection(threadID uint32) {
	_ = unix.Kill(int(threadID), unix.SIGTERM) // fails only if the process has already exited
}
