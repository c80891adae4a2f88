package editsession_test

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"slices"

	"leasefs/internal/edge/editsession"
)

// The model runs Step inside two offices and a hub. It tracks by itself which handles are open, which office
// holds each lease and whose base is outdated, and checks the results of Step against that.

const (
	officeCount, clientCount, nameCount = 2, 2, 3
	nobody                              = -1
)

type stepFunction func(editsession.State, editsession.Event) (editsession.State, []editsession.Effect)

// packedState is a comparable editsession.State.
type packedState struct {
	role    editsession.Role
	lease   editsession.Lease
	content editsession.Content
	members [clientCount]struct {
		isMember, isEditor bool
		phase              editsession.Phase
		handleCount        int8
	}
}

func pack(state editsession.State) packedState {
	packed := packedState{role: state.Role, lease: state.Lease, content: state.Content}
	for _, member := range state.Members {
		entry := &packed.members[member.UID]
		entry.isMember, entry.isEditor, entry.phase, entry.handleCount = true, member.IsEditor, member.Phase, int8(member.HandleCount)
	}
	return packed
}

// clearAdvice drops the distinctions that only feed hints, which the model chooses arbitrarily anyway.
func (p *packedState) clearAdvice() {
	for uid := range p.members {
		member := &p.members[uid]
		if member.isEditor = false; member.phase == editsession.Reopening || member.phase == editsession.Finished {
			member.phase = editsession.Closed
		}
	}
}

func (p packedState) unpack() editsession.State {
	state := editsession.State{Role: p.role, Lease: p.lease, Content: p.content}
	for uid, entry := range p.members {
		if entry.isMember {
			state.Members = append(state.Members, editsession.Member{UID: uint32(uid), Phase: entry.phase, IsEditor: entry.isEditor, HandleCount: int(entry.handleCount)})
		}
	}
	return state
}

// modelSession is one name in one office.
type modelSession struct {
	exists            bool
	state, replicated packedState
	hasTimer          [clientCount]bool
	hasHandle         [clientCount]bool
	isFenceRevoked    bool
	isBaseOutdated    bool // the other office has committed since the edit session began
}

type linkState uint8

const (
	linkUp linkState = iota
	linkCut
	linkExpired
)

type world struct {
	holders  [nameCount]int8
	links    [officeCount]linkState
	sessions [officeCount][nameCount]modelSession
}

var nameOrderSeed = maphash.MakeSeed()

// normalize clears the advice, and sorts the names, which are interchangeable.
func (w *world) normalize(usedNameCount int) {
	type column struct {
		holder   int8
		sessions [officeCount]modelSession
	}
	var columns [nameCount]column
	for name := range columns {
		columns[name].holder = w.holders[name]
		for office := range officeCount {
			w.sessions[office][name].state.clearAdvice()
			columns[name].sessions[office] = w.sessions[office][name]
		}
	}
	slices.SortFunc(columns[:usedNameCount], func(a, b column) int {
		return cmp.Compare(maphash.Comparable(nameOrderSeed, a), maphash.Comparable(nameOrderSeed, b))
	})
	for name, sorted := range columns {
		w.holders[name], w.sessions[0][name], w.sessions[1][name] = sorted.holder, sorted.sessions[0], sorted.sessions[1]
	}
}

// execution is one action on a world. choose enumerates its nondeterminism.
type execution struct {
	world
	step      stepFunction
	choose    func(optionCount int) int
	violation string
}

func (e *execution) chooseBool() bool { return e.choose(2) == 1 }

func (e *execution) check(holds bool, invariant string) {
	if !holds && e.violation == "" {
		e.violation = invariant
	}
}

// apply runs Step and carries out its effects. It returns the last one.
func (e *execution) apply(session *modelSession, event editsession.Event) (last editsession.EffectKind) {
	before := session.state.unpack()
	after, effects := e.step(before, event)
	session.state = pack(after)
	e.check(!before.IsBranch() || after.IsBranch(), "a branch got its lease back")
	for _, effect := range effects {
		switch last = effect.Kind; last {
		case editsession.Persist:
			session.replicated = session.state
		case editsession.RestartTimer, editsession.RepeatTimer, editsession.StopTimer:
			session.hasTimer[effect.UID] = last != editsession.StopTimer
		case editsession.End:
			e.check(session.hasHandle == [clientCount]bool{}, "an edit session ended with a handle open")
			e.check(session.hasTimer == [clientCount]bool{}, "a timer outlived its edit session")
			*session = modelSession{}
		}
	}
	for uid, entry := range session.state.members {
		e.check(!entry.isMember || session.hasHandle[uid] || session.hasTimer[uid], "a member has neither a handle nor a timer")
		// The stored record has no more than this. The operation log has the role and the removal.
		if stored := &session.replicated.members[uid]; stored.phase == editsession.Open {
			stored.phase, stored.handleCount = editsession.Recovered, 0
		}
	}
	session.replicated.clearAdvice()
	session.replicated.role, session.replicated.content = session.state.role, session.state.content
	return last
}

