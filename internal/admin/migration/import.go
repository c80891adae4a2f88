package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin/central"
	"leasefs/internal/core/access"
	"leasefs/internal/core/namespace"
)

// batchBytes ends a batch early, so that large files are read in parallel and a resumed run repeats little.
const batchBytes = 64 << 20

// ImportOptions select what Import does.
type ImportOptions struct {
	Source    string
	SharePath string // an existing directory of the share
	// RemovesMissing removes what an earlier import of Source wrote and Source no longer has.
	RemovesMissing bool
	// RestoresDeleted imports a name again that an office has deleted or renamed since an earlier import.
	RestoresDeleted bool
	// IgnoresSourcePermissions imports although SharePath admits users whom the directory Source itself excludes.
	IgnoresSourcePermissions bool
	// BusyRate limits the names per second while an office is active. 0 means DefaultBusyRate.
	BusyRate uint
}

type importer struct {
	ImportOptions
	*pool
	store      *central.Store
	pacer      *pacer
	progress   *Progress
	readers    chan struct{} // bounds the memory of the packs being built
	listShares func() ([]*api.Share, error)
}

// item is one name of the source.
type item struct {
	path string
	central.Change
	differences []string // from the source's attributes
	asParent    parentDirectory
	// finalInode, of a directory that more users may search, is committed after its contents. Inode then admits no new user.
	finalInode *api.Inode
	isRefused  bool // a problem has been reported
	isDeferred bool // a final step of its document imports it
	isRemoval  bool // the source no longer has it
}

// Import copies a tree into the share. It skips what an earlier run has copied and the source has not
// changed since, and never replaces a version that an office has written.
func Import(ctx context.Context, store *central.Store, options ImportOptions, progress *Progress) error {
	source, err := filepath.Abs(options.Source)
	if err != nil {
		return err
	}
	destination, err := checkSource(ctx, store, source, options)
	if err != nil {
		return err
	}
	if err := store.OpenForWriting(ctx); err != nil {
		return err
	}
	options.Source = source
	tasks := newPool(ctx)
	listShares := sync.OnceValues(func() ([]*api.Share, error) { return store.ListShares(ctx) })
	run := &importer{options, tasks, store, newPacer(store, tasks, options.BusyRate), progress, make(chan struct{}, 2*runtime.GOMAXPROCS(0)), listShares}
	if err := run.importDirectory(source, destination); err != nil {
		return err
	}
	return store.CloseForWriting(ctx)
}

// checkSource refuses a source that an import would expose, or whose absence it would take for a deletion.
func checkSource(ctx context.Context, store *central.Store, source string, options ImportOptions) (destination parentDirectory, err error) {
	inode, _, err := readInode(source + "/") // the slash follows a symlink
	children, listErr := os.ReadDir(source)
	if err = cmp.Or(err, listErr); err != nil {
		return destination, fmt.Errorf("%q is not a readable directory: %w", options.Source, err)
	}
	if options.RemovesMissing && len(children) == 0 {
		return destination, fmt.Errorf("%q is empty, so --delete would remove all that was imported from it; is it mounted?", options.Source)
	}
	directories, err := store.ListAncestors(ctx, options.SharePath)
	if err != nil {
		return destination, err
	}
	destination.inode, destination.sourcePath = directories[len(directories)-1], source
	// A directory that only this account can enter, like an export's, has served no user and so states no policy.
	isStaging := int(inode.GetUid()) == os.Geteuid() && inode.GetMode()&0o77 == 0
	if options.IgnoresSourcePermissions || isStaging {
		return destination, nil
	}
	root := &item{}
	if err := root.convertPermissions(inode, parentDirectory{isConverted: true}); err != nil {
		return destination, fmt.Errorf("read the permissions of %q: %w", options.Source, err)
	}
	destination.searchLimit = root.asParent.searchLimit
	if !slices.ContainsFunc(directories, func(directory *api.Inode) bool { return access.AdmitsOnlyReadersOf(directory, inode, access.RootUID) }) {
		return destination, fmt.Errorf("%q in the share admits users whom %q (mode %04o, owner %d, group %d) excludes; restrict it, "+
			"import the parent directory, or pass --ignore-source-permissions", options.SharePath, options.Source, inode.GetMode(), inode.GetUid(), inode.GetGid())
	}
	return destination, nil
}

