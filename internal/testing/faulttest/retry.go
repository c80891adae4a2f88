package faulttest

// A save that fails between its renames leaves its document missing, until its user saves again.

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/dev/editor"
	"leasefs/internal/testing/history"
)

const (
	retryInterval = 300 * time.Millisecond
	retryTimeout  = 3 * time.Minute // exceeds every fault; it also runs after the end of the workload
)

// retrySave follows failedSession. If failed is an unacknowledged save by rename, it saves the user's buffer again
// if the document is missing, and records when the user has found the document.
func (o *office) retrySave(failedSession *history.Session, failed *history.Save) {
	if failed == nil || failed.IsInPlace || failed.IsAcknowledged {
		return
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	ctx, cancel := context.WithTimeout(context.Background(), retryTimeout)
	defer cancel()
	for sleep(ctx, retryInterval) {
		machine := o.chooseMachine(random)
		session := &history.Session{Client: failedSession.Client, ID: generateID(), Style: string(editor.Handleless), Open: failedSession.Open}
		session.Machine = machine.Name
		path, modes := filepath.Join(machine.MountPoint, locateDocument(machine.MountPoint, session.Document)), o.getShareModes(session.Client)
		modes.saving.RLock()
		read, err := recordRead(session.Client, path)
		modes.saving.RUnlock()
		if isDocumentMissing(err) {
			o.Recorder.Record(history.Event{Read: read}) // the retry must not hide the missing document from the checker
			o.Recorder.Record(history.Event{Session: session})
			saveID, failedRetry := o.save(session, failed.Parent, false, func(saveID string) (bool, error) {
				data := history.GenerateContent(session.Document, saveID, initialContentSize)
				err := editor.RunAs(session.User, func() error { return createByRename(path, path+"."+saveID+".tmp", data) })
				return err == nil, err
			})
			if failedRetry != nil {
				failedRetry.HasKeptName = true
				o.Recorder.Record(history.Event{Save: failedRetry})
			}
			session.End = history.Now()
			if o.Recorder.Record(history.Event{Session: session}); saveID != "" {
				err = nil
			}
		}
		if err == nil {
			failed.RecoveryTime = history.Now()
			o.Recorder.Record(history.Event{Save: failed})
			return
		}
	}
}

// createByRename fails if path exists.
func createByRename(path, temporaryPath string, data []byte) error {
	err := errors.Join(os.WriteFile(temporaryPath, data, 0o666), os.Chmod(temporaryPath, 0o666))
	if err == nil {
		err = os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, temporaryPath, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE))
	}
	if err != nil {
		_ = os.Remove(temporaryPath) // it may not exist
	}
	return err
}
