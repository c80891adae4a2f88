package vfs

// The removal of a document may be the first step of a save, which a failover undoes and WaitCommitted does not publish.
// This file decides when it has turned out to be an ordinary rename or deletion.

import (
	"slices"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/savehint"
)

// firstRemovalCheckDelay exceeds the lifetime of an edit session that shows no sign of a save.
const firstRemovalCheckDelay = savehint.Linger * 3 / 2

// removalState is what is known of the last removal of an edit session's document.
type removalState uint8

const (
	removalUnchecked removalState = iota
	removalInSave                 // its client is running, and a file exists that may replace the document
	removalFinished
)

// watchRemoval starts the checks of a document that is missing, or is about to be, after op.
func (fs *FileSystem) watchRemoval(op *operation, removed *editSession) {
	client, isRemote := op.Client, op.IsRemote
	fs.setRemovalState(removed, removalUnchecked)
	fs.hints.Stop(&removed.removalTimer, fs.now())
	removed.removalCount++
	removed.isRemovalAwaited = false
	removalCount := removed.removalCount
	removed.removalTimer = savehint.Timer{DirectoryID: removed.Key.DirectoryID, UID: op.UID, OnExpiry: func() {
		fs.spawn(func() {
			hasClientEnded := !isRemote && client != 0 && fs.hasClientEnded(client) // an SMB client may reconnect
			if fs.getSession(removed.Key) == removed && removed.removalCount == removalCount && fs.isDocumentMissing(removed) {
				fs.checkRemoval(removed, hasClientEnded)
			}
		})
	}}
	fs.restartTimer(&removed.removalTimer, firstRemovalCheckDelay)
}

// checkRemoval follows an expiry of removalTimer. A save needs a running client and a new file. The removal is finished
// if it lacks both, or has lacked one for savehint.SaveGap.
func (fs *FileSystem) checkRemoval(removed *editSession, hasClientEnded bool) {
	isRecreated := fs.getLiveInode(removed.Key) != nil
	hasNewFile := fs.hasTemporaryReplacement(removed)
	switch {
	case removed.removal == removalFinished:
	case isRecreated || hasNewFile && !hasClientEnded:
		fs.setRemovalState(removed, removalInSave)
	case hasClientEnded && !hasNewFile || fs.hints.MeasureIdleTime(&removed.removalTimer, fs.now()) >= savehint.SaveGap:
		fs.setRemovalState(removed, removalFinished)
	}
	if removed.removal == removalFinished {
		if isRecreated || removed.Content == editsession.Interrupted || !slices.ContainsFunc(removed.Replacements, fs.isOrdinaryFile) {
			return
		}
		if hasClientEnded { // nobody will rename the backup, or a file of the new directory, to the document
			removed.Replacements = slices.DeleteFunc(slices.Clone(removed.Replacements), fs.isOrdinaryFile)
			fs.sessions.Put(&removed.Session, removed)
			return
		}
	}
	fs.hints.Repeat(&removed.removalTimer, savehint.Linger/2, fs.now())
	fs.startIdleTimers()
}

// isOrdinaryFile reports whether key exists, and is no temporary file of a save.
func (fs *FileSystem) isOrdinaryFile(key namespace.Key) bool {
	return fs.hints.GetTemporary(key) == nil && fs.getLiveInode(key) != nil
}

func (fs *FileSystem) setRemovalState(removed *editSession, state removalState) {
	wasFinished := removed.removal == removalFinished
	if removed.removal = state; wasFinished != (state == removalFinished) {
		fs.storeSession(removed)
	}
}

// hasTemporaryReplacement reports whether a file other than its backup is expected to replace a removed document.
func (fs *FileSystem) hasTemporaryReplacement(removed *editSession) bool {
	return slices.ContainsFunc(removed.Replacements, func(key namespace.Key) bool { return key != removed.backup && fs.getLiveInode(key) != nil })
}

// isRemovalDrained reports whether a removal expects no replacement, because a mutex waits for it, or WaitCommitted for a finished one.
func (fs *FileSystem) isRemovalDrained(removed *editSession) bool {
	return removed.isRemovalAwaited || removed.removal == removalFinished && fs.drainCount > 0
}
