// Package simcontent models where the bytes of drafts are durable, without chunks or packs.
//
// Each snapshot of a changed file is one segment. A machine can read or upload a segment only while its
// disk has it, so a record whose bytes were not replicated, not fsynced or released early is caught.
package simcontent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/edge/content"
	"leasefs/internal/storage/kv"
)

// ErrMissing reports staged bytes that are not on this machine.
var ErrMissing = fmt.Errorf("%w: staged bytes are missing", content.ErrCorrupt)

// Universe holds the bytes of every segment of one simulation, wherever they are.
type Universe struct {
	segments [][]byte
	isStored map[string]bool // by segment: an upload has succeeded
}

// HasPack reports whether the object store has a pack.
func (u *Universe) HasPack(packID string) bool { return u.isStored[packID] }

func (u *Universe) storePack(packID string) {
	if u.isStored == nil {
		u.isStored = map[string]bool{}
	}
	u.isStored[packID] = true
}

// GetBytes returns committed content.
func (u *Universe) GetBytes(committed *api.Content) []byte {
	if len(committed.GetChunks()) == 0 {
		return nil
	}
	return u.getSegment(committed.GetChunks()[0].GetPackId())
}

func (u *Universe) getSegment(id string) []byte {
	index, err := strconv.Atoi(id)
	if err != nil {
		panic(fmt.Sprintf("simcontent: invalid segment ID %q", id))
	}
	return u.segments[index]
}

// Disk outlives the processes of a machine.
type Disk struct {
	isSynced map[string]bool // has a key for each staged segment
	isCached map[string]bool
}

// NewDisk returns an empty Disk.
func NewDisk() *Disk { return &Disk{isSynced: map[string]bool{}, isCached: map[string]bool{}} }

// CloneAfterCrash returns the disk without a random part of its unsynced segments.
func (d *Disk) CloneAfterCrash(random *rand.Rand) *Disk {
	clone := &Disk{isSynced: maps.Clone(d.isSynced), isCached: maps.Clone(d.isCached)}
	for _, id := range slices.Sorted(maps.Keys(d.isSynced)) {
		if !d.isSynced[id] && random.IntN(4) > 0 {
			delete(clone.isSynced, id)
		}
	}
	return clone
}

// Environment connects a Store to its machine. All functions block.
type Environment struct {
	Scheduler   sched.Scheduler
	WaitForDisk func()
	// TransferWithHub stands for one upload or download.
	TransferWithHub func(isUpload bool) error
	CallPartner     func(serve func(partner *Store) error) error
	// Records, if not nil, is the pair's store. It takes the drafts for which IsSmall, which does not block, returns true.
	Records kv.Store
	IsSmall func() bool
}

// Store implements content.Store and content.Staging for one process.
type Store struct {
	Environment
	// RefusedData, if not nil, are bytes whose write fails as on a full disk.
	RefusedData     []byte
	universe        *Universe
	disk            *Disk
	referenceCounts map[string]int
	isKeptForPeer   map[string]bool
	role            content.Role
	isSwept         bool
}

// NewStore opens disk.
func NewStore(universe *Universe, disk *Disk, environment Environment) *Store {
	return &Store{Environment: environment, universe: universe, disk: disk, referenceCounts: map[string]int{}, isKeptForPeer: map[string]bool{}}
}

// getSegmentID returns "" for a draft without staged bytes.
func getSegmentID(draft *api.Draft) string {
	if len(draft.GetSegments()) == 0 {
		return ""
	}
	return draft.GetSegments()[0].GetId()
}

func (s *Store) checkPresent(id string) error {
	if _, isPresent := s.disk.isSynced[id]; !isPresent && !s.isLogged(id) {
		return fmt.Errorf("%w: segment %s, %q", ErrMissing, id, s.universe.getSegment(id))
	}
	return nil
}

// Retain implements content.Store.
func (s *Store) Retain(draft *api.Draft) {
	if id := getSegmentID(draft); id != "" {
		s.referenceCounts[id]++
	}
}

// Release implements content.Store.
func (s *Store) Release(draft *api.Draft) {
	id := getSegmentID(draft)
	if id == "" {
		return
	}
	if s.referenceCounts[id]--; s.referenceCounts[id] < 0 {
		panic(fmt.Sprintf("simcontent: segment %s was released more often than retained", id))
	}
	if s.deleteIfUnused(id) && s.role == content.RolePrimary {
		s.Scheduler.Go(func() {
			_ = s.CallPartner(func(partner *Store) error { // if this is lost, the partner keeps the bytes for longer
				delete(partner.isKeptForPeer, id)
				partner.deleteIfUnused(id)
				return nil
			})
		})
	}
}

