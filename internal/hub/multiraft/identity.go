package multiraft

// A node cannot tell from its own disk that the disk is old, so its peers act as witnesses. A counter on
// disk rises with every fsync and is stamped on every request; peers store the highest stamp. After each
// start the node stays out of Raft until it has compared its counter with theirs. A higher one proves that
// writes were lost: the node erases its replicas and takes a new member ID, which leaders add as a learner.

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/net/wire"
	"leasefs/internal/storage/kv"
)

const (
	formatVersion = 1
	// maxWitnessLag is how far a peer's stamp may trail the counter for that peer to vouch for the disk.
	// The counter advances by the nanoseconds spent in contact with any peer.
	maxWitnessLag = uint64(3 * time.Second)
)

type phase int

const (
	phaseVerifying phase = iota // the disk may be old
	phaseWriting                // a change of the record is not durable yet
	phaseJoining                // the disk is current, and belongs to no cluster
	phaseActive
)

type identity struct {
	phase        phase
	record       *api.RaftIdentity
	fingerprint  string
	runID        uint64
	startCounter uint64
	counter      uint64                    // durable
	witnessed    map[uint64]*api.RaftStamp // by member ID
	unsaved      map[uint64]*api.RaftStamp // the part of witnessed that is not on disk
	hasWarned    bool
}

// A member ID is the hash of the node's name followed by 32 random bits, so it also routes messages.
func hashNode(node string) uint32 {
	hash := fnv.New32a()
	hash.Write([]byte(node))
	return hash.Sum32()>>1 | 1<<30 // Raft reserves the lowest and the highest IDs
}

func extractNodeHash(memberID uint64) uint32 { return uint32(memberID >> 32) }

func (h *Host) loadIdentity() error {
	store := h.config.Store
	h.identity = identity{
		record:    &api.RaftIdentity{FormatVersion: formatVersion, Node: h.config.Node},
		runID:     h.scheduler.Uint64(),
		witnessed: map[uint64]*api.RaftStamp{},
		unsaved:   map[uint64]*api.RaftStamp{},
	}
	id := &h.identity
	if fingerprinter, ok := store.(Fingerprinter); ok {
		id.fingerprint = fingerprinter.Fingerprint()
	}
	readMessage(store, identityKey, id.record)
	switch genesis := id.record.GetGenesis(); {
	case id.record.GetFormatVersion() != formatVersion:
		return fmt.Errorf("the Raft state has format version %d, expected %d", id.record.GetFormatVersion(), formatVersion)
	case id.record.GetNode() != h.config.Node:
		return fmt.Errorf("the data directory belongs to hub node %q, not %q", id.record.GetNode(), h.config.Node)
	case genesis != nil && int(genesis.GetGroupCount()) != len(h.groups):
		return fmt.Errorf("the cluster was created with %d Raft groups, not %d: the shard count cannot change", genesis.GetGroupCount(), len(h.groups))
	}
	id.startCounter = readUint64(store, counterKey)
	id.counter = id.startCounter
	store.Scan(witnessPrefix, kv.ComputePrefixEnd(witnessPrefix), func(key string, value []byte) bool {
		stamp := &api.RaftStamp{}
		wire.MustUnmarshal(key, value, stamp)
		id.witnessed[stamp.GetMemberId()] = stamp
		return true
	})
	return nil
}

// getMemberID returns 0 while the node cannot act as a member.
func (id *identity) getMemberID() uint64 {
	if id.phase == phaseJoining || id.phase == phaseActive {
		return id.record.GetMemberId()
	}
	return 0
}

func (id *identity) getClusterID() uint64 { return id.record.GetGenesis().GetClusterId() }

func (id *identity) newStamp() *api.RaftStamp {
	return &api.RaftStamp{MemberId: id.record.GetMemberId(), RunId: id.runID, StartCounter: id.startCounter, Counter: id.counter}
}

// provesLoss reports whether witnessed comes from an earlier run that got further than stamp's run began.
func provesLoss(witnessed, stamp *api.RaftStamp) bool {
	return witnessed.GetRunId() != stamp.GetRunId() && witnessed.GetCounter() > stamp.GetStartCounter()
}

// witness stores a verified peer's stamp. It returns false if the request comes from a run that has ended
// or that started on an old disk.
func (id *identity) witness(stamp *api.RaftStamp) bool {
	previous := id.witnessed[stamp.GetMemberId()]
	if provesLoss(previous, stamp) {
		return false
	}
	if stamp.GetCounter() > previous.GetCounter() {
		id.witnessed[stamp.GetMemberId()], id.unsaved[stamp.GetMemberId()] = stamp, stamp
	}
	return true
}

// prepareSyncLocked returns the counter of the next fsync and the writes that precede it.
func (h *Host) prepareSyncLocked(elapsed time.Duration) (counter uint64, writes []kv.Write) {
	id := &h.identity
	counter = id.counter
	if id.phase != phaseVerifying {
		counter++
		if slices.ContainsFunc(h.peers, h.isLiveLocked) {
			counter += uint64(min(elapsed, idleSyncInterval))
		}
	}
	writes = append(writes, kv.Write{Key: counterKey, Value: binary.BigEndian.AppendUint64(nil, counter)})
	for _, memberID := range slices.Sorted(maps.Keys(id.unsaved)) {
		writes = append(writes, newWrite(appendUint64(witnessPrefix, memberID), id.unsaved[memberID]))
	}
	clear(id.unsaved)
	return counter, writes
}

