package workingcopy

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/opens"
)

// ListCoauthors returns the users other than Editor who may have made the node's unpublished changes, as api.Mutation.Coauthors.
func (c *Copy) ListCoauthors() (users []*api.User) {
	addUser := func(user *api.User) {
		index, isFound := slices.BinarySearchFunc(users, user.GetUid(), func(other *api.User, uid uint32) int { return cmp.Compare(other.GetUid(), uid) })
		if !isFound && user.GetUid() != c.editor.GetUid() && len(users) < namespace.MaxCoauthors {
			users = slices.Insert(users, index, user)
		}
	}
	hasMappedWrites := false
	for _, writers := range [][]*opens.Handle{c.savingWriters, c.unsavedWriters} {
		for _, writer := range writers {
			addUser(writer.User())
			hasMappedWrites = hasMappedWrites || writer.HasMappedWrites()
		}
	}
	for _, writer := range opens.ListWriters(c.node) {
		if hasMappedWrites && !writer.IsRemote() && !writer.IsWriteOnly() { // the kernel writes a page back through any handle that has mapped the file
			addUser(writer.User())
		}
	}
	if previous := cmp.Or(c.flushed, c.withdrawn); previous != nil {
		addUser(previous.Mutation.GetUser())
		for _, user := range previous.Mutation.GetCoauthors() {
			addUser(user)
		}
	}
	if len(users) > 0 && namespace.IsSharedMemoryName(c.node.Key().Name) {
		return nil // the index of a database's log holds nobody's work
	}
	return users
}
