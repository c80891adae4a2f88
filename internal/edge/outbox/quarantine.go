package outbox

import (
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
)

const (
	// quarantineDelay is how long a group must keep failing before it is split, or a record is quarantined.
	quarantineDelay = 10 * time.Second
	// repairTimeout replaces quarantineDelay while nobody waits for damaged bytes that the absent partner may have intact.
	repairTimeout = time.Hour
	// maxReportedFailures bounds the result of ListQuarantined.
	maxReportedFailures = 100
)

// commitFailure is the state of a group whose commit fails with a persistent error.
type commitFailure struct {
	cause       error
	startTime   time.Duration
	maxCount    int // of the records in one request
	isDiscarded bool
}

// selectRecordsToSend returns the frozen group, or as many of its first records as the hub can take at once.
func (o *Outcomes) selectRecordsToSend(group *oplog.Group) *oplog.Group {
	maxCount := committer.CountFittingRecords(group.Records)
	shards := map[*hubsession.Shard]bool{}
	hasDocument := slices.ContainsFunc(group.Records, func(record *oplog.Record) bool { return record.DocumentDirectory != nil })
	for index, record := range group.Records[:maxCount] {
		if shards[o.hub.GetShard(record.Key().DirectoryID)] = true; len(shards) > 2 && !hasDocument { // after renewDirectoryID
			maxCount = min(maxCount, index)
		}
	}
	if failure := o.commitFailures[group]; failure != nil {
		maxCount = min(maxCount, failure.maxCount)
	}
	return group.SelectPrefix(maxCount)
}

// isolateFailure follows a persistent error of group. It reports whether the next attempt will send other records.
func (o *Outcomes) isolateFailure(group *oplog.Group, cause error) bool {
	failure := o.commitFailures[group]
	if failure == nil {
		failure = &commitFailure{startTime: o.monitor.Now(), maxCount: len(group.Records)}
		o.commitFailures[group] = failure
	}
	if failure.cause = cause; failure.isDiscarded || group.Records[0].IsUnacknowledged {
		o.config.Logger.Warn("discarding a recovery copy that cannot be committed", "is_acknowledged", !group.Records[0].IsUnacknowledged, "name",
			group.Records[0].Key().String(), "error", cause)
		o.log.Remove(group)
		return true
	}
	upload, isDamaged := errors.AsType[*committer.UploadError](cause)
	delay := quarantineDelay
	if isDamaged && !group.Transfer.IsAwaited.Load() && o.primaryTerm.State().Mode != replica.ModePaired {
		delay = repairTimeout
	}
	// A hub of an earlier release refuses every request, heartbeats included.
	if o.monitor.Now()-failure.startTime < delay || !o.hub.GetShard(group.Records[0].Key().DirectoryID).IsCatalogFresh() || !canQuarantine(group) {
		return false
	}
	if isDamaged {
		o.quarantine(group, []*oplog.Record{upload.Record}, cause)
		return true
	}
	sent := o.selectRecordsToSend(group).Records
	if failure.maxCount = len(sent) / 2; len(group.SelectPrefix(failure.maxCount).Records) == len(sent) {
		o.quarantine(group, sent, cause)
		failure.maxCount = len(group.Records)
	}
	return true
}

// canQuarantine is false for a recovery copy, and for a directory, which the records beneath it need.
func canQuarantine(group *oplog.Group) bool {
	return !slices.ContainsFunc(group.Records, func(record *oplog.Record) bool {
		return record.Mutation.GetMode() == api.Mutation_RECOVERY || record.RemovedDirectoryID != "" || namespace.IsDirectory(record.Mutation.GetInode())
	})
}

