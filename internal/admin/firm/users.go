package firm

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/access"
)

// userSearchPeriod is how far back the activity log identifies a user who has no local account.
const userSearchPeriod = 24 * time.Hour

// IsBlocked reports whether uid may change nothing. It does not block.
func (s *Service) IsBlocked(uid uint32) bool {
	return slices.ContainsFunc(s.settings.Load().BlockedUsers, func(user *api.BlockedUser) bool { return user.Uid == uid })
}

// FindUser returns the user whose name or UID is text.
func (s *Service) FindUser(text string) (admin.User, error) {
	if uid, err := strconv.ParseUint(text, 10, 32); err == nil {
		return admin.User{Name: s.config.FindUserName(uint32(uid)), UID: uint32(uid)}, nil
	}
	if uid, isKnown := s.config.FindUID(text); isKnown {
		return admin.User{Name: s.config.FindUserName(uid), UID: uid}, nil
	}
	for _, user := range s.settings.Load().BlockedUsers {
		if strings.EqualFold(user.Name, text) {
			return admin.User{Name: user.Name, UID: user.Uid}, nil
		}
	}
	for after := []byte{}; after != nil && text != ""; {
		response, err := s.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_Activity{Activity: &api.ActivityRequest{
			After: after, StartTime: time.Now().Add(-userSearchPeriod).UnixNano(), User: text, Limit: 1,
		}}})
		if err != nil {
			return admin.User{}, err
		}
		if rows := response.GetActivity().GetRows(); len(rows) > 0 {
			return admin.User{Name: rows[0].User.GetName(), UID: rows[0].User.GetUid()}, nil
		}
		after = response.GetActivity().GetNext()
	}
	return admin.User{}, fmt.Errorf("user %q has no account on this filer and has changed nothing in the last day; check the name, or give the UID", text)
}

// BlockUser implements admin.BlockUser.
func (s *Service) BlockUser(request admin.BlockRequest) (admin.BlockedUser, error) {
	user, err := s.FindUser(request.User)
	if err != nil {
		return admin.BlockedUser{}, err
	}
	if user.UID == access.RootUID {
		return admin.BlockedUser{}, errors.New("root cannot be blocked, because Samba and restores act as root")
	}
	result := admin.BlockedUser{Name: user.Name, UID: user.UID}
	err = s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		index := slices.IndexFunc(settings.BlockedUsers, func(blocked *api.BlockedUser) bool { return blocked.Uid == user.UID })
		switch {
		case request.IsBlocked && index < 0:
			settings.BlockedUsers = append(settings.BlockedUsers, &api.BlockedUser{Uid: user.UID, Name: user.Name, Time: time.Now().UnixNano()})
		case request.IsBlocked:
			result.Time = time.Unix(0, settings.BlockedUsers[index].Time)
		case index >= 0:
			settings.BlockedUsers = slices.Delete(settings.BlockedUsers, index, index+1)
		}
		return request.IsBlocked != (index >= 0), nil
	})
	return result, err
}

// ListUsers implements admin.ListUsers.
func (s *Service) ListUsers() admin.UsersResponse {
	users := admin.UsersResponse{Blocked: []admin.BlockedUser{}, Alerts: []admin.RateAlert{}}
	response, err := s.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_ListBursts{ListBursts: true}})
	if err == nil {
		err = s.Refresh()
	}
	if err != nil {
		users.HubError = err.Error()
	}
	for _, user := range s.settings.Load().BlockedUsers {
		users.Blocked = append(users.Blocked, admin.BlockedUser{Name: user.Name, UID: user.Uid, Time: time.Unix(0, user.Time)})
	}
	for _, burst := range response.GetBursts() {
		users.Alerts = append(users.Alerts, admin.RateAlert{
			User:      admin.User{Office: burst.User.GetOffice(), Name: burst.User.GetName(), UID: burst.User.GetUid()},
			StartTime: time.Unix(0, burst.StartTime), EndTime: time.Unix(0, burst.EndTime), FilesPerMinute: burst.FilesPerMinute,
		})
	}
	return users
}
