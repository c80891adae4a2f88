package admin

import (
	"context"
	"sync/atomic"
)

// GetProgress describes the caller's request that has been sent with a ProgressRequest's ID.
var GetProgress = Method[ProgressRequest, ProgressResponse]{"get-progress"}

const progressHeader = "Leasefs-Progress-Id"

// ProgressRequest names a request in progress.
type ProgressRequest struct {
	ID string `json:"id"`
}

// ProgressResponse has a sentence, or "" if the request has reported nothing or has ended.
type ProgressResponse struct {
	Text string `json:"text"`
}

// Progress is the last report of a long operation. It is safe for concurrent use.
type Progress struct {
	text atomic.Pointer[string]
}

// Text returns "" before the first report.
func (p *Progress) Text() string {
	if text := p.text.Load(); text != nil {
		return *text
	}
	return ""
}

type (
	progressKey   struct{}
	progressIDKey struct{}
)

// WithProgress makes ReportProgress update progress.
func WithProgress(ctx context.Context, progress *Progress) context.Context {
	return context.WithValue(ctx, progressKey{}, progress)
}

// WithProgressID lets GetProgress find the request that is sent with the result.
func WithProgressID(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, progressIDKey{}, id)
}

// ReportProgress has no effect if nobody follows the request of ctx.
func ReportProgress(ctx context.Context, text string) {
	if progress, isFollowed := ctx.Value(progressKey{}).(*Progress); isFollowed {
		progress.text.Store(&text)
	}
}

// followedRequest keeps one user from the progress of another.
type followedRequest struct {
	uid uint32
	id  string
}

func (s *Server) getProgress(_ context.Context, caller Caller, request ProgressRequest) (response ProgressResponse, _ error) {
	if progress, isRunning := s.progresses.Load(followedRequest{caller.UID, request.ID}); isRunning {
		response.Text = progress.(*Progress).Text()
	}
	return response, nil
}
