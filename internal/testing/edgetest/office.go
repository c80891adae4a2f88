package edgetest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/replica/replicatest"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/testing/sim/simsched"
)

// Latin1UID has an account name that is not UTF-8. Each other UID N has the name "userN".
const Latin1UID = 8859

// Office is a file system with its replica.PrimaryTerm and its link to the hub. A test injects faults through its fields.
type Office struct {
	Name string
	replicatest.Store
	Machine    *simsched.Machine
	Process    *simsched.Process
	FileSystem *vfs.FileSystem

	// Content and Patterns apply from the next Restart. nil selects the cluster's Blobs and the default patterns.
	Content  content.Store
	Patterns *namepattern.Patterns

	IsCut bool
	// DelayRequest and DelayResponse, if set, return an extra delay before and after the hub serves a request.
	DelayRequest, DelayResponse func(*api.HubRequest) time.Duration
	// IsResponseLost, if set, fails a call at once after the hub has served it, as a closed connection does.
	IsResponseLost   func(*api.HubResponse) bool
	ListedLeaseCount int // in all responses to OpenSession

	PairState    replica.State
	DurableErr   error         // of WaitDurable
	DurableDelay time.Duration // of the next WaitDurable
	// HasStandbyRebooted leaves the standby without a clock reading from the last renewal.
	HasStandbyRebooted bool
	StandbyClock       replica.ClockReading

	EndedClients []filesystem.ClientID
	// Holds has the records of Hold. Restart adopts them, so a test clears it for a crash of both filers.
	Holds []replica.Record

	cluster *Cluster
}

// NewOffice returns an office without records, a machine or a file system.
func (c *Cluster) NewOffice(name string) *Office { return &Office{cluster: c, Name: name} }

// StartOffice adds an office whose pair is in sync.
func (c *Cluster) StartOffice(name string) *Office {
	o := c.NewOffice(name)
	o.Machine, o.PairState, o.Patterns = c.World.NewMachine(name), replica.State{Mode: replica.ModePaired, Epoch: 1}, namepattern.NewDefaultPatterns()
	o.Restart(o)
	c.Offices = append(c.Offices, o)
	return o
}

// Restart kills the file system and recovers it from primaryTerm, which is o or a wrapper of it.
func (o *Office) Restart(primaryTerm replica.PrimaryTerm) {
	if o.Process != nil {
		o.Process.Kill()
		o.cluster.World.Sleep(time.Millisecond)
	}
	for _, held := range o.ListHolds() {
		o.Apply(held, replica.NewDeletion(replica.FormatGuardKey(held.Key)))
	}
	o.Process, o.Holds = o.Machine.StartProcess(), nil
	var err error
	o.FileSystem, err = vfs.New(vfs.Config{
		Office: o.Name, Machine: o.Name, Scheduler: o.Process, Hub: o, PrimaryTerm: primaryTerm, Content: cmp.Or[content.Store](o.Content, o.cluster.Blobs),
		Patterns: o.Patterns, GetUserName: getUserName, IsClientRunning: func(client filesystem.ClientID) bool { return !slices.Contains(o.EndedClients, client) },
	})
	require.NoError(o.cluster, err)
}

func getUserName(uid uint32) string {
	if uid == Latin1UID {
		return "ren\xe9e"
	}
	return fmt.Sprint("user", uid)
}

// Call implements control.Caller.
func (o *Office) Call(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	world, deadline := o.cluster.World, o.cluster.World.Now()+timeout
	if o.DelayRequest != nil {
		world.Sleep(o.DelayRequest(request))
	}
	if world.Sleep(RoundTrip / 2); !o.IsCut {
		response := o.cluster.CallHub(o.Name, request)
		if o.IsResponseLost != nil && o.IsResponseLost(response) {
			return nil, errors.New("the connection was closed")
		}
		if o.ListedLeaseCount += len(response.GetOpenSession().GetLeases()); o.DelayResponse != nil {
			world.Sleep(o.DelayResponse(request))
		}
		if world.Sleep(RoundTrip / 2); !o.IsCut && world.Now() < deadline {
			return response, nil
		}
	}
	world.Sleep(min(deadline-world.Now(), time.Second))
	return nil, errors.New("timeout")
}

// LeaseSessionID implements replica.PrimaryTerm.
func (o *Office) LeaseSessionID() string { return o.Name }

// State implements replica.PrimaryTerm.
func (o *Office) State() replica.State { return o.PairState }

// ReplicateDraft implements replica.PrimaryTerm.
func (*Office) ReplicateDraft(*api.Draft) error { return nil }

// Hold implements replica.PrimaryTerm.
func (o *Office) Hold(record replica.Record, _ uint64) {
	o.Holds = append(slices.DeleteFunc(o.Holds, func(held replica.Record) bool { return held.Key == record.Key }), record)
}

// ListHolds returns the Holds that have not ended.
func (o *Office) ListHolds() []replica.Record {
	return slices.DeleteFunc(slices.Clone(o.Holds), func(held replica.Record) bool {
		_, isGuarded := o.Get(replica.FormatGuardKey(held.Key))
		return !isGuarded
	})
}

// WaitHeld implements replica.PrimaryTerm.
func (o *Office) WaitHeld(string) error { return o.WaitDurable(0) }

// ReadRunTime implements replica.PrimaryTerm.
func (o *Office) ReadRunTime() time.Duration { return o.Machine.Now() }

// ReadStandbyClock implements replica.PrimaryTerm.
func (o *Office) ReadStandbyClock() replica.ClockReading { return o.StandbyClock }

// IsTermConfirmed implements replica.PrimaryTerm.
func (o *Office) IsTermConfirmed(_ replica.ClockReading, term time.Duration) bool {
	return term != 0 && o.PairState.Mode == replica.ModePaired && !o.HasStandbyRebooted
}

// StartSync implements replica.PrimaryTerm.
func (*Office) StartSync(uint64) {}

// Confirm implements replica.PrimaryTerm.
func (o *Office) Confirm(_ replica.ClockReading, term time.Duration) error {
	if term != 0 && o.HasStandbyRebooted {
		return replica.ErrTermExpired
	}
	return nil
}

// WaitDurable implements replica.PrimaryTerm.
func (o *Office) WaitDurable(uint64) error {
	if delay := o.DurableDelay; delay > 0 {
		o.DurableDelay = 0
		o.cluster.World.Sleep(delay)
	}
	return o.DurableErr
}
