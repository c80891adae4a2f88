// Package blob serves packs of chunks to filers from the object store.
//
// Invariants: PutPack succeeds only after every chunk's hash is verified and the pack is durable. A
// stored pack never loses a chunk through PutPack. ReadChunks sends only verified chunks. Memory is
// bounded, and no office can take more than half of what the other offices leave free. Requests to the
// object store are bounded, and a stream waits for them for as long as the store makes progress.
package blob

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"leasefs/api"
	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
	"leasefs/internal/hub/admission"
	"leasefs/internal/net/datagram"
	"leasefs/internal/storage/objectstore"
)

const (
	// budgetBytes bounds the payload of all streams. Copies made while a pack is verified and encoded are
	// short-lived and not counted.
	budgetBytes = 1 << 30
	// maxMessageBytes bounds an encoded ChunkList: a full pack and the metadata of its chunks.
	maxMessageBytes = chunk.MaxPackSize + 1<<20
	frameBytes      = 64 << 10

	// The first heartbeat is early, because it tells the filer that its grants are not in use.
	firstHeartbeatDelay = 100 * time.Millisecond
	heartbeatInterval   = 500 * time.Millisecond
	// A stream fails when the store has completed no request of any stream for storeStallTimeout. One request that
	// hangs among others that do not is bounded by storeTimeout.
	storeStallTimeout = 20 * time.Second
	storeTimeout      = 5 * time.Minute
	// While streams keep failing like that, a download waits only for outageTimeout, because a user waits through its repetitions.
	outageTimeout = time.Second
	// idleTimeout frees the memory of a stream that the filer has preempted or abandoned.
	idleTimeout = time.Minute
)

var (
	errInvalidRequest = errors.New("invalid request")
	errStoreStalled   = fmt.Errorf("the object store has completed no request for %s", storeStallTimeout)
	padding           [2 << 20]byte // never written
)

// Options configures a Server.
type Options struct {
	Store objectstore.Store
	// GetOffice returns the authenticated office of a stream's context.
	GetOffice func(ctx context.Context) string
	// GetWindowBytes returns the congestion window of a stream's connection, or 0.
	GetWindowBytes func(ctx context.Context) uint32
	Datagrams      *datagram.Server // optional
	Logger         *slog.Logger
	// MeasureQueueDelay, if set, returns for how long this node's packets wait in the network. It does not block.
	// While the delay is unknown, downloads are not limited.
	MeasureQueueDelay func() (delay time.Duration, isKnown bool)
}

// Server implements api.BlobServer.
type Server struct {
	api.UnimplementedBlobServer
	options Options
	store   *limitedStore
	packs   *packRepository
	egress  *egressLimiter
	budget  *admission.Budget
}

// NewServer returns a Server. It owns no goroutines outside its streams.
func NewServer(options Options) *Server {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	store := newLimitedStore(options.Store)
	return &Server{
		options: options, store: store, packs: newPackRepository(store), budget: admission.NewBudget(budgetBytes),
		egress: newEgressLimiter(options.MeasureQueueDelay),
	}
}

// PutPack receives, verifies and stores one pack.
func (s *Server) PutPack(stream api.Blob_PutPackServer) error {
	err := s.putPack(stream)
	// Garbage collection routinely deletes the base of a delta. The filer then sends whole chunks.
	if errors.Is(err, errMissingChunk) {
		s.options.Logger.Debug("the base of an uploaded delta is missing", "error", err)
		return status.Error(codes.NotFound, err.Error())
	}
	return s.convertError(stream.Context(), err)
}

func (s *Server) putPack(stream api.Blob_PutPackServer) error {
	origin := s.newCaller(stream.Context())
	requests := newReceiver(stream, nil)
	request, err := requests.receive()
	if err != nil {
		return err
	}
	packID, totalBytes := request.PackId, int(request.TotalBytes)
	if err := errors.Join(validateVersion(request.FormatVersion), validatePackID(packID)); err != nil {
		return err
	}
	if totalBytes > maxMessageBytes {
		return fmt.Errorf("%w: total_bytes %d exceeds %d", errInvalidRequest, totalBytes, maxMessageBytes)
	}
	memory := s.budget.NewReservation(origin.office)
	defer memory.Release()
	if err := memory.Grow(totalBytes); err != nil {
		return err
	}
	message := bufferpool.Get(totalBytes)[:0]
	acknowledge := func() error { return stream.Send(&api.PutPackResponse{ReceivedBytes: uint32(len(message))}) }
	for {
		if len(message)+len(request.Frame) > totalBytes {
			return fmt.Errorf("%w: frames exceed total_bytes %d", errInvalidRequest, totalBytes)
		}
		message = append(message, request.Frame...)
		bufferpool.Put(request.Frame)
		if err := acknowledge(); err != nil {
			return err
		}
		if len(message) == totalBytes {
			break
		}
		if request, err = requests.receive(); err != nil {
			return err
		}
	}
	origin.isUpload = true
	origin.isBackground.Store(!request.IsAwaited)
	return s.runWithHeartbeat(stream.Context(), origin, memory, acknowledge, func(ctx context.Context) error {
		defer bufferpool.Put(message)
		chunks, err := decodeChunkList(message)
		if err != nil {
			return err
		}
		return s.packs.put(ctx, packID, chunks, memory)
	})
}

