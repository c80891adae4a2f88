package listing

import (
	"errors"
	"fmt"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
)

// saveMarkTimeout bounds a reader's wait for the last part of a save. An SMB client gives a request 60 s.
const saveMarkTimeout = 20 * time.Second

// WaitForWholeSave may block. It returns nil unless the catalog may have only some parts of another office's save of the set of key.
func (l *Lister) WaitForWholeSave(op *call.Operation, key namespace.Key) error {
	leaseKey := l.sets.FindLeaseKey(key)
	set, _, _ := l.config.Patterns.GetSetRules().FindSetProfile(leaseKey)
	if isDocumentDirectory := key == leaseKey && len(set.ChildSuffixes) == 0; set.DirectorySuffix == "" || isDocumentDirectory {
		return nil
	}
	if edited := l.edits.GetSession(key); edited != nil && !edited.IsPlaceholder() { // it shows a head of its own
		return nil
	}
	return l.waitForSaveMark(op, key.DirectoryID, leaseKey)
}

// hasForeignSaveMark is false while the operation log or a branch overlays the catalog with this office's own state of the set.
func (l *Lister) hasForeignSaveMark(directoryID string, leaseKey namespace.Key) bool {
	mark := l.catalog.Get(namespace.GetSaveMarkKey(directoryID, leaseKey))
	isMarked := mark.GetAnnounced() && !l.nodes.IsOwnChange(mark) ||
		l.catalog.IsMarkUnordered(mark) && namespace.IsDocumentDirectory(leaseKey.Name) && !l.hub.IsCatalogFresh()
	return isMarked && !l.fileSets.GetBranch(namespace.SetID{DirectoryID: directoryID}).IsDiverged()
}

// waitForSaveMark may block until hasForeignSaveMark is false.
func (l *Lister) waitForSaveMark(op *call.Operation, directoryID string, leaseKey namespace.Key) error {
	for deadline := l.monitor.Now() + saveMarkTimeout; ; {
		// Only a listing has a mark from before the last catalog reset.
		if namespace.IsDocumentDirectory(leaseKey.Name) && l.catalog.Get(namespace.GetSaveMarkKey(directoryID, leaseKey)) == nil {
			if err := l.waitUntilListed(op, directoryID); err != nil && !errors.Is(err, filesystem.ErrCutOff) {
				return err
			}
		}
		if !l.hasForeignSaveMark(directoryID, leaseKey) {
			return nil
		}
		err := filesystem.ErrPending
		if l.monitor.Now() < deadline {
			err = l.hubCalls.WaitUntil(op, l.hub.GetShard(directoryID), l.monitor.Changed(), func() bool {
				return !l.hasForeignSaveMark(directoryID, leaseKey) || l.monitor.Now() >= deadline
			})
		}
		if err != nil {
			return fmt.Errorf("only a part of another office's save of %s has arrived: %w", leaseKey.Name, call.ConvertReadError(err))
		}
	}
}
