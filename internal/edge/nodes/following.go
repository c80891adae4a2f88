package nodes

import "leasefs/internal/core/attachment"

// followerCount counts the handles for which a node takes the later versions of its file, instead of being superseded by them.
type followerCount struct{ count, versionCount int }

// AddFollowers changes the number of those handles.
func (n *Node) AddFollowers(delta int) { attachment.Get[followerCount](&n.attachments).count += delta }

// IsFollowed reports whether the node has any.
func (n *Node) IsFollowed() bool {
	return !n.attachments.IsEmpty() && attachment.Get[followerCount](&n.attachments).count > 0
}

// CountFollowedVersions returns a number that each FollowVersion raises.
func (n *Node) CountFollowedVersions() int {
	return attachment.Get[followerCount](&n.attachments).versionCount
}

// FollowVersion gives a node without writers the contents and attributes of current. A read in progress may fail.
func (t *Table) FollowVersion(followed *Node, current View) {
	attachment.Get[followerCount](&followed.attachments).versionCount++
	if t.RefreshAttributes(followed, current); followed.file == nil {
		return
	}
	followed.file.Close()
	if followed.ReplaceFile(t.config.Content.Open(current.GetDraft()), current); t.clientCaches != nil {
		t.InvalidateNode(followed)
	}
}

// SetLogOfSeveralOffices changes api.Inode.IsLogOfSeveralOffices for the next save.
func (n *Node) SetLogOfSeveralOffices(isSet bool) { n.EditInode().IsLogOfSeveralOffices = isSet }