// ReadChunks loads the requested chunks and sends them as the filer grants bytes.
func (s *Server) ReadChunks(stream api.Blob_ReadChunksServer) error {
	return s.convertError(stream.Context(), s.readChunks(stream))
}

func (s *Server) readChunks(stream api.Blob_ReadChunksServer) error {
	origin := s.newCaller(stream.Context())
	requests := newReceiver(stream, func(unread, next *api.ReadChunksRequest) {
		if origin.isBackground.Swap(next.IsBackground) && !next.IsBackground {
			s.store.update(func() {}) // its queued requests may start now
		}
		if unread != nil {
			next.FormatVersion, next.Chunks, next.ContinuesPack = unread.FormatVersion, unread.Chunks, unread.ContinuesPack
			next.Datagrams, next.MissingShards = unread.Datagrams, append(unread.MissingShards[:min(len(unread.MissingShards), maxRepairCount)], next.MissingShards...)
		}
	})
	request, err := requests.receive()
	if err != nil {
		return err
	}
	if err := validateVersion(request.FormatVersion); err != nil {
		return err
	}
	memory := s.budget.NewReservation(origin.office)
	defer memory.Release()
	origin.skipsPrefix = request.ContinuesPack
	var message []byte
	sendHeartbeat := func() error { return stream.Send(&api.ReadChunksResponse{}) }
	err = s.runWithHeartbeat(stream.Context(), origin, memory, sendHeartbeat, func(ctx context.Context) (err error) {
		message, err = s.packs.read(ctx, request.Chunks, memory)
		return err
	})
	if err != nil {
		return err
	}
	defer bufferpool.Put(message) // Send has copied each frame
	acquireBytes := func(maxBytes int) (int, error) {
		return s.egress.acquireBytes(stream.Context(), origin, maxBytes, sendHeartbeat)
	}
	if sender := s.options.Datagrams.NewSender(request.Datagrams, message); sender != nil {
		return (&datagramStream{stream: stream, requests: requests, sender: sender, acquireBytes: acquireBytes}).run(request)
	}
	// The first response is sent even without a grant, because it announces the size.
	for sentBytes, acquiredBytes, windowBytes := 0, 0, s.options.GetWindowBytes(stream.Context()); ; windowBytes = 0 {
		if acquiredBytes == sentBytes {
			byteCount, err := acquireBytes(min(len(message), int(request.GrantedBytes)) - sentBytes)
			if err != nil {
				return err
			}
			acquiredBytes += byteCount
		}
		end := min(acquiredBytes, sentBytes+frameBytes)
		err := stream.Send(&api.ReadChunksResponse{TotalBytes: uint32(len(message)), Frame: message[sentBytes:end], WindowBytes: windowBytes})
		if sentBytes = end; err != nil || sentBytes == len(message) {
			return err
		}
		for int(request.GrantedBytes) <= sentBytes {
			if request, err = requests.receive(); err != nil {
				return err
			}
		}
	}
}

// MeasureDelay echoes each probe with the time since the start of the stream.
func (s *Server) MeasureDelay(stream api.Blob_MeasureDelayServer) error {
	probes, startTime := newReceiver(stream, nil), time.Now()
	for {
		probe, err := probes.receive()
		if err != nil {
			return err
		}
		probe.HubTime = int64(time.Since(startTime))
		if err := stream.Send(probe); err != nil {
			return err
		}
	}
}

// ReadPadding returns the requested number of zeros.
func (s *Server) ReadPadding(ctx context.Context, request *api.ReadPaddingRequest) (*api.ReadPaddingResponse, error) {
	if request.ByteCount > uint32(len(padding)) {
		return nil, status.Errorf(codes.InvalidArgument, "byte_count %d exceeds %d", request.ByteCount, len(padding))
	}
	origin := s.newCaller(ctx)
	origin.isBackground.Store(true)
	for remainingBytes := int(request.ByteCount); remainingBytes > 0; {
		byteCount, err := s.egress.acquireBytes(ctx, origin, remainingBytes, func() error { return nil })
		if err != nil {
			return nil, err
		}
		remainingBytes -= byteCount
	}
	return &api.ReadPaddingResponse{Padding: padding[:request.ByteCount], WindowBytes: s.options.GetWindowBytes(ctx)}, nil
}

