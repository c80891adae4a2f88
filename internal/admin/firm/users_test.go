package firm

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/admin"
)

// activityHub has a row of each of its users.
type activityHub []*api.User

func (h activityHub) Call(request *api.HubRequest, _ time.Duration) (*api.HubResponse, error) {
	page, text := &api.ActivityPage{}, request.GetInspect().GetActivity().GetUser()
	for _, user := range h {
		if user.Name == text || fmt.Sprint(user.Uid) == text {
			page.Rows = append(page.Rows, &api.Activity{User: user})
		}
	}
	return &api.HubResponse{Inspect: &api.InspectResponse{Activity: page}}, nil
}

func TestFindUserRefusesTextThatMatchesSeveralUsers(t *testing.T) {
	accounts := map[uint32]string{1001: "dana", 1002: "erin", 1003: "104233", 1004: "1002"}
	service := &Service{config: Config{
		Hub:          activityHub{{Name: "dana", Uid: 1000500}, {Name: "erin", Uid: 1002}, {Name: "remote", Uid: 1000600}},
		FindUserName: func(uid uint32) string { return cmp.Or(accounts[uid], fmt.Sprint(uid)) },
		FindUIDs: func(text string) (uids []uint32) {
			for uid, name := range accounts {
				if name == text {
					uids = append(uids, uid)
				}
			}
			return uids
		},
	}}
	service.settings.Store(&api.FirmSettings{})
	for text, expected := range map[string]uint32{"erin": 1002, "104233": 1003, "remote": 1000600, "1000500": 1000500, "1001": 1001, "7": 7} {
		user, err := service.FindUser(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, user.UID, text)
	}
	for text, candidates := range map[string]string{
		"dana": `"dana" with UID 1001, "dana" with UID 1000500`, "1002": `"erin" with UID 1002, "1002" with UID 1004`,
	} {
		_, err := service.FindUser(text)
		require.ErrorIs(t, err, admin.ErrAmbiguousUser)
		require.ErrorContains(t, err, candidates)
	}
	_, err := service.FindUser("nobody")
	require.ErrorContains(t, err, "has no account")
}
