package access

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/access/accesstest"
	"leasefs/internal/core/access/ntacl"
	"leasefs/internal/core/namespace"
)

func TestDerivedPermissionsAdmitNoExtraReader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 5000 {
		kind, trustedUID := []api.Kind{api.Kind_KIND_FILE, api.Kind_KIND_DIRECTORY}[index%2], random.Uint32N(3)
		first, second := accesstest.GenerateInode(random, kind), accesstest.GenerateInode(random, kind)
		restricted := proto.CloneOf(first)
		Restrict(restricted, second, trustedUID)
		for _, derived := range []*api.Inode{restricted, MakeRestored(first, second, trustedUID)} {
			require.Empty(t, accesstest.ListExtraReaders(derived, first, trustedUID), "case %d", index)
			require.Empty(t, accesstest.ListExtraReaders(derived, second, trustedUID), "case %d", index)
		}
		if IsWithin(first, second) {
			require.Empty(t, accesstest.ListExtraReaders(first, second, RootUID), "case %d", index)
		}
	}
}

func TestRestrictKeepsCommonAccess(t *testing.T) {
	type permissions struct{ mode, uid, gid uint32 }
	for _, row := range []struct {
		mode            uint32
		limit, expected permissions
	}{
		{0o644, permissions{0o600, 1, 1}, permissions{0o600, 1, 1}},
		{0o600, permissions{0o666, 1, 1}, permissions{0o600, 1, 1}},
		{0o664, permissions{0o660, 2, 1}, permissions{0o660, 2, 1}},
		{0o660, permissions{0o660, 2, 1}, permissions{0o660, RootUID, 1}},
		{0o664, permissions{0o640, 2, 2}, permissions{0o640, 2, 2}},
		{0o664, permissions{0o644, 2, 2}, permissions{0o644, 1, 1}},
		{0o640, permissions{0o640, 1, 2}, permissions{0o600, 1, 1}},
		{0o4755, permissions{0o755, 1, 1}, permissions{0o755, 1, 1}},
	} {
		inode := &api.Inode{Mode: row.mode, Uid: 1, Gid: 1}
		Restrict(inode, &api.Inode{Mode: row.limit.mode, Uid: row.limit.uid, Gid: row.limit.gid}, RootUID)
		require.Equal(t, row.expected, permissions{inode.GetMode(), inode.GetUid(), inode.GetGid()}, "%#o", row)
	}
}

func makeFile(uid, mode uint32, readerUIDs ...uint32) *api.Inode {
	inode, acl := &api.Inode{Kind: api.Kind_KIND_FILE, Uid: uid, Mode: mode}, ntacl.Descriptor{Owner: ntacl.MakeUnixUserSID(uid)}
	for _, readerUID := range readerUIDs {
		acl.Entries = append(acl.Entries, ntacl.Entry{Flags: ntacl.ObjectInherit, Mask: ntacl.AllRights, SID: ntacl.MakeUnixUserSID(readerUID)})
		setACL(inode, acl.Encode())
	}
	return inode
}

func listReaders(inode *api.Inode) (uids []uint32) {
	for _, uid := range []uint32{1, 2, 3} {
		if Allows(inode, User{UID: uid, GID: uid, Groups: []uint32{}}, Read) {
			uids = append(uids, uid)
		}
	}
	return uids
}

func TestInvalidOrOversizedACLAdmitsOnlyTheOwner(t *testing.T) {
	for _, value := range [][]byte{[]byte("invalid"), make([]byte, namespace.MaxXattrValueBytes+1)} {
		inode := makeFile(1, 0o666)
		restrictACL(inode, value)
		require.Equal(t, []uint32{1}, listReaders(inode))
	}
}

func TestAnotherFileUnderTheNameLiftsNoRestriction(t *testing.T) {
	public, private, other := &api.Entry{Inode: makeFile(1, 0o644)}, &api.Entry{Inode: makeFile(1, 0o600)}, &api.Entry{Inode: makeFile(2, 0o666)}
	other.Inode.FileId = "other"
	restrictPublic := func(newer []*api.Entry) *api.Inode {
		inode := makeFile(1, 0o644)
		RestrictByVersions(inode, newer, RootUID)
		return inode
	}
	for _, newer := range [][]*api.Entry{{{}, private}, {other, {}, private}, {other, private}} {
		require.Equal(t, []uint32{1}, listReaders(restrictPublic(newer)))
	}
	require.Len(t, listReaders(restrictPublic([]*api.Entry{public, private})), 3, "the owner has lifted it")
}

func FuzzParsePOSIXACL(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, tagUser, 0, 6, 0, 2, 0, 0, 0, tagOwningGroup, 0, 0, 0, 0, 0, 0, 0, tagOther, 0, 4, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, blob []byte) {
		if acl, err := ParsePOSIXACL(blob, 3); err == nil && len(blob) < 1000 {
			converted, narrowed := &api.Inode{Gid: 3}, &api.Inode{Gid: 3}
			acl.Convert(converted)
			acl.Narrow(narrowed)
			require.Subset(t, listReaders(converted), listReaders(narrowed))
		}
	})
}