func (i *importer) importDirectory(path string, parent parentDirectory) error {
	if parent.isDocument() && parent.document == nil {
		return i.importDocument(parent, func(root parentDirectory) error { return i.importDirectory(path, root) })
	}
	directoryID := parent.inode.GetFileId()
	children, err := os.ReadDir(path)
	if err != nil {
		i.progress.reportError(path, "not imported", err)
		parent.document.refuse(path)
		return nil
	}
	var entries []*api.Entry
	if !parent.isNew {
		if entries, err = i.store.List(i.ctx, directoryID); err != nil {
			return fmt.Errorf("list the copy of %q: %w", path, err)
		}
	}
	unmatched, bySpelling := map[string]*api.Entry{}, map[string]*api.Entry{}
	for _, entry := range entries {
		unmatched[entry.GetKey().GetName()] = entry
		if name := namespace.FoldName(entry.GetInode().GetName()); bySpelling[name] == nil || name == entry.GetKey().GetName() {
			bySpelling[name] = entry
		}
	}
	slices.SortStableFunc(children, func(a, b os.DirEntry) int {
		return rankSpelling(a.Name(), bySpelling) - rankSpelling(b.Name(), bySpelling)
	})
	var directories, files []*item
	isChanged := map[namespace.Key]bool{}
	spellings := assignSpellings(children, directoryID == namespace.RootID)
	for index, name := range assignKeyNames(spellings, bySpelling, func() bool { return i.store.HasFormat5Keys(directoryID) }) {
		key, spelling := namespace.Key{DirectoryID: directoryID, Name: name}, spellings[index]
		next := &item{path: filepath.Join(path, children[index].Name()), Change: central.Change{Key: key, Base: unmatched[key.Name], RestoresDeleted: i.RestoresDeleted}}
		delete(unmatched, key.Name)
		if spelling != children[index].Name() {
			i.progress.reportDifference(next.path, fmt.Sprintf("imported as %q: the name is reserved, is not UTF-8, or differs from another only in case or normalization", spelling))
		}
		isPlanned, err := i.planItem(next, spelling, parent)
		switch {
		case err != nil:
			return err
		case next.isDeferred:
		case !children[index].IsDir():
			next.isRefused, files = !isPlanned && !next.IsUnchanged, append(files, next)
			isChanged[key] = isPlanned
		case isPlanned:
			directories = append(directories, next)
		default:
			parent.document.refuse(next.path)
		}
	}
	reasons := findContestedSets(entries, parent, func(name string) bool { return unmatched[name] == nil })
	missing := slices.DeleteFunc(entries, func(entry *api.Entry) bool {
		// A journal fits only the version of its database that it was imported with.
		database, isJournal := namespace.GetDatabaseKey(namespace.DecodeKey(entry.GetKey()))
		isOutdated := isJournal && isImported(entry) && !namespace.IsDirectory(entry.GetInode()) && isChanged[database]
		if unmatched[entry.GetKey().GetName()] == nil {
			return true
		}
		isKept := !i.RemovesMissing && !isOutdated
		if isKept && isFromSource(filepath.Join(parent.sourcePath, entry.GetInode().GetName()), entry) {
			i.progress.markOutdated(path)
		}
		return isKept
	})
	return i.applyChanges(parent, directories, files, missing, reasons)
}

// applyChanges imports directories and files into parent, and removes missing from it. It changes each file set whole
// or not at all. reasons is the result of findContestedSets.
func (i *importer) applyChanges(parent parentDirectory, directories, files []*item, missing []*api.Entry, reasons map[namespace.SetID]error) error {
	var others []*api.Entry
	for _, entry := range missing {
		sourcePath := filepath.Join(parent.sourcePath, entry.GetInode().GetName())
		if !namespace.IsDirectory(entry.GetInode()) && isImported(entry) && isFromSource(sourcePath, entry) && !i.mayBeOfAnotherSource(parent, entry, files) {
			files = append(files, &item{path: sourcePath, Change: central.Change{Key: namespace.DecodeKey(entry.GetKey()), Base: entry}, isRemoval: true})
		} else {
			others = append(others, entry)
		}
	}
	if err := i.runAll(len(others), func(index int) error {
		_, err := i.removeEntry(parent, others[index])
		return err
	}); err != nil {
		return err
	}
	if parent.document != nil {
		parent.document.addFiles(files...)
		files = nil
	}
	return i.importBatches(directories, i.planSets(files, parent, reasons))
}

