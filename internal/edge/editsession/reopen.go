package editsession

// MayReopen is the rule for a write-open of a document whose lease may be lost. No edit begins on such a document.
// A member's edit continues, for the client that is in it: one whose save is in progress, or that has the document open while
// its office is cut off. A connected office can give that client the latest commit instead.
// request is a RequestOpen.
func (s State) MayReopen(request Event) bool {
	return s.HasMember(request.UID) && (s.Content != Intact || request.FollowsSaveStep || request.HasClientHandle && !request.IsConnected)
}
