// Package edgetest runs the edge core of two offices and a hub on simulated time, without a kernel, a standby or a disk.
//
// The tests of package vfs use a Cluster from Go. The tests of each component use it through the text scenarios of RunScenarios.
//
// Invariant: the product has no hook for this package. It uses the contracts of the edge core, and reflection in Find.
package edgetest

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/hub"
	"leasefs/internal/storage/kv/memkv"
	"leasefs/internal/testing/sim/simsched"
)

const (
	// RoundTrip is the delay between an office and the hub, and back.
	RoundTrip = 100 * time.Millisecond
	// LeaseTerm is the term in scenarios.
	LeaseTerm = 60 * time.Second
)

// Cluster is offices and a one-node hub. Its methods must run in a task of World.
type Cluster struct {
	testing.TB
	World     *simsched.World
	Hub       *hub.Node
	HubConfig hub.Config
	Blobs     BlobStore
	Offices   []*Office // from StartOffice

	hubStore *memkv.Store
}

// StartCluster starts a hub and the offices "leeds" and "perth", and waits until they are connected.
func StartCluster(t testing.TB, world *simsched.World, config hub.Config) *Cluster {
	c := &Cluster{TB: t, World: world, HubConfig: config, Blobs: BlobStore{}}
	c.StartEmptyHub()
	world.Sleep(10 * time.Second)
	c.StartOffice("leeds")
	c.StartOffice("perth")
	world.Sleep(2 * time.Second)
	return c
}

// StartEmptyHub replaces the hub by one without data.
func (c *Cluster) StartEmptyHub() {
	c.hubStore = memkv.New(nil)
	c.startHub()
}

// RestartHub ends all that the hub is doing, and starts it again with its data after downtime.
func (c *Cluster) RestartHub(downtime time.Duration) {
	c.Hub.Close()
	c.World.Sleep(downtime)
	c.startHub()
}

func (c *Cluster) startHub() {
	config := c.HubConfig
	config.Node, config.Nodes, config.ShardCount = "hub0", []string{"hub0"}, 4
	if config.Store, config.Logger = c.hubStore, slog.New(slog.DiscardHandler); config.Scheduler == nil {
		config.Scheduler = c.World.Root()
	}
	var err error
	c.Hub, err = hub.NewNode(config)
	require.NoError(c, err)
}

// CallHub runs the hub in a task of its own, which survives the death of the caller's process.
func (c *Cluster) CallHub(officeName string, request *api.HubRequest) (response *api.HubResponse) {
	var mutex sync.Mutex
	answered := c.World.Root().NewCond(&mutex)
	c.World.Root().Go(func() {
		response = c.Hub.Handle(officeName, request)
		answered.Broadcast()
	})
	mutex.Lock()
	defer mutex.Unlock()
	answered.Wait()
	return response
}

// WaitUntilConverged waits until those of offices that are connected have committed their saves and seen each other's.
func (c *Cluster) WaitUntilConverged(offices ...*Office) error {
	c.World.Sleep(2 * time.Second)
	for _, wait := range []func(*vfs.FileSystem, time.Duration) error{(*vfs.FileSystem).WaitCommitted, (*vfs.FileSystem).WaitCurrent} {
		for _, o := range offices {
			if o.IsCut {
				continue
			}
			if err := wait(o.FileSystem, 30*time.Second); err != nil {
				return err
			}
		}
	}
	return nil
}

// ListConflicts returns the hub's conflicts, including those that are resolved.
func (c *Cluster) ListConflicts() []*api.Conflict {
	list := &api.HubRequest_ListConflicts{ListConflicts: &api.ListConflictsRequest{IncludeResolved: true}}
	return c.CallHub("leeds", &api.HubRequest{Body: list}).GetListConflicts().GetConflicts()
}

// ListVersions returns up to limit versions of key at the hub, newest first.
func (c *Cluster) ListVersions(key *api.Key, limit uint32) []*api.Entry {
	history := &api.HubRequest_History{History: &api.HistoryRequest{Key: key, Limit: limit}}
	return c.CallHub("leeds", &api.HubRequest{Body: history}).GetHistory().GetVersions()
}
