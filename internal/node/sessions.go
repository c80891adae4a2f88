package node

import (
	"errors"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
	"leasefs/internal/admin/firm"
)

// endSession implements admin.EndSession. Without request.Office it prefers this office's edit session.
func (e *edge) endSession(client *filer.Client, request admin.EndSessionRequest) (admin.Lock, error) {
	noSessionErr := fmt.Errorf("%q: office %q has no lock on it", "/"+request.Path, request.Office)
	if request.Office == "" || request.Office == e.config.Office {
		lock, err := client.EndSession(request.Path, time.Time{})
		if noSessionErr = err; !errors.Is(err, filer.ErrNoSession) || request.Office != "" {
			return lock, err
		}
	}
	lock, err := client.FindForeignLock(request)
	if lock == nil {
		return admin.Lock{}, errors.Join(noSessionErr, err)
	}
	if !lock.IsUnreachable {
		ended, err := e.firm.RequestSessionEnd(*lock, e.config.Office)
		if !errors.Is(err, firm.ErrNoAnswer) {
			return ended, err
		}
		if lock, _ = client.FindForeignLock(request); lock == nil || !lock.IsUnreachable {
			return ended, fmt.Errorf("%w; see 'leasefs locks', and repeat the command", err)
		}
	}
	return admin.Lock{}, describeUnreachableHolder(*lock)
}

func describeUnreachableHolder(lock admin.Lock) error {
	prefix := fmt.Sprintf("%q: office %q is unreachable", "/"+lock.Path, lock.Holder.Office)
	if remaining := time.Until(lock.AvailableTime); remaining > 0 {
		return fmt.Errorf("%s. The file becomes free at %s (in %s), and nothing can shorten that, because its user may still be saving under the lease",
			prefix, admin.FormatTime(lock.AvailableTime), remaining.Round(time.Second))
	}
	return fmt.Errorf("%s. Its lease has expired, so the file is already free", prefix)
}

// answerSessionEnds ends the edit sessions that other offices have asked this one to end.
func (e *edge) answerSessionEnds() {
	if len(e.firm.Settings().SessionEnds) == 0 {
		return
	}
	client, err := e.openClient(e.ctx, admin.Caller{})
	if err != nil {
		return // the partner serves the office
	}
	defer client.Close()
	e.firm.AnswerSessionEnds(e.config.Office, func(request *api.SessionEnd) (admin.Lock, error) {
		lock, err := client.EndSession(request.Path, time.Unix(0, request.OpenTime))
		e.logger.Info("administrative action", "method", admin.EndSession.Name(), "from_office", request.RequesterOffice, "path", request.Path, "error", err)
		return lock, err
	})
}
