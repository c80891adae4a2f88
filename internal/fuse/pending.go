package fuse

import (
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"leasefs/internal/filesystem"
)

const (
	maxPendingOpens = 4096
	// retryInterval is above the second that Samba waits between retries.
	retryInterval = 3 * time.Second
)

// openTarget is a node, or a name in a directory node.
type openTarget struct {
	node filesystem.NodeID
	name string
}

// pendingOpens recognizes Samba's retries of an open that waits for a hand-off.
type pendingOpens struct {
	lastAttempts *lru.Cache[openTarget, time.Time]
}

func newPendingOpens() *pendingOpens {
	lastAttempts, _ := lru.New[openTarget, time.Time](maxPendingOpens) // fails only for a size below 1
	return &pendingOpens{lastAttempts: lastAttempts}
}

// limitWait sets how long a request from Samba may block.
func (p *pendingOpens) limitWait(origin *request, name string) {
	if !origin.isSamba {
		return
	}
	origin.caller.MaxWait = sambaOpenWait
	if lastAttempt, _ := p.lastAttempts.Peek(openTarget{origin.node, name}); time.Since(lastAttempt) < retryInterval {
		origin.caller.MaxWait = sambaRetryWait
	}
}

func (p *pendingOpens) recordResult(origin request, name string, err error) {
	if errors.Is(err, filesystem.ErrPending) {
		p.lastAttempts.Add(openTarget{origin.node, name}, time.Now())
	} else if origin.isSamba {
		p.lastAttempts.Remove(openTarget{origin.node, name})
	}
}
