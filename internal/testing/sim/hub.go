package sim

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/hub"
	"leasefs/internal/testing/sim/simnet"
)

type hubNode struct {
	*machine
	node *hub.Node
}

func (s *simulation) newHubNode(name string) *hubNode {
	h := &hubNode{machine: s.newMachine(name)}
	h.start = func() {
		h.startProcess()
		var names []string
		for _, other := range s.hubs {
			names = append(names, other.name)
		}
		node, err := hub.NewNode(hub.Config{
			Node: name, Nodes: names, ShardCount: s.scenario.ShardCount, LeaseTerm: s.scenario.LeaseTerm, FeedBytes: s.scenario.FeedBytes, Scheduler: h.process,
			Store:         fingerprintedStore{h.disk.store, h.disk.fingerprint},
			HasPack:       func(packID string) (bool, error) { return s.universe.HasPack(packID), nil },
			Objects:       s.objects,
			RaftTransport: hubTransport{h.host}, Forwarder: hubTransport{h.host}, Logger: s.newLogger(name),
		})
		if err != nil {
			s.fail("start", "%s: %v", name, err)
		}
		h.node, h.host.Server = node, node
	}
	return h
}

type hubTransport struct{ host *simnet.Host }

// Call passes the messages by reference; their contents are already encoded.
func (t hubTransport) Call(node string, request *api.RaftRequest, timeout time.Duration) (*api.RaftResponse, error) {
	response, err := t.host.Call(node, timeout, func(server any) any { return server.(*hub.Node).HandleRaft(request) })
	if err != nil {
		return nil, err
	}
	return response.(*api.RaftResponse), nil
}

func (t hubTransport) Forward(node string, request *api.ForwardRequest, timeout time.Duration) (*api.ForwardResponse, error) {
	return callRemote(t.host, node, request, timeout, (*hub.Node).HandleForward)
}

// hubCaller is the control.Caller of one edge process. It moves to another hub node after a failure.
type hubCaller struct {
	edge     *edge
	host     *simnet.Host
	hubIndex int
}

func (c *hubCaller) Call(request *api.HubRequest, timeout time.Duration) (response *api.HubResponse, err error) {
	s, sendTime := c.edge.simulation, c.edge.simulation.world.Now()
	if request.GetRelease() != nil || request.GetCommit() != nil || request.GetMoveDirectory() != nil || request.GetRemoveDirectory() != nil {
		s.faults.triggerFault(c.edge.office)
	}
	err = c.callHub(func(name string) error {
		response, err = callRemote(c.host, name, request, timeout, func(node *hub.Node, request *api.HubRequest) *api.HubResponse {
			exchange := &hubExchange{office: c.edge.office, request: request, sendTime: sendTime}
			s.observeRequest(exchange)
			exchange.response = node.Handle(c.edge.office.name, request)
			s.traceExchange(c.edge.name, name, exchange)
			s.observeResponse(exchange)
			return exchange.response
		})
		return err
	})
	if err == nil {
		s.observeRecalls(response)
		c.edge.office.observeRenewals(request, response, sendTime)
	}
	return response, err
}

const maxTransferDelay = 4 * time.Second

// transferContent takes one round trip, and sometimes as long as a large file does.
func (c *hubCaller) transferContent(isUpload bool) error {
	s := c.edge.simulation
	if s.isOneIn(8) {
		delay, o := s.drawDuration(maxTransferDelay), c.edge.office
		if isUpload {
			o.slowUploadEndTime = max(o.slowUploadEndTime, s.world.Now()+delay)
		}
		s.world.Sleep(delay)
	}
	return c.callHub(func(name string) error {
		_, err := c.host.Call(name, 3*time.Second, func(any) any { return nil })
		return err
	})
}

func (c *hubCaller) callHub(call func(name string) error) error {
	hubs, index := c.edge.simulation.hubs, c.hubIndex
	err := call(hubs[index].name)
	if err != nil && c.hubIndex == index {
		c.hubIndex = (index + 1) % len(hubs)
	}
	return err
}

// traceExchange leaves out the periodic requests that brought nothing.
func (s *simulation) traceExchange(edgeName, hubName string, exchange *hubExchange) {
	request, response := exchange.request, exchange.response
	isIdle := request.GetHeartbeat() != nil ||
		request.GetWatch() != nil && len(response.GetWatch().GetEntries()) == 0 ||
		request.GetFollow() != nil && len(response.GetFollow().GetChanges()) == 0 ||
		request.GetWaitRecalls() != nil && len(response.GetWaitRecalls().GetRecalls()) == 0
	if s.trace != nil && request.GetCommit() != nil {
		s.tracef(edgeName, "COMMIT %s", s.summarizeCommit(request.GetCommit(), response))
	}
	if s.trace != nil && !isIdle {
		s.tracef(edgeName, "%s (sent %.4f) {%v} => {%v}", hubName, exchange.sendTime.Seconds(), request, response)
	}
}

// summarizeCommit shows the contents of each mutation, which the request has only as a manifest.
func (s *simulation) summarizeCommit(request *api.CommitRequest, response *api.HubResponse) string {
	var summary strings.Builder
	for _, mutation := range request.GetMutations() {
		contents := "deleted"
		if inode := mutation.GetInode(); inode != nil {
			contents = strconv.Quote(string(s.universe.GetBytes(inode.GetContent())))
		}
		fmt.Fprintf(&summary, "[%s %s %.4s->%.4s fence %d", mutation.GetKey().GetName(), contents, mutation.GetBaseVersionId(), mutation.GetVersionId(), mutation.GetFence())
		fmt.Fprintf(&summary, " %v] ", &api.Mutation{Mode: mutation.GetMode(), IsSave: mutation.GetIsSave(), Companion: mutation.GetCompanion(), Replaced: mutation.GetReplaced()})
	}
	fmt.Fprintf(&summary, "salvaged=%t => rejected=%t %v", request.GetSalvaged(), response.GetCommit().GetRejected(), response.GetError())
	for _, entry := range response.GetCommit().GetEntries() {
		if entry.GetConflictId() != "" {
			fmt.Fprintf(&summary, " %q", entry.GetKey().GetName())
		}
	}
	return summary.String()
}

// readHub sends a request as an administrator, without the network.
func (s *simulation) readHub(request *api.HubRequest) *api.HubResponse {
	request.FormatVersion = api.FormatVersion
	response := s.hubs[0].node.Handle("", request)
	if response.GetError() != nil {
		s.fail("progress", "the healed hub fails {%v}: %v", request, response.GetError())
	}
	return response
}
