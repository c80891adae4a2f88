package sim

// After healing, every pair is in sync, every log drains, every office can edit every document, and all
// offices show the same tree.

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/dev/editor/program"
)

const (
	progressTimeout = 2 * time.Minute
	// salvageQuietTime exceeds the delay between two attempts to salvage.
	salvageQuietTime = 1500 * time.Millisecond
	auditorUID       = 800
	maxTreeDepth     = 32
)

func (s *simulation) waitForPairs(phase string) {
	for _, o := range s.offices {
		if !s.waitUntil(progressTimeout, func() bool { return o.findPairedMount() != nil }) {
			s.fail("progress", "%s is not paired %s after %s: %+v, %+v", o.name, progressTimeout, phase, o.edges[0].getStatus(), o.edges[1].getStatus())
		}
	}
}

// runOnHealthyOffice repeats activity until it succeeds. Locks recovered in a failover can refuse it for a term.
func (s *simulation) runOnHealthyOffice(o *office, description string, activity func(*client) error) {
	var err error
	for deadline := s.world.Now() + progressTimeout; s.world.Now() < deadline; s.world.Sleep(time.Second) {
		err = errors.New("the pair is not in sync, or the operation does not return")
		if m := o.findPairedMount(); m != nil && s.runClient(m, auditorUID, progressTimeout, func(c *client) { err = activity(c) }) && err == nil {
			return
		}
	}
	s.fail("progress", "%s: %s fails without faults: %v", o.name, description, err)
}

func (o *office) hasFinishedSalvage() bool {
	return max(o.edges[0].salvageTime, o.edges[1].salvageTime) < o.simulation.world.Now()-salvageQuietTime
}

func (s *simulation) drainOffices() {
	for _, o := range s.offices {
		if !s.waitUntil(progressTimeout, o.hasFinishedSalvage) {
			s.fail("progress", "%s does not finish salvaging saves", o.name)
		}
		s.runOnHealthyOffice(o, "draining the log", func(c *client) error { return c.mount.fs.WaitCommitted(progressTimeout / 2) })
	}
}

func (s *simulation) checkProgress() {
	s.waitForPairs("healing")
	s.drainOffices()
	for _, o := range s.offices {
		edited := pick(s.random, s.history.documents...)
		s.runOnHealthyOffice(o, "editing "+edited.path, func(c *client) (err error) {
			c.runExclusively(func() { err = c.runEdit(&editState{}, edited, 1) }, edited.path)
			return err
		})
	}
	if s.scenario.HasSharedModel {
		s.history.model.checkProgress()
	}
	for _, name := range s.history.uncooperativePaths {
		s.runOnHealthyOffice(pick(s.random, s.offices...), "opening "+name, func(c *client) error {
			_, err := c.open(name, program.OpenFlags{Write: true})
			if c.IsNotFound(err) { // a save failed after it had deleted the document
				return c.createFile(name)
			}
			return err
		})
	}
	s.drainOffices()
}

// finalState is the tree after healing.
type finalState struct {
	simulation   *simulation
	files        map[string]string // contents by path
	conflicts    []*api.Conflict
	visibleSaves []*save // in the files of the tree, without backups
	histories    map[namespace.Key][]*api.Entry
}

// getHistory returns the versions of a name, newest first.
func (f *finalState) getHistory(key namespace.Key) []*api.Entry {
	if _, isLoaded := f.histories[key]; !isLoaded && key.Name != "" {
		request := &api.HistoryRequest{Key: key.Encode(), Limit: 1000}
		f.histories[key] = f.simulation.readHub(&api.HubRequest{Body: &api.HubRequest_History{History: request}}).GetHistory().GetVersions()
	}
	return f.histories[key]
}

func (f *finalState) getHead(key *api.Key) *api.Entry {
	return f.simulation.readHub(&api.HubRequest{Body: &api.HubRequest_Lookup{Lookup: &api.LookupRequest{Key: key}}}).GetLookup().GetEntry()
}

// getCopy returns the latest version of a conflict's copy, and the latest one that no user has edited.
func (f *finalState) getCopy(conflict *api.Conflict) (latest, unedited *api.Entry) {
	versions := f.getHistory(namespace.DecodeKey(conflict.GetCopy()))
	if conflict.GetListedVersionNumber() != 0 && len(versions) > 0 {
		return versions[0], versions[0]
	}
	index := slices.IndexFunc(versions, func(version *api.Entry) bool { return version.GetConflictId() == conflict.GetId() })
	if index < 0 {
		f.simulation.fail("P1", "the copy %s has no version", conflict.GetCopyPath())
	}
	return f.getHead(conflict.GetCopy()), versions[index]
}

