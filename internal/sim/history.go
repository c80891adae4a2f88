package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/filesystem"
	"leasefs/internal/namespace"
)

const saveBytes = 14

// history is what clients did and saw, and what the hub answered. The checkers read only this and the final tree.
type history struct {
	documents   []*document
	saves       []*save // by ID
	hasOpened   map[userPath]bool
	useEndTimes map[userDirectory]time.Duration // in the future during an activity
	deleted     []*save                         // contents that a user read and then deleted
	opens       []*openObservation
	removals    map[removal]time.Duration // the first attempt to delete, move or replace a name

	keysByPath map[string]namespace.Key  // for paths in the fixed directories
	moves      map[string]*directoryMove // the last request for each directory ID
	heads      map[namespace.Key]*api.Entry
	grants     map[namespace.Key][]grant
	releases   map[fencedKey]bool
	renewals   map[renewalKey]time.Duration // when the last request that the hub accepted was sent
	revivals   map[renewalKey]time.Duration // when the hub last accepted one after a whole term without any
	operations map[string]time.Duration     // when each commit or move first reached the hub
}

func newHistory() history {
	return history{
		keysByPath: map[string]namespace.Key{}, heads: map[namespace.Key]*api.Entry{}, grants: map[namespace.Key][]grant{},
		releases: map[fencedKey]bool{}, renewals: map[renewalKey]time.Duration{}, operations: map[string]time.Duration{},
		revivals: map[renewalKey]time.Duration{}, removals: map[removal]time.Duration{}, hasOpened: map[userPath]bool{},
		moves: map[string]*directoryMove{}, useEndTimes: map[userDirectory]time.Duration{},
	}
}

// save is one attempt to store new bytes. It contains the work of its ancestors.
type save struct {
	id     int
	parent *save
	office *office
	author string
	path   string
	// openTime is when its edit began.
	openTime, startTime, acknowledgeTime time.Duration
	// isBlind: it was written without a lock since its parent was read, so it may replace a version that it lacks.
	isBlind bool
	// isBranch: its edit session had lost the lease before it began.
	isBranch  bool
	hasFailed bool
}

func (s *save) String() string {
	if s == nil {
		return "no save"
	}
	return fmt.Sprintf("save %d (%s, %s, %.4f)", s.id, s.path, s.author, s.startTime.Seconds())
}

func (s *save) formatData() string { return fmt.Sprintf("%06d;%06d;", s.id, s.id) }

// findAncestor returns the nearest save in s's lineage, including s, for which isMatch is true.
func (s *save) findAncestor(isMatch func(*save) bool) *save {
	for s != nil && !isMatch(s) {
		s = s.parent
	}
	return s
}

func (s *save) contains(other *save) bool {
	return s.findAncestor(func(ancestor *save) bool { return ancestor == other }) != nil
}

// parseSave returns nil unless data is a whole save.
func (h *history) parseSave(data string) *save {
	id, err := strconv.Atoi(data[:min(len(data), saveBytes/2-1)])
	if err != nil || id < 0 || id >= len(h.saves) || h.saves[id].formatData() != data {
		return nil
	}
	return h.saves[id]
}

func (s *simulation) findSave(entry *api.Entry) *save {
	return s.history.parseSave(string(s.universe.GetBytes(entry.GetInode().GetContent())))
}

func (c *client) beginSave(name string, parent *save) *save {
	now := c.world.Now()
	begun := &save{id: len(c.history.saves), parent: parent, office: c.office, author: c.String(), path: name, openTime: now, startTime: now}
	c.history.saves = append(c.history.saves, begun)
	c.history.hasOpened[userPath{c.caller.UID, name}] = true
	return begun
}

// markBlind returns a descendant of base that is never written, and makes the saves after it blind.
func (c *client) markBlind(base *save) *save {
	marker := c.beginSave(base.path, base)
	marker.isBlind = true
	return marker
}

func (c *client) acknowledgeSave(saved *save) {
	saved.acknowledgeTime = c.world.Now()
	c.counts["saves"]++
	c.triggerFault(c.office)
	c.tracef(c.String(), "ACKNOWLEDGED %s, parent: %s", saved, saved.parent)
}

