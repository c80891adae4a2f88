// Package runner takes the mutex for a call, and releases what the call has held when it returns.
//
// Invariant: no call begins after the file system has closed.
package runner

import (
	"errors"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/invariants"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/host"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/locking"
)

// Runner runs the calls of an adapter.
type Runner struct {
	config    *host.Config
	monitor   *monitor.Monitor
	opens     *opens.Table
	nameLocks *namelocks.Table
	edits     *edits.Table
	retries   *kernelcompat.Retries
	hubCalls  *hubcall.Caller
	notifier  *notifier.Notifier
	leases    *leases.Manager
	policy    *apppolicy.Policy
	lifecycle *lifecycle.Driver
	resolver  *locking.Resolver
	locker    *locking.Locker
}

// New returns a Runner with its collaborators.
func New(
	config *host.Config, monitor *monitor.Monitor, opens *opens.Table, nameLocks *namelocks.Table, edits *edits.Table,
	retries *kernelcompat.Retries, hubCalls *hubcall.Caller, notifier *notifier.Notifier, leases *leases.Manager, policy *apppolicy.Policy,
	lifecycle *lifecycle.Driver, resolver *locking.Resolver, locker *locking.Locker,
) *Runner {
	return &Runner{
		config: config, monitor: monitor, opens: opens, nameLocks: nameLocks, edits: edits, retries: retries, hubCalls: hubCalls,
		notifier: notifier, leases: leases, policy: policy, lifecycle: lifecycle, resolver: resolver, locker: locker,
	}
}

// RunOnHandle executes body with the mutex held.
func (r *Runner) RunOnHandle(id filesystem.HandleID, body func(*opens.Handle) error) error {
	return r.Run(filesystem.Caller{}, func(*call.Operation) error {
		if found := r.opens.Get(id); found != nil {
			if err := r.hubCalls.PreloadNode(found.Node()); err != nil {
				return err
			}
		}
		if found := r.opens.Get(id); found != nil {
			return body(found)
		}
		return filesystem.ErrBadHandle
	})
}

// finishOperation releases what op has held.
func (r *Runner) finishOperation(op *call.Operation) {
	if r.notifier.FlushUnresolvedChanges(); op.Attachments.IsEmpty() {
		return
	}
	r.edits.RemoveOpening(op)
	r.retries.ExtendPathRetry(op)
	r.locker.UnlockNames(op)
	r.notifier.QueueLocalChanges(op)
	if hadLocks := r.nameLocks.NoteDirectoryUnlocks(op); hadLocks && r.leases.HasRecalls() {
		r.monitor.Changed().Broadcast()
	}
	r.lifecycle.EndCalls(op)
}

// Run executes a call that changes nothing, with the mutex held.
func (r *Runner) Run(caller filesystem.Caller, body func(*call.Operation) error) error {
	return r.runAs(caller, nil, body)
}

// RunChange executes a call on behalf of a named user, with the mutex held.
func (r *Runner) RunChange(caller filesystem.Caller, body func(*call.Operation) error) error {
	name := strings.ToValidUTF8(r.config.GetUserName(caller.UID), "_") // protobuf encodes no other string
	return r.runAs(caller, &api.User{Office: r.config.Office, Uid: caller.UID, Name: name}, body)
}

func (r *Runner) runAs(caller filesystem.Caller, user *api.User, body func(*call.Operation) error) (err error) {
	r.monitor.Run(func() { err = r.runLocked(caller, user, body) })
	return err
}

func (r *Runner) runLocked(caller filesystem.Caller, user *api.User, body func(*call.Operation) error) error {
	if r.monitor.IsClosed() {
		return filesystem.ErrClosed
	}
	op := &call.Operation{Caller: caller, User: user, Start: r.monitor.Now()}
	defer r.finishOperation(op)
	err := body(op)
	if errors.Is(err, filesystem.ErrWouldBlock) {
		err = r.resolver.DeferChange(op)
	}
	if call.IsRefusal(err) || errors.Is(err, filesystem.ErrCutOff) || errors.Is(err, content.ErrNoSpace) {
		r.policy.NoteRefusedStep(op)
	}
	if invariants.Enabled {
		r.locker.CheckRefusal(op, err)
	}
	return err
}
