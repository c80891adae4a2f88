package share

import (
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
)

const alice, bob, team = 61001, 61002, 61100

var accessControlList = []*api.Xattr{{Name: "security.NTACL", Value: []byte("present")}}

func newAliceView() *View {
	return &View{Caller: admin.Caller{UID: alice, GID: alice, Groups: []uint32{team}}}
}

func TestCheckAccess(t *testing.T) {
	for name, test := range map[string]struct {
		inode     *api.Inode
		access    uint32
		isAllowed bool
	}{
		"owner":                       {&api.Inode{Uid: alice, Mode: 0o600}, access.Write, true},
		"owner ignores other bits":    {&api.Inode{Uid: alice, Mode: 0o466}, access.Write, false},
		"supplementary group":         {&api.Inode{Uid: bob, Gid: team, Mode: 0o660}, access.Write, true},
		"group ignores other bits":    {&api.Inode{Uid: bob, Gid: team, Mode: 0o646}, access.Write, false},
		"other":                       {&api.Inode{Uid: bob, Gid: bob, Mode: 0o771}, access.Search, true},
		"every bit is needed":         {&api.Inode{Uid: bob, Gid: bob, Mode: 0o771}, access.Read | access.Search, false},
		"access control list":         {&api.Inode{Uid: bob, Mode: 0o666, Xattrs: accessControlList}, access.Write, false},
		"reading with a control list": {&api.Inode{Uid: bob, Mode: 0o666, Xattrs: accessControlList}, access.Read, false},
		"owner with a control list":   {&api.Inode{Uid: alice, Mode: 0o666, Xattrs: accessControlList}, access.Write, true},
	} {
		require.Equal(t, test.isAllowed, newAliceView().CheckAccess(test.inode, test.access) == nil, name)
	}
}

func TestCheckLink(t *testing.T) {
	check := func(directoryMode uint32, file *api.Inode) error {
		directory := &Location{Attributes: &filesystem.Attributes{Inode: &api.Inode{Mode: directoryMode}}}
		return newAliceView().CheckLink(&Location{Parent: directory, Attributes: &filesystem.Attributes{Inode: file}})
	}
	require.NoError(t, check(0o777, &api.Inode{Uid: bob}))
	require.NoError(t, check(0o1777, &api.Inode{Uid: alice}))
	require.ErrorIs(t, check(0o755, &api.Inode{Uid: alice}), filesystem.ErrPermission)
	require.ErrorIs(t, check(0o1777, &api.Inode{Uid: bob}), filesystem.ErrPermission)
	require.ErrorIs(t, check(0o777, &api.Inode{Uid: bob, Xattrs: accessControlList}), filesystem.ErrPermission)
}
