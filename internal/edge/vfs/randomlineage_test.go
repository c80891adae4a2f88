package vfs_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

var lineageSeedCount = flag.Uint64("lineage-seeds", 60, "the number of seeds of TestRandomLineages")

type trackedDocument struct {
	path               string // the last one, if it is deleted
	isPrivate, isGone  bool
	saveCount, fileTag int
}

// lineageWorkload changes documents whose contents name them, in groups that the hub gets in any combination.
type lineageWorkload struct {
	user
	random             *rand.Rand
	documents          []*trackedDocument
	privateDirectories map[string]bool
}

var lineageDirectories = []string{"d", "e", "f"}

// selectFreePath prefers few names, so that they are reused.
func (w *lineageWorkload) selectFreePath() string {
	for nameCount := 3; ; nameCount++ {
		path := fmt.Sprintf("%s/file%d.txt", lineageDirectories[w.random.IntN(len(lineageDirectories))], w.random.IntN(nameCount))
		if !slices.ContainsFunc(w.documents, func(document *trackedDocument) bool { return document.path == path && !document.isGone }) {
			return path
		}
	}
}

func (w *lineageWorkload) writeDocument(document *trackedDocument, path string) {
	document.saveCount++
	w.write(path, fmt.Sprintf("%d %d", document.fileTag, document.saveCount))
	if document.isPrivate {
		w.changeMode(path, 0o600)
	}
}

func (w *lineageWorkload) runStep() {
	existing := slices.DeleteFunc(slices.Clone(w.documents), func(document *trackedDocument) bool { return document.isGone })
	choice := w.random.IntN(16)
	if len(existing) == 0 || choice == 0 {
		document := &trackedDocument{path: w.selectFreePath(), fileTag: len(w.documents)}
		w.documents = append(w.documents, document)
		w.testCluster.Logf("create %s", document.path)
		w.writeDocument(document, document.path)
		return
	}
	document := existing[w.random.IntN(len(existing))]
	path := document.path
	temporary, backup := path[:2]+"save.tmp", []string{path + "~", path[:2] + "backup.tmp", path[:2] + "previous"}[w.random.IntN(3)]
	switch choice {
	case 1, 2:
		w.writeDocument(document, path)
	case 3, 4:
		w.writeDocument(document, temporary)
		w.rename(temporary, path)
	case 5:
		w.writeDocument(document, temporary)
		w.runSteps(fmt.Sprintf("mv %s %s; mv %s %[1]s; rm %[2]s", path, backup, temporary))
	case 6:
		w.rename(path, backup)
		w.writeDocument(document, path)
		w.unlink(backup)
	case 7, 8, 9, 10:
		document.path = w.selectFreePath()
		w.rename(path, document.path)
	case 11:
		document.isPrivate = true
		w.changeMode(path, 0o600)
	case 12:
		document.isGone = true
		w.unlink(path)
	case 13:
		w.privateDirectories[path[:1]] = !w.privateDirectories[path[:1]]
		w.changeMode(path[:1], map[bool]uint32{true: 0o700, false: 0o755}[w.privateDirectories[path[:1]]])
	default:
		w.testCluster.world.Sleep(time.Duration(w.random.IntN(4000)) * time.Millisecond)
	}
	w.testCluster.Logf("step %d: document %d at %s, then %s; backup %s", choice, document.fileTag, path, document.path, backup)
}

// trackedVersion is a version in the history of any name.
type trackedVersion struct {
	*api.Entry
	path, text string
	document   *trackedDocument
}

func (w *lineageWorkload) listAllVersions() (versions []trackedVersion) {
	f := w.testCluster
	for _, directory := range lineageDirectories {
		browse := &api.InspectRequest_Browse{Browse: &api.BrowseRequest{Start: &api.Key{DirectoryId: w.stat(directory).Inode.FileId}, Limit: 1000}}
		for _, name := range f.CallHub("leeds", &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: &api.InspectRequest{Body: browse}}}).Inspect.Names {
			for _, version := range f.listVersions(name.Latest.Key) {
				chunks, fileTag := version.Inode.GetContent().GetChunks(), 0
				if len(chunks) == 0 || namespace.IsConflictName(version.Key.Name) {
					continue
				}
				text := string(f.Blobs[string(chunks[0].Hash)])
				_, err := fmt.Sscan(text, &fileTag)
				require.NoError(f, err)
				versions = append(versions, trackedVersion{version, directory + "/" + version.Key.Name, text, w.documents[fileTag]})
			}
		}
	}
	return versions
}

func (w *lineageWorkload) requireNoLeak() {
	for _, version := range w.listAllVersions() {
		if document := version.document; document.isPrivate || w.privateDirectories[document.path[:1]] {
			require.False(w.testCluster, w.testCluster.perth.as(outsiderUID).canRead(version.Entry), "version %d of %s belongs to document %d at %s",
				version.VersionNumber, version.path, document.fileTag, document.path)
		}
	}
}

// retireVersions applies a retention of zero. Each existing document must keep the contents of its newest versions.
func (w *lineageWorkload) retireVersions() {
	const minVersions = 5
	f, before := w.testCluster, w.listAllVersions()
	for shard := range uint32(4) {
		for cursor, isFirst := []byte(nil), true; isFirst || len(cursor) > 0; isFirst = false {
			step := &api.CollectionRequest_RetireVersions{RetireVersions: &api.RetentionPolicy{MinVersions: minVersions}}
			page, err := f.Hub.Collect(shard, &api.CollectionRequest{Cursor: cursor, Step: step}, time.Minute)
			require.Nil(f, err)
			cursor = page.Cursor
		}
	}
	after := w.listAllVersions()
	for _, version := range before {
		laterCount := 0
		for _, other := range before {
			if other.document == version.document && other.CommitTime >= version.CommitTime {
				laterCount++
			}
		}
		if !version.document.isGone && laterCount <= 1+minVersions && strings.Contains(version.path, "/file") && !strings.HasSuffix(version.path, "~") {
			require.True(f, slices.ContainsFunc(after, func(kept trackedVersion) bool { return kept.text == version.text }),
				"version %d of %s belongs to document %d at %s, and is gone", version.VersionNumber, version.path, version.document.fileTag, version.document.path)
		}
	}
}

func TestRandomLineages(t *testing.T) {
	t.Parallel()
	for seed := range *lineageSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(f *testCluster) {
				w := &lineageWorkload{user: f.leeds.as(ownerUID), random: rand.New(rand.NewPCG(seed, 1)), privateDirectories: map[string]bool{}}
				w.runSteps("mkdir d; mkdir e; mkdir f; commit")
				for range 4 {
					for range 1 + w.random.IntN(12) {
						w.runStep()
					}
					f.Log("commit")
					f.waitUntilConverged()
					w.requireNoLeak()
					if w.random.IntN(2) == 0 {
						f.Log("retire, after commit")
						w.retireVersions()
						w.requireNoLeak()
					}
				}
			})
		})
	}
}