// acquire reports whether office has a valid lease on name, after asking for it if necessary.
func (e *execution) acquire(office, name int) bool {
	holder := int(e.holders[name])
	if holder == office || e.links[office] != linkUp {
		return holder == office && e.links[office] != linkExpired
	}
	if holder != nobody {
		recalled := &e.sessions[holder][name]
		if e.links[holder] == linkExpired {
			recalled.isFenceRevoked = recalled.state.lease == editsession.Leased
		} else if e.links[holder] == linkCut || recalled.exists &&
			e.apply(recalled, editsession.Event{Kind: editsession.Recall, Hints: editsession.Hints{IsSaving: e.chooseBool()}}) == editsession.Refuse {
			return false
		}
	}
	e.holders[name] = int8(office)
	if own := &e.sessions[office][name]; own.exists {
		e.apply(own, editsession.Event{Kind: editsession.Grant, Facts: editsession.Facts{IsLatest: !own.isBaseOutdated}})
	}
	return true
}

// join reports whether the request of a client succeeds.
func (e *execution) join(office, name int, uid uint32, kind editsession.EventKind) bool {
	session, answer := &e.sessions[office][name], editsession.RequireLease
	request := editsession.Event{Kind: kind, UID: uid, Facts: editsession.Facts{IsConnected: e.links[office] == linkUp, IsLatest: !session.isBaseOutdated}}
	wasMember := session.state.members[uid].isMember
	if session.exists {
		request.IsSaving = e.chooseBool()
		request.FollowsSaveStep = kind == editsession.RequestOpen && e.chooseBool()
		answer = e.apply(session, request)
	}
	role := session.state.role
	if !session.exists {
		role = editsession.Role(e.choose(3)) // the patterns answer arbitrarily
	}
	hasLease := answer == editsession.RequireLease && role == editsession.Document && e.acquire(office, name)
	if hasLease && session.exists {
		answer = e.apply(session, request) // the grant may have made it a branch
	}
	// While cut off, a member continues, and any other request is taken for a new name.
	if answer == editsession.Refuse || answer == editsession.RequireLease && role == editsession.Document && !hasLease && (request.IsConnected || session.exists && !wasMember) {
		return false
	}
	if !session.exists {
		if session.exists, session.state.role = true, role; hasLease {
			session.state.lease = editsession.Leased
		}
	}
	e.check(session.state.lease != editsession.Branched || wasMember, "a user joined the branch of another")
	if kind == editsession.RequestOpen && request.IsConnected && role == editsession.Document && session.isBaseOutdated {
		e.check(request.FollowsSaveStep || session.state.content != editsession.Intact, "a connected write-open missed a commit outside a save")
	}
	e.apply(session, editsession.Event{Kind: editsession.Join, UID: uid})
	return true
}

// change applies a Save or a Remove. Only one that stays Leased relies on its fence; the hub checks the base of the others.
func (e *execution) change(office, name int, uid uint32, kind editsession.EventKind) {
	session := &e.sessions[office][name]
	isValid := int(e.holders[name]) == office && e.links[office] != linkExpired && !session.isFenceRevoked
	e.apply(session, editsession.Event{Kind: kind, UID: uid, Facts: editsession.Facts{IsLeaseValid: isValid}})
	if session.state.lease == editsession.Leased {
		e.check(isValid && !session.isBaseOutdated, "a save without a valid lease or from an outdated base is no branch")
		other := &e.sessions[1-office][name]
		other.isBaseOutdated = other.exists
	}
}

// runClientCall makes one system call.
func (e *execution) runClientCall(office int, uid uint32, usedNameCount int) string {
	name := e.choose(usedNameCount)
	session := &e.sessions[office][name]
	call := []string{"open or close", "fsync", "unlink", "rename"}[e.choose(4)]
	switch {
	case call == "open or close" && session.hasHandle[uid]:
		session.hasHandle[uid] = false
		e.apply(session, editsession.Event{Kind: editsession.Close, UID: uid, Hints: editsession.Hints{IsSaving: e.chooseBool()}})
	case call == "open or close" && e.join(office, name, uid, editsession.RequestOpen):
		session.hasHandle[uid] = true
		e.apply(session, editsession.Event{Kind: editsession.OpenToEdit + editsession.EventKind(e.choose(2)), UID: uid})
	case call == "fsync" && session.hasHandle[uid]:
		e.change(office, name, uid, editsession.Save)
	case call == "unlink" && e.join(office, name, uid, editsession.RequestChange):
		e.change(office, name, uid, editsession.Remove)
	case call == "rename" && e.join(office, name, uid, editsession.RequestChange):
		if source := e.choose(usedNameCount); source != name { // otherwise the source is outside the model
			if !e.join(office, source, uid, editsession.RequestChange) {
				break
			}
			e.change(office, source, uid, editsession.Remove)
		}
		e.change(office, name, uid, editsession.Save)
		e.apply(session, editsession.Event{Kind: editsession.Replace, UID: uid})
	}
	return call
}

