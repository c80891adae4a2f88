// Package central reads and writes the central store directly, for administrative programs on a hub machine.
//
// It speaks the control protocol as an office of its own, so every change is leased and fenced like any other.
//
// Invariant: a lease is held only from just before a commit until just after it, never during an upload.
package central

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/state"
)

// Office is the office name under which administrative programs act.
const Office = state.ImportOffice

const (
	callTimeout   = 40 * time.Second
	retryTimeout  = time.Minute
	retryInterval = 200 * time.Millisecond
	// controlVersion is the oldest that has every field which a Store sends, except for a large set. A newer one in the log would prevent a rollback of the hub.
	controlVersion = 1
	pageEntries    = 4096
	// activityReportTerm outlasts the responses of the shards in which no office is active.
	activityReportTerm = 10 * time.Second
)

// Packs stores and loads verified chunks.
type Packs interface {
	PutPack(ctx context.Context, packID string, chunks []*api.EncodedChunk) error
	ReadChunks(ctx context.Context, refs []*api.ChunkRef) ([]*api.EncodedChunk, error)
}

// Store is safe for concurrent use.
type Store struct {
	hub   control.Caller
	packs Packs
	// officeActivityTime is when a shard last reported an active office.
	officeActivityTime atomic.Pointer[time.Time]

	mutex    sync.Mutex
	sessions []*api.OpenSessionResponse // the last one of each shard; nil until OpenForWriting
}

// New returns a Store that can read.
func New(hub control.Caller, packs Packs) *Store { return &Store{hub: hub, packs: packs} }

// call repeats an idempotent request across hub failures.
func (s *Store) call(ctx context.Context, request *api.HubRequest) (*api.HubResponse, error) {
	return s.callWithVersion(ctx, request, controlVersion)
}

func (s *Store) callWithVersion(ctx context.Context, request *api.HubRequest, version uint32) (*api.HubResponse, error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		response, err := control.Call(s.hub, &api.HubRequest{FormatVersion: version, Epoch: 1, LeaseSessionId: Office, Body: request.GetBody()}, callTimeout)
		if response.GetHasActiveOffice() {
			now := time.Now()
			s.officeActivityTime.Store(&now)
		}
		if err == nil || control.GetCode(err) != api.HubError_UNAVAILABLE || time.Now().After(deadline) || ctx.Err() != nil {
			return response, err
		}
	}
}

// HasActiveOffice reports whether a recent response said that users in an office are opening or saving files.
func (s *Store) HasActiveOffice() bool {
	activityTime := s.officeActivityTime.Load()
	return activityTime != nil && time.Since(*activityTime) < activityReportTerm
}

// ListShares returns the firm's shares.
func (s *Store) ListShares(ctx context.Context) ([]*api.Share, error) {
	request := &api.InspectRequest{Body: &api.InspectRequest_SettingsUnlessRevision{}}
	response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}})
	return response.GetInspect().GetSettings().GetShares(), err
}

// Lookup returns the head of a name.
func (s *Store) Lookup(ctx context.Context, key namespace.Key) (*api.Entry, error) {
	response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key.Encode()}}})
	return response.GetLookup().GetEntry(), err
}

// lookupSpelling is Lookup that also finds a name under its key of format 5.
func (s *Store) lookupSpelling(ctx context.Context, directoryID, spelling string) (*api.Entry, error) {
	key, formerKey := namespace.NewKey(directoryID, spelling), namespace.Key{DirectoryID: directoryID, Name: namespace.FoldFormat5Name(spelling)}
	entry, err := s.Lookup(ctx, key)
	if err != nil || entry.GetInode() != nil || formerKey == key {
		return entry, err
	}
	if former, err := s.Lookup(ctx, formerKey); err != nil || namespace.FoldName(former.GetInode().GetName()) == key.Name {
		return former, err
	}
	return entry, nil
}

// HasFormat5Keys reports whether no filer of format 6 or later had used the shard of directoryID when the Store opened its lease session.
func (s *Store) HasFormat5Keys(directoryID string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.sessions[namespace.SelectShard(directoryID, uint32(len(s.sessions)))].GetAcceptsStagedSaves()
}

// ListAncestors returns the directories from the root down to the one at sharePath.
func (s *Store) ListAncestors(ctx context.Context, sharePath string) ([]*api.Inode, error) {
	root, err := s.Lookup(ctx, namespace.RootKey)
	if err != nil {
		return nil, fmt.Errorf("look up %q: %w", sharePath, err)
	}
	directories := []*api.Inode{cmp.Or(root.GetInode(), namespace.NewRootInode())}
	for name := range strings.FieldsFuncSeq(sharePath, func(character rune) bool { return character == '/' }) {
		entry, err := s.lookupSpelling(ctx, directories[len(directories)-1].GetFileId(), name)
		if err != nil {
			return nil, fmt.Errorf("look up %q: %w", sharePath, err)
		}
		if !namespace.IsDirectory(entry.GetInode()) {
			return nil, fmt.Errorf("%q in the share's path %q is not a directory", name, sharePath)
		}
		directories = append(directories, entry.GetInode())
	}
	return directories, nil
}

// List returns the existing entries of a directory in name order, hidden conflict copies included.
func (s *Store) List(ctx context.Context, directoryID string) ([]*api.Entry, error) {
	var entries []*api.Entry
	for start := (&api.Key{DirectoryId: directoryID}); ; {
		request := &api.ListRequest{Directories: []*api.Key{start}, EntryLimit: pageEntries}
		response, err := s.call(ctx, &api.HubRequest{Body: &api.HubRequest_List{List: request}})
		if err != nil {
			return nil, err
		}
		page := response.GetList().GetPages()[0]
		for _, entry := range page.GetEntries() {
			if start = entry.GetKey(); entry.GetInode() != nil {
				entries = append(entries, entry)
			}
		}
		if page.GetLast() {
			return entries, nil
		}
	}
}
