package smb

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"leasefs/internal/core/access/ntacl"
)

const (
	userNameTimeout   = time.Second
	userGroupsTimeout = 5 * time.Second
)

func (s *Server) findLocalUser(uid uint32) *User {
	for index, user := range s.config.Users {
		if user.UID == uid {
			return &s.config.Users[index]
		}
	}
	return nil
}

// FindUserSID returns the SID that Samba has for uid.
func (s *Server) FindUserSID(uid uint32) ntacl.SID {
	if s.findLocalUser(uid) != nil {
		return ntacl.MakeLocalUserSID(uid)
	}
	if current := s.current.Load(); current != nil && current.domain.Load() != nil && uid >= ntacl.FirstDomainID {
		return ntacl.MakeAccountSID(*current.domain.Load(), uid-ntacl.FirstDomainID)
	}
	return ntacl.MakeUnixUserSID(uid)
}

// ListUserSIDs returns the SIDs of the session that Samba serves under uid and the groups gids.
func (s *Server) ListUserSIDs(uid uint32, gids []uint32) []ntacl.SID {
	const domainAdminsRID, domainUsersRID = 512, 513
	token := append([]ntacl.SID{s.FindUserSID(uid), ntacl.MakeUnixUserSID(uid)}, ntacl.SessionGroups...)
	if s.findLocalUser(uid) != nil {
		token = append(token, ntacl.MakeAccountSID(ntacl.LocalDomain, domainUsersRID))
	}
	for _, gid := range gids {
		if token = append(token, ntacl.MakeUnixGroupSID(gid)); gid >= ntacl.FirstDomainID {
			token = append(token, s.FindUserSID(gid)) // users and groups share the domain's range
		}
		if gid == ntacl.FirstDomainID+domainAdminsRID {
			token = append(token, ntacl.Administrators)
		}
	}
	return token
}

// ListUserGroups returns the groups of a local or domain user, or none if the lookup fails. It may wait for winbind.
func (s *Server) ListUserGroups(uid uint32) (gids []uint32) {
	current := s.current.Load()
	if current == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), userGroupsTimeout)
	defer cancel()
	output, err := current.sandbox.runCommand(exec.CommandContext(ctx, "id", "-G", strconv.FormatUint(uint64(uid), 10)))
	if err != nil {
		s.config.Logger.Warn("group lookup failed", "uid", uid, "error", err)
	}
	for field := range strings.FieldsSeq(string(output)) {
		if gid, err := strconv.ParseUint(field, 10, 32); err == nil {
			gids = append(gids, uint32(gid))
		}
	}
	return gids
}

// FindUIDs returns the UIDs of the local user and of the domain user of that name. It may wait for winbind.
func (s *Server) FindUIDs(name string) (uids []uint32) {
	for _, user := range s.config.Users {
		if strings.EqualFold(user.Name, name) {
			uids = append(uids, user.UID)
		}
	}
	current, err := s.getDomainMember()
	if err != nil {
		return uids
	}
	ctx, cancel := context.WithTimeout(context.Background(), userGroupsTimeout)
	defer cancel()
	// wbinfo fails alike for an unknown name and an absent controller.
	account, _ := current.sandbox.runCommand(exec.CommandContext(ctx, "wbinfo", "--user-info="+s.config.Domain.Workgroup+`\`+name))
	if fields := strings.Split(string(account), ":"); len(fields) > 2 {
		if uid, err := strconv.ParseUint(fields[2], 10, 32); err == nil {
			uids = append(uids, uint32(uid))
		}
	}
	return uids
}

// FindUserName returns the name of a local or domain user, or "" if uid is neither.
// For a domain user it waits for winbind, which has the name from the user's logon.
func (s *Server) FindUserName(uid uint32) string {
	if user := s.findLocalUser(uid); user != nil {
		return user.Name
	}
	current := s.current.Load()
	if current == nil || s.config.Domain == nil || uid < ntacl.FirstDomainID {
		return ""
	}
	ctx, cancel := context.WithTimeout(context.Background(), userNameTimeout)
	defer cancel()
	account, err := current.sandbox.runCommand(exec.CommandContext(ctx, "wbinfo", "--uid-info", strconv.FormatUint(uint64(uid), 10)))
	if err != nil {
		s.config.Logger.Warn("domain user has no name", "uid", uid, "error", err)
		return ""
	}
	name, _, _ := strings.Cut(string(account), ":")
	return name[strings.LastIndexByte(name, '\\')+1:]
}