func validateVersion(version uint32) error {
	if version == 0 || version > api.FormatVersion {
		return fmt.Errorf("%w: format_version %d is not between 1 and %d", errInvalidRequest, version, api.FormatVersion)
	}
	return nil
}

// convertError returns the gRPC status of err, and logs failures that an operator must know of.
func (s *Server) convertError(ctx context.Context, err error) error {
	if _, isStatus := status.FromError(err); isStatus || ctx.Err() != nil {
		return err
	}
	code := codes.Unavailable
	switch {
	case errors.Is(err, errMissingChunk):
		code = codes.NotFound
	case errors.Is(err, errInvalidRequest):
		code = codes.InvalidArgument
	case errors.Is(err, admission.ErrOverBudget) && s.store.measureStall() < storeStallTimeout: // the filer waits and retries
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	s.options.Logger.Warn("blob request failed", "office", s.options.GetOffice(ctx), "error", err)
	return status.Error(code, err.Error())
}

// LoadChunks returns a few chunks for a response of the hub node, within timeout even if the object store stalls.
func (s *Server) LoadChunks(refs []*api.ChunkRef, timeout time.Duration) ([]*api.EncodedChunk, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	memory := s.budget.NewReservation("")
	defer memory.Release()
	var chunks []*api.EncodedChunk
	if err := s.runWithHeartbeat(ctx, &caller{startTime: time.Now()}, memory, func() error { return nil }, func(ctx context.Context) (err error) {
		chunks, err = s.packs.loadChunks(ctx, refs, nil)
		return err
	}); err != nil {
		return nil, err
	}
	return chunks, nil
}

func (s *Server) newCaller(ctx context.Context) *caller {
	return &caller{office: s.options.GetOffice(ctx), startTime: time.Now()}
}

// runWithHeartbeat calls sendHeartbeat periodically until work returns or the store stalls. A disk
// operation cannot be canceled, so work may outlive the call; it holds memory until it returns.
func (s *Server) runWithHeartbeat(ctx context.Context, origin *caller, memory *admission.Reservation, sendHeartbeat func() error, work func(context.Context) error) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, callerKey{}, origin), storeTimeout)
	defer cancel()
	result := make(chan error, 1)
	memory.Retain()
	go func() {
		err := work(ctx)
		memory.Release()
		result <- err
	}()
	for ticks := time.After(firstHeartbeatDelay); ; ticks = time.After(heartbeatInterval) {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return fmt.Errorf("wait up to %s for the object store: %w", storeTimeout, ctx.Err())
		case <-ticks:
			if min(time.Since(startTime), s.store.measureStall()) >= storeStallTimeout {
				s.store.noteOutage()
				return errStoreStalled
			} else if !origin.isUpload && time.Since(startTime) >= outageTimeout && s.store.isInOutage() {
				return errStoreStalled
			}
			if err := sendHeartbeat(); err != nil {
				return err
			}
		}
	}
}

// receiver adds idleTimeout to a stream's Recv. Its goroutine ends with the stream.
type receiver[Request any] struct {
	requests chan *Request
	err      error // set before requests is closed
}

// newReceiver applies backpressure if merge is nil. Otherwise each request replaces the unread one, which may be nil,
// after merge has seen both.
func newReceiver[Request, Response any](stream grpc.BidiStreamingServer[Request, Response], merge func(unread, next *Request)) *receiver[Request] {
	r := &receiver[Request]{requests: make(chan *Request, 1)}
	go func() {
		defer close(r.requests)
		for r.err == nil {
			var request, unread *Request
			if request, r.err = stream.Recv(); r.err != nil {
				return
			}
			if merge != nil {
				select {
				case unread = <-r.requests:
				default:
				}
				merge(unread, request)
			}
			select {
			case r.requests <- request:
			case <-stream.Context().Done():
				r.err = stream.Context().Err()
			}
		}
	}()
	return r
}

func (r *receiver[Request]) receive() (*Request, error) { return r.receiveUntil(nil) }

// receiveUntil returns no request and no error at deadline.
func (r *receiver[Request]) receiveUntil(deadline <-chan time.Time) (*Request, error) {
	select {
	case <-deadline:
		return nil, nil //nolint:nilnil // see above
	case request, ok := <-r.requests:
		if !ok {
			return nil, status.Errorf(codes.Aborted, "stream ended early: %v", r.err)
		}
		return request, nil
	case <-time.After(idleTimeout):
		return nil, status.Errorf(codes.Aborted, "stream was idle for %s", idleTimeout)
	}
}
