// Package fsck verifies the archived metadata and every chunk that a version needs. It only reads the bucket.
//
// Invariant: a problem is reported only if it shows in two readings of the archive, because a running hub
// changes one shard while another is read, and collects the chunks of expired versions.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/archive"
	"leasefs/internal/hub/state"
	"leasefs/internal/storage/kv"
	"leasefs/internal/storage/kv/pebblekv"
	"leasefs/internal/storage/objectstore"
)

const (
	maxConcurrentFiles = 64
	// maxProblemCount bounds the memory of a check of a large, badly damaged bucket.
	maxProblemCount = 1_000_000
	// maxReadAttempts of one group's archive, which a running hub may prune during a reading.
	maxReadAttempts = 3
	// recheckDelay outlasts the archive's lag and a cross-shard transaction.
	recheckDelay     = 3 * time.Second
	maxCheckAttempts = 10
)

var errArchiveChanged = errors.New("the hub changed the archive while it was read")

// Problem is a damaged version of a file, or damaged metadata.
type Problem struct {
	Path    string `json:"path"`              // in the share; empty for damage to the archive itself
	Version uint64 `json:"version,omitempty"` // the version's number
	IsHead  bool   `json:"is_head"`
	Reason  string `json:"reason"`
}

// Report is the result of a check.
type Report struct {
	FileCount    int       `json:"file_count"`
	VersionCount int       `json:"version_count"` // of files, the current ones included
	ChunkBytes   uint64    `json:"chunk_bytes"`   // verified
	Problems     []Problem `json:"problems"`
	IsTruncated  bool      `json:"is_truncated"` // the check stopped at maxProblemCount
}

// subject identifies what a Problem is about, whatever its path is by the next reading.
type subject struct {
	key     namespace.Key
	version uint64
	group   uint32 // if key is empty
}

// pass is one reading of the archive.
type pass struct {
	objects  objectstore.Store
	suspects map[subject]Problem // nil in the first pass, which checks everything
	tree     tree
	contents *contentChecker
	findPack func(packID string) error // see CheckPacks

	mutex    sync.Mutex
	problems map[subject]Problem
	report   Report
}

// Check needs temporary disk space for the metadata. It returns an error only if it cannot finish.
func Check(ctx context.Context, objects objectstore.Store, shardCount uint32) (*Report, error) {
	for range maxCheckAttempts {
		if report, err := checkTwice(ctx, objects, shardCount); !errors.Is(err, errArchiveChanged) {
			return report, err
		}
	}
	return nil, fmt.Errorf("no result after %d attempts: %w", maxCheckAttempts, errArchiveChanged)
}

// CheckPacks reads the archive of objects, which nothing may change meanwhile, and returns the versions that need a pack
// for which findPack returns objectstore.ErrNotFound. It reads manifests but no data. findPack is called concurrently.
func CheckPacks(ctx context.Context, objects objectstore.Store, shardCount uint32, findPack func(packID string) error) ([]Problem, error) {
	only := &pass{objects: objects, findPack: findPack}
	err := only.run(ctx, shardCount)
	return only.listProblems(), err
}

func (p *pass) listProblems() []Problem {
	return slices.SortedFunc(maps.Values(p.problems), func(a, b Problem) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(b.Version, a.Version), cmp.Compare(a.Reason, b.Reason))
	})
}

// checkTwice reads the archive, and then rechecks the problems that it has found.
func checkTwice(ctx context.Context, objects objectstore.Store, shardCount uint32) (*Report, error) {
	first := &pass{objects: objects}
	if err := first.run(ctx, shardCount); err != nil {
		return nil, err
	}
	report := &first.report
	if report.Problems = []Problem{}; len(first.problems) == 0 {
		return report, nil
	}
	time.Sleep(recheckDelay)
	second := &pass{objects: objects, suspects: first.problems}
	if err := second.run(ctx, shardCount); err != nil {
		return nil, err
	}
	for about := range first.problems {
		if _, persists := second.problems[about]; about.key == (namespace.Key{}) && !persists {
			return nil, errArchiveChanged // the hub pruned a group's archive while it was read
		}
	}
	if report.IsTruncated && len(second.problems) == 0 {
		return nil, errArchiveChanged
	}
	report.Problems = append(report.Problems, second.listProblems()...)
	return report, nil
}

