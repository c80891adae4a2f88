package transport

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// feedGenerationBytes exceeds the changes between the first and the last office's response.
const feedGenerationBytes = 2 << 20

var feedEntriesField = (&api.ShardChanges{}).ProtoReflect().Descriptor().Fields().ByName("entries").Number()

// feedEncoder encodes each entry of the change feed once for all offices. The entries are shared and immutable.
type feedEncoder struct {
	mutex             sync.Mutex
	current, previous map[*api.Entry][]byte // encoded as a field of ShardChanges
	currentBytes      int
}

// marshalResponse is proto.Marshal. It consumes the changes of a FollowResponse.
func (e *feedEncoder) marshalResponse(response proto.Message) ([]byte, error) {
	hubResponse, _ := response.(*api.HubResponse)
	for _, changes := range hubResponse.GetFollow().GetChanges() {
		fields, err := e.encodeEntries(changes.Entries)
		if err != nil {
			return nil, err
		}
		changes.Entries = nil
		changes.ProtoReflect().SetUnknown(fields)
	}
	return proto.Marshal(response)
}

func (e *feedEncoder) encodeEntries(entries []*api.Entry) ([]byte, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fields := make([][]byte, len(entries))
	for index, entry := range entries {
		if fields[index] = e.current[entry]; fields[index] == nil {
			fields[index] = e.previous[entry]
		}
		if fields[index] != nil {
			continue
		}
		encoded, err := proto.Marshal(entry)
		if err != nil {
			return nil, err
		}
		if e.current == nil || e.currentBytes > feedGenerationBytes {
			e.previous, e.current, e.currentBytes = e.current, map[*api.Entry][]byte{}, 0
		}
		fields[index] = protowire.AppendBytes(protowire.AppendTag(nil, feedEntriesField, protowire.BytesType), encoded)
		e.current[entry], e.currentBytes = fields[index], e.currentBytes+len(fields[index])
	}
	return bytes.Join(fields, nil), nil
}
