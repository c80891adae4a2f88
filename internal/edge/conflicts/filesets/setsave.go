package filesets

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/idletime"
	"leasefs/internal/edge/oplog"
)

// A program may have no member open between two steps of its save. The rest of that save must still go where its beginning went.

const maxSetSaves = 4096

// setSaver is a user who saves a document.
type setSaver struct {
	document DocumentID
	uid      uint32
}

// setSave is a user's latest save of a document.
type setSave struct {
	client filesystem.ClientID // of the last step
	// lastKey is the member of the last step, and previousTime the time of the last step on any other, if hasPrevious.
	lastKey                namespace.Key
	lastTime, previousTime time.Duration
	hasPrevious            bool
	// members are those saved since the last pause, or since the program last returned to one of them.
	members map[namespace.Key]bool
}

func newSetSaves() *simplelru.LRU[setSaver, *setSave] {
	saves, _ := simplelru.NewLRU[setSaver, *setSave](maxSetSaves, nil) // fails only for a size below 1
	return saves
}

// NoteSaveStep precedes the append of record. A journal is saved with each transaction, and shows no progress from member to member.
func (b *Branches) NoteSaveStep(record *oplog.Record) {
	key, now := record.Key(), b.monitor.Now()
	if _, isMember := record.SetID(); !isMember || record.KeepsContents || namespace.IsJournalName(key.Name) || namespace.HasMutexExtension(key.Name) {
		return
	}
	saver := setSaver{b.sets.FindDocumentID(key), record.Mutation.GetUser().GetUid()}
	save, _ := b.saves.Get(saver)
	if save == nil {
		save = &setSave{lastKey: key, members: map[namespace.Key]bool{}}
		b.saves.Add(saver, save)
	}
	if now-save.lastTime > idletime.Linger || key != save.lastKey && save.members[key] || len(save.members) >= namespace.MaxSetMembers {
		clear(save.members)
	}
	if key != save.lastKey {
		save.previousTime, save.hasPrevious = save.lastTime, true
	}
	save.client, save.lastKey, save.lastTime, save.members[key] = filesystem.ClientID(record.Mutation.GetClient()), key, now, true
}

// ContinuesSave reports whether op changes key as a further step of a save of its set: its user has saved another member
// within idletime.SetSaveGap. A call that loads the member must also come from the same client, and the save must
// not have reached that member yet. Otherwise the call begins a new edit.
func (b *Branches) ContinuesSave(op *call.Operation, key namespace.Key) bool {
	save, _ := b.saves.Peek(setSaver{b.sets.FindDocumentID(key), op.UID})
	if save == nil || op.ReadsContent && (save.client != op.Client || save.members[key]) {
		return false
	}
	if key != save.lastKey {
		return b.monitor.Now()-save.lastTime < idletime.SetSaveGap
	}
	return save.hasPrevious && b.monitor.Now()-save.previousTime < idletime.SetSaveGap
}
