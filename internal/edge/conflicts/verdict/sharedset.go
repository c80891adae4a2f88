package verdict

// The participants of a shared set order their changes with opens and locks, and each first reads what the others have changed.
// So, as with a transaction of a database, a change derives from the head unless a client outside that protocol has saved it.

import (
	"slices"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
)

// continuesSharedWork reports whether written has a participant's version, and saver has read a member during a hold that is still open.
func (j *Judge) continuesSharedWork(written *nodes.Node, saver filesystem.Caller) bool {
	head := written.Inode()
	return head.GetParticipantContentId() != "" && head.GetParticipantContentId() == head.GetContentId() && j.participants.HasReadSet(written.Key(), saver)
}

// markParticipantSave sets the ParticipantContentId of inode, which is about to get contentID.
func (j *Judge) markParticipantSave(inode *api.Inode, contentID string, savers []*opens.Handle) {
	inode.ParticipantContentId = ""
	if len(savers) > 0 && !slices.ContainsFunc(savers, func(saver *opens.Handle) bool { return j.participants.Get(saver.ID()) == nil }) {
		inode.ParticipantContentId = contentID
	}
}
