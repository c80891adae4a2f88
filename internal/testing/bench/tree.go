package bench

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// treeConcurrency is the number of files that one office seeds or checks at a time.
const treeConcurrency = 48

// seedingBatchBytes bounds an office's uncommitted files, so that it can seed more than its disk holds.
const seedingBatchBytes = 2_000_000_000

// Every commit is work for every office, so a machine with N offices lets seedingBudget/N of them seed at a time.
const (
	seedingBudget     = 2048
	minSeedingOffices = 8
)

// runForEach calls work for each item, at most concurrency at a time, and returns the first error.
func runForEach[Item any](ctx context.Context, items []Item, concurrency int, work func(Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, concurrency))
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(item)
		})
	}
	return group.Wait()
}

// newDocuments returns count documents. pathFormat formats an index divided by filesPerDirectory with
// %[1]d, and the index with %[2]d.
func (e *environment) newDocuments(pathFormat string, count int, size int64) []*document {
	documents := make([]*document, count)
	for index := range documents {
		documents[index] = newDocument(e.Seed, fmt.Sprintf(pathFormat, index/filesPerDirectory, index), size)
	}
	return documents
}

// cacheDocuments reads documents in o, which takes no lease.
func cacheDocuments(ctx context.Context, o *office, documents []*document) error {
	if o.isRemote {
		return nil
	}
	return runForEach(ctx, documents, treeConcurrency, func(d *document) error {
		_, err := d.readWith(o, mountClient(o.mount))
		return err
	})
}

// seedTree creates documents in their offices, which then hold their leases and cache their bytes.
// The first office creates the top-level directories, so that no two offices create one directory.
func (e *environment) seedTree(ctx context.Context, c *cluster, documents map[*office][]*document) error {
	fileCount, totalBytes := 0, int64(0)
	topDirectories := map[string]bool{}
	for _, officeDocuments := range documents {
		for _, d := range officeDocuments {
			fileCount++
			totalBytes += d.versions[0].getSize()
			top, _, _ := strings.Cut(d.path, "/")
			topDirectories[top] = true
			if e.group != nil {
				d.isPartial, e.sharedDocuments[d.path] = true, d
			}
		}
	}
	e.logProgress("seeding %d files, %s", fileCount, formatBytes(totalBytes))
	if c.offices[0].isRemote {
		clear(topDirectories)
	}
	for name := range topDirectories {
		if err := os.MkdirAll(c.offices[0].getPath(name), 0o777); err != nil {
			return err
		}
	}
	if err := c.waitCommitted(ctx); err != nil {
		return err
	}
	localCount := len(slices.DeleteFunc(slices.Clone(c.offices), func(o *office) bool { return o.isRemote }))
	err := runForEach(ctx, c.offices, max(minSeedingOffices, seedingBudget/max(1, localCount)), func(o *office) error {
		return c.seedOffice(ctx, o, documents[o])
	})
	if err != nil {
		return fmt.Errorf("seed the tree: %w", err)
	}
	return c.waitCommitted(ctx)
}

func (c *cluster) seedOffice(ctx context.Context, o *office, documents []*document) error {
	for {
		count := 0
		for batchBytes := int64(0); count < len(documents) && (o.isRemote || batchBytes < seedingBatchBytes); count++ {
			batchBytes += documents[count].versions[0].getSize()
		}
		err := runForEach(ctx, documents[:count], treeConcurrency, func(d *document) error { return d.create(o) })
		if documents = documents[count:]; err != nil || len(documents) == 0 {
			return err
		}
		if err := c.runDev(ctx, "wait-committed"); err != nil {
			return err
		}
	}
}

// checkSaves verifies in reader that the last acknowledged save of each document was committed, and that
// no directory of a saved document has a conflict copy, except the recovery copy of a save that a failover has interrupted.
func (e *environment) checkSaves(ctx context.Context, c *cluster, reader *office, documents []*document) error {
	var saved []*document
	directories := map[string]bool{}
	for _, d := range documents {
		if len(d.getVersions()) > 1 {
			saved, directories[filepath.Dir(d.path)] = append(saved, d), true
		}
	}
	e.logProgress("checking %d saved files in %s", len(saved), reader.name)
	emulated := slices.DeleteFunc(slices.Clone(c.offices), func(o *office) bool { return o.bitsPerSecond == 0 })
	if err := c.setLinkRate(ctx, setupBitsPerSecond, emulated...); err != nil {
		return err
	}
	if err := c.waitCommitted(ctx); err != nil {
		return err
	}
	if reader.isRemote {
		directories = nil
	}
	var copyPaths []string
	for directory := range directories {
		entries, err := os.ReadDir(reader.getPath(directory))
		e.recordError("list "+directory, err)
		for _, entry := range entries {
			if strings.Contains(entry.Name(), "(conflict") {
				copyPaths = append(copyPaths, filepath.Join(directory, entry.Name()))
			}
		}
	}
	otherCopyPaths, err := gather(e.group, "list the conflict copies", copyPaths)
	if err != nil {
		return err
	}
	finalVersions, err := e.readFinalVersions(ctx, reader, saved)
	if err == nil {
		err = e.mergeSessions()
	}
	if err != nil || !e.group.isFirst() {
		return err
	}
	for _, copyPath := range omitRecoveryCopies(append(copyPaths, slices.Concat(otherCopyPaths...)...), saved) {
		e.recordError("list "+filepath.Dir(copyPath), &violation{violationConflictCopy, fmt.Errorf("found %q", filepath.Base(copyPath))})
	}
	for _, d := range saved {
		if version, isRead := finalVersions[d.path]; !isRead {
			e.recordError("check "+d.path, fmt.Errorf("no machine read the file in %s", reader.name))
		} else if version != unknownVersion {
			e.recordError("check "+d.path, d.sessions.checkFinalVersion(version))
		}
	}
	return nil
}

// omitRecoveryCopies removes from copyPaths at most one copy for each save in place that a failover has interrupted.
func omitRecoveryCopies(copyPaths []string, documents []*document) []string {
	for _, d := range documents {
		extension := filepath.Ext(d.path)
		for _, s := range d.sessions {
			if !s.IsInterrupted || !s.IsSavedInPlace || s.IsAcknowledged {
				continue
			}
			prefix := fmt.Sprintf("%s (conflict, %s, ", strings.TrimSuffix(d.path, extension), s.Office)
			if index := slices.IndexFunc(copyPaths, func(copyPath string) bool {
				return strings.HasPrefix(copyPath, prefix) && filepath.Ext(copyPath) == extension
			}); index >= 0 {
				copyPaths = slices.Delete(copyPaths, index, index+1)
			}
		}
	}
	return copyPaths
}

// readFinalVersions reads documents in reader, and returns their versions by path on the first machine.
func (e *environment) readFinalVersions(ctx context.Context, reader *office, documents []*document) (map[string]int, error) {
	if reader.isRemote {
		documents = nil
	}
	var mutex sync.Mutex
	versions := map[string]int{}
	err := runForEach(ctx, documents, treeConcurrency, func(d *document) error {
		result, err := d.readWith(reader, mountClient(reader.mount))
		if e.recordError("check "+d.path, err) {
			result.version = unknownVersion
		}
		mutex.Lock()
		defer mutex.Unlock()
		versions[d.path] = result.version
		return nil
	})
	if err != nil {
		return nil, err
	}
	parts, err := gather(e.group, "read the final versions", versions)
	for _, part := range parts {
		maps.Copy(versions, part)
	}
	return versions, err
}
