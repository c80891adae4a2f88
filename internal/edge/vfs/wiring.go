package vfs

import (
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/apppolicy"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/conflicts/loadedsets"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/conflicts/verdict"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/edits/lifecycle"
	"leasefs/internal/edge/fileset"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/leases"
	"leasefs/internal/edge/leases/idle"
	"leasefs/internal/edge/leases/namelocks"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/opens/participants"
	"leasefs/internal/edge/opens/readerlocks"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/outbox"
	"leasefs/internal/edge/outbox/appender"
	"leasefs/internal/edge/outbox/ordering"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/tree/entrywriter"
	"leasefs/internal/edge/tree/notifier"
	"leasefs/internal/edge/vfs/acquire"
	"leasefs/internal/edge/vfs/ahead"
	"leasefs/internal/edge/vfs/changefeed"
	"leasefs/internal/edge/vfs/clientcaches"
	"leasefs/internal/edge/vfs/directory"
	"leasefs/internal/edge/vfs/filelock"
	"leasefs/internal/edge/vfs/files"
	"leasefs/internal/edge/vfs/handoff"
	"leasefs/internal/edge/vfs/heartbeat"
	"leasefs/internal/edge/vfs/hubcall"
	"leasefs/internal/edge/vfs/listing"
	"leasefs/internal/edge/vfs/locking"
	"leasefs/internal/edge/vfs/manage"
	"leasefs/internal/edge/vfs/names"
	"leasefs/internal/edge/vfs/pins"
	"leasefs/internal/edge/vfs/quota"
	"leasefs/internal/edge/vfs/runner"
	"leasefs/internal/edge/vfs/saving"
	"leasefs/internal/edge/vfs/shares"
	"leasefs/internal/edge/vfs/sharing"
	"leasefs/internal/edge/vfs/timers"
	"leasefs/internal/edge/workingcopy/records"
)

