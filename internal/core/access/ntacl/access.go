package ntacl

import "slices"

// Rights is an access mask.
type Rights = uint32

// The rights that operations need. On a directory, the first three list it, add a file and add a directory.
const (
	ReadData        Rights = 0x00001
	WriteData       Rights = 0x00002
	AppendData      Rights = 0x00004
	DeleteChild     Rights = 0x00040
	WriteAttributes Rights = 0x00100
	Delete          Rights = 0x10000
	WriteDACL       Rights = 0x40000
	WriteOwner      Rights = 0x80000
	AllRights       Rights = 0x1f01ff

	rightsRead    = 0x120089
	rightsExecute = 0x1200a0
	rightsWrite   = 0x120116
)

// ConvertModeBits returns the rights for the lowest three bits of mode. Writing includes Delete, which a save by rename needs.
func ConvertModeBits(mode uint32) (mask Rights) {
	for bit, rights := range []Rights{rightsExecute, rightsWrite | Delete, rightsRead} {
		if mode>>bit&1 != 0 {
			mask |= rights
		}
	}
	return mask
}

// ConvertMode returns the descriptor of a file that has none. Samba's own lets only the owner delete or
// rename a file, so nobody else could save it as applications do.
func ConvertMode(mode uint32, owner SID, gid uint32) []byte {
	group := MakeUnixGroupSID(gid)
	entries := []Entry{{Mask: AllRights, SID: owner}, {Mask: ConvertModeBits(mode >> 3), SID: group}, {Mask: ConvertModeBits(mode), SID: Everyone}}
	return Descriptor{Owner: owner, Group: group, Entries: slices.DeleteFunc(entries, func(e Entry) bool { return e.Mask == 0 })}.Encode()
}

// isDenial includes the kinds with an object type (6, 12) or a condition (10, 12), which are taken to deny everybody.
func (e Entry) isDenial() bool { return slices.Contains([]byte{Deny, 6, 10, 12}, e.Kind) }

// listEffectiveEntries returns the entries that apply to the file itself, without their flags.
func (d Descriptor) listEffectiveEntries() (entries []Entry) {
	for _, e := range d.Entries {
		if e.Flags&InheritOnly == 0 {
			e.Flags = 0
			entries = append(entries, e)
		}
	}
	return entries
}

// Allows reports whether d gives rights to a Unix account in the groups gids ([MS-DTYP] 2.5.3.2). The account's Windows
// groups are unknown, so their denials apply to it. So do those of all Unix groups unless areGIDsComplete is set.
func (d Descriptor) Allows(uid uint32, gids []uint32, areGIDsComplete bool, rights Rights) bool {
	token := []SID{MakeLocalUserSID(uid), MakeUnixUserSID(uid), Everyone, authenticatedUsers}
	for _, gid := range gids {
		token = append(token, MakeUnixGroupSID(gid))
	}
	return d.evaluateEntries(token, rights, func(sid SID) bool {
		return haveSameDomain(sid, token[0]) || haveSameDomain(sid, token[1]) || areGIDsComplete && haveSameDomain(sid, MakeUnixGroupSID(0))
	})
}

// AllowsToken reports whether d gives rights to the user who has the SIDs of token, and no others.
func (d Descriptor) AllowsToken(token []SID, rights Rights) bool {
	return d.evaluateEntries(token, rights, func(SID) bool { return true })
}

// evaluateEntries applies the denials for a SID outside token too, unless isKnown reports that the user lacks it.
func (d Descriptor) evaluateEntries(token []SID, rights Rights, isKnown func(SID) bool) bool {
	for _, e := range d.listEffectiveEntries() {
		isMember := slices.Contains(token, e.SID)
		if e.Kind == Allow && isMember {
			rights &^= e.Mask
		} else if e.isDenial() && e.Mask&rights != 0 && (isMember || !isKnown(e.SID)) {
			return false
		}
	}
	return rights == 0
}

// HasDenial reports whether an entry denies one of rights to anybody.
func (d Descriptor) HasDenial(rights Rights) bool {
	return slices.ContainsFunc(d.listEffectiveEntries(), func(e Entry) bool { return e.isDenial() && e.Mask&rights != 0 })
}
