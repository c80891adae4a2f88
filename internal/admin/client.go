package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// Method is one operation of the API.
type Method[Request, Response any] struct {
	name string
}

// Name identifies the method in logs.
func (m Method[Request, Response]) Name() string { return m.name }

// Empty is a request or response without fields.
type Empty struct{}

// WaitRequest bounds a wait.
type WaitRequest struct {
	Timeout time.Duration `json:"timeout_nanoseconds"`
}

// The methods that describe a node.
var (
	GetStatus     = Method[Empty, Status]{"get-status"}
	WaitCommitted = Method[WaitRequest, Empty]{"wait-committed"}
	WaitCurrent   = Method[WaitRequest, Empty]{"wait-current"}
)

const (
	pathPrefix    = "/v1/"
	maxErrorBytes = 64 << 10
)

// ErrUnknownMethod reports a node that does not serve a method.
var ErrUnknownMethod = errors.New("it has another role or an older version")

// Client calls one node. It keeps no connection open, so it needs no Close and outlives a restart of the node.
type Client struct {
	socketPath string
	http       *http.Client
}

// NewClient returns a client of the node whose admin socket is socketPath.
func NewClient(socketPath string) *Client {
	return &Client{socketPath: socketPath, http: &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, socketPath) },
	}}}
}

// Call sends one request. A paused node does not answer, so ctx should have a deadline.
func (m Method[Request, Response]) Call(ctx context.Context, client *Client, request Request) (*Response, error) {
	body, err := client.sendRequest(ctx, m.name, request)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	response := new(Response)
	if err := json.NewDecoder(body).Decode(response); err != nil {
		return nil, fmt.Errorf("read response to %s: %w", m.name, err)
	}
	return response, nil
}

// sendRequest returns the body of a successful response.
func (c *Client) sendRequest(ctx context.Context, methodName string, request any) (io.ReadCloser, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node"+pathPrefix+methodName, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if id, isFollowed := ctx.Value(progressIDKey{}).(string); isFollowed {
		httpRequest.Header.Set(progressHeader, id)
	}
	httpResponse, err := c.http.Do(httpRequest)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		if (methodName == Restore.name || methodName == ResolveConflict.name) && isConnected.Load() {
			return nil, fmt.Errorf("no answer from the node at %s, so %s may have taken effect wholly or in part: %w", c.socketPath, methodName, urlError.Err)
		}
		return nil, fmt.Errorf("no answer from the node at %s: %w", c.socketPath, urlError.Err)
	}
	if httpResponse.StatusCode == http.StatusOK {
		return httpResponse.Body, nil
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("the node at %s does not serve %s: %w", c.socketPath, methodName, ErrUnknownMethod)
	}
	message, _ := io.ReadAll(io.LimitReader(httpResponse.Body, maxErrorBytes))
	return nil, errors.New(strings.TrimSpace(string(message)))
}

// GetStatus describes the node.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return GetStatus.Call(ctx, c, Empty{})
}

// WaitCommitted waits until the office has no uncommitted saves. It fails on a filer that is not mounted.
func (c *Client) WaitCommitted(ctx context.Context, timeout time.Duration) error {
	_, err := WaitCommitted.Call(ctx, c, WaitRequest{timeout})
	return err
}

// WaitCurrent waits until the office sees every commit made before the call. It fails on a filer that is not mounted.
func (c *Client) WaitCurrent(ctx context.Context, timeout time.Duration) error {
	_, err := WaitCurrent.Call(ctx, c, WaitRequest{timeout})
	return err
}