// checkWitnessResponseLocked acts on a peer's response to a request that carried stamp.
func (h *Host) checkWitnessResponseLocked(p *peer, stamp *api.RaftStamp, response *api.RaftResponse) {
	id := &h.identity
	if id.phase == phaseWriting || stamp.GetMemberId() != id.record.GetMemberId() {
		return
	}
	if witnessed := response.GetWitnessed(); provesLoss(witnessed, stamp) {
		h.logger.Warn("the disk is older than this node's earlier state; rejoining as a new member",
			"witness", p.node, "witnessed_counter", witnessed.GetCounter(), "disk_counter", id.startCounter)
		h.replaceMemberLocked()
	} else if id.phase == phaseJoining && response.GetGenesis() != nil {
		h.joinClusterLocked(response.GetGenesis())
	}
}

// advanceIdentityLocked leaves phaseVerifying or phaseJoining once the peers' responses allow it.
func (h *Host) advanceIdentityLocked() {
	id := &h.identity
	switch {
	case id.phase == phaseVerifying && h.isDiskVerifiedLocked():
		h.saveIdentityLocked(nil)
	case id.phase == phaseJoining && h.config.Node == h.nodes[0]:
		// Only the first node creates a cluster, and only if every node reports having none. A node that
		// merely lost its disk always finds a peer that has one, or waits for it. A leaving node may be
		// gone for good, so it counts only if it answers.
		if slices.ContainsFunc(h.peers, func(p *peer) bool { return !p.wasCalled || p.response.GetClusterId() != 0 && h.isLiveLocked(p) }) {
			return
		}
		genesis := &api.RaftGenesis{GroupCount: uint32(len(h.groups)), Nodes: h.nodes, MemberIds: []uint64{id.record.GetMemberId()}}
		for _, node := range h.nodes[1:] {
			p := h.findPeerByHash(hashNode(node))
			if !h.isLiveLocked(p) || p.response.GetMemberId() == 0 || p.response.GetClusterId() != 0 || !h.hasSameNodes(p.response) {
				return
			}
			genesis.MemberIds = append(genesis.MemberIds, p.response.GetMemberId())
		}
		genesis.ClusterId = h.scheduler.Uint64() | 1
		h.joinClusterLocked(genesis)
	}
}

// isDiskVerifiedLocked reports whether no peer can still be expected to prove a loss. That needs every
// peer's answer, or one from a peer that was in contact until the counter reached its present value.
func (h *Host) isDiskVerifiedLocked() bool {
	id := &h.identity
	var silentNodes []string
	hasCurrentWitness := false
	for _, p := range h.peers {
		if !p.wasCalled {
			return false
		}
		if p.response == nil {
			silentNodes = append(silentNodes, p.node)
		} else if witnessed := p.response.GetWitnessed(); witnessed != nil && witnessed.GetCounter()+maxWitnessLag >= id.startCounter {
			hasCurrentWitness = true
		}
	}
	isCopy := id.fingerprint != id.record.GetDiskFingerprint()
	if len(silentNodes) == 0 || hasCurrentWitness && !isCopy || h.config.TrustDisk {
		return true
	}
	if !id.hasWarned {
		id.hasWarned = true
		h.logger.Info("waiting for other hub nodes to confirm that this disk is current", "nodes", silentNodes, "is_copy", isCopy)
	}
	return false
}

// replaceMemberLocked erases all replicas and takes a new member ID.
func (h *Host) replaceMemberLocked() {
	h.stopReplicasLocked()
	h.identity.record.MemberId = uint64(hashNode(h.config.Node))<<32 | h.scheduler.Uint64()>>32
	h.saveIdentityLocked([]kv.Write{deletePrefix(groupsPrefix)})
}

func (h *Host) joinClusterLocked(genesis *api.RaftGenesis) {
	if int(genesis.GetGroupCount()) != len(h.groups) || len(genesis.GetNodes()) != len(genesis.GetMemberIds()) {
		if !h.identity.hasWarned {
			h.logger.Error("the cluster has a different shard count", "cluster_groups", genesis.GetGroupCount(), "configured_groups", len(h.groups))
		}
		h.identity.hasWarned = true
		return
	}
	h.identity.record.Genesis = genesis
	var writes []kv.Write
	for _, g := range h.groups {
		voters := selectReplicas(genesis.GetMemberIds(), nil, g.id) // leaders then spread them over the regions
		if slices.Contains(voters, h.identity.record.GetMemberId()) {
			writes = append(writes, g.keys.initialize(voters)...)
		}
	}
	h.saveIdentityLocked(writes)
}

// saveIdentityLocked stores the record together with writes, then starts the replicas if there is a cluster.
func (h *Host) saveIdentityLocked(writes []kv.Write) {
	id := &h.identity
	id.phase = phaseWriting
	id.record.DiskFingerprint = id.fingerprint
	h.enqueueLocked(job{writes: append(writes, newWrite(identityKey, id.record)), mustSync: true, onDurableLocked: func() {
		if id.record.GetGenesis() == nil {
			id.phase = phaseJoining
			h.advanceIdentityLocked()
			h.pingPeersLocked()
			return
		}
		h.enqueueLocked(job{runLocked: h.startReplicasLocked})
	}})
}

func (h *Host) startReplicasLocked() {
	states := make([]storedState, len(h.groups))
	sched.RunUnlocked(&h.mutex, func() {
		for index, g := range h.groups {
			states[index] = g.keys.recoverState(h.config.Store)
		}
	})
	if h.isClosed {
		return
	}
	h.identity.phase = phaseActive
	h.logger.Info("joined the hub cluster", "member_id", fmt.Sprintf("%x", h.identity.record.GetMemberId()))
	for index, g := range h.groups {
		g.startReplicaLocked(states[index])
	}
	h.pingPeersLocked()
}
