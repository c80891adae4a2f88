package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"
)

// Root changes the modes of some files in permissionDirectory through the mounts, and SMB users change the ACLs of the others.
// All offices also save these files in place, which must not change their permissions.
const (
	permissionDirectory = "permissions"
	permissionFileCount = 20 // For each transport.
	initialPermissions  = "initial"
	initialMode         = 0o666
)

func getPermissionPath(transport string, index int) string {
	return fmt.Sprintf("%s/%s%d%s", permissionDirectory, transport, index, styleInPlace)
}

// createPermissionFiles gives the files of transport permissions that every user may change.
func createPermissionFiles(transport string, connected share) error {
	s := session{share: connected}
	for index := range permissionFileCount {
		name := getPermissionPath(transport, index)
		data, _ := generateContent(generateID(), name, minimumSize)
		if err := cmp.Or(s.writeFile(name, os.O_CREATE|os.O_EXCL, data, false), s.setPermissions(name, initialPermissions)); err != nil {
			return err
		}
	}
	return nil
}

// getCreationMode returns a mode that admits everybody, with execute bits that depend on the ID of the save.
func getCreationMode(id string) fs.FileMode {
	bits := fs.FileMode(hashString(id))
	return initialMode | bits&0o111
}

func formatMode(mode fs.FileMode) string {
	if mode.Perm() == initialMode {
		return initialPermissions
	}
	return fmt.Sprintf("%#o", mode.Perm())
}

func (c *client) runPermissionUser() {
	c.runSession(rand.N(editorCount), getPermissionPath(c.transport, rand.N(permissionFileCount)), func(s *session) error {
		if c.transport == transportMount {
			if err := unix.Setfsuid(0); err != nil {
				return err
			}
		}
		if rand.N(2) == 0 {
			return s.observePermissions()
		}
		e := s.beginEvent(kindPermit)
		e.Content = s.generatePermissions()
		err := s.setPermissions(e.Path, e.Content)
		recordEvent(e, err)
		return err
	})
}

// observePermissions reads the permissions while the file is open for writing, and saves it in half of its calls.
func (s *session) observePermissions() (err error) {
	e := s.beginEvent(kindPermissions)
	if s.handle, err = s.openFile(e.Path, os.O_RDWR); err != nil {
		recordEvent(e, err)
		return err
	}
	e.Content, err = s.getPermissions(s.handle, e.Path)
	recordEvent(e, err)
	if err == nil && rand.N(2) == 0 {
		data, _ := generateContent(generateID(), e.Path, minimumSize)
		err = s.overwriteFile(data)
	}
	return cmp.Or(err, s.handle.Close())
}

// surveyPermissions records the final permissions of the files of transport.
func surveyPermissions(office, transport string, connected share) {
	for index := range permissionFileCount {
		e := event{Kind: kindPermissions, Start: getTime(), Office: office, Transport: transport, Path: getPermissionPath(transport, index)}
		var err error
		e.Content, err = connected.getPermissions(nil, e.Path)
		recordEvent(e, err)
		recordEvent(event{Kind: kindProbe, Office: office, Path: e.Path}, err)
	}
}
