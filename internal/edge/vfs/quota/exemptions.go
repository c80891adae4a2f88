package quota

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/nodes"
)

// maxOwnerFileBytes admits the owner files without which applications cannot open a document to make it smaller.
const maxOwnerFileBytes = 64 << 10

// isExempt may block. It reports whether the user uid may extend file to size beyond a quota.
func (c *Calls) isExempt(uid uint32, file *nodes.Node, size uint64) bool {
	key, patterns := file.Key(), c.ledger.config.Patterns
	session, formerSize := c.edits.GetSession(key), c.ledger.tree.GetView(key).GetSize()
	if session != nil {
		formerSize = max(formerSize, session.Head().GetInode().GetContent().GetSize())
	}
	if size <= formerSize || size <= maxOwnerFileBytes && patterns.IsOwnerFile(key.Name) ||
		session != nil && session.State().IsBranch() || c.ledger.tree.IsOnBranch(key) {
		return true
	}
	isSave := session == nil || isExistingDocument(session) || patterns.IsTemporary(key.Name) || c.edits.IsPartOfSave(uid, key) ||
		c.isEditingBeneath(uid, file.Parent())
	return isSave && c.isCutOff()
}

// isExistingDocument is false for a file whose first save is in progress.
func isExistingDocument(session *edits.Session) bool {
	return !session.HasOnlyNewFile() || session.HasSaved() && session.State().HasFileOpen()
}

// isEditingBeneath reports whether the user uid edits a document under the same quotas as directory.
// Its save may need files of any name, also in other directories.
func (c *Calls) isEditingBeneath(uid uint32, directory *nodes.Node) bool {
	if directory == nil {
		return false
	}
	selector := editsession.All()
	for _, directoryID := range directory.ListAncestorIDs() {
		if c.ledger.accounts[directoryID] != nil && c.ledger.accounts[namespace.RootID] == nil {
			selector = editsession.Beneath(directoryID)
		}
	}
	return c.edits.FindSession(selector, func(edited *edits.Session) bool {
		return edited.State().HasMember(uid) && isExistingDocument(edited)
	}) != nil
}

// isCutOff blocks until the hub has answered a new heartbeat, or the office counts as disconnected.
// An outage that began a moment ago is therefore one.
func (c *Calls) isCutOff() bool {
	waitLoop := c.ledger.monitor
	startTime := waitLoop.Now()
	isSilent := func(shard *hubsession.Shard) bool { return shard.ContactTime() <= startTime }
	isDisconnected := func(shard *hubsession.Shard) bool { return !shard.HasRecentContact() }
	waitLoop.HeartbeatDue().Broadcast()
	waitLoop.WaitForChange(hubsession.DisconnectTimeout, func() bool {
		return waitLoop.IsClosed() || !slices.ContainsFunc(c.hub.Shards(), isSilent) || slices.ContainsFunc(c.hub.Shards(), isDisconnected)
	})
	return slices.ContainsFunc(c.hub.Shards(), isSilent)
}
