package committer

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/oplog"
)

// MaxMutationBytes bounds the mutations of one request, which must reach the hub within CommitTimeout.
// Only extended attributes make a group that large.
const MaxMutationBytes = 4 << 20

// mutationsPerTimeout is the number of mutations for which a commit gets each further CommitTimeout.
const mutationsPerTimeout = 1024

// ComputeCommitTimeout returns the timeout of request, which includes its transfer and that of its response.
func ComputeCommitTimeout(request *api.CommitRequest) time.Duration {
	return CommitTimeout * time.Duration(1+len(request.GetMutations())/mutationsPerTimeout)
}

// CountFittingRecords returns how many of the first records fit in one request. It is at least 1.
func CountFittingRecords(records []*oplog.Record) int {
	byteCount := 0
	for index, record := range records {
		if byteCount += proto.Size(record.Mutation); byteCount > MaxMutationBytes {
			return max(index, 1)
		}
	}
	return len(records)
}

// IsPersistent reports whether a repetition of the same commit will fail with err again, unless something is repaired.
func IsPersistent(err error) bool {
	return errors.Is(err, content.ErrCorrupt) || control.GetCode(err) == api.HubError_INVALID
}
