package shard_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/scenario"
	"leasefs/internal/testing/scenario/hubnotation"
)

const defaultAcquireWait = 5 * time.Second

// sessionCommands take a SESSION as their first word; see TestScenarios.
var sessionCommands = map[string]func(*session, *scenario.Command){
	"cut":           func(s *session, _ *scenario.Command) { s.isCut = true },
	"heal":          func(s *session, _ *scenario.Command) { s.isCut = false },
	"feed":          func(s *session, c *scenario.Command) { s.isFeedPaused = readChoice(c, "pause", "resume") },
	"use":           (*session).setInUse,
	"heartbeat":     (*session).sendHeartbeat,
	"acquire":       (*session).acquireLease,
	"release":       (*session).releaseLease,
	"recalls":       (*session).printRecalls,
	"answer":        (*session).answerRecall,
	"commit":        (*session).commitGroup,
	"move":          (*session).moveDirectory,
	"rmdir":         (*session).removeDirectory,
	"watch":         (*session).printFeed,
	"reclaim":       (*session).reclaimLease,
	"resynchronize": (*session).resynchronize,
}

func (s *session) setInUse(c *scenario.Command) {
	key := s.notation.ReadKey(c)
	if s.usedKeys = slices.DeleteFunc(s.usedKeys, func(used namespace.Key) bool { return used == key }); !c.Flag("end") {
		s.usedKeys = append(s.usedKeys, key)
	}
}

func (s *session) sendHeartbeat(c *scenario.Command) {
	renewals := s.call(c, s.newHeartbeat()).GetHeartbeat().GetShards()
	slices.SortFunc(renewals, func(a, b *api.ShardRenewal) int { return cmp.Compare(a.Shard, b.Shard) })
	for _, renewal := range renewals {
		if renewal.Error != nil {
			c.Printf("shard %d: %s", renewal.Shard, formatError(renewal.Error))
		} else {
			s.hubClock = renewal.Clock
			c.Printf("shard %d: term=%s freshness=%s%s", renewal.Shard, time.Duration(renewal.LeaseTerm), time.Duration(renewal.FreshnessTerm), formatAwaited(renewal.AwaitedOffice))
		}
	}
}

// requestLease returns nil after it has printed an error.
func (s *session) requestLease(c *scenario.Command, request *api.AcquireRequest) *api.AcquireResponse {
	shard := selectShard(request.Key.DirectoryId)
	request.Generation, request.FeedCursor, request.User = s.generations[shard], s.feedCursors[shard], s.getUser()
	response := s.call(c, &api.HubRequest{Body: &api.HubRequest_Acquire{Acquire: request}}).GetAcquire()
	for _, grant := range response.GetGrants() {
		s.fences[namespace.DecodeKey(grant.Key)] = grant.Fence
	}
	return response
}

// mustAcquire fails the test unless key is granted.
func (s *session) mustAcquire(c *scenario.Command, key namespace.Key) uint64 {
	if len(s.requestLease(c, &api.AcquireRequest{Key: key.Encode(), Wait: int64(defaultAcquireWait)}).GetGrants()) == 0 {
		c.Fatalf("%s was not granted", s.notation.FormatKey(key.Encode()))
	}
	return s.fences[key]
}

// findFence returns the fence of the last grant of key, or else of its directory.
func (s *session) findFence(key namespace.Key) uint64 {
	return cmp.Or(s.fences[key], s.fences[key.Directory()])
}

func formatProgress(progress *api.RecallProgress) string {
	return scenario.FormatIf(progress != nil, fmt.Sprintf(" uploaded=%d remaining=%d", progress.GetPartial().GetSize(), progress.GetRemainingBytes()))
}

