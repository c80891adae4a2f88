package shard

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/core/lease"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/hub/state"
)

// sessionService opens, renews and expires lease sessions through the log.
type sessionService struct {
	*term
	sessions    *sessionTable
	feed        *feed
	withheld    *withheldFeed
	readers     *readerTable
	proposer    *proposer
	regrantWait time.Duration

	confirmationTimeout lease.AdaptiveTimeout // follows the time that the quorum takes to confirm a heartbeat
	officeList          *api.OfficeList
}

func (s *sessionService) observeResultLocked(result *state.Result) {
	s.officeList = cmp.Or(result.OfficeList, s.officeList)
}

func (s *sessionService) openSession(c *call, request *api.OpenSessionRequest) (*api.OpenSessionResponse, *api.HubError) {
	if err := s.awaitUnknownOffices(c, func(view state.View) []string {
		if request.PreviousGeneration == 0 || request.PreviousGeneration >= view.Offices().GetRestorePosition() {
			return nil
		}
		return []string{c.holder.Office} // it had a lease session with the lost hub
	}); err != nil {
		return nil, err
	}
	mustResynchronize := false
	if err := c.readState(func(view state.View) { mustResynchronize = view.Offices().MustResynchronize(c.holder.Office) }); err != nil {
		return nil, err
	} else if mustResynchronize && c.requester.ControlVersion < api.ControlVersion {
		return nil, state.NewError(api.HubError_UNAVAILABLE, "the hub has been restored, and serves office %q once its filers have the hub's version", c.holder.Office)
	}
	if err := s.registerOffice(c); err != nil {
		return nil, err
	}
	mayHaveExpired := request.MayHaveExpired || request.LastRenewalTime != 0 && c.readClock().WallTime-request.LastRenewalTime >= int64(c.LeaseTerm)
	result, err := s.proposer.executeCommand(c, &api.ShardCommand{
		Body: &api.ShardCommand_OpenSession{OpenSession: &api.OpenSessionCommand{
			RegrantWait: int64(s.regrantWait), MayHaveExpired: mayHaveExpired,
			LastRegrantWait: int64(lease.ComputeRegrantWait(min(max(time.Duration(request.LastLeaseTerm), 0), lease.MaxTerm))),
		}},
	})
	if err != nil {
		return nil, err
	}
	response := &api.OpenSessionResponse{
		Generation: result.Sessions[0].Generation, LeaseTerm: int64(c.LeaseTerm), AwaitedOffice: s.sessions.getAwaitedOffice(),
		WasExpired: result.WasExpired, HasUnconfirmedFences: result.Sessions[0].HasUnconfirmedFences, Clock: c.readClock(),
	}
	err = c.readState(func(view state.View) {
		response.Revocations = view.Leases().ListRevocations(c.holder, request.RevocationCursor)
		response.RevocationCursor = view.GetSession(c.holder).RevocationCount
		response.FeedPosition, response.RestorePosition = view.GetFeedPosition(), view.Offices().GetRestorePosition()
		response.EpochStart, response.AcceptsStagedSaves = view.Offices().GetEpochStart(), view.Saves().HasVersion6Log()
		if response.MustResynchronize = view.Offices().MustResynchronize(c.holder.Office); request.ListLeases || response.MustResynchronize {
			response.Leases = view.Leases().ListGrants(c.holder)
		}
		if digestCount := len(request.LeaseDigests); !response.MustResynchronize && digestCount > 0 && digestCount <= lease.MaxDigestCount {
			omitKnownLeases(response, request.LeaseDigests)
		}
		response.MayReclaim = view.Offices().MayReclaim(c.holder, request.PreviousGeneration)
	})
	if err != nil {
		return nil, err
	}
	return response, s.omitWithheldCommits(c, response)
}

// omitWithheldCommits lowers the feed position of response to that of the feed, because the office uses no lease before it.
// A lease that follows a withheld commit has its own position.
func (s *sessionService) omitWithheldCommits(c *call, response *api.OpenSessionResponse) *api.HubError {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := s.withheld.awaitAppliedLocked(c, response.FeedPosition); err != nil {
		return err
	}
	response.Leases = s.withheld.orderGrantsLocked(c.holder, response.Leases)
	response.FeedPosition = min(response.FeedPosition, s.feed.getPositionLocked())
	return nil
}

