package acquire

import (
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/vfs/hubcall"
)

// idleRecallWait exceeds the longest round trip of a holder, with its write to disk.
const idleRecallWait = time.Second

// Batch is a request for leases in one directory that no call needs yet. The hub refuses none: it leaves out what is in use.
type Batch struct {
	DirectoryID string
	Names       []string
	User        *api.User
	// IncludesCompanions also asks for the likely companions of Names.
	IncludesCompanions bool
	// IncludesDirectory also asks for the directory lease. Without RecallsIdle, that covers only the absent names.
	IncludesDirectory bool
	// RecallsIdle asks other offices for their idle leases on those names, or with IncludesDirectory on all names.
	RecallsIdle bool
}

// AcquireBatch blocks for one request. It returns the keys of the new leases, which are transient, without the companions.
func (a *Acquirer) AcquireBatch(batch Batch) (granted []namespace.Key) {
	shard := a.hub.GetShard(batch.DirectoryID)
	if !canRequestBatch(shard) {
		return nil
	}
	granted, isAnswered := a.requestBatch(shard, batch)
	if !isAnswered {
		a.recoverLostGrants(shard, batch)
	}
	return granted
}

// recoverLostGrants follows a request without a response, and asks for the free names of batch until it has one.
// The hub may have granted the leases. Only a response lets this office return them.
func (a *Acquirer) recoverLostGrants(shard *hubsession.Shard, batch Batch) {
	batch.RecallsIdle = false
	a.monitor.Spawn(func() {
		for isAnswered := false; !isAnswered && !a.monitor.IsClosed(); {
			if a.monitor.Sleep(hubsession.ReconnectInterval); canRequestBatch(shard) {
				_, isAnswered = a.requestBatch(shard, batch)
			}
		}
	})
}

// canRequestBatch is false while a version that only a lost hub had would outrank the head in a grant.
func canRequestBatch(shard *hubsession.Shard) bool {
	return shard.IsConnected() && shard.IsOpen() && shard.Cursor() >= shard.RestoredCursor()
}

func (a *Acquirer) requestBatch(shard *hubsession.Shard, batch Batch) (granted []namespace.Key, isAnswered bool) {
	directory := namespace.Key{DirectoryID: batch.DirectoryID}
	request := &api.AcquireRequest{
		Key: directory.Encode(), User: batch.User, Generation: shard.Generation(), FeedCursor: shard.Cursor(), IsAhead: true,
		DirectoryLease: batch.IncludesDirectory, RecallsDirectory: batch.IncludesDirectory && batch.RecallsIdle,
	}
	if batch.RecallsIdle {
		request.Wait = int64(idleRecallWait)
	}
	documents := a.addBatchNames(request, batch)
	a.batchCount++
	requestKey, resetCount := namespace.Key{DirectoryID: batch.DirectoryID, Name: fmt.Sprint("/", a.batchCount)}, a.hub.ResetCount() // no name has a slash
	a.leases.BeginRequest(requestKey)
	defer a.leases.EndRequest(requestKey)
	response, err := a.callAcquire(shard, request, idleRecallWait+hubcall.CallTimeout)
	if err != nil || request.GetGeneration() != shard.Generation() || resetCount != a.hub.ResetCount() {
		return nil, err != nil && !hubcall.IsRetryable(err)
	}
	a.leases.NoteDirectoryRemoval(batch.DirectoryID, response.GetAcquire().GetIsDirectoryRemoved())
	a.changeFeed.StoreEarlierChanges(response.GetAcquire().GetEntries())
	for _, grant := range response.GetAcquire().GetGrants() {
		key, document := namespace.DecodeKey(grant.GetKey()), requestKey
		if key.Name != "" {
			document.Name = documents[key.Name]
		}
		isNew := a.leaseTable.Get(key) == nil
		if a.installGrant(grant, a.leases.ListReleasedInFlight(requestKey), document); isNew && a.leaseTable.Get(key) != nil && (key == document || key.Name == "") {
			granted = append(granted, key)
		}
	}
	if batch.IncludesDirectory {
		_ = a.waitForDirectoryLease(batch.DirectoryID) // each use of the lease checks the cursor again
	}
	return granted, true
}

// addBatchNames sets the names of request, and returns the name in batch that each of them comes with.
func (a *Acquirer) addBatchNames(request *api.AcquireRequest, batch Batch) (documents map[string]string) {
	documents = map[string]string{}
	addName := func(name, document string) {
		if documents[name] == "" && len(documents) < namespace.MaxOptionalNames {
			documents[name], request.OptionalNames = document, append(request.OptionalNames, name)
		}
	}
	for _, name := range batch.Names {
		addName(name, name)
	}
	for index := 0; index < len(batch.Names) && batch.IncludesCompanions; index++ {
		for _, companion := range a.listOptionalNames(namespace.Key{DirectoryID: batch.DirectoryID, Name: batch.Names[index]}) {
			addName(companion, batch.Names[index])
		}
	}
	return documents
}
