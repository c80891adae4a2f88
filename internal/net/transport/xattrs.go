package transport

// The response to a commit has the new entries, whose extended attributes the caller has just sent. They do not cross the link again.

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

func acceptOmittedXattrs(request *api.HubRequest) *api.HubRequest {
	return &api.HubRequest{
		FormatVersion: request.GetFormatVersion(), Epoch: request.GetEpoch(), LeaseSessionId: request.GetLeaseSessionId(), Body: request.GetBody(),
		AcceptsOmittedXattrs: true,
	}
}

// omitXattrs changes neither argument.
func omitXattrs(request *api.HubRequest, response *api.HubResponse) *api.HubResponse {
	if !request.GetAcceptsOmittedXattrs() {
		return response
	}
	mutations, indexByVersion := request.GetCommit().GetMutations(), map[string]int{}
	for index, mutation := range mutations {
		if proto.Size(mutation.GetInode()) > tinyResponseBytes {
			indexByVersion[mutation.GetVersionId()] = index
		}
	}
	if len(indexByVersion) == 0 || response.GetCommit() == nil {
		return response
	}
	response = proto.CloneOf(response)
	response.Commit.OmittedXattrs = map[uint32]uint32{}
	for entryIndex, entry := range response.GetCommit().GetEntries() {
		index, isSent := indexByVersion[entry.GetVersionId()]
		if isSent && entry.GetInode() != nil && slices.EqualFunc(entry.GetInode().GetXattrs(), mutations[index].GetInode().GetXattrs(), func(a, b *api.Xattr) bool {
			return proto.Equal(a, b)
		}) {
			entry.Inode.Xattrs, response.Commit.OmittedXattrs[uint32(entryIndex)] = nil, uint32(index)
		}
	}
	return response
}

// restoreXattrs undoes omitXattrs in response, which may be nil.
func restoreXattrs(request *api.CommitRequest, response *api.CommitResponse) error {
	entries, mutations := response.GetEntries(), request.GetMutations()
	for entryIndex, mutationIndex := range response.GetOmittedXattrs() {
		if int(entryIndex) >= len(entries) || int(mutationIndex) >= len(mutations) || entries[entryIndex].GetInode() == nil {
			return fmt.Errorf("the response gives entry %d of %d the extended attributes of mutation %d of %d", entryIndex, len(entries), mutationIndex, len(mutations))
		}
		for _, attribute := range mutations[mutationIndex].GetInode().GetXattrs() {
			entries[entryIndex].Inode.Xattrs = append(entries[entryIndex].Inode.Xattrs, proto.CloneOf(attribute))
		}
	}
	if response != nil {
		response.OmittedXattrs = nil
	}
	return nil
}
