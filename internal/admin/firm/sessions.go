package firm

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
)

// Offices never talk to each other, so the settings carry a request to end another office's edit session, and its answer.

const (
	// sessionEndTimeout covers several refreshes of the other office.
	sessionEndTimeout      = 20 * time.Second
	sessionEndPollInterval = 250 * time.Millisecond
	// sessionEndLifetime ends a request that its filer has not withdrawn. It allows for the difference between two filers' clocks.
	sessionEndLifetime = 5 * time.Minute
	maxSessionEndCount = 16
)

// ErrNoAnswer reports that another office has not answered a request, which has been withdrawn if the hub was reachable.
var ErrNoAnswer = errors.New("has not answered")

func isExpired(request *api.SessionEnd) bool {
	return time.Since(time.Unix(0, request.Time)).Abs() > sessionEndLifetime
}

func findSessionEnd(settings *api.FirmSettings, id string) (index int) {
	return slices.IndexFunc(settings.SessionEnds, func(request *api.SessionEnd) bool { return request.Id == id })
}

// RequestSessionEnd waits until the office of lock has ended its edit session, and returns that session.
func (s *Service) RequestSessionEnd(lock admin.Lock, requesterOffice string) (admin.Lock, error) {
	request := &api.SessionEnd{Id: rand.Text(), Office: lock.Holder.Office, Path: lock.Path, RequesterOffice: requesterOffice, Time: time.Now().UnixNano()}
	if request.OpenTime = request.Time; lock.OpenTime.After(time.Now()) { // the holder's clock is ahead
		request.OpenTime = lock.OpenTime.UnixNano()
	}
	if err := s.storeSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		if findSessionEnd(settings, request.Id) >= 0 {
			return false, nil
		} else if settings.SessionEnds = append(slices.DeleteFunc(settings.SessionEnds, isExpired), request); len(settings.SessionEnds) > maxSessionEndCount {
			return false, fmt.Errorf("%d other edit sessions are being ended; repeat the command", maxSessionEndCount)
		}
		return true, nil
	}); err != nil {
		return lock, err
	}
	noteAnswer := func(settings *api.FirmSettings) (index int) {
		if index = findSessionEnd(settings, request.Id); index >= 0 {
			request = settings.SessionEnds[index]
		}
		return index
	}
	for deadline := time.Now().Add(sessionEndTimeout); !request.IsAnswered && time.Now().Before(deadline); noteAnswer(s.Settings()) {
		time.Sleep(sessionEndPollInterval)
		_ = s.Refresh() // a failure ends in the timeout
	}
	_ = s.storeSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) { // otherwise the request expires
		index := noteAnswer(settings)
		if index >= 0 {
			settings.SessionEnds = slices.Delete(settings.SessionEnds, index, index+1)
		}
		return index >= 0, nil
	})
	if !request.IsAnswered {
		return lock, fmt.Errorf("office %q %w within %s", request.Office, ErrNoAnswer, sessionEndTimeout)
	} else if request.Error != "" {
		return lock, fmt.Errorf("office %q: %s", request.Office, request.Error)
	}
	lock.Holder.Name, lock.Holder.UID, lock.OpenTime, lock.IsInUse = request.Holder.GetName(), request.Holder.GetUid(), time.Unix(0, request.OpenTime), true
	return lock, nil
}

// AnswerSessionEnds calls endSession for each request to office. Only one call may run at a time.
func (s *Service) AnswerSessionEnds(office string, endSession func(*api.SessionEnd) (admin.Lock, error)) {
	answers := map[string]*api.SessionEnd{}
	for _, request := range s.Settings().SessionEnds {
		if request.Office != office || request.IsAnswered || isExpired(request) {
			continue
		}
		answer := s.answers[request.Id] // repeating the request could end the user's next session
		if answer == nil {
			answer = &api.SessionEnd{Id: request.Id, Office: office, Time: request.Time, IsAnswered: true}
			if lock, err := endSession(request); err != nil {
				answer.Error = err.Error()
			} else {
				answer.Holder, answer.OpenTime = &api.User{Name: lock.Holder.Name, Uid: lock.Holder.UID}, lock.OpenTime.UnixNano()
			}
		}
		answers[request.Id] = answer
	}
	if s.answers = answers; len(answers) == 0 {
		return
	}
	_ = s.storeSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) { // the next call stores them again
		for index, request := range settings.SessionEnds {
			if answer := answers[request.Id]; answer != nil && !request.IsAnswered {
				settings.SessionEnds[index], hasChanged = answer, true
			}
		}
		return hasChanged, nil
	})
}
