package transport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/net/pki"
)

const (
	// MaxControlRequestBytes limits a request of the control protocol.
	MaxControlRequestBytes = 32 << 20
	// A node that has heard from no majority for this long may be isolated, and the caller should try another.
	revocationWaitTimeout = 3 * time.Second
	// heartbeatWaitTimeout is the default wait of api.HeartbeatRequest. The waits for revocations end with it too.
	heartbeatWaitTimeout  = time.Second
	maxHeartbeatMoveCount = 3
)

// The patterns of all nodes of a role.
var (
	AnyHub  = pki.Identity{Role: pki.RoleHub}
	AnyEdge = pki.Identity{Role: pki.RoleEdge}
)

// CallWithTimeout calls a method of a generated client for code that uses no contexts.
func CallWithTimeout[Request, Response any](
	method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request, timeout time.Duration,
	options ...grpc.CallOption,
) (Response, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return method(ctx, request, options...)
}

// ControlCaller implements control.Caller.
type ControlCaller struct {
	client api.ControlClient
	conn   *Conn
}

// NewControlCaller returns a caller on conn, which should carry no bulk data.
func NewControlCaller(conn *Conn) *ControlCaller {
	return &ControlCaller{client: api.NewControlClient(conn), conn: conn}
}

// Call implements control.Caller.
func (c *ControlCaller) Call(request *api.HubRequest, timeout time.Duration) (*api.HubResponse, error) {
	if refusal := refuseOversized(request); refusal != nil {
		return refusal, nil
	}
	if request.GetAcquire() != nil || request.GetCommit() != nil || request.GetLookup() != nil {
		c.conn.options.Path.noteUse()
	}
	option := multiplexed{lane: selectLane(request), acceptsCompression: request.GetWatch() != nil || request.GetFollow() != nil}
	switch {
	case request.GetWatch() != nil || request.GetFollow() != nil || request.GetWaitRecalls() != nil:
		return CallWithTimeout(c.client.Call, request, timeout, option, longPoll{})
	case request.GetHeartbeat() != nil:
		return c.sendHeartbeat(request, timeout, option)
	case request.GetCommit() != nil:
		response, err := CallWithTimeout(c.client.Call, acceptOmittedXattrs(request), timeout, option)
		if err != nil {
			return nil, err
		}
		return response, restoreXattrs(request.GetCommit(), response.GetCommit())
	}
	return CallWithTimeout(c.client.Call, request, timeout, option)
}

// sendHeartbeat repeats request, each time with the whole timeout, if a move to another connection has ended it.
// Its failure would count as an outage, although a hub node answers.
func (c *ControlCaller) sendHeartbeat(request *api.HubRequest, timeout time.Duration, option multiplexed) (*api.HubResponse, error) {
	for moveCount := 0; ; moveCount++ {
		earlierCause := c.conn.getLastError()
		response, err := CallWithTimeout(c.client.Call, request, timeout, option)
		cause := c.conn.getLastError()
		if _, isMove := errors.AsType[moveCause](cause); err == nil || !isMove || errors.Is(cause, earlierCause) || moveCount == maxHeartbeatMoveCount {
			return response, err
		}
	}
}

// selectLane keeps what decides whether an office is reachable ahead of all else, and a backlog out of the queue of users' calls.
func selectLane(request *api.HubRequest) api.CallPart_Lane {
	switch {
	case request.GetHeartbeat() != nil || request.GetWaitRecalls() != nil || request.GetAnswerRecall() != nil:
		return api.CallPart_URGENT
	case request.GetCommit() != nil || request.GetAcquire().GetMaxChangeBytes() != 0:
		return api.CallPart_BACKGROUND
	}
	return api.CallPart_ORDINARY
}

// refuseOversized answers with INVALID, because a transport error would invite a retry.
func refuseOversized(request *api.HubRequest) *api.HubResponse {
	size := proto.Size(request)
	if size <= MaxControlRequestBytes {
		return nil
	}
	message := fmt.Sprintf("request of %d bytes exceeds the limit of %d", size, MaxControlRequestBytes)
	return &api.HubResponse{Error: &api.HubError{Code: api.HubError_INVALID, Message: message}}
}

// ServeControl serves the control protocol to filers. The office is that of the caller's certificate.
// awaitRevocations returns once the server's credentials have every completed revocation.
func (s *Server) ServeControl(handle func(office string, request *api.HubRequest) *api.HubResponse, awaitRevocations func(context.Context) error) {
	api.RegisterControlServer(s.Allow(AnyEdge), controlService{server: s, handle: handle, awaitRevocations: awaitRevocations})
}

type controlService struct {
	api.UnimplementedControlServer
	server           *Server
	handle           func(office string, request *api.HubRequest) *api.HubResponse
	awaitRevocations func(context.Context) error
}

func (s controlService) Call(ctx context.Context, request *api.HubRequest) (*api.HubResponse, error) {
	if refusal := refuseOversized(request); refusal != nil {
		return refusal, nil
	}
	if heartbeat := request.GetHeartbeat(); heartbeat != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(time.Duration(heartbeat.GetWait()), heartbeatWaitTimeout))
		defer cancel()
	}
	err := s.checkCaller(ctx)
	if err == nil {
		response := s.handle(GetPeer(ctx).Office, request)
		if err = s.checkCaller(ctx); err == nil { // a long poll can outlast a revocation
			return omitXattrs(request, response), nil
		}
	}
	if request.GetHeartbeat() != nil && !errors.Is(err, errRevoked) {
		// Without shards a heartbeat changes nothing, and only asks which shards are late, so it needs no current revocations.
		return s.handle(GetPeer(ctx).Office, &api.HubRequest{FormatVersion: request.GetFormatVersion(), Epoch: request.GetEpoch(),
			LeaseSessionId: request.GetLeaseSessionId(), Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{}}}), nil
	}
	return &api.HubResponse{Error: &api.HubError{Code: api.HubError_UNAVAILABLE, Message: err.Error()}}, nil
}

func (s controlService) checkCaller(ctx context.Context) error {
	waitCtx, cancel := context.WithTimeout(ctx, revocationWaitTimeout)
	defer cancel()
	err := s.awaitRevocations(waitCtx)
	if caller := getClient(ctx); s.server.credentials.IsRevoked(caller.identity, caller.generation) {
		return errRevoked
	}
	return err
}
