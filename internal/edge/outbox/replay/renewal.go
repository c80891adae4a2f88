package replay

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/workingcopy"
)

// newDirectoryIDs has the new ID of each renewed directory, by its former one.
type newDirectoryIDs map[string]string

// renewDirectory returns records with the new IDs of the directory of renewal, of its successors under that name, and of all beneath them.
func renewDirectory(records []replica.Record, renewal *committer.GenerationError) []replica.Record {
	messages, creations := make([]proto.Message, len(records)), map[string][]*api.Mutation{}
	for index, stored := range records {
		switch {
		case oplog.IsRecordKey(stored.Key) || strings.HasPrefix(stored.Key, workingcopy.FlushPrefix):
			logged := replica.Decode[api.LogRecord](stored)
			if record := (&oplog.Record{Mutation: logged.GetMutation()}); record.IsNewDirectory() {
				creations[record.Key().DirectoryID] = append(creations[record.Key().DirectoryID], record.Mutation)
			}
			messages[index] = logged
		case strings.HasPrefix(stored.Key, edits.SessionPrefix):
			messages[index] = replica.Decode[api.EditSession](stored)
		case strings.HasPrefix(stored.Key, replica.PrefixHoldGuard):
			messages[index] = replica.Decode[api.WriteMarker](stored)
		}
	}
	newIDs := newDirectoryIDs{}
	for _, creation := range creations[renewal.Key.DirectoryID] {
		if namespace.DecodeKey(creation.GetKey()) == renewal.Key && creation.GetDirectoryGeneration() >= renewal.Generation {
			creation.DirectoryGeneration += renewal.NewGeneration - renewal.Generation
			newIDs.addTree(creation, renewal.Key, creations)
		}
	}
	renewed := slices.Clone(records)
	for index, message := range messages {
		if message != nil {
			newIDs.rewriteMessage(message)
			renewed[index].Value = replica.NewRecord(records[index].Key, message).Value
		}
	}
	return renewed
}

// addTree derives the IDs of the directory that creation makes at newKey, and of those beneath it. creations are by parent ID.
func (n newDirectoryIDs) addTree(creation *api.Mutation, newKey namespace.Key, creations map[string][]*api.Mutation) {
	formerID := creation.GetInode().GetFileId()
	n[formerID] = namespace.DeriveDirectoryID(newKey, creation.GetDirectoryGeneration())
	for _, child := range creations[formerID] {
		n.addTree(child, namespace.Key{DirectoryID: n[formerID], Name: child.GetKey().GetName()}, creations)
	}
}

// rewriteMessage replaces each former directory ID in message. A record in such a directory loses its fence and its feed position, which belong to another.
func (n newDirectoryIDs) rewriteMessage(message proto.Message) {
	replaceID := func(id *string) {
		if newID, isRenewed := n[*id]; isRenewed {
			*id = newID
		}
	}
	if logged, isLogged := message.(*api.LogRecord); isLogged {
		if n[logged.GetMutation().GetKey().GetDirectoryId()] != "" {
			logged.Mutation.Fence, logged.FeedPosition = 0, 1
		}
		replaceID(&logged.RemovedDirectoryId)
		for index := range logged.GetRevokingDirectoryIds() {
			replaceID(&logged.RevokingDirectoryIds[index])
		}
	}
	_ = protorange.Range(message.ProtoReflect(), func(values protopath.Values) error { // the function returns no error
		if nested, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			switch nested := nested.Interface().(type) {
			case *api.Key:
				replaceID(&nested.DirectoryId)
			case *api.Inode:
				replaceID(&nested.FileId)
			}
		}
		return nil
	})
}
