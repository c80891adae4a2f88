package registry

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/sched"
	"leasefs/internal/hub/multiraft"
	"leasefs/internal/net/wire"
)

const (
	maxRequestBytes = 16 << 20
	maxEpoch        = 1 << 62
	// leaderCheckInterval delays only an update that meets a change of leader.
	leaderCheckInterval = 100 * time.Millisecond
)

// Server puts the pipelined updates of each office into the log in order. The state machine verifies that order.
type Server struct {
	scheduler sched.Scheduler
	mutex     sync.Mutex
	offices   map[string]*officeQueue
}

// officeQueue describes the last update of an office that this node has submitted.
type officeQueue struct {
	epoch, sequence uint64
	submitted       sched.Cond
}

// NewServer starts no task.
func NewServer(scheduler sched.Scheduler) *Server {
	return &Server{scheduler: scheduler, offices: map[string]*officeQueue{}}
}

// Serve answers a request of office on the group's leader. It returns ErrOutOfOrder and the errors of multiraft unchanged;
// any other error means that the request is invalid.
func (s *Server) Serve(group *multiraft.Group, office string, request *api.RegistryRequest, timeout time.Duration) (*api.RegistryResponse, error) {
	if err := validateRequest(office, request); err != nil {
		return nil, err
	}
	if list := request.GetList(); list != nil {
		if _, err := group.ConfirmLeadership(timeout); err != nil {
			return nil, err
		}
		snapshot := group.NewSnapshot()
		defer snapshot.Close()
		return ListRecords(snapshot, office, list), nil
	}
	deadline, update := s.scheduler.Now()+timeout, request.GetUpdate()
	if update.GetIsPipelined() && !s.waitForPredecessor(group, office, update, deadline) {
		return nil, ErrOutOfOrder
	}
	proposal, err := group.Submit(EncodeCommand(office, request), 0, deadline-s.scheduler.Now())
	if err != nil {
		return nil, err
	}
	s.noteSubmission(office, update)
	result, err := proposal.Wait()
	if response, isResponse := result.(*api.RegistryResponse); isResponse || err != nil {
		return response, err
	}
	return nil, ErrOutOfOrder
}

func (s *Server) getQueueLocked(office string) *officeQueue {
	if s.offices[office] == nil {
		s.offices[office] = &officeQueue{submitted: s.scheduler.NewCond(&s.mutex)}
	}
	return s.offices[office]
}

// noteSubmission takes a nil update for a claim, which it ignores.
func (s *Server) noteSubmission(office string, update *api.RegistryUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if queue := s.getQueueLocked(office); update.GetEpoch() > queue.epoch || update.GetEpoch() == queue.epoch && update.GetSequence() > queue.sequence {
		queue.epoch, queue.sequence = update.GetEpoch(), update.GetSequence()
		queue.submitted.Broadcast()
	}
}

// waitForPredecessor blocks until update can be submitted, and returns false if deadline passes first.
func (s *Server) waitForPredecessor(group *multiraft.Group, office string, update *api.RegistryUpdate, deadline time.Duration) (isReady bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.getQueueLocked(office)
	isSubmitted := func() bool {
		return queue.epoch >= update.GetEpoch() && !lacksPredecessor(update, queue.epoch, queue.sequence)
	}
	for isReady = isSubmitted(); !isReady && s.scheduler.Now() < deadline; {
		sched.RunUnlocked(&s.mutex, func() { // another leader may have submitted it
			snapshot := group.NewSnapshot()
			defer snapshot.Close()
			entry := loadEntry(snapshot, office)
			isReady = !group.Status().IsLeader || entry.GetEpoch() >= update.GetEpoch() && !lacksPredecessor(update, entry.GetEpoch(), entry.GetSequence())
		})
		isReady = isReady || sched.WaitUntil(s.scheduler, queue.submitted, leaderCheckInterval, isSubmitted)
	}
	return isReady
}

// EncodeCommand returns the log entry for a valid claim or update of office.
func EncodeCommand(office string, request *api.RegistryRequest) []byte {
	return wire.MustMarshal(&api.RegistryCommand{FormatVersion: formatVersion, Office: office, Request: request})
}

func validateRequest(office string, request *api.RegistryRequest) error {
	if office == "" || strings.ContainsRune(office, 0) {
		return fmt.Errorf("registry request has the invalid office name %q", office)
	}
	if size := proto.Size(request); size > maxRequestBytes {
		return fmt.Errorf("registry request of %d bytes exceeds the limit of %d", size, maxRequestBytes)
	}
	switch claim, update := request.GetClaim(), request.GetUpdate(); {
	case claim != nil:
		if claim.GetMachine() == "" || claim.GetClaimId() == 0 || claim.GetRank().GetEpoch() > maxEpoch {
			return fmt.Errorf("registry claim has an invalid machine %q, claim ID %d or epoch %d", claim.GetMachine(), claim.GetClaimId(), claim.GetRank().GetEpoch())
		}
	case update != nil:
		if update.GetEpoch() == 0 || update.GetFloor().GetEpoch() != update.GetEpoch() {
			return fmt.Errorf("registry update under epoch %d has a floor of epoch %d", update.GetEpoch(), update.GetFloor().GetEpoch())
		}
		if update.GetIsPaired() && update.GetIsDrained() {
			return errors.New("registry update is both paired and drained")
		}
	case request.GetList() == nil:
		return errors.New("registry request has no body")
	}
	return nil
}