// quarantine takes the names of failed out of group. As in a rejection, a file that was renamed to one keeps its former name.
func (o *Outcomes) quarantine(group *oplog.Group, failed []*oplog.Record, cause error) {
	isExtracted := map[namespace.Key]bool{}
	for _, record := range failed {
		isExtracted[record.Key()] = true
		if origin := record.Mutation.GetInode().GetOrigin(); origin != nil {
			source := namespace.DecodeKey(origin.GetKey())
			isExtracted[source] = isExtracted[source] || slices.ContainsFunc(group.Records, func(other *oplog.Record) bool { return other.Key() == source })
		}
	}
	extracted := slices.DeleteFunc(slices.Clone(group.Records), func(record *oplog.Record) bool { return !isExtracted[record.Key()] })
	var copies []*oplog.Record
	for _, record := range extracted {
		o.log.FailRevocation(record)
		if mutation := record.Mutation; !record.IsDeletion() {
			o.config.Logger.Error("a save is set aside; its file keeps the previous version", "name", record.Key().String(), "error", cause)
			copies = append(copies, &oplog.Record{Draft: record.Draft, AppendTime: o.monitor.Now(), Mutation: &api.Mutation{
				Key: mutation.GetKey(), VersionId: mutation.GetVersionId(), Inode: proto.CloneOf(mutation.GetInode()), EditSessionId: o.monitor.GenerateID(),
				User: mutation.GetUser(), Coauthors: mutation.GetCoauthors(), SaveTime: mutation.GetSaveTime(), Mode: api.Mutation_RECOVERY, IsSave: true,
				Companion: mutation.GetCompanion(), HasExactPermissions: mutation.GetHasExactPermissions(), EpochPosition: mutation.GetEpochPosition(),
				IsInRepository: mutation.GetIsInRepository(),
			}})
		}
	}
	ids := slices.Clone(group.Sets)
	o.appender.SetLastPosition(o.log.ReplaceByCopies(extracted, copies))
	for _, id := range ids {
		if o.log.HasSet(id) && slices.ContainsFunc(extracted, func(record *oplog.Record) bool {
			return id.Contains(record.Key()) && !record.Mutation.GetCompanion()
		}) {
			o.branches.KeepBranch(id) // the other members must not become heads without this one
		}
		o.branches.ReviewBranch(id, !o.log.HasSet(id))
	}
	for _, record := range extracted {
		if linked := o.nodes.GetLinked(record.Key()); linked != nil {
			o.tree.RefreshNode(linked)
		}
	}
	o.monitor.Changed().Broadcast()
	o.monitor.WorkDue().Broadcast()
}

// awaitRetry blocks for delay after a persistent error of group. From quarantineDelay on, other groups start meanwhile.
func (o *Outcomes) awaitRetry(group *oplog.Group, delay time.Duration) {
	failure, wasAwaited := o.commitFailures[group], group.Transfer.IsAwaited.Load()
	if canQuarantine(group) && o.monitor.Now()-failure.startTime < quarantineDelay {
		o.monitor.Sleep(min(delay, quarantineDelay/4))
		return
	}
	defer o.dispatcher.Pause(group)()
	o.monitor.WorkDue().Broadcast()
	for end := o.monitor.Now() + delay; o.monitor.Now() < end && !o.monitor.IsClosed() && !failure.isDiscarded && wasAwaited == group.Transfer.IsAwaited.Load(); {
		o.monitor.Sleep(time.Second)
	}
}

// listFailingGroups returns the groups that only a repair or an administrator can take out of the log, oldest first.
func (o *Outcomes) listFailingGroups() []*oplog.Group {
	groups := slices.DeleteFunc(slices.Collect(maps.Keys(o.commitFailures)), canQuarantine)
	slices.SortFunc(groups, func(a, b *oplog.Group) int {
		return int(a.Records[0].Mutation.GetSequence()) - int(b.Records[0].Mutation.GetSequence())
	})
	return groups
}

// ListQuarantined returns the oldest of the changes that cannot be committed. They count as uncommitted.
func (o *Outcomes) ListQuarantined() (saves []filesystem.QuarantinedSave) {
	o.monitor.Lock()
	defer o.monitor.Unlock()
	groups := o.listFailingGroups()
	for _, group := range groups[:min(len(groups), maxReportedFailures)] {
		saves = append(saves, *o.FindQuarantined(group))
	}
	return saves
}

// FindQuarantined returns nil unless only a repair or an administrator can take group out of the log.
func (o *Outcomes) FindQuarantined(group *oplog.Group) *filesystem.QuarantinedSave {
	failure := o.commitFailures[group]
	if failure == nil || canQuarantine(group) {
		return nil
	}
	record := group.Records[0]
	name := record.Mutation.GetInode().GetName()
	if directory := o.nodes.GetDirectoryByID(record.Key().DirectoryID); directory != nil {
		name = directory.JoinPath(name)
	}
	return &filesystem.QuarantinedSave{Path: name, SaveTime: time.Unix(0, record.Mutation.GetSaveTime()), Cause: failure.cause.Error()}
}

// DiscardQuarantined deletes the saves that are quarantined, unless one more attempt succeeds.
func (o *Outcomes) DiscardQuarantined() {
	o.monitor.Lock()
	defer o.monitor.Unlock()
	for _, group := range o.listFailingGroups() {
		o.commitFailures[group].isDiscarded = group.Records[0].Mutation.GetMode() == api.Mutation_RECOVERY
	}
}
