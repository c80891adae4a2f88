package faulttest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"leasefs/internal/dev/editor"
	"leasefs/internal/testing/history"
)

const (
	treeArrivalInterval = 400 * time.Millisecond // mean, per office
	// movingRoot holds directories that are moved into each other. Each has one document, which identifies it.
	movingRoot           = "fault-test/moving"
	movingDirectoryCount = 6
	// newRoot holds the documents that are created during the faults. All offices use the same name during
	// one newNameInterval, and the same new directory for namesPerNewDirectory intervals, so that they collide.
	newRoot              = "fault-test/new"
	newNameInterval      = 2 * time.Second
	namesPerNewDirectory = 5
)

func formatMovingDocumentName(index int) string {
	return fmt.Sprintf("%s/directory%d/moving%d.dwg", movingRoot, index, index)
}

func formatNewDocumentName(t history.Time) string {
	index := int64(t / newNameInterval)
	return fmt.Sprintf("%s/directory%d/new%d.dgn", newRoot, index/namesPerNewDirectory, index)
}

// locateDocument returns the present path of a document relative to mount, or its first path if it finds none.
func locateDocument(mount, document string) string {
	found := document
	if path.Dir(path.Dir(document)) == movingRoot {
		_ = fs.WalkDir(os.DirFS(mount), movingRoot, func(candidate string, _ fs.DirEntry, _ error) error { // a concurrent move fails a listing
			if path.Base(candidate) != formatMarkerName(document) {
				return nil
			}
			found = path.Join(path.Dir(candidate), path.Base(document))
			return fs.SkipAll
		})
	}
	return found
}

// formatMarkerName returns the name of an empty file that identifies the directory of a moving document, even while that is missing.
func formatMarkerName(document string) string {
	return "marker-of-" + strings.ReplaceAll(path.Base(document), ".", "-")
}

// RunTreeClients is RunClients for clients that create documents and directories, move directories, and edit
// the documents in those.
func (w Workload) RunTreeClients(ctx context.Context, name string, random *rand.Rand, chooseMachine func(*rand.Rand) Machine) {
	o, idleUsers := &office{Workload: w, name: name, chooseMachine: chooseMachine}, newUserPool()
	var clients sync.WaitGroup
	defer clients.Wait()
	for sleep(ctx, drawExponential(random, treeArrivalInterval)) {
		machine, clientRandom := chooseMachine(random), rand.New(rand.NewPCG(random.Uint64(), 0))
		select {
		case user := <-idleUsers:
			clients.Go(func() {
				defer func() { idleUsers <- user }()
				o.runTreeClient(ctx, clientRandom, history.Client{Office: name, Machine: machine.Name, User: user}, machine.MountPoint)
			})
		default:
		}
	}
}

func (o *office) runTreeClient(ctx context.Context, random *rand.Rand, client history.Client, mount string) {
	client.Document = formatMovingDocumentName(random.IntN(movingDirectoryCount))
	switch choice := random.IntN(10); {
	case choice == 0:
		style := editor.LockingStyles[random.IntN(len(editor.LockingStyles))]
		o.retrySave(o.edit(ctx, random, client, filepath.Join(mount, locateDocument(mount, client.Document)), style))
	case choice == 1:
		o.moveDirectory(random, client, mount)
	case choice < 5:
		client.Document = formatNewDocumentName(history.Now())
		o.createDocument(client, mount)
	default:
		client.Document = formatNewDocumentName(history.Now() - drawUniform(random, 0, newNameInterval))
		o.probeDocument(client, mount)
	}
}

// moveDirectory moves a document's directory to the top or into another one. Some moves would form a cycle.
func (o *office) moveDirectory(random *rand.Rand, client history.Client, mount string) {
	source, parent := path.Dir(locateDocument(mount, client.Document)), movingRoot
	if random.IntN(2) == 0 {
		parent = path.Dir(locateDocument(mount, formatMovingDocumentName(random.IntN(movingDirectoryCount))))
	}
	move := &history.Move{Client: client, Name: "moved-" + generateID()}
	move.Call, _ = recordCall(func() error {
		return editor.RunAs(client.User, func() error { return os.Rename(filepath.Join(mount, source), filepath.Join(mount, parent, move.Name)) })
	})
	o.Recorder.Record(history.Event{Move: move})
}

// runInNewRoot calls function as the client's user, with the path of its document relative to root.
func runInNewRoot(client history.Client, mount string, function func(root *os.Root, name string) error) (history.Call, error) {
	return recordCall(func() error {
		root, err := os.OpenRoot(filepath.Join(mount, newRoot))
		if err != nil {
			return err
		}
		defer root.Close()
		return editor.RunAs(client.User, func() error { return function(root, client.Document[len(newRoot)+1:]) })
	})
}

func (o *office) createDocument(client history.Client, mount string) {
	creation := &history.Creation{Client: client, Save: generateID()}
	client.User = 0 // the umask closes a new directory to other users
	creation.Call, _ = runInNewRoot(client, mount, func(root *os.Root, name string) error {
		if err := root.Mkdir(path.Dir(name), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return err
		}
		_, err = file.Write(history.GenerateContent(client.Document, creation.Save, 10_000))
		return errors.Join(err, file.Close())
	})
	creation.IsAcknowledged = creation.Error == ""
	o.Recorder.Record(history.Event{Creation: creation})
}

func (o *office) probeDocument(client history.Client, mount string) {
	call, err := runInNewRoot(client, mount, func(root *os.Root, name string) error {
		file, err := root.Open(name)
		if err != nil {
			return err
		}
		return file.Close()
	})
	o.Recorder.Record(history.Event{Creation: &history.Creation{Client: client, Call: call, IsPresent: err == nil, IsMissing: isDocumentMissing(err)}})
}

// recordNewDocuments records the final state of the documents that were created during the faults.
// A file in the conflict copy of a directory counts as a conflict copy.
func (w Workload) recordNewDocuments(officeName, mount string) error {
	paths, err := fs.Glob(os.DirFS(mount), newRoot+"/*/*")
	finals := make(map[string]*history.Final)
	for _, found := range paths {
		var index int64
		if _, err := fmt.Sscanf(path.Base(found), "new%d", &index); err != nil {
			return fmt.Errorf("no client created %q: %w", found, err)
		}
		document := formatNewDocumentName(history.Time(index) * newNameInterval)
		if finals[document] == nil {
			finals[document] = &history.Final{Document: document, Office: officeName, Head: history.Content{IsMissing: true}}
		}
		switch content, _, err := readDocument(document, filepath.Join(mount, found)); {
		case err != nil:
			finals[document].Error = err.Error()
		case found == document:
			finals[document].Head = *content
		default:
			finals[document].Copies = append(finals[document].Copies, history.Copy{Name: found, Content: *content})
		}
	}
	for _, final := range finals {
		w.Recorder.Record(history.Event{Final: final})
	}
	return err
}
