package state

import (
	"fmt"

	"leasefs/api"
)

// applier has the components that apply one log entry. A component owns its fields, and refers only to those that are listed before it.
type applier struct {
	change
	names        nameTable
	leases       leaseTable
	sessions     sessionTable
	copies       copyWriter
	directories  directoryTable
	documents    documentCopier
	epochs       epochCopier
	restrictions restrictor
	collector    collector
	folding      foldingMigration
	commits      committer
	transactions transactionTable
}

func newApplier(machine Machine, store Store, command *api.ShardCommand) *applier {
	view := NewView(store)
	a := &applier{change: change{View: view, machine: machine, store: undoStore{Store: store}, command: command, shard: view.getShard()}}
	c := &a.change
	a.names = nameTable{change: c}
	a.leases = leaseTable{change: c, names: &a.names, saves: saveTable{change: c, names: &a.names}}
	a.sessions = sessionTable{change: c, leases: &a.leases}
	a.copies = copyWriter{change: c, names: &a.names}
	a.directories = directoryTable{change: c, names: &a.names, leases: &a.leases, copies: &a.copies}
	a.documents = documentCopier{change: c, names: &a.names, copies: &a.copies, directories: &a.directories}
	a.epochs = epochCopier{change: c, names: &a.names, copies: &a.copies, directories: &a.directories}
	a.restrictions = restrictor{change: c, names: &a.names}
	a.collector = collector{change: c, names: &a.names}
	a.folding = foldingMigration{change: c, names: &a.names, leases: &a.leases, collector: &a.collector}
	a.commits = committer{change: c, names: &a.names, leases: &a.leases, copies: &a.copies, directories: &a.directories, epochs: &a.epochs, restrictions: &a.restrictions, collector: &a.collector}
	a.transactions = transactionTable{change: c, names: &a.names, leases: &a.leases, directories: &a.directories, collector: &a.collector, commits: &a.commits}
	return a
}

func (a *applier) runCommand() *api.HubError {
	if err := a.sessions.checkFencesConfirmed(); err != nil {
		return err
	}
	switch body := a.command.Body.(type) {
	case *api.ShardCommand_OpenSession:
		return a.sessions.openSession(body.OpenSession)
	case *api.ShardCommand_Renew:
		return a.sessions.renewSession(body.Renew)
	case *api.ShardCommand_Checkpoint:
		a.sessions.checkpointSessions(body.Checkpoint)
	case *api.ShardCommand_Acquire:
		return a.leases.acquireLeases(body.Acquire)
	case *api.ShardCommand_Release:
		return a.leases.releaseLeases(body.Release)
	case *api.ShardCommand_Commit:
		return a.commits.commitGroup(body.Commit)
	case *api.ShardCommand_StagePart:
		return a.leases.saves.stagePart(body.StagePart)
	case *api.ShardCommand_DecideSave:
		return a.leases.saves.decideSave(body.DecideSave)
	case *api.ShardCommand_AdvanceSave:
		return a.leases.saves.advanceSave(body.AdvanceSave)
	case *api.ShardCommand_Prepare:
		return a.transactions.prepareTransaction(body.Prepare)
	case *api.ShardCommand_RegisterOffice:
		a.sessions.registerOffice(body.RegisterOffice)
	case *api.ShardCommand_ResynchronizedGeneration:
		return a.sessions.resynchronizeOffice(body.ResynchronizedGeneration)
	case *api.ShardCommand_CloseOffice:
		a.sessions.closeOffice()
	case *api.ShardCommand_Reclaim:
		return a.leases.reclaimLeases(body.Reclaim)
	case *api.ShardCommand_Decide:
		a.transactions.decideTransaction(body.Decide)
	case *api.ShardCommand_Finish:
		a.transactions.finishTransaction(body.Finish)
	case *api.ShardCommand_Relink:
		a.directories.relinkDirectory(body.Relink)
	case *api.ShardCommand_CompleteRestoration:
		a.directories.completeRestoration(body.CompleteRestoration)
	case *api.ShardCommand_LostDirectoryId:
		a.directories.recoverDirectory(body.LostDirectoryId)
	case *api.ShardCommand_Collect:
		return a.collector.runCollection(body.Collect)
	case *api.ShardCommand_Restrict:
		return a.restrictions.restrictHead(body.Restrict)
	case *api.ShardCommand_CopyDocument:
		a.documents.runDocumentCopyStep(body.CopyDocument)
	case *api.ShardCommand_StoreReferences:
		a.storeReferences(body.StoreReferences)
	case *api.ShardCommand_StoreSettings:
		a.storeSettings(body.StoreSettings)
	case *api.ShardCommand_ReportUsage:
		return a.collector.recordUsage(body.ReportUsage)
	case *api.ShardCommand_ResolveConflict:
		if !a.names.resolveConflict(body.ResolveConflict.Id) {
			return NewError(api.HubError_NOT_FOUND, "conflict %q does not exist", body.ResolveConflict.Id)
		}
	default:
		panic(fmt.Sprintf("unknown command %v", a.command))
	}
	return nil
}