func (i *importer) importBatches(directories, files []*item) error {
	batches := splitBatches(directories, files)
	return i.runAll(len(batches), func(index int) error { return i.importBatch(batches[index]) })
}

// planItem reads the source's attributes and reports whether the item needs a commit or a visit.
// An existing directory that needs only the visit is left without an Inode.
func (i *importer) planItem(planned *item, spelling string, parent parentDirectory) (isPlanned bool, err error) {
	inode, isTimeClamped, err := readInode(planned.path)
	if isTimeClamped {
		planned.differences = append(planned.differences, "with its modification time limited to the years 1678 to 2262")
	}
	if err == nil {
		err = planned.convertPermissions(inode, parent)
	}
	if err != nil {
		i.progress.reportError(planned.path, "not imported", err)
		return false, nil
	}
	planned.asParent.sourcePath, planned.asParent.document = filepath.Join(parent.sourcePath, spelling), parent.document
	inode.Name, inode.ImportSource = spelling, hashSource(planned.asParent.sourcePath)
	if namespace.IsDirectory(inode) && isMountPoint(planned.path) {
		inode.ImportSource = append(inode.ImportSource, mountPointMark)
	}
	wasImported, err := i.findFormerImports(planned, parent)
	if err != nil {
		return false, err
	}
	stored := planned.Base.GetInode()
	isMerge := namespace.IsDirectory(inode) && namespace.IsDirectory(stored)
	otherWriter := describeOtherWriter(planned.asParent.sourcePath, planned.Base, parent)
	planned.asParent.isMoved = isMerge && (parent.isMoved || isMovedDirectory(planned.Base))
	switch {
	case wasImported:
		i.progress.reportError(planned.path, "not imported", central.ErrDeleted)
		return false, nil
	case isMerge && isUnmounted(planned.path, stored):
		i.progress.reportProblem(planned.path, "not imported, and nothing removed: it is empty, and was a mount point in an earlier pass; mount its file system, or remove it from the source")
		return false, nil
	case isMerge && otherWriter != "" && !access.AdmitsOnlyReadersOf(stored, inode, access.RootUID):
		i.progress.reportProblem(planned.path, fmt.Sprintf("not imported: %s has written a directory of this name that admits more users; restrict or rename it", otherWriter))
		return false, nil
	case isUnchanged(inode, stored) || isMerge && otherWriter != "":
		i.progress.UnchangedCount.Add(1)
		planned.IsUnchanged = !isMerge
		return isMerge, nil
	case stored != nil && otherWriter != "":
		i.progress.reportProblem(planned.path, fmt.Sprintf("not imported: %s has written this name", otherWriter))
		return false, nil
	case namespace.IsDirectory(stored) && !isMerge && !i.RemovesMissing:
		i.progress.reportProblem(planned.path, "not imported: the share has a directory of this name, which only --delete replaces")
		return false, nil
	case stored != nil && namespace.IsDirectory(inode) != namespace.IsDirectory(stored):
		if planned.isDeferred = parent.document != nil; planned.isDeferred {
			return false, i.deferReplacement(planned, spelling, parent)
		}
		if isRemoved, err := i.removeEntry(parent, planned.Base); !isRemoved {
			return false, err
		}
		planned.Base = nil
	case isMerge:
		inode.BirthTime = min(inode.GetBirthTime(), stored.GetBirthTime()) // .snapshots shows nothing from before it
		if access.WidensSearch([]*api.Inode{stored}, []*api.Inode{inode}) {
			planned.finalInode, inode = inode, proto.CloneOf(inode)
			access.Restrict(inode, stored, access.RootUID)
		}
	}
	planned.Inode = inode
	i.progress.FoundBytes.Add(int64(inode.GetContent().GetSize()))
	return true, nil
}

// splitBatches puts directories apart from files, so that no subtree waits for an upload.
func splitBatches(directories, files []*item) [][]*item {
	batches := central.SplitChanges(files, func(file *item) *central.Change { return &file.Change }, func(batch []*item) bool {
		size := uint64(0)
		for _, file := range batch {
			size += file.Inode.GetContent().GetSize()
		}
		return size >= batchBytes
	})
	return slices.AppendSeq(batches, slices.Chunk(directories, namespace.MaxGroupMutations))
}

