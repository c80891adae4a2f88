package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxRequestBytes = 64 << 10
	// maxUserRequests bounds the concurrent requests of ordinary users. An administrator is never refused.
	maxUserRequests = 256
	readTimeout     = 10 * time.Second
)

// Caller is the process at the other end of the socket.
type Caller struct {
	UID, GID uint32
	Groups   []uint32 // supplementary
}

// IsAdministrator reports whether the caller is root or the user that runs the node.
func (c Caller) IsAdministrator() bool { return c.UID == 0 || int(c.UID) == os.Geteuid() }

// RequireAdministrator returns an error for an ordinary user.
func (c Caller) RequireAdministrator() error {
	if !c.IsAdministrator() {
		return fmt.Errorf("permission denied: this operation needs root, and the caller has uid %d", c.UID)
	}
	return nil
}

type callerKey struct{}

// Server serves the methods given to Method.Handle.
type Server struct {
	socketPath       string
	listener         net.Listener
	mux              *http.ServeMux
	http             *http.Server
	userRequestCount atomic.Int32
	progresses       sync.Map     // the *Progress of each followedRequest
	handlers         sync.RWMutex // read-locked by each handler
}

// Listen creates a socket that every local user may connect to. It replaces the socket of a dead process.
func Listen(socketPath string) (*Server, error) {
	listener, err := listen(socketPath)
	if err != nil {
		return nil, fmt.Errorf("open admin socket %s: %w", socketPath, err)
	}
	server := &Server{socketPath: socketPath, listener: listener, mux: http.NewServeMux()}
	server.http = &http.Server{
		Handler:           http.HandlerFunc(server.admit),
		ReadHeaderTimeout: readTimeout,
		IdleTimeout:       readTimeout,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			caller, err := readCaller(conn.(*net.UnixConn))
			if err != nil {
				return ctx
			}
			return context.WithValue(ctx, callerKey{}, caller)
		},
	}
	GetProgress.Handle(server, server.getProgress)
	return server, nil
}

// Serve blocks until Close, and then returns nil.
func (s *Server) Serve() error {
	if err := s.http.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// Close removes the socket, cancels the requests in progress and waits for their handlers.
func (s *Server) Close() {
	os.Remove(s.socketPath)
	s.http.Close()
	s.listener.Close()
	s.handlers.Lock()
	defer s.handlers.Unlock()
}

func (s *Server) admit(writer http.ResponseWriter, request *http.Request) {
	s.handlers.RLock()
	defer s.handlers.RUnlock()
	caller, ok := request.Context().Value(callerKey{}).(Caller)
	if !ok {
		http.Error(writer, "the kernel did not identify the caller", http.StatusForbidden)
		return
	}
	if !caller.IsAdministrator() {
		defer s.userRequestCount.Add(-1)
		if s.userRequestCount.Add(1) > maxUserRequests {
			http.Error(writer, fmt.Sprintf("more than %d requests are in progress", maxUserRequests), http.StatusTooManyRequests)
			return
		}
	}
	if id := request.Header.Get(progressHeader); id != "" {
		progress := &Progress{}
		s.progresses.Store(followedRequest{caller.UID, id}, progress)
		defer s.progresses.Delete(followedRequest{caller.UID, id})
		request = request.WithContext(WithProgress(request.Context(), progress))
	}
	s.mux.ServeHTTP(writer, request)
}

// Handle serves the method. The handler checks the caller's permissions.
func (m Method[Request, Response]) Handle(server *Server, handle func(context.Context, Caller, Request) (Response, error)) {
	handleRequests(server, m.name, func(writer http.ResponseWriter, httpRequest *http.Request, caller Caller, request Request) error {
		response, err := handle(httpRequest.Context(), caller, request)
		if err == nil {
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(response) // fails only if the client has left
		}
		return err
	})
}

// handleRequests serves the method with the given name. respond writes nothing if it returns an error.
func handleRequests[Request any](server *Server, name string, respond func(http.ResponseWriter, *http.Request, Caller, Request) error) {
	server.mux.HandleFunc("POST "+pathPrefix+name, func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)).Decode(&request); err != nil {
			http.Error(writer, fmt.Sprintf("decode request of at most %d bytes: %v", maxRequestBytes, err), http.StatusBadRequest)
			return
		}
		if err := respond(writer, httpRequest, httpRequest.Context().Value(callerKey{}).(Caller), request); err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		}
	})
}