// fireTimer expires one timer with any hints, or takes some call for the end of that member's edit.
func (e *execution) fireTimer(office int, uid uint32, usedNameCount int) string {
	session := &e.sessions[office][e.choose(usedNameCount)]
	if !session.hasTimer[uid] {
		return ""
	} else if e.chooseBool() {
		e.apply(session, editsession.Event{Kind: editsession.Finish, UID: uid})
		return "finish"
	}
	session.hasTimer[uid] = false
	hints := editsession.Hints{IsSaving: e.chooseBool(), MayResumeSave: e.chooseBool()}
	e.apply(session, editsession.Event{Kind: editsession.Timeout, UID: uid, Hints: hints})
	e.check(hints != editsession.Hints{} || !session.state.members[uid].isMember, "an idle member keeps the lock")
	return "timeout"
}

func (e *execution) injectFault() string {
	office := e.choose(officeCount)
	if e.chooseBool() {
		e.links[office] = linkState(e.choose(3))
		for name := range nameCount {
			if session := &e.sessions[office][name]; e.links[office] == linkUp && session.isFenceRevoked {
				session.isFenceRevoked = false
				e.apply(session, editsession.Event{Kind: editsession.LoseLease})
			}
		}
		return "link change"
	}
	for name := range nameCount {
		if session := &e.sessions[office][name]; session.exists {
			hadHandle := session.hasHandle
			e.check(session.replicated.lease == session.state.lease, "a failover changed the lease state")
			session.state, session.hasHandle, session.hasTimer = session.replicated, [clientCount]bool{}, [clientCount]bool{}
			isDocument := session.state.role == editsession.Document
			e.apply(session, editsession.Event{Kind: editsession.Failover, Hints: editsession.Hints{IsSaving: e.chooseBool()}})
			for uid, wasOpen := range hadHandle {
				e.check(!wasOpen || !isDocument || session.state.unpack().IsOpenBy(uint32(uid)), "a failover dropped a lock")
			}
		}
	}
	return "failover"
}

// model is the size of one exploration.
type model struct {
	clientOffices [clientCount]int
	nameCount     int
	keepsAdvice   bool
	maxStepCount  int // of calls and faults, 0 for no limit; timers do not count
}

// enumerateChoices calls action once for each sequence of answers that choose can give.
func enumerateChoices(action func(choose func(optionCount int) int)) {
	var remaining []int // the answer to each question, which counts down
	for isDone := false; !isDone; {
		index := 0
		action(func(optionCount int) int {
			if index++; index > len(remaining) {
				remaining = append(remaining, optionCount-1)
			}
			return remaining[index-1]
		})
		for len(remaining) > 0 && remaining[len(remaining)-1] == 0 {
			remaining = remaining[:len(remaining)-1]
		}
		if isDone = len(remaining) == 0; !isDone {
			remaining[len(remaining)-1]--
		}
	}
}

// explore visits every reachable world, and returns their number or the first violation.
func (m model) explore(step stepFunction) (stateCount int, err error) {
	initial := world{holders: [nameCount]int8{nobody, nobody, nobody}}
	visited, frontier := map[world]struct{}{initial: {}}, []world{initial}
	var next []world
	expand := func(from world, action func(e *execution, office int, uid uint32) string) {
		enumerateChoices(func(choose func(int) int) {
			e, client := execution{world: from, step: step, choose: choose}, choose(clientCount)
			if description := action(&e, m.clientOffices[client], uint32(client)); e.violation != "" && err == nil {
				err = fmt.Errorf("%s: %s from %+v to %+v", e.violation, description, from, e.world)
			}
			if !m.keepsAdvice {
				e.normalize(m.nameCount)
			}
			if _, isVisited := visited[e.world]; !isVisited {
				visited[e.world], next = struct{}{}, append(next, e.world)
			}
		})
	}
	for stepCount := 1; len(frontier) > 0 && err == nil && (m.maxStepCount == 0 || stepCount <= m.maxStepCount); stepCount++ {
		for _, from := range frontier {
			expand(from, func(e *execution, office int, uid uint32) string {
				if uid == 0 && e.chooseBool() {
					return e.injectFault()
				}
				return e.runClientCall(office, uid, m.nameCount)
			})
		}
		for index := 0; index < len(next); index++ {
			expand(next[index], func(e *execution, office int, uid uint32) string { return e.fireTimer(office, uid, m.nameCount) })
		}
		frontier, next = next, nil
	}
	return len(visited), err
}