func (i *importer) importBatch(batch []*item) error {
	if err := i.uploadFiles(batch); err != nil {
		return fmt.Errorf("store the files of %q: %w", filepath.Dir(batch[0].path), err)
	}
	var changes []*central.Change
	for _, next := range batch {
		if next.Inode != nil || next.isRemoval || next.IsUnchanged {
			changes = append(changes, &next.Change)
		}
	}
	central.FailSets(changes)
	changes = slices.DeleteFunc(changes, func(change *central.Change) bool { return change.Err != nil })
	if err := i.pacer.commitChanges(changes); err != nil {
		return fmt.Errorf("commit the names of %q: %w", filepath.Dir(batch[0].path), err)
	}
	var directories []*item
	for _, next := range batch {
		switch {
		case next.IsUnchanged:
		case next.Err != nil:
			i.progress.reportError(next.path, next.describeRefusal(), next.Err)
			next.asParent.document.refuse(next.path)
			continue
		case next.isRemoval:
			i.progress.RemovedCount.Add(1)
		case next.Inode == nil:
			next.Inode = next.Base.GetInode()
		default:
			i.progress.CopiedCount.Add(1)
			if len(next.differences) > 0 {
				i.progress.reportDifference(next.path, "imported "+strings.Join(next.differences, ", and "))
			}
		}
		if namespace.IsDirectory(next.Inode) {
			directories = append(directories, next)
		}
	}
	return i.runAll(len(directories), func(index int) error {
		directory := directories[index]
		directory.asParent.inode, directory.asParent.isNew = directory.Inode, directory.Base == nil
		if directory.finalInode != nil {
			return i.importOpenedDirectory(directory)
		}
		return i.importDirectory(directory.path, directory.asParent)
	})
}

// importOpenedDirectory commits the finalInode of directory last, and only if all beneath it is as in the source, so that
// its new users see nothing that the source has removed or replaced.
func (i *importer) importOpenedDirectory(directory *item) error {
	directory.finalInode.FileId = directory.Inode.GetFileId()
	directory.asParent.inode = directory.finalInode
	var isOutdated atomic.Bool
	i.progress.watched.Store(directory.path, &isOutdated)
	i.progress.watched.Store(directory.asParent.sourcePath, &isOutdated)
	if err := i.importDirectory(directory.path, directory.asParent); err != nil {
		return err
	}
	if document := directory.asParent.document; document != nil {
		document.addFinalStep(func() error { return i.commitFinalInode(directory, isOutdated.Load()) })
		return nil
	}
	return i.commitFinalInode(directory, isOutdated.Load())
}

func (i *importer) commitFinalInode(directory *item, isOutdated bool) error {
	i.progress.watched.Delete(directory.path)
	i.progress.watched.Delete(directory.asParent.sourcePath)
	if isOutdated {
		i.progress.reportProblem(directory.path, "imported without its wider permissions: it still has names that the source has changed or removed; "+
			"repeat the import with --delete, or change its permissions in the share")
		return nil
	}
	head, err := i.store.Lookup(i.ctx, directory.Key)
	change := &central.Change{Key: directory.Key, Base: head, Inode: directory.finalInode}
	if err == nil && (!isImported(head) || head.GetInode().GetFileId() != directory.Inode.GetFileId()) {
		change.Err = central.ErrChanged
	} else if err == nil {
		err = i.pacer.commitChanges([]*central.Change{change})
	}
	if change.Err != nil {
		i.progress.reportError(directory.path, "imported without its wider permissions", change.Err)
	}
	return err
}

func (i *importer) uploadFiles(batch []*item) error {
	files := slices.DeleteFunc(slices.Clone(batch), func(next *item) bool { return next.Inode.GetKind() != api.Kind_KIND_FILE })
	if len(files) == 0 {
		return nil
	}
	i.readers <- struct{}{}
	defer func() { <-i.readers }()
	writer := i.store.NewWriter(i.ctx)
	for _, file := range files {
		file.Err = i.uploadFile(writer, file)
	}
	return writer.Close()
}

func (i *importer) uploadFile(writer *central.Writer, uploaded *item) error {
	file, err := os.OpenFile(uploaded.path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := writer.Write(io.TeeReader(file, byteCounter{&i.progress.DoneBytes}))
	if err != nil {
		return err
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	if status.Ctim.Nano() != uploaded.Inode.GetChangeTime() || content.GetSize() != uploaded.Inode.GetContent().GetSize() {
		return errors.New("it changed while it was read")
	}
	uploaded.Inode.Content = content
	return nil
}

type byteCounter struct{ total *atomic.Int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	c.total.Add(int64(len(data)))
	return len(data), nil
}
