package firm

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/access"
)

// The activity log identifies the users who have no account on this filer, by their latest rows within the period.
const (
	userSearchPeriod   = 24 * time.Hour
	userSearchRowCount = 256
)

// IsBlocked reports whether uid may change nothing. It does not block.
func (s *Service) IsBlocked(uid uint32) bool {
	return slices.ContainsFunc(s.settings.Load().BlockedUsers, func(user *api.BlockedUser) bool { return user.Uid == uid })
}

// FindUser returns the one user whose name or UID is text, among the accounts, the blocked users and the recent changes.
// It returns admin.ErrAmbiguousUser if there are several.
func (s *Service) FindUser(text string) (admin.User, error) {
	namesByUID := map[uint32]string{}
	for _, uid := range s.config.FindUIDs(text) {
		namesByUID[uid] = s.config.FindUserName(uid)
	}
	for _, user := range s.settings.Load().BlockedUsers {
		if strings.EqualFold(user.Name, text) || fmt.Sprint(user.Uid) == text {
			namesByUID[user.Uid] = user.Name
		}
	}
	authors, err := s.listRecentAuthors(text)
	if err != nil {
		return admin.User{}, err
	}
	for _, author := range authors {
		namesByUID[author.GetUid()] = cmp.Or(namesByUID[author.GetUid()], author.GetName())
	}
	// A number is a UID if it is no name, or if an account has it too.
	if number, err := strconv.ParseUint(text, 10, 32); err == nil {
		if uid, name := uint32(number), s.config.FindUserName(uint32(number)); len(namesByUID) == 0 || name != fmt.Sprint(uid) {
			namesByUID[uid] = name
		}
	}
	var descriptions []string
	for _, uid := range slices.Sorted(maps.Keys(namesByUID)) {
		if len(namesByUID) == 1 {
			return admin.User{Name: namesByUID[uid], UID: uid}, nil
		}
		descriptions = append(descriptions, fmt.Sprintf("%q with UID %d", namesByUID[uid], uid))
	}
	if descriptions != nil {
		return admin.User{}, fmt.Errorf("%w %q: %s; give the UID or the name that is unique", admin.ErrAmbiguousUser, text, strings.Join(descriptions, ", "))
	}
	return admin.User{}, fmt.Errorf("user %q has no account and has changed nothing in the last day; check the name, or give the UID", text)
}

// listRecentAuthors returns the users of the latest changes by somebody whose name or UID is text.
func (s *Service) listRecentAuthors(text string) (authors []*api.User, err error) {
	for after := []byte{}; after != nil && text != "" && len(authors) < userSearchRowCount; {
		response, err := s.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_Activity{Activity: &api.ActivityRequest{
			After: after, StartTime: time.Now().Add(-userSearchPeriod).UnixNano(), User: text, Limit: userSearchRowCount,
		}}})
		if err != nil {
			return nil, err
		}
		for _, row := range response.GetActivity().GetRows() {
			authors = append(authors, row.User)
		}
		after = response.GetActivity().GetNext()
	}
	return authors, nil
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
