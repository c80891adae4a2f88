package shard

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/hub/state"
)

func (l *leader) reportUsage(c *call, request *api.ReportUsageRequest) (*api.ReportUsageResponse, *api.HubError) {
	result, err := l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_ReportUsage{ReportUsage: request}})
	if err != nil {
		return nil, err
	}
	return &api.ReportUsageResponse{Time: result.Time, Interval: int64(c.UsageInterval)}, nil
}

// runCollectionStep scans outside the log, and proposes only what it finds.
func (l *leader) runCollectionStep(c *call, request *api.CollectionRequest) (*api.CollectionResponse, *api.HubError) {
	response := &api.CollectionResponse{}
	command := &api.CollectionCommand{
		Generation: request.Generation, RaisesGeneration: request.GetRaiseGeneration(), Retain: request.GetRetain().GetContents(),
	}
	if !command.RaisesGeneration && command.Retain == nil {
		now := c.Scheduler.WallTime().UnixNano()
		err := c.readConfirmed(func(view state.View) {
			switch step := request.Step.(type) {
			case *api.CollectionRequest_RetireVersions:
				command.Retire, response.Cursor = view.Retention().FindExpiredVersions(request.Cursor, step.RetireVersions, now)
			case *api.CollectionRequest_ReleaseRetained:
				command.Release, response.Cursor = view.Retention().FindReleasable(request.Cursor, step.ReleaseRetained, now)
			case *api.CollectionRequest_ScanAfterPosition:
				response = view.Retention().ScanContents(request.Cursor, step.ScanAfterPosition)
			case *api.CollectionRequest_ListHorizons:
				response.Horizons = view.Retention().ListHorizons(now)
			case *api.CollectionRequest_FindUnrecordedMoves:
				if response.HasLineage = view.HasLineage(); response.HasLineage {
					response.UnrecordedMoves, response.Cursor = view.Retention().FindUnrecordedMoves(request.Cursor)
				}
			case *api.CollectionRequest_RecordMoves:
				if view.HasLineage() {
					command.RecordMoves = step.RecordMoves.Moves
				}
			}
		})
		if err == nil && command.Retire != nil {
			command.Retire, err = planRetirement(c, command.Retire, request.GetRetireVersions().MinVersions)
		}
		if response.Count = uint32(len(command.Retire) + len(command.Release) + len(command.RecordMoves)); err != nil || response.Count == 0 {
			return response, err
		}
	}
	_, err := l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Collect{Collect: command}})
	return response, err
}

// selectHeld returns those of expired that a named snapshot shows. The settings are read after the versions have been
// replaced, so a snapshot that is created later shows none of them.
func selectHeld(c *call, expired []*api.VersionRef) ([]*api.VersionRef, *api.HubError) {
	response, err := c.callShard(state.SettingsShard, &api.ForwardRequest{Body: &api.ForwardRequest_Request{Request: &api.HubRequest{
		Body: &api.HubRequest_Inspect{Inspect: &api.InspectRequest{Body: &api.InspectRequest_SettingsUnlessRevision{}}},
	}}})
	snapshots := response.GetResponse().GetInspect().GetSettings().GetSnapshots()
	if err != nil || len(snapshots) == 0 {
		return nil, err
	}
	var periods []state.HeadPeriod
	if err := c.readState(func(view state.View) { periods = view.Retention().ListHeadPeriods(expired) }); err != nil {
		return nil, err
	}
	return c.newWalker().SelectHeld(periods, snapshots)
}

// planRetirement leaves out the versions of expired that a snapshot or a file under another name keeps.
func planRetirement(c *call, expired []*api.VersionRef, minVersions uint32) (planned []*api.VersionRef, err *api.HubError) {
	held, err := selectHeld(c, expired)
	if err != nil {
		return nil, err
	}
	expired = slices.DeleteFunc(expired, func(version *api.VersionRef) bool { return slices.Contains(held, version) })
	var renamed []*api.VersionRef
	if err := c.readState(func(view state.View) { renamed = view.Retention().SelectRenamed(expired, minVersions) }); err != nil {
		return nil, err
	}
	kept, err := c.newWalker().SelectKept(renamed, minVersions)
	if err != nil {
		return nil, err
	}
	expired = slices.DeleteFunc(expired, func(version *api.VersionRef) bool { return slices.Contains(kept, version) })
	err = c.readState(func(view state.View) { planned = view.Retention().PlanRetirement(expired) })
	return planned, err
}