// omitKnownLeases removes from response the leases of each of known that is right.
func omitKnownLeases(response *api.OpenSessionResponse, known lease.Digests) {
	actual := make(lease.Digests, len(known))
	for _, grant := range response.Leases {
		actual.AddLease(namespace.DecodeKey(grant.Key), grant.Fence)
	}
	for index := range known {
		response.IsDigestEqual = append(response.IsDigestEqual, known[index] == actual[index])
	}
	response.Leases = slices.DeleteFunc(response.Leases, func(grant *api.Grant) bool {
		return response.IsDigestEqual[lease.SelectDigest(grant.Key.DirectoryId, len(known))]
	})
}

// registerOffice archives the name of a new office before it gets a lease, so that a restore waits for it.
func (s *sessionService) registerOffice(c *call) *api.HubError {
	isArchived := c.Archive == nil || c.holder.Office == state.ImportOffice
	err := c.readState(func(view state.View) { isArchived = isArchived || view.Offices().IsOfficeArchived(c.holder.Office) })
	if err != nil || isArchived {
		return err
	}
	register := func(isArchived bool) *api.HubError {
		_, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_RegisterOffice{RegisterOffice: &api.OfficeRegistration{IsArchived: isArchived}}})
		return err
	}
	if err := register(false); err != nil {
		return err
	}
	if err := c.awaitArchive(); err != nil {
		return err
	}
	return register(true)
}

// awaitUnknownOffices extends the wait of a restored backup to those offices that it lacks among the result of listOffices.
func (s *sessionService) awaitUnknownOffices(c *call, listOffices func(state.View) []string) *api.HubError {
	registration := &api.OfficeRegistration{}
	err := c.readState(func(view state.View) {
		registration.UnknownOffices = view.Offices().SelectUnknownOffices(listOffices(view))
	})
	if err == nil && len(registration.UnknownOffices) > 0 {
		_, err = s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_RegisterOffice{RegisterOffice: registration}})
	}
	return err
}

func (s *sessionService) confirmArchive(c *call, request *api.ConfirmArchiveRequest) (*api.ConfirmArchiveResponse, *api.HubError) {
	response := &api.ConfirmArchiveResponse{}
	if generation := request.ResynchronizedGeneration; generation != 0 {
		if err := s.awaitUnknownOffices(c, func(view state.View) []string {
			if !view.Offices().IsAwaited(c.holder.Office) { // a late office may name one that has been closed since
				return nil
			}
			return view.Offices().OmitClosedOffices(request.Offices, request.ClosureCount)
		}); err != nil {
			return nil, err
		}
		_, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_ResynchronizedGeneration{ResynchronizedGeneration: generation}})
		return response, err
	}
	if c.Archive == nil {
		return response, nil
	}
	if err := c.confirmLeadership(); err != nil {
		return nil, err
	}
	return response, c.convertArchiveError(c.Archive.AwaitListed(c.getRemainingTime())) // an administrative program may read the archive next
}

// commitCheckpoints blocks. Unless the object store fails, a session expires only once the archive has it as about to expire,
// so that a restore knows whose leases may have been revoked. After a failure the checkpoints are due again.
func (s *sessionService) commitCheckpoints(checkpoints []*api.SessionCheckpoint) {
	commit := func(checkpoints []*api.SessionCheckpoint) *api.HubError {
		_, err := s.proposer.executeCommand(s.newCall(nil, backgroundTimeout), &api.ShardCommand{
			Body: &api.ShardCommand_Checkpoint{Checkpoint: &api.CheckpointCommand{Sessions: checkpoints}},
		})
		return err
	}
	var announced, expiries []*api.SessionCheckpoint
	for _, checkpoint := range checkpoints {
		if s.Archive != nil && checkpoint.RemainingWait == 0 {
			expiries = append(expiries, checkpoint)
			checkpoint = &api.SessionCheckpoint{Holder: checkpoint.Holder, Serial: checkpoint.Serial, RemainingWait: state.ExpiringWait}
		}
		announced = append(announced, checkpoint)
	}
	if commit(announced) == nil && expiries != nil && !errors.Is(s.Archive.AwaitUnlessFailing(expiryArchiveTimeout), multiraft.ErrNotLeader) {
		_ = commit(expiries)
	}
}
