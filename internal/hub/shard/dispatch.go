package shard

import (
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/router"
	"leasefs/internal/hub/state"
)

func (l *leader) serveForwarded(request *api.ForwardRequest) *api.ForwardResponse {
	c := l.term.newCall(request.Requester, time.Duration(request.Timeout))
	c.waitStart -= time.Duration(request.Elapsed)
	response := &api.ForwardResponse{}
	err := l.sessions.checkRestoreWait(c, request)
	if err != nil {
		return convertResponse(nil, err)
	}
	switch body := request.Body.(type) {
	case *api.ForwardRequest_AwaitCollectable:
		err = awaitCollectable(c)
	case *api.ForwardRequest_CheckDrained:
		err = checkOfficeIsDrained(c)
	case *api.ForwardRequest_CloseOffice:
		err = l.sessionService.closeOffice(c)
	case *api.ForwardRequest_Request:
		if body.Request.GetHeartbeat() != nil {
			response.Response, err = l.sessionService.renewSessions(c, append([]*api.ForwardRequest{request}, request.FurtherHeartbeats...))
		} else {
			response.Response, err = l.serveRequest(c, body.Request)
		}
	case *api.ForwardRequest_Commit:
		response.Response = &api.HubResponse{}
		response.Response.Commit, err = l.commits.commitLocally(c, body.Commit)
	case *api.ForwardRequest_Prepare:
		response.Prepare, err = l.commits.preparePart(c, body.Prepare)
	case *api.ForwardRequest_Finish:
		_, err = l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Finish{Finish: body.Finish}})
	case *api.ForwardRequest_AdvanceSave:
		err = l.saves.advanceSave(c, body.AdvanceSave)
	case *api.ForwardRequest_FindOperationId:
		err = c.readState(func(view state.View) {
			response.HasOutcome = view.GetOutcome(c.holder.Office, body.FindOperationId) != nil
		})
	case *api.ForwardRequest_AwaitOperationId:
		err = l.leases.awaitOutcome(c, body.AwaitOperationId)
	case *api.ForwardRequest_ResolveTransactionId:
		response.Decision, err = l.coordinator.resolveTransaction(c, body.ResolveTransactionId)
	case *api.ForwardRequest_AwaitMoveTransactionId:
		response.Acknowledged, err = l.readers.awaitMove(c, body.AwaitMoveTransactionId)
	case *api.ForwardRequest_DrainDirectoryId:
		err = l.recalls.drainDirectory(c, body.DrainDirectoryId)
	case *api.ForwardRequest_Relink:
		err = l.restorer.relinkDirectory(c, body.Relink)
	case *api.ForwardRequest_FindLinks:
		response.Links, err = l.queries.findLinks(c, body.FindLinks)
	case *api.ForwardRequest_FindHeldDirectories:
		response.HeldDirectories, err = findHeldDirectories(c, body.FindHeldDirectories)
	case *api.ForwardRequest_Collect:
		response.Collect, err = l.runCollectionStep(c, body.Collect)
	case *api.ForwardRequest_Lineage:
		response.Lineage, err = l.queries.traceNames(c, body.Lineage)
	case *api.ForwardRequest_Restrict:
		_, err = l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_Restrict{Restrict: body.Restrict}})
	case *api.ForwardRequest_CopyDocument:
		err = l.copier.serveCopyStep(c, body.CopyDocument, response)
	case *api.ForwardRequest_ListSubdirectories:
		err = listSubdirectories(c, body.ListSubdirectories, response)
	case *api.ForwardRequest_AcknowledgeFeed:
		l.readers.acknowledgeFeed(body.AcknowledgeFeed)
	case *api.ForwardRequest_ReadEntries:
		response.Entries, err = l.commits.readOutcomeEntries(c, body.ReadEntries)
	default:
		err = state.NewError(api.HubError_INVALID, "unknown forwarded request %T", body)
	}
	return convertResponse(response, err)
}

func convertResponse(response *api.ForwardResponse, err *api.HubError) *api.ForwardResponse {
	if err == errRetry {
		return &api.ForwardResponse{Retry: true}
	}
	if err != nil {
		return router.NewErrorResponse(err)
	}
	return response
}

func (l *leader) serveRequest(c *call, request *api.HubRequest) (response *api.HubResponse, err *api.HubError) {
	response = &api.HubResponse{HasActiveOffice: l.trackOfficeActivity(c, request)}
	switch body := request.Body.(type) {
	case *api.HubRequest_OpenSession:
		response.OpenSession, err = l.sessionService.openSession(c, body.OpenSession)
	case *api.HubRequest_Acquire:
		response.Acquire, err = l.leases.acquireLeases(c, body.Acquire)
	case *api.HubRequest_Release:
		err = l.leases.releaseLeases(c, body.Release)
	case *api.HubRequest_WaitRecalls:
		response.WaitRecalls, err = l.recalls.waitRecalls(c, body.WaitRecalls)
	case *api.HubRequest_AnswerRecall:
		err = l.recalls.answerRecall(c, body.AnswerRecall)
	case *api.HubRequest_Commit:
		response.Commit, err = l.commits.serveCommit(c, body.Commit)
	case *api.HubRequest_DecideSave:
		response.DecideSave, err = l.saves.decideSave(c, body.DecideSave)
	case *api.HubRequest_ConfirmArchive:
		response.ConfirmArchive, err = l.sessionService.confirmArchive(c, body.ConfirmArchive)
	case *api.HubRequest_Reclaim:
		response.Reclaim, err = l.leases.reclaimLeases(c, body.Reclaim)
	case *api.HubRequest_Watch:
		response.Watch, err = l.readers.watchFeed(c, body.Watch)
	case *api.HubRequest_Lookup:
		response.Lookup, err = l.queries.lookUpName(c, body.Lookup)
	case *api.HubRequest_List:
		response.List, err = l.queries.listDirectories(c, body.List)
	case *api.HubRequest_RemoveDirectory:
		response.Directory, err = l.directories.removeDirectory(c, body.RemoveDirectory)
	case *api.HubRequest_MoveDirectory:
		response.Directory, err = l.directories.moveDirectory(c, body.MoveDirectory)
	case *api.HubRequest_History:
		response.History, err = l.queries.listHistory(c, body.History)
	case *api.HubRequest_Inspect:
		response.Inspect, err = inspectTree(c, body.Inspect)
	case *api.HubRequest_ListLocks:
		response.ListLocks, err = l.queries.listLocks(c, body.ListLocks)
	case *api.HubRequest_ListConflicts:
		response.ListConflicts, err = listConflicts(c, body.ListConflicts)
	case *api.HubRequest_ReadReferences:
		err = c.readConfirmed(func(view state.View) {
			response.References = view.GetReferences(namespace.DecodeKey(body.ReadReferences))
		})
	case *api.HubRequest_StoreReferences:
		_, err = l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_StoreReferences{StoreReferences: body.StoreReferences}})
	case *api.HubRequest_StoreSettings:
		_, err = l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_StoreSettings{StoreSettings: body.StoreSettings}})
		if err == nil {
			err = c.archiveCommit() // a rebuilt hub must keep every confirmed snapshot
		}
	case *api.HubRequest_ReportUsage:
		response.ReportUsage, err = l.reportUsage(c, body.ReportUsage)
	case *api.HubRequest_ResolveConflict:
		_, err = l.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_ResolveConflict{ResolveConflict: body.ResolveConflict}})
	default:
		err = state.NewError(api.HubError_INVALID, "request %T is not for a shard", body)
	}
	return response, err
}