func (p *pass) isChecked(about subject) bool {
	_, isSuspect := p.suspects[about]
	return isSuspect || p.suspects == nil
}

func (p *pass) addProblem(about subject, problem Problem) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isChecked(about) {
		p.problems[about] = problem
	}
}

func (p *pass) countProblems() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.problems)
}

// copyGroup replaces the keys under prefix with a group's archived state.
func (p *pass) copyGroup(ctx context.Context, store kv.Store, prefix string, group, groupCount uint32) (err error) {
	for range maxReadAttempts {
		store.Apply([]kv.Write{{Key: prefix, End: kv.ComputePrefixEnd(prefix), Delete: true}})
		if err = archive.Read(ctx, p.objects, group, groupCount, func(writes []*api.ArchiveWrite) error {
			var batch []kv.Write
			for _, write := range writes {
				batch = append(batch, kv.Write{Key: prefix + string(write.Key), Value: write.Value, Delete: write.Delete})
			}
			store.Apply(batch)
			return nil
		}); !isDamage(err) {
			break
		}
	}
	return err
}

func (p *pass) run(ctx context.Context, shardCount uint32) (err error) {
	directory, err := os.MkdirTemp("", "leasefs-fsck-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	store, err := pebblekv.OpenLarge(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	p.problems, p.tree, p.contents = map[subject]Problem{}, tree{links: newLinkTable(store), isRestoring: map[string]bool{}}, newContentChecker(p.objects, p.findPack)
	shards := map[uint32]shardCopy{}
	for group := range shardCount + 1 {
		reader := kv.PrefixReader{Source: store, Prefix: fmt.Sprintf("%04d", group)}
		switch err := p.copyGroup(ctx, store, reader.Prefix, group, shardCount+1); {
		case isDamage(err):
			p.tree.isIncomplete = p.tree.isIncomplete || group < shardCount
			p.addProblem(subject{group: group}, Problem{Reason: fmt.Sprintf("the metadata of group %d cannot be restored: %v", group, err)})
		case err != nil:
			return err
		case group < shardCount:
			shards[group] = shardCopy{reader, store}
		}
	}
	finishTransactions(shards, shardCount)
	var views []state.View
	for _, shard := range slices.Sorted(maps.Keys(shards)) {
		view := state.NewView(shards[shard])
		views = append(views, view)
		p.tree.addLinks(view)
	}
	checks, checkCtx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentFiles)
	for _, view := range views {
		view.Retention().ScanAllVersions(func(version *api.Entry, isHead bool) bool {
			p.checkVersion(checkCtx, checks, view, version, isHead)
			p.report.IsTruncated = p.countProblems() >= maxProblemCount
			return checkCtx.Err() == nil && !p.report.IsTruncated
		})
	}
	err = cmp.Or(checks.Wait(), ctx.Err())
	p.report.ChunkBytes = p.contents.verifiedBytes.Load()
	return err
}

func (p *pass) checkVersion(ctx context.Context, checks *errgroup.Group, view state.View, version *api.Entry, isHead bool) {
	about := subject{key: namespace.DecodeKey(version.Key), version: version.VersionNumber}
	if !p.isChecked(about) {
		return
	}
	addProblem := func(err error) {
		p.addProblem(about, Problem{Path: p.tree.formatPath(version), Version: version.VersionNumber, IsHead: isHead, Reason: err.Error()})
	}
	err := view.Retention().CheckVersion(version, isHead)
	if err == nil && isHead && p.findPack == nil && !view.IsLocked(about.key) {
		err = p.tree.checkHead(version)
	}
	if err != nil {
		addProblem(err)
	}
	if version.Inode.GetKind() != api.Kind_KIND_FILE {
		return
	}
	if p.report.VersionCount++; isHead {
		p.report.FileCount++
	}
	checks.Go(func() error {
		err := p.contents.checkContent(ctx, version.Inode.Content)
		if !isDamage(err) {
			return err
		}
		addProblem(err)
		return nil
	})
}
