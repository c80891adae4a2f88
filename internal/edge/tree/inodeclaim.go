package tree

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/workingcopy"
)

// An SMB client has one lease for a path, and Samba refuses the client's open if the path has another inode number
// than that lease. So while a caching client has a file open, a file that replaces it takes over its number.

// InodeClaim reserves an inode number for a path while handles are open.
type InodeClaim struct {
	path        string
	number      uint64
	handleCount int
	owner       *nodes.Node // the last node that received the number
	ownerKey    namespace.Key
	ownerFileID string
}

func (c *InodeClaim) setOwner(owner *nodes.Node) {
	c.owner, c.ownerKey, c.ownerFileID = owner, owner.Key(), owner.Inode().GetFileId()
}

// isVoid reports whether this office has renamed the file, or taken it from its handles.
func (c *InodeClaim) isVoid() bool {
	return c.owner.Key() != c.ownerKey || c.owner.Link() == nodes.LinkOrphaned
}

// AddClaim reserves the inode number of file for its path, until ReleaseClaim.
func (t *Tree) AddClaim(file *nodes.Node) *InodeClaim {
	claim := t.claimsByNumber[file.GetInodeNumber()]
	if claim == nil {
		claim = &InodeClaim{path: file.GetFoldedPath(), number: file.GetInodeNumber()}
		claim.setOwner(file)
		t.claimsByNumber[claim.number], t.claimsByName[file.Key().Name] = claim, append(t.claimsByName[file.Key().Name], claim)
	}
	claim.handleCount++
	return claim
}

// ReleaseClaim accepts nil.
func (t *Tree) ReleaseClaim(claim *InodeClaim) {
	if claim == nil {
		return
	}
	if claim.handleCount--; claim.handleCount > 0 {
		return
	}
	delete(t.claimsByNumber, claim.number)
	name := claim.ownerKey.Name
	if t.claimsByName[name] = slices.DeleteFunc(t.claimsByName[name], func(other *InodeClaim) bool { return other == claim }); len(t.claimsByName[name]) == 0 {
		delete(t.claimsByName, name)
	}
}

// applyInodeClaims gives a node that has got a name the number that is reserved for its path, and none that is reserved for another.
func (t *Tree) applyInodeClaims(file *nodes.Node) {
	if len(t.claimsByNumber) == 0 || file.Inode().GetKind() != api.Kind_KIND_FILE || t.nodes.CountGenerations() >= nodes.MaxFileGenerations {
		return
	}
	if file.HandleCount() > len(opens.ListWriters(file)) ||
		slices.ContainsFunc(opens.ListWriters(file), func(writer *opens.Handle) bool { return writer.IsRemote() }) {
		return // Samba may have share modes under its present number
	}
	fileID := file.Inode().GetFileId()
	if claim := t.claimsByNumber[file.GetInodeNumber()]; claim != nil && !claim.isVoid() {
		if claim.path == file.GetFoldedPath() {
			claim.setOwner(file)
			return
		}
		t.nodes.RenumberFile(fileID)
	}
	for _, claim := range t.claimsByName[file.Key().Name] {
		if !claim.isVoid() && claim.ownerFileID != fileID && claim.path == file.GetFoldedPath() && t.retireOwner(claim, file) {
			t.nodes.RenumberFile(claim.ownerFileID)
			t.nodes.SetInodeNumber(fileID, claim.number)
			claim.setOwner(file)
			break
		}
	}
	t.nodes.AdoptGeneration(file)
}

// retireOwner reports whether no name leads to the claim's number any more, unless through successor.
// A file in a moved directory still has its node, and gives it up unless it is in use under its new path.
func (t *Tree) retireOwner(claim *InodeClaim, successor *nodes.Node) bool {
	owner := claim.owner
	if t.RefreshNode(owner); owner == successor || owner.Link() != nodes.LinkCurrent {
		return !claim.isVoid()
	}
	if len(opens.ListWriters(owner)) > 0 || workingcopy.Get(owner).HasUnpublishedChanges() || owner.HandleCount() > claim.handleCount {
		return false
	}
	t.nodes.UnlinkNode(owner, nodes.LinkSuperseded)
	return true
}

// RenumberNode fails if file has more than ownHandleCount handles, whose share modes and leases Samba has under the present number.
func (t *Tree) RenumberNode(file *nodes.Node, ownHandleCount int) bool {
	// The other half of the table is for inode claims.
	if file.HandleCount() > ownHandleCount || t.claimsByNumber[file.GetInodeNumber()] != nil || t.nodes.CountGenerations() >= nodes.MaxFileGenerations/2 {
		return false
	}
	for open := range t.opens.AllHandles() {
		if open.IsRemote() && open.Node() != file && open.Node().Generation() == file.Generation() &&
			open.Node().Inode().GetFileId() == file.Inode().GetFileId() && open.Node().Link() != nodes.LinkHistoric {
			return false // an earlier version has the same number
		}
	}
	t.nodes.RenumberFile(file.Inode().GetFileId())
	t.nodes.AdoptGeneration(file)
	return true
}
