package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/internal/dev/editor"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/testing/history"
)

// The final reads mostly wait for WAN round trips.
const (
	maxConcurrentDocuments = 4
	maxConcurrentReads     = 8 // of one document's copies, or of the file sets
)

// readResult is the outcome of readDocument for one path.
type readResult struct {
	content *history.Content
	err     error
}

// readConcurrently returns read(index) for each index below count.
func readConcurrently(count int, read func(index int) (*history.Content, *history.Label, error)) []readResult {
	results := make([]readResult, count)
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index := range results {
		group.Go(func() error {
			results[index].content, _, results[index].err = read(index)
			return nil
		})
	}
	_ = group.Wait() // always nil
	return results
}

// ConnectToFiler returns a client of the filer that serves mount.
func ConnectToFiler(mount string) (*admin.Client, error) {
	value := make([]byte, unix.PathMax)
	size, err := unix.Getxattr(mount, fuse.XattrAdminSocket, value)
	if err != nil {
		return nil, fmt.Errorf("%s is not a leasefs mount: %w", mount, err)
	}
	return admin.NewClient(string(value[:size])), nil
}

// VerifyEditable waits until an office can open each document for writing, which shows that no lock has
// outlived the faults. It records those that are still refused when ctx ends.
func (w Workload) VerifyEditable(ctx context.Context, officeName, mount string) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, name := range w.listDocuments() {
		group.Go(func() error {
			for {
				document, err := editor.Open(filepath.Join(mount, locateDocument(mount, name)), editor.InPlace, 0)
				if err == nil {
					err = document.Close()
				} else if isDocumentMissing(err) && filepath.Dir(name) == uncooperativeRoot { // a save failed after it had deleted the document
					save := &history.Save{Call: history.Call{Start: history.Now()}, ID: generateID(), Document: name, IsUncooperative: true}
					w.Recorder.Record(history.Event{Save: save})
					err = writeFirstVersion(filepath.Join(mount, name), save)
				}
				if err == nil {
					return nil
				}
				if !sleep(ctx, 200*time.Millisecond) {
					w.Recorder.Record(history.Event{Final: &history.Final{Document: name, Office: officeName, Error: err.Error()}})
					return nil
				}
			}
		})
	}
	_ = group.Wait() // always nil
}

// listAllConflicts reads every page of the conflicts, including resolved ones.
func listAllConflicts(ctx context.Context, client *admin.Client) ([]admin.Conflict, error) {
	var conflicts []admin.Conflict
	request := admin.ConflictsRequest{IncludeResolved: true}
	for {
		response, err := admin.ListConflicts.Call(ctx, client, request)
		if err != nil {
			return nil, err
		}
		conflicts = append(conflicts, response.Conflicts...)
		if response.HubError != "" || response.IsTruncated && response.Next == "" {
			return nil, fmt.Errorf("the list of %d conflicts is incomplete: %s", len(conflicts), response.HubError)
		}
		if response.Next == "" {
			return conflicts, nil
		}
		request.After = response.Next
	}
}

// RecordFinalState reads the head and the conflict copies of every document in one office.
func (w Workload) RecordFinalState(ctx context.Context, officeName, mount string) error {
	client, err := ConnectToFiler(mount)
	if err != nil {
		return err
	}
	conflicts, err := listAllConflicts(ctx, client)
	if err != nil {
		return err
	}
	// The copy of a discarded deletion must not count as having kept a save.
	conflicts = slices.DeleteFunc(conflicts, func(conflict admin.Conflict) bool { return conflict.Cause == "deletion" })
	movedSaves, err := listMovedSaves(mount, conflicts)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentDocuments)
	for _, name := range w.listDocuments() {
		group.Go(func() error {
			final := &history.Final{Document: name, Path: locateDocument(mount, name), Office: officeName}
			if filepath.Dir(name) == uncooperativeRoot {
				final.MovedSaves = movedSaves
			}
			if err := readFinalState(mount, final, conflicts); err != nil {
				final.Error = err.Error()
			}
			w.Recorder.Record(history.Event{Final: final})
			return nil
		})
	}
	group.Go(func() error { return w.recordNewDocuments(officeName, mount) })
	return errors.Join(w.recordFileSets(officeName, mount, conflicts), group.Wait())
}