func (s *session) acquireLease(c *scenario.Command) {
	request := &api.AcquireRequest{
		Key: s.notation.ReadKey(c).Encode(), Wait: int64(cmp.Or(c.Duration("wait"), defaultAcquireWait)), OptionalNames: c.List("optional"),
		DirectoryLease: c.Flag("directory"), IsSpeculative: c.Flag("speculative"), RecallsDirectory: c.Flag("recall"), SharedLockFileId: c.Text("shared-lock"),
	}
	response := s.requestLease(c, request)
	switch {
	case response == nil:
		return
	case response.Pending:
		c.Printf("not granted yet")
	case response.Grants == nil:
		c.Printf("no grant")
	}
	for _, grant := range response.Grants {
		c.Printf("%s%s", s.notation.FormatGrant(grant), scenario.FormatIf(grant.Entry.GetInode() != nil, " head="+grant.Entry.GetVersionId()))
		if c.Flag("changes") && grant.FeedPosition != 0 {
			c.Printf("usable from feed position %d", grant.FeedPosition)
		}
	}
	if c.Flag("changes") {
		s.notation.PrintEntries(c, response.Entries)
	}
	if response.HasEntries {
		c.Printf("the directory has entries")
	}
	if response.IsDirectoryRemoved {
		c.Printf("the directory is removed")
	}
}

func (s *session) releaseLease(c *scenario.Command) {
	key := s.notation.ReadKey(c)
	s.call(c, newRelease(&api.LeaseRelease{Key: key.Encode(), Fence: cmp.Or(c.Number("fence"), s.findFence(key)), KeepNames: c.List("keep")}))
}

func (s *session) printRecalls(c *scenario.Command) {
	response := s.call(c, newRecallPoll(selectShard(s.notation.ParseDirectory(c, c.Text("in"))), c.Duration("wait"))).GetWaitRecalls()
	if response != nil && len(response.Recalls)+len(response.LockNotices)+len(response.AwaitedContents) == 0 {
		c.Printf("none")
	}
	for _, awaited := range response.GetAwaitedContents() {
		c.Printf("fetch %s size=%d", awaited.Key.Name, awaited.Inode.Content.Size)
	}
	for _, recall := range response.GetRecalls() {
		c.Printf("recall %s fence=%d%s", s.notation.FormatKey(recall.Key), recall.Fence, scenario.FormatIf(slices.Contains(response.BurstDirectoryIds, recall.Key.DirectoryId), " burst"))
	}
	for _, notice := range response.GetLockNotices() {
		s.noticeIDs[namespace.DecodeKey(notice.Lease.Key)] = notice.Id
		c.Printf("notice %s fence=%d file=%s", s.notation.FormatKey(notice.Lease.Key), notice.Lease.Fence, notice.FileId)
	}
}

func (s *session) answerRecall(c *scenario.Command) {
	key := s.notation.ReadKey(c)
	answer := &api.AnswerRecallRequest{Lease: &api.LeaseRef{Key: key.Encode(), Fence: cmp.Or(c.Number("fence"), s.findFence(key))}}
	if c.Flag("refuse") {
		answer.Refusal = &api.Refusal{User: s.getUser()}
	}
	if c.Flag("remaining") {
		answer.Progress = &api.RecallProgress{RemainingBytes: c.Number("remaining"), Partial: &api.Content{Size: c.Number("uploaded")}}
	}
	if c.Flag("notice") {
		answer.LockNoticeId = s.noticeIDs[key]
	}
	s.call(c, newAnswer(answer))
}

func (s *session) commitGroup(c *scenario.Command) {
	sender := hubnotation.Sender{Office: s.office, Time: s.process.WallTime(), FeedPositions: slices.Clone(s.feedCursors[:]), FindFence: s.findFence}
	if c.Flag("acquire") {
		sender.FindFence = func(key namespace.Key) uint64 { return s.mustAcquire(c, key) }
	}
	isQuiet := c.Flag("quiet")
	response := s.call(c, &api.HubRequest{Body: &api.HubRequest_Commit{Commit: s.notation.ParseCommit(c, sender)}}).GetCommit()
	if s.notation.ObserveEntries(response.GetEntries()...); response != nil && (!isQuiet || response.Rejected) {
		s.notation.PrintOutcome(c, response)
	}
}