func (s *Store) deleteIfUnused(id string) bool {
	isUnused := s.isSwept && s.referenceCounts[id] == 0 && !s.isKeptForPeer[id]
	if isUnused {
		delete(s.disk.isSynced, id)
		if s.isLogged(id) {
			s.Records.Apply([]kv.Write{{Key: kv.PayloadPrefix + id, Delete: true}})
		}
	}
	return isUnused
}

// Sweep implements content.Staging.
func (s *Store) Sweep() {
	s.isSwept = true
	s.deleteUnused()
}

func (s *Store) deleteUnused() {
	for _, id := range slices.Sorted(maps.Keys(s.disk.isSynced)) {
		s.deleteIfUnused(id)
	}
	if s.Records == nil {
		return
	}
	var loggedIDs []string
	kv.PrefixReader{Source: s.Records, Prefix: kv.PayloadPrefix}.Scan("", "", func(id string, _ []byte) bool {
		loggedIDs = append(loggedIDs, id)
		return true
	})
	for _, id := range loggedIDs {
		s.deleteIfUnused(id)
	}
}

// SetRole implements content.Staging.
func (s *Store) SetRole(role content.Role) {
	s.role = role
	clear(s.isKeptForPeer)
	s.deleteUnused()
}

// Sync implements content.Staging.
func (s *Store) Sync(draft *api.Draft) error {
	id := getSegmentID(draft)
	if id == "" || s.disk.isSynced[id] {
		return nil
	}
	if s.isLogged(id) {
		s.Records.Sync()
		return s.checkPresent(id)
	}
	s.WaitForDisk()
	if err := s.checkPresent(id); err != nil {
		return err
	}
	s.disk.isSynced[id] = true
	return nil
}

// Replicate implements content.Staging.
func (s *Store) Replicate(draft *api.Draft) error {
	id := getSegmentID(draft)
	if id == "" {
		return nil
	}
	if err := s.checkPresent(id); err != nil {
		return err
	}
	return s.CallPartner(func(partner *Store) error {
		partner.isKeptForPeer[id] = true
		if partner.checkPresent(id) != nil {
			partner.disk.isSynced[id] = false
		}
		if partner.Sync(draft) != nil { // not ErrCorrupt, which would describe the sender's copy
			return fmt.Errorf("simcontent: the partner deleted segment %s after a change of role", id)
		}
		return nil
	})
}

// Upload implements content.Store.
func (s *Store) Upload(draft *api.Draft, transfer *content.Transfer) (*api.Content, error) {
	return s.UploadPipelined(draft, transfer, nil)
}

// UploadPipelined implements content.PipelinedUploader.
func (s *Store) UploadPipelined(draft *api.Draft, _ *content.Transfer, onSent content.SentFunc) (*api.Content, error) {
	id := getSegmentID(draft)
	if id == "" {
		if draft.GetBase() == nil {
			return &api.Content{}, nil
		}
		return draft.GetBase(), s.checkStored(draft.GetBase())
	}
	root := &api.Content{Size: draft.GetSize(), Chunks: []*api.ChunkRef{{Hash: fmt.Appendf(nil, "%032s", id), Length: draft.GetSize(), PackId: id}}}
	if onSent != nil && s.checkPresent(id) == nil {
		onSent(root, []string{id})
	}
	if err := s.TransferWithHub(true); err != nil {
		return nil, err
	}
	if err := s.checkPresent(id); err != nil {
		return nil, err
	}
	s.disk.isCached[id] = true
	s.universe.storePack(id)
	return root, nil
}

// checkStored fails for a manifest whose upload has never succeeded.
func (s *Store) checkStored(root *api.Content) error {
	for _, chunk := range root.GetChunks() {
		if !s.universe.HasPack(chunk.GetPackId()) {
			return fmt.Errorf("%w: pack %s", ErrMissing, chunk.GetPackId())
		}
	}
	return nil
}

// Prefetch implements content.Store. Reads fetch on demand instead.
func (*Store) Prefetch(*api.Content, content.Urgency) content.Fetch { return content.FinishedFetch{} }

// GetUsage implements content.Store.
func (*Store) GetUsage() (totalBytes, freeBytes uint64) { return 1 << 40, 1 << 40 }
