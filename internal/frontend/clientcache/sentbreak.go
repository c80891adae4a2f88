package clientcache

import (
	"errors"
	"syscall"
)

// Samba merges a break into one that awaits its acknowledgement, and sends the remainder under the same epoch. Linux's client
// ignores that remainder: it keeps its read cache although Samba's table shows none, or Samba waits until its timeout.
// Another user's open or write can overlap any break of the Breaker. So the Breaker follows each to its end, and repeats it
// under a new epoch unless the table proves that the client has applied it. A needless repetition changes nothing.

const maxSentBreaks = 1 << 14

// sentBreak is a break of a Linux client's lease whose outcome no check has seen yet.
type sentBreak struct{ from, to State }

// mayBeIgnored reports whether the client may have more rights than grant shows, whose state is no longer s.from.
// Only a break from Read completes in one step, and Samba records any state but 0 only after the client has reported it.
func (s sentBreak) mayBeIgnored(grant Grant) bool {
	return s.from != Read && (grant.State == 0 || grant.TargetState != grant.State)
}

// limitGrant makes the client of grant keep at most allowed. It does not wait.
func (b *Breaker) limitGrant(grant Grant, allowed State) {
	key := handleKey{grant.Inode, grant.ProcessID, grant.OpenID}
	b.mutex.Lock()
	sent, isSent := b.sentBreaks.Peek(key)
	hasProgressed := isSent && grant.State != sent.from && b.sentBreaks.Remove(key)
	b.mutex.Unlock()
	if hasProgressed && sent.mayBeIgnored(grant) {
		state, targetState, err := b.server.RevertBreak(grant)
		b.logError(err)
		grant.State, grant.TargetState, allowed = state, state, allowed&targetState
	} else if isSent && !hasProgressed {
		allowed &= sent.to // the message may be lost
	}
	if grant.TargetState&^allowed == 0 {
		return
	}
	isBreaking := grant.TargetState != grant.State // another break would be merged
	b.mutex.Lock()
	isFollowed := !isBreaking && grant.RetainedCache != ""
	if isFollowed {
		b.sentBreaks.Add(key, sentBreak{grant.State, allowed})
	}
	if (isBreaking || isFollowed && (!isSent || hasProgressed)) && b.filesByInode[grant.Inode] != nil {
		b.scheduleChecks(grant.Inode, retryInterval)
	}
	b.mutex.Unlock()
	if isBreaking {
		return
	}
	if err := b.server.BreakGrant(grant, allowed); errors.Is(err, syscall.EAGAIN) {
		b.requestSweep() // the process's queue is full
	} else {
		b.logError(err)
	}
}