func (s *session) readLease(c *scenario.Command, text string) (lease *api.LeaseRef, spelling string) {
	key, spelling := s.notation.ParsePath(c, text)
	if !c.Flag("held") {
		s.mustAcquire(c, key)
	}
	return &api.LeaseRef{Key: key.Encode(), Fence: s.findFence(key)}, spelling
}

// readDirectory returns the lease on the name of the directory whose label is the next word of c.
func (s *session) readDirectory(c *scenario.Command) (directoryID string, name *api.LeaseRef) {
	directoryID = s.notation.ParseDirectory(c, c.NextWord())
	name, _ = s.readLease(c, s.notation.FormatDirectoryName(directoryID))
	return directoryID, name
}

// readDeadline counts from the last heartbeat command. It assumes that both shards are in the same Raft term.
func (s *session) readDeadline(c *scenario.Command) *api.HubClock {
	if !c.Flag("deadline") {
		return nil
	}
	return &api.HubClock{RaftTerm: s.hubClock.RaftTerm, Time: s.hubClock.Time + int64(c.Duration("deadline"))}
}

func (s *session) moveDirectory(c *scenario.Command) {
	request := &api.MoveDirectoryRequest{OperationId: s.notation.ReadOperationID(c), User: s.getUser()}
	request.Deadline = s.readDeadline(c)
	request.DirectoryId, request.Source = s.readDirectory(c)
	request.Destination, request.DestinationSpelling = s.readLease(c, c.NextWord())
	s.notation.PrintEntries(c, s.call(c, &api.HubRequest{Body: &api.HubRequest_MoveDirectory{MoveDirectory: request}}).GetDirectory().GetEntries())
}

func (s *session) removeDirectory(c *scenario.Command) {
	request := &api.RemoveDirectoryRequest{OperationId: s.notation.ReadOperationID(c), User: s.getUser()}
	request.Salvaged, request.BaseVersionId, request.Deadline = c.Flag("salvaged"), c.Text("base"), s.readDeadline(c)
	request.DirectoryId, request.Name = s.readDirectory(c)
	s.notation.PrintEntries(c, s.call(c, &api.HubRequest{Body: &api.HubRequest_RemoveDirectory{RemoveDirectory: request}}).GetDirectory().GetEntries())
}

func (s *session) printFeed(c *scenario.Command) {
	request := &api.WatchRequest{Shard: selectShard(namespace.RootID), Cursor: c.Number("cursor"), Wait: int64(c.Duration("wait"))}
	if response := s.call(c, &api.HubRequest{Body: &api.HubRequest_Watch{Watch: request}}).GetWatch(); response != nil {
		s.notation.PrintEntries(c, response.Entries)
		c.Printf("cursor=%d%s", response.Cursor, scenario.FormatIf(response.ResetCatalog, " reset"))
	}
}

func (s *session) reclaimLease(c *scenario.Command) {
	key := s.notation.ReadKey(c)
	shard, reclaimed := selectShard(key.DirectoryID), &api.ReclaimedLease{Key: key.Encode(), Fence: cmp.Or(c.Number("fence"), s.findFence(key))}
	request := &api.ReclaimRequest{Shard: shard, Generation: s.generations[shard], Leases: []*api.ReclaimedLease{reclaimed}}
	if response := s.call(c, &api.HubRequest{Body: &api.HubRequest_Reclaim{Reclaim: request}}).GetReclaim(); response != nil {
		c.Printf("reclaimed=%t", len(response.Leases) > 0)
	}
}

func (s *session) resynchronize(c *scenario.Command) {
	for shard, generation := range s.generations {
		request := &api.ConfirmArchiveRequest{Shard: uint32(shard), ResynchronizedGeneration: generation}
		s.call(c, &api.HubRequest{Body: &api.HubRequest_ConfirmArchive{ConfirmArchive: request}})
	}
}