// startComponents creates each component from those before it, recovers their state, and starts their tasks.
func startComponents(config *Config, shardCount uint32, isBeforeVersion4 bool) *FileSystem {
	primaryTerm := config.PrimaryTerm
	waitLoop := monitor.New(config, primaryTerm)
	waitLoop.Lock()
	defer waitLoop.Unlock()

	leaseTable, unsentReleases := leaseclient.Load(primaryTerm, loadLeaseParts(primaryTerm, waitLoop))
	entries, log := catalog.New(primaryTerm, shardCount), oplog.Load(primaryTerm, waitLoop.Now())
	if isBeforeVersion4 {
		log.ForgetDiscardedMembers(func(key namespace.Key) bool { return entries.Get(key).GetInode() != nil })
	}
	fileSets := fileset.Load(primaryTerm, shardCount, log.GetNextSequence())
	hints, dispatcher := &idletime.Tracker{}, committer.NewDispatcher(log, shardCount)

	nodeTable := nodes.New(config, primaryTerm, waitLoop)
	handleTable := opens.New(nodeTable)
	hubSessions := hubsession.New(config, primaryTerm, entries, waitLoop)
	nameLocks := namelocks.New(hints, waitLoop)
	nameTree := tree.New(entries, log, fileSets, waitLoop, nodeTable, handleTable, hubSessions)
	editTable := edits.New(config, primaryTerm, entries, log, leaseTable, hints, waitLoop, nodeTable, hubSessions, nameLocks, nameTree)
	retries := kernelcompat.NewRetries(config, entries, hints, waitLoop, nodeTable, nameLocks, nameTree)
	hubCalls := hubcall.New(config, primaryTerm, entries, waitLoop, nodeTable, hubSessions, nameLocks, editTable)
	leaseManager := leases.New(config, primaryTerm, entries, log, leaseTable, dispatcher, waitLoop, nodeTable, hubSessions, nameTree, editTable, hubCalls)
	setIndex := filesets.NewIndex(config, entries, log, leaseTable, fileSets, waitLoop, nodeTable, handleTable, hubSessions, nameTree, editTable, leaseManager)
	branches := filesets.NewBranches(config, entries, log, leaseTable, fileSets, dispatcher, waitLoop, hubSessions, nameTree, editTable, setIndex)
	loadedSets := loadedsets.New(config, entries, log, waitLoop, nodeTable, handleTable, hubSessions, nameTree, editTable, setIndex)
	entryWriter := entrywriter.New(config, entries, hubSessions, setIndex, branches, loadedSets)
	lister := listing.New(config, primaryTerm, entries, fileSets, waitLoop, nodeTable, hubSessions, nameLocks, nameTree, editTable, hubCalls, setIndex, entryWriter)
	changeNotifier := notifier.New(entries, waitLoop, nodeTable, hubSessions, nameTree, hubCalls)
	shareTable := shares.New(config, waitLoop, nodeTable, hubSessions, hubCalls)
	filePrefetcher := prefetcher.New(config, primaryTerm, entries, leaseTable, waitLoop, hubSessions, hubCalls, lister, shareTable)
	pinner := pins.New(config, primaryTerm, entries, waitLoop, hubCalls, lister, filePrefetcher, shareTable)
	observedStore := observed.New(config, primaryTerm, entries, log, waitLoop, nodeTable, hubSessions, nameTree, editTable)
	policy := apppolicy.New(config, entries, log, fileSets, hints, dispatcher, waitLoop, nodeTable, hubSessions, nameLocks, nameTree, editTable, retries,
		leaseManager, setIndex, branches, observedStore)
	readerLocks := readerlocks.New(leaseTable, waitLoop, nodeTable, hubSessions, nameTree, editTable, policy)
	participantTable := participants.New(config, leaseTable, waitLoop, handleTable, leaseManager, setIndex)
	commitOrder := ordering.New(config, log, fileSets, dispatcher, waitLoop, nodeTable, hubSessions, nameTree, editTable, policy, participantTable)
	idleLeases := idle.New(config, entries, log, leaseTable, waitLoop, nodeTable, hubSessions, nameLocks, editTable, retries, leaseManager, setIndex,
		readerLocks, commitOrder)
	editDriver := lifecycle.New(config, primaryTerm, log, leaseTable, fileSets, hints, waitLoop, hubSessions, nameLocks, nameTree, editTable, leaseManager,
		setIndex, branches, observedStore, policy, participantTable, idleLeases)
	logAppender := appender.New(config, entries, log, waitLoop, nodeTable, hubSessions, nameTree, editTable, leaseManager, branches, observedStore,
		commitOrder, editDriver, loadedSets)
	checkpoints := records.NewCheckpoints(primaryTerm, log, waitLoop, nameTree, editTable, branches, policy, logAppender)
	markers := records.NewMarkers(config, primaryTerm, waitLoop, nodeTable, handleTable, nameTree, editTable, checkpoints)
	flushes := records.NewFlushes(config, primaryTerm, log, waitLoop, nodeTable, nameTree, editTable, setIndex, observedStore, policy, loadedSets,
		logAppender, checkpoints, markers)
	judge := verdict.New(config, primaryTerm, entries, log, leaseTable, waitLoop, nodeTable, hubSessions, nameTree, editTable, filePrefetcher, setIndex,
		observedStore, policy, loadedSets, participantTable, flushes)
	feedReceiver := changefeed.New(config, primaryTerm, entries, log, waitLoop, nodeTable, hubSessions, nameLocks, nameTree, hubCalls, leaseManager,
		branches, entryWriter, lister, changeNotifier, filePrefetcher, pinner, observedStore, policy, readerLocks, participantTable, commitOrder,
		logAppender)
	acquirer := acquire.New(config, entries, log, leaseTable, waitLoop, hubSessions, nameTree, hubCalls, leaseManager, setIndex, entryWriter, lister,
		feedReceiver)
	bursts := ahead.New(config, entries, log, leaseTable, waitLoop, hubSessions, nameTree, editTable, hubCalls, leaseManager, setIndex, lister, acquirer)
	resolver := locking.NewResolver(config, primaryTerm, entries, log, waitLoop, nodeTable, hubSessions, nameLocks, nameTree, editTable, retries, hubCalls,
		lister, leaseManager, observedStore, commitOrder, editDriver, shareTable)
	locker := locking.NewLocker(config, primaryTerm, entries, log, leaseTable, waitLoop, nodeTable, hubSessions, nameLocks, nameTree, editTable,
		retries, hubCalls, changeNotifier, leaseManager, setIndex, policy, readerLocks, commitOrder, editDriver, loadedSets, judge, acquirer, bursts, resolver)
	callRunner := runner.New(config, waitLoop, handleTable, nameLocks, editTable, retries, hubCalls, changeNotifier, leaseManager, policy,
		editDriver, resolver, locker)
	saver := saving.New(config, primaryTerm, log, hints, waitLoop, nodeTable, handleTable, nameTree, editTable, hubCalls, changeNotifier, filePrefetcher,
		branches, observedStore, policy, commitOrder, editDriver, loadedSets, logAppender, checkpoints, markers, flushes, judge, callRunner)
	timerRouter := timers.New(hints, waitLoop, editTable, retries, policy, editDriver, saver)
	fileLocks := filelock.New(config, log, leaseTable, waitLoop, nodeTable, hubSessions, nameTree, hubCalls, leaseManager, readerLocks, commitOrder,
		idleLeases, acquirer, locker, callRunner)
	rewriter := directory.NewRewriter(config, primaryTerm, entries, log, waitLoop, nodeTable, handleTable, hubSessions, nameTree, editTable, setIndex,
		branches, policy, editDriver, logAppender, checkpoints, feedReceiver, locker)
	revocations := directory.NewRevocations(entries, log, waitLoop, hubSessions, nameTree, editTable, hubCalls, leaseManager, policy, commitOrder, editDriver)
	remover := directory.NewRemover(config, log, leaseTable, waitLoop, nodeTable, hubSessions, nameTree, editTable, hubCalls, leaseManager, branches,
		entryWriter, lister, commitOrder, idleLeases, editDriver, logAppender, acquirer, locker, bursts, saver, rewriter)
	mover := directory.NewMover(config, primaryTerm, entries, waitLoop, nodeTable, nameLocks, nameTree, editTable, branches, observedStore, policy,
		editDriver, logAppender, feedReceiver, locker, rewriter, revocations, remover)
	outcomes := outbox.NewOutcomes(config, primaryTerm, entries, log, leaseTable, dispatcher, waitLoop, nodeTable, hubSessions, nameTree, editTable,
		branches, entryWriter, changeNotifier, observedStore, participantTable, logAppender)
	preparer := outbox.NewPreparer(config, primaryTerm, entries, log, leaseTable, fileSets, dispatcher, waitLoop, hubSessions, nameTree, editTable,
		hubCalls, leaseManager, setIndex, branches, entryWriter, lister, changeNotifier, policy, editDriver, logAppender,
		checkpoints, acquirer, saver, rewriter)
	groupCommitter := outbox.NewCommitter(config, log, fileSets, waitLoop, hubSessions, hubCalls, leaseManager, setIndex, branches, loadedSets,
		commitOrder, acquirer, remover, outcomes, preparer)
	commitScheduler := outbox.NewScheduler(config, log, leaseTable, dispatcher, waitLoop, nodeTable, hubSessions, nameLocks, nameTree, editTable, setIndex,
		branches, policy, commitOrder, idleLeases, editDriver, feedReceiver, acquirer, groupCommitter)
	recallServer := handoff.New(log, leaseTable, waitLoop, hubSessions, nameLocks, nameTree, editTable, hubCalls, leaseManager, setIndex, policy, readerLocks,
		participantTable, commitOrder, idleLeases, editDriver, acquirer, fileLocks)
	renewer := heartbeat.New(config, primaryTerm, leaseTable, waitLoop, hubSessions, nameTree, editTable, hubCalls, leaseManager, branches, observedStore,
		policy, readerLocks, commitOrder, idleLeases, feedReceiver, acquirer, recallServer)
	clientCaches := clientcaches.New(primaryTerm, waitLoop, nodeTable, handleTable, nameTree, observedStore, judge, callRunner)
	opener := files.NewOpener(config, primaryTerm, leaseTable, waitLoop, nodeTable, handleTable, hubSessions, nameTree, editTable, retries, hubCalls,
		filePrefetcher, leaseManager, setIndex, policy, readerLocks, commitOrder, editDriver, markers, judge, resolver, locker, callRunner, saver, fileLocks)
	attributeEditor := files.NewAttributeEditor(waitLoop, nodeTable, nameTree, hubCalls, lister, leaseManager, editDriver, logAppender, flushes, judge,
		locker, callRunner, saver, opener)
	setHolder := sharing.NewHolder(waitLoop, hubSessions, nameTree, editTable, retries, hubCalls, leaseManager, setIndex, readerLocks, participantTable,
		editDriver, acquirer, locker, callRunner)
	nameOperations := names.New(config, entries, waitLoop, nodeTable, hubSessions, nameTree, retries, lister, commitOrder, editDriver, logAppender, judge,
		feedReceiver, resolver, locker, callRunner, saver, remover, opener, shareTable)
	renamer := names.NewRenamer(config, log, waitLoop, nodeTable, nameLocks, nameTree, editTable, policy, editDriver, logAppender, markers, flushes, judge,
		resolver, locker, callRunner, saver, mover, shareTable)
	nameCalls := sharing.NewNameCalls(nodeTable, nameOperations, renamer, setHolder)
	ledger := quota.NewLedger(config, primaryTerm, entries, log, waitLoop, nodeTable, handleTable, nameTree)
	calls := quota.NewCalls(hubSessions, editTable, callRunner, saver, ledger, ordinaryFileCalls{attributeEditor, opener, saver}, nameCalls)
	fileCalls := sharing.NewCalls(config, waitLoop, nodeTable, handleTable, hubCalls, participantTable, callRunner, calls, calls, calls, setHolder)
	statusReader := manage.NewStatusReader(config, primaryTerm, entries, log, leaseTable, dispatcher, waitLoop, nodeTable, handleTable, hubSessions, nameTree,
		editTable, hubCalls, leaseManager, policy, readerLocks, editDriver, checkpoints, locker, callRunner, clientCaches)
	history := manage.NewHistory(config, entries, log, waitLoop, nodeTable, hubSessions, nameTree, callRunner, nameOperations, shareTable)
	manager := manage.NewManager(config, entries, leaseTable, waitLoop, nodeTable, nameTree, editTable, pinner, leaseManager, setIndex, policy, readerLocks,
		idleLeases, editDriver, loadedSets, logAppender, judge, resolver, locker, callRunner, saver)

	hubSessions.LoadLink(shardCount)
	feedReceiver.StartFeed()
	observedStore.LoadServiceState()
	clientCaches.LoadCacheRecords()
	nodeTable.LoadRoot()
	leaseManager.ResumeReleases(unsentReleases)
	filePrefetcher.LoadProjects()
	leaseManager.RecoverLoggedRemovals()
	markers.LoadWriteMarkers()
	editDriver.LoadSessions()
	commitOrder.RecoverCriticalSections()
	policy.RecoverSetSaves()
	flushes.PublishFlushRecords()
	editDriver.RecoverSessions()
	flushes.NoteInterruptedSets()
	fileLocks.ReturnInheritedLockLeases()

	timerRouter.StartTimers()
	renewer.StartHeartbeats()
	commitScheduler.StartDispatcher()
	lister.StartCatalogFill()
	pinner.StartCachePins()
	return &FileSystem{
		NameCalls: calls, Renamer: calls, AttributeCalls: fileCalls, OpenCalls: fileCalls, HandleCalls: fileCalls,
		SpaceReader: ledger, QuotaControl: ledger, FileLocker: fileLocks,
		StatusCalls: statusReader, AdministrationCalls: manager, Pinner: manager, History: history, ChangeSource: changeNotifier,
		CacheControl: clientCaches,
		monitor:      waitLoop, handles: handleTable, retries: retries, prefetcher: filePrefetcher, changeFeed: feedReceiver,
		branches: branches, outcomes: outcomes, status: statusReader, manager: manager, shares: shareTable, pinner: pinner,
	}
}

// ordinaryFileCalls are below the quotas, and those below the shared sets, so that the changes of a log are charged like any others.
type ordinaryFileCalls struct {
	filesystem.AttributeCalls
	filesystem.OpenCalls
	filesystem.HandleCalls
}