// listMovedSaves returns the saves in the conflict and recovery copies of the uncooperative editors' temporary files.
// Backups and the temporary files themselves do not count.
func listMovedSaves(mount string, conflicts []admin.Conflict) (saves []string, err error) {
	isIgnored := make(map[string]bool)
	for index := range uncooperativeDocumentCount {
		name := formatUncooperativeDocumentName(index)
		isIgnored[name], isIgnored[strings.TrimSuffix(name, filepath.Ext(name))+".bak"] = true, true
	}
	var paths []string
	for _, conflict := range conflicts {
		isOfDocument := isIgnored[conflict.OriginalPath] && filepath.Ext(conflict.CopyPath) != ".bak" && !strings.Contains(conflict.OriginalPath, "(conflict")
		if isIgnored[conflict.CopyPath] = isOfDocument; conflict.IsApplied {
			paths = append(paths, conflict.CopyPath)
		}
	}
	if err := fs.WalkDir(os.DirFS(mount), uncooperativeRoot, func(name string, entry fs.DirEntry, err error) error {
		isCopy := slices.ContainsFunc(conflicts, func(conflict admin.Conflict) bool { return conflict.CopyPath == name })
		if err == nil && !entry.IsDir() && isCopy {
			paths = append(paths, name)
		}
		return err
	}); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(32)
	for _, name := range paths {
		if isIgnored[name] || !strings.HasPrefix(name, uncooperativeRoot) {
			continue
		}
		group.Go(func() error {
			content, _, err := readDocument("", filepath.Join(mount, name)) // these saves are too small to depend on their document
			if errors.Is(err, fs.ErrNotExist) {                             // the end of an edit session has removed a temporary file or directory
				return nil
			}
			if err == nil && !content.IsTorn {
				mutex.Lock()
				defer mutex.Unlock()
				saves = append(saves, content.Save)
			}
			return err
		})
	}
	err = group.Wait()
	return saves, err
}

// recordLeftovers records the temporary files and backups that the uncooperative editors have left.
func (w Workload) recordLeftovers(mount string) error {
	var group errgroup.Group
	group.SetLimit(32)
	err := fs.WalkDir(os.DirFS(mount), uncooperativeRoot, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(name, "(conflict") && !slices.Contains(w.listDocuments(), name) {
			group.Go(func() error {
				if content, _, err := readDocument("", filepath.Join(mount, name)); err == nil { // no rule depends on it
					w.Recorder.Record(history.Event{Leftover: &history.Leftover{Path: name, Content: *content}})
				}
				return nil
			})
		}
		return err
	})
	return errors.Join(err, group.Wait())
}

func readFinalState(mount string, final *history.Final, conflicts []admin.Conflict) error {
	head, _, err := readDocument(final.Document, filepath.Join(mount, final.Path))
	if head == nil {
		return err
	}
	final.Head = *head
	entries, err := os.ReadDir(filepath.Join(mount, filepath.Dir(final.Path)))
	conflicts = slices.DeleteFunc(slices.Clone(conflicts), func(conflict admin.Conflict) bool {
		return conflict.OriginalPath != final.Path || conflict.IsResolved // a branch has deleted this member of its set's copy
	})
	results := readConcurrently(len(conflicts), func(index int) (*history.Content, *history.Label, error) {
		return readDocument(final.Document, filepath.Join(mount, conflicts[index].CopyPath))
	})
	for index, conflict := range conflicts {
		name := filepath.Base(conflict.CopyPath)
		if isListed := slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name }); isListed == conflict.IsApplied {
			err = errors.Join(err, fmt.Errorf("%q: applied is %t, and its presence in the listing is %t", name, conflict.IsApplied, isListed))
		}
		content, readErr := results[index].content, results[index].err
		if err = errors.Join(err, readErr); content != nil {
			final.Copies = append(final.Copies, history.Copy{
				Name: name, Content: *content, IsApplied: conflict.IsApplied,
				IsRecovery: conflict.Cause == "recovery", IsDisplaced: conflict.Cause == "unseen-head",
			})
		}
	}
	slices.SortFunc(final.Copies, func(a, b history.Copy) int { return strings.Compare(a.Name, b.Name) })
	return err
}
