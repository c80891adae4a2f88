package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/testing/sim/simsched"
)

const testShardCount = 16

// linkStore stands for all shards.
type linkStore struct {
	links        Links
	requestCount int
}

func (s *linkStore) addLink(parentID, name string) (directoryID string) {
	directoryID = identifier.Derive(name)
	s.links[directoryID] = &api.DirectoryLink{DirectoryId: directoryID, ParentId: parentID, Spelling: name}
	return directoryID
}

func (s *linkStore) serveRequest(request *api.ForwardRequest) *api.ForwardResponse {
	s.requestCount++
	response := &api.ForwardResponse{}
	for _, directoryID := range request.GetFindLinks().DirectoryIds {
		if link := s.links[directoryID]; link != nil && namespace.SelectShard(link.ParentId, testShardCount) == request.Group {
			response.Links = append(response.Links, link)
		}
	}
	return response
}

func TestPathsAreCurrentAndTheirCostIsBounded(t *testing.T) {
	world, store := simsched.NewWorld(1), &linkStore{links: Links{}}
	defer world.Close()
	r := New(Config{Node: "hub0", ShardCount: testShardCount, Scheduler: world.Root(), ServeLocal: store.serveRequest, ListPeers: func() []string { return nil }})
	for shard := range uint32(testShardCount) {
		r.ObserveLeadership(shard, multiraft.Status{Leader: "hub0"})
	}
	const depth = 6
	directoryIDs := []string{namespace.RootID}
	for level := range depth {
		directoryIDs = append(directoryIDs, store.addLink(directoryIDs[level], fmt.Sprint("level", level)))
	}
	finder := NewPathFinder(r)
	checkPath := func(expectedLength int) {
		keys, err := finder.FindPathKeys(directoryIDs[depth])
		require.Nil(t, err)
		require.Len(t, keys, expectedLength)
		require.Equal(t, store.links.ListPathKeys(directoryIDs[depth]), keys)
	}
	world.Run(func() {
		checkPath(depth)
		store.requestCount = 0
		const officeCount = 400
		for office := range officeCount {
			world.Root().Go(func() {
				world.Root().Sleep(time.Duration(office) * time.Second / officeCount)
				checkPath(depth)
			})
		}
		world.Sleep(2 * time.Second)
		require.LessOrEqual(t, store.requestCount, depth*(maxPathRoundBurst+int(time.Second/pathRoundInterval)+2))

		store.addLink(store.addLink(namespace.RootID, "archive"), "level3")
		checkPath(4)
		delete(store.links, directoryIDs[5])
		checkPath(0)
	})
}
