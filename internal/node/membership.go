package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/enroll"
	"leasefs/internal/hub"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

const (
	balanceCheckInterval = 250 * time.Millisecond
	// minLeavingTime lets the offices that use a leaving node find another before it is revoked.
	minLeavingTime = 3 * time.Second
	// remainingNodeTimeout is how long a removal waits for a connection to the nodes that remain.
	remainingNodeTimeout = 15 * time.Second
)

func listHubNames(list *api.HubList) []string { return slices.Sorted(maps.Keys(list.GetAddresses())) }

// hubLinks keeps the connections to the other hub nodes in step with their list.
type hubLinks struct {
	*transport.HubPeers
	process *process

	mutex sync.Mutex
	links map[string]hubLink // nil once closed
}

// Raft has a connection of its own, so that a large forwarded listing delays no heartbeat.
type hubLink struct{ raft, forwarding *transport.Conn }

func newHubLinks(p *process) *hubLinks {
	l := &hubLinks{HubPeers: transport.NewHubPeers(), process: p, links: map[string]hubLink{}}
	p.undo.push(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.closeUnlistedLocked(nil)
		l.links = nil
	})
	return l
}

func (l *hubLinks) update(list *api.HubList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.closeUnlistedLocked(list)
	for name, address := range list.GetAddresses() {
		if link, isConnected := l.links[name]; isConnected {
			link.raft.SetAddresses([]string{address})
			link.forwarding.SetAddresses([]string{address})
		} else if name != l.process.config.Name && l.links != nil {
			options := transport.DialOptions{Addresses: []string{address}, Peer: pki.NewIdentity("", name)}
			link = hubLink{l.process.newConn("raft", options), l.process.newConn("forwarding", options)}
			l.links[name] = link
			l.Add(name, link.raft, link.forwarding)
		}
	}
}

func (l *hubLinks) closeUnlistedLocked(list *api.HubList) {
	for name, link := range l.links {
		if _, isListed := list.GetAddresses()[name]; !isListed {
			link.raft.Close()
			link.forwarding.Close()
			delete(l.links, name)
		}
	}
}

func (l *hubLinks) getForwardingConns() map[string]grpc.ClientConnInterface {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	conns := map[string]grpc.ClientConnInterface{}
	for name, link := range l.links {
		conns[name] = link.forwarding
	}
	return conns
}

func (l *hubLinks) listUnreachable() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.links)), func(name string) bool { return l.links[name].raft.Address() != "" })
}

// waitUntilBalanced fails if a node that is to receive replicas stays unreachable.
func (p *process) waitUntilBalanced(ctx context.Context, hubNode *hub.Node, hubs *enroll.Hubs, links *hubLinks) error {
	startTime := time.Now()
	for connectedTime := startTime; !hubNode.IsBalanced() || time.Since(startTime) < minLeavingTime; {
		leaving := hubs.List().GetLeaving()
		unreachable := slices.DeleteFunc(links.listUnreachable(), func(name string) bool { return slices.Contains(leaving, name) })
		if len(unreachable) == 0 {
			connectedTime = time.Now()
		} else if time.Since(connectedTime) > remainingNodeTimeout {
			return fmt.Errorf("the replicas have not all moved, and this node has no connection to %s; start or remove each of those, then repeat this command",
				strings.Join(unreachable, ", "))
		}
		if !p.sleep(balanceCheckInterval) || ctx.Err() != nil {
			return context.Canceled
		}
	}
	return nil
}

func (p *process) serveMembershipMethods(issuer *enroll.Issuer, hubNode *hub.Node, hubs *enroll.Hubs, links *hubLinks, storeBackup func() error) {
	admin.AddHub.Handle(p.admin, func(ctx context.Context, caller admin.Caller, request admin.HubRequest) (response struct{}, err error) {
		if err = caller.RequireAdministrator(); err == nil {
			err = cmp.Or(issuer.AddHub(ctx, request.Node, request.Address), storeBackup())
		}
		return response, err
	})
	admin.RemoveHub.Handle(p.admin, func(ctx context.Context, caller admin.Caller, request admin.HubRequest) (response struct{}, err error) {
		if err := caller.RequireAdministrator(); err != nil {
			return response, err
		}
		err = issuer.RemoveHub(ctx, request.Node, func() error {
			_ = storeBackup() // a rebuild works with either list
			return p.waitUntilBalanced(ctx, hubNode, hubs, links)
		})
		return response, cmp.Or(err, storeBackup())
	})
}
