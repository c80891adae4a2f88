package committer

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/oplog"
)

// GenerationError reports that a salvaged or replayed mkdir has been committed in a later generation, and so with another ID.
// The records beneath it must get that ID before they are sent.
type GenerationError struct {
	Key                       namespace.Key
	Generation, NewGeneration uint64
}

func (e *GenerationError) Error() string {
	return fmt.Sprintf("the directory %q has generation %d instead of %d", e.Key, e.NewGeneration, e.Generation)
}

// commitSalvage blocks. It sends a mkdir in one generation after another until the hub takes it, which finds
// the generation that the office's other machine has given it, or else the present one.
func commitSalvage(config Config, batch []*oplog.Record, request *api.CommitRequest) error {
	send := func(request *api.CommitRequest) error {
		_, err := control.Call(config.Hub, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: request}}, CommitTimeout)
		return err
	}
	if len(batch) != 1 || !batch[0].IsNewDirectory() {
		return send(request)
	}
	key, generation := batch[0].Key(), batch[0].Mutation.GetDirectoryGeneration()
	for newGeneration := generation; ; newGeneration++ {
		attempt := proto.CloneOf(request)
		if mutation := attempt.GetMutations()[0]; newGeneration > generation {
			mutation.DirectoryGeneration, mutation.Inode.FileId = newGeneration, namespace.DeriveDirectoryID(key, newGeneration)
		}
		attempt.OperationId = identifier.Derive(request.GetOperationId(), attempt.GetMutations()[0].GetInode().GetFileId())
		if err := send(attempt); err == nil && newGeneration > generation {
			return &GenerationError{key, generation, newGeneration}
		} else if control.GetCode(err) != api.HubError_EXISTS {
			return err
		}
	}
}