func (e *editor) beginDocumentSave() {
	e.current = e.beginSave(e.document.path, e.base)
	e.current.openTime, e.current.isBlind, e.base = e.openTime, e.document.application.holdsNoHandle, e.current
	e.document.unfinishedSaves = append(e.document.unfinishedSaves, e.current)
	if e.document.application.savesInPlace {
		label, err := e.mount.fs.GetLabel(e.file.node)
		e.current.isBranch = err == nil && label.IsBranch
	}
}

// acknowledgeIf takes the result of the call that completes a save.
func (e *editor) acknowledgeIf(err error) error {
	if err == nil {
		e.acknowledgeSave(e.current)
		if e.current.acknowledgeTime-e.current.startTime < maxSaveDuration {
			e.document.unfinishedSaves = slices.DeleteFunc(e.document.unfinishedSaves, func(other *save) bool { return other == e.current })
		}
		if e.office.frozenEdge == nil && e.document.application.savesInPlace { // a frozen clock delays the loss of a session, and the commit's fence decides
			e.checkLockIsExclusive("save", e.file, e.current.startTime)
		}
	}
	return err
}

type userPath struct {
	uid  uint32
	path string
}

type userDirectory userPath

type removal struct {
	office *office
	path   string
}

func (c *client) noteRemoval(name string) {
	if _, isFound := c.history.removals[removal{c.office, name}]; !isFound {
		c.history.removals[removal{c.office, name}] = c.world.Now()
	}
}

// openObservation is the first open of an edit or a view.
type openObservation struct {
	client    string
	office    *office
	document  *document
	isWriter  bool
	startTime time.Duration
	key       namespace.Key
	committed *api.Entry // the newest head that the hub had reported when the open began
	label     filesystem.Label
	// mayContinueSession: the user has had the path open before, so this may be the reopen of an edit session.
	mayContinueSession bool
	content            *save // nil if the document was missing
}

func (c *client) beginOpen(opened *document, isWriter bool) *openObservation {
	key := c.history.keysByPath[opened.path]
	return &openObservation{
		client: c.String(), office: c.office, document: opened, isWriter: isWriter, startTime: c.world.Now(), key: key, committed: c.history.heads[key],
		mayContinueSession: c.history.hasOpened[userPath{c.caller.UID, opened.path}],
	}
}

func (c *client) observeOpen(observation *openObservation, file *openFile) (err error) {
	if observation.label, err = c.mount.fs.GetLabel(file.node); err != nil {
		return err
	}
	if key, err := c.mount.fs.GetKey(file.node); err == nil && len(splitPath(file.path)) == 2 {
		c.history.keysByPath[file.path] = namespace.DecodeKey(key)
	}
	if observation.isWriter {
		c.counts["write-opens"]++
		c.history.hasOpened[userPath{c.caller.UID, file.path}] = true
		c.triggerFault(c.office)
		c.checkPathIsCurrent(observation)
		c.checkLockIsExclusive("write-open", file, observation.startTime)
	}
	data, err := c.read(file)
	if err != nil {
		return err
	}
	c.tracef(c.String(), "label %+v", observation.label)
	if observation.document.isConflictCopy && c.history.parseSave(data) == nil {
		return filesystem.ErrInvalid
	}
	observation.content = c.checkIsWhole(file.path, data)
	c.history.opens = append(c.history.opens, observation)
	return nil
}

// hubExchange is one request as a hub node saw it.
type hubExchange struct {
	office   *office
	sendTime time.Duration
	request  *api.HubRequest
	response *api.HubResponse
}

type directoryLink struct {
	key         namespace.Key
	directoryID string
}

type directoryMove struct {
	operationID string
	source      namespace.Key
	finishTime  time.Duration // 0 until the hub reports success
}

type holder struct {
	office         *office
	leaseSessionID string
}

type grant struct {
	holder
	fence uint64
	time  time.Duration // when the response left the hub; the grant itself is no later
}

type fencedKey struct {
	key   namespace.Key
	fence uint64
}

type renewalKey struct {
	holder
	shard uint32
}

func (s *simulation) observeRequest(exchange *hubExchange) {
	if move := exchange.request.GetMoveDirectory(); move != nil && s.history.operations[move.GetOperationId()] == 0 {
		s.history.operations[move.GetOperationId()] = s.world.Now()
		s.history.moves[move.GetDirectoryId()] = &directoryMove{operationID: move.GetOperationId(), source: namespace.DecodeKey(move.GetSource().GetKey())}
	}
	for _, release := range exchange.request.GetRelease().GetLeases() {
		s.history.releases[fencedKey{namespace.DecodeKey(release.GetKey()), release.GetFence()}] = true
	}
	if id := exchange.request.GetCommit().GetOperationId(); id != "" && s.history.operations[id] == 0 {
		s.history.operations[id] = s.world.Now()
	}
}