func (s *simulation) checkFinalState() {
	final := &finalState{simulation: s, histories: map[namespace.Key][]*api.Entry{}}
	var difference string
	// An edit session that lost its lease shows its branch until it ends, and a salvage may still arrive.
	if !s.waitUntil(progressTimeout, func() bool {
		final.files = map[string]string{}
		s.readHubTree(namespace.RootID, ".", final.files)
		difference = s.findDifference(final.files)
		return difference == ""
	}) {
		s.fail("divergence", "%s", difference)
	}
	request := &api.ListConflictsRequest{IncludeResolved: true, Limit: 1000}
	final.conflicts = s.readHub(&api.HubRequest{Body: &api.HubRequest_ListConflicts{ListConflicts: request}}).GetListConflicts().GetConflicts()
	// The copy of a discarded deletion holds no save of its user, and must not count as having kept one.
	final.conflicts = slices.DeleteFunc(final.conflicts, func(conflict *api.Conflict) bool { return conflict.GetCause() == api.Conflict_DELETION })
	s.tracef("sim", "final tree: %v", final.files)
	for _, name := range listNames(final.files) {
		// A file that a user has saved under such a name is no backup.
		if content := s.history.parseSave(final.files[name]); path.Ext(name) != ".bak" || content != nil && content.path == name {
			final.visibleSaves = append(final.visibleSaves, content)
		}
	}
	s.checkSavesSurvive(final)
	for _, name := range s.history.listDocumentPaths() {
		s.checkReplacements(final, name)
	}
	if s.scenario.HasFileSet {
		s.checkFileSet(final, s.history.fileSet)
	}
	if s.scenario.HasSharedModel {
		s.history.model.checkOutcome(final)
	}
	s.checkHistoryFences(final)
	s.checkOpens(final)
	s.checkConflictsHaveCause(final)
}

// readHubTree stores a directory as an empty file whose name ends in a slash.
func (s *simulation) readHubTree(directoryID, directory string, files map[string]string) {
	if len(splitPath(directory)) > maxTreeDepth {
		s.fail("divergence", "the directory %s is part of a cycle", directory)
	}
	request := &api.ListRequest{Directories: []*api.Key{{DirectoryId: directoryID}}, EntryLimit: 1000}
	for _, entry := range s.readHub(&api.HubRequest{Body: &api.HubRequest_List{List: request}}).GetList().GetPages()[0].GetEntries() {
		switch inode, name := entry.GetInode(), path.Join(directory, entry.GetInode().GetName()); {
		case inode == nil || entry.GetHidden():
		case inode.GetKind() == api.Kind_KIND_DIRECTORY:
			files[name+"/"] = ""
			s.readHubTree(inode.GetFileId(), name, files)
		default:
			files[name] = string(s.universe.GetBytes(inode.GetContent()))
		}
	}
}

func (s *simulation) findDifference(expected map[string]string) string {
	for _, o := range s.offices {
		var actual map[string]string
		s.runOnHealthyOffice(o, "reading the tree", func(c *client) error {
			actual = map[string]string{}
			if err := errors.Join(c.mount.fs.WaitCommitted(progressTimeout/2), c.mount.fs.WaitCurrent(progressTimeout/2)); err != nil {
				return err
			}
			return c.readTree(".", actual)
		})
		if !maps.Equal(expected, actual) {
			s.world.Sleep(time.Second)
			return fmt.Sprintf("%s has %v where the hub has %v", o.name, subtractTree(actual, expected), subtractTree(expected, actual))
		}
	}
	return ""
}

func subtractTree(tree, other map[string]string) map[string]string {
	difference := maps.Clone(tree)
	maps.DeleteFunc(difference, func(name, data string) bool {
		otherData, isFound := other[name]
		return isFound && otherData == data
	})
	return difference
}

// readTree takes each file's bytes from the manifest that the office has, so that it needs no downloads.
func (c *client) readTree(directory string, files map[string]string) error {
	attributes, err := c.lookUp(directory)
	if err != nil {
		return err
	}
	entries, err := c.mount.fs.ReadDirectory(c.caller, attributes.Node)
	for _, entry := range entries {
		name := path.Join(directory, entry.Name)
		if entry.Kind == api.Kind_KIND_DIRECTORY {
			files[name+"/"] = ""
			err = c.readTree(name, files)
		} else {
			var file filesystem.Attributes
			file, err = c.lookUp(name)
			files[name] = string(c.simulation.universe.GetBytes(file.Inode.GetContent()))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return err
}

func splitPath(name string) []string { return strings.Split(name, "/") }