func (s *simulation) observeResponse(exchange *hubExchange) {
	h, request, response := &s.history, exchange.request, exchange.response
	requester := holder{exchange.office, request.GetLeaseSessionId()}
	for _, shard := range listRenewedShards(request, response) {
		key := renewalKey{requester, shard}
		if s.isExpired(key) {
			h.revivals[key] = s.world.Now()
		}
		h.renewals[key] = max(h.renewals[key], exchange.sendTime)
	}
	for _, granted := range response.GetAcquire().GetGrants() {
		key := namespace.DecodeKey(granted.GetKey())
		if key.Name != "" && !slices.ContainsFunc(h.grants[key], func(known grant) bool { return known.fence == granted.GetFence() && known.holder == requester }) {
			next := grant{requester, granted.GetFence(), s.world.Now()}
			s.checkFenceRises(key, next, exchange.sendTime)
			s.checkRegrantWait(key, next)
			h.grants[key] = append(h.grants[key], next)
		}
	}
	if moved := request.GetMoveDirectory(); moved != nil && response.GetError() == nil && !proto.Equal(moved.GetSource().GetKey(), moved.GetDestination().GetKey()) {
		s.counts["directory moves"]++
		if move := h.moves[moved.GetDirectoryId()]; move.operationID == moved.GetOperationId() && move.finishTime == 0 {
			move.finishTime = s.world.Now()
		}
	}
	if outcome := response.GetCommit(); outcome != nil {
		s.checkStaleFenceIsRejected(request.GetCommit(), outcome)
		for _, entry := range outcome.GetEntries() {
			if key := namespace.DecodeKey(entry.GetKey()); entry.GetVersionNumber() > h.heads[key].GetVersionNumber() {
				h.heads[key] = entry
			}
		}
	}
}

func listRenewedShards(request *api.HubRequest, response *api.HubResponse) (shards []uint32) {
	if response.GetOpenSession() != nil {
		return []uint32{request.GetOpenSession().GetShard()}
	}
	for _, renewal := range response.GetHeartbeat().GetShards() {
		if renewal.GetError() == nil {
			shards = append(shards, renewal.GetShard())
		}
	}
	return shards
}

// disruptions holds the last time of each event that can justify a conflict copy or a refusal in an office.
type disruptions struct {
	renewalTimes                []time.Duration // by shard: when the last renewal that arrived was sent
	disconnectTime, expiryTime  time.Duration
	failoverTime, clockStepTime time.Duration
	restartTime                 time.Duration // a restarted standby cannot vouch for the term until the next renewal
	frozenEdge                  *edge
}

// minDisconnectGap is the shortest gap between renewals after which an office may consider itself cut off.
const minDisconnectGap = 4 * time.Second

func (o *office) resetDisruptions() { o.disruptions = disruptions{renewalTimes: o.renewalTimes} }

func (o *office) observeRenewals(request *api.HubRequest, response *api.HubResponse, sendTime time.Duration) {
	o.updateGaps()
	for _, shard := range listRenewedShards(request, response) {
		o.renewalTimes[shard] = max(o.renewalTimes[shard], sendTime)
	}
}

func (o *office) updateGaps() {
	now := o.simulation.world.Now()
	gap := now - slices.Min(o.renewalTimes)
	if gap > minDisconnectGap {
		o.disconnectTime = now
	}
	if float64(gap)*(1+maxDrift) >= float64(o.simulation.LeaseTerm) {
		o.expiryTime = now
	}
}

// getLeaseRiskTime returns the last time at which the office may have lost its leases.
func (o *office) getLeaseRiskTime() time.Duration {
	if o.updateGaps(); o.frozenEdge != nil {
		return o.simulation.world.Now()
	}
	return max(o.expiryTime, o.failoverTime, o.clockStepTime, o.restartTime)
}

// getOutageTime returns the last time at which the office may have considered itself cut off.
func (o *office) getOutageTime() time.Duration { return max(o.getLeaseRiskTime(), o.disconnectTime) }
