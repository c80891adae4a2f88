package migration

import (
	"cmp"
	"path/filepath"
	"sync"

	"leasefs/api"
	"leasefs/internal/admin/central"
	"leasefs/internal/core/namespace"
)

// documentImport collects the changes of a document directory and its subdirectories, which are one file set.
// It is safe for concurrent use.
type documentImport struct {
	mutex      sync.Mutex
	files      []*item
	finalSteps []func() error // run in order after the files have been imported or refused
	reason     error          // why nothing may change
}

func (d *documentImport) addFiles(files ...*item) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files = append(d.files, files...)
}

func (d *documentImport) addFinalStep(step func() error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.finalSteps = append(d.finalSteps, step)
}

// refuse records that the member at path cannot be imported. d may be nil.
func (d *documentImport) refuse(path string) {
	if d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.reason = cmp.Or(d.reason, central.NewMemberError(filepath.Base(path)))
	}
}

func (d *documentImport) getReason() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.reason
}

// importDocument applies all changes that plan finds at and beneath root, or none.
func (i *importer) importDocument(root parentDirectory, plan func(parentDirectory) error) error {
	document := &documentImport{}
	if root.document = document; !root.isNew {
		if err := i.checkDocumentTree(document, root.inode); err != nil {
			return err
		}
	}
	if err := plan(root); err != nil {
		return err
	}
	reasons := map[namespace.SetID]error{root.getSetID(namespace.Key{}): document.reason}
	if err := i.importBatches(nil, i.planSets(document.files, root, reasons)); err != nil {
		return err
	}
	for _, file := range document.files {
		if file.isRefused || file.Err != nil {
			document.refuse(file.path)
		}
	}
	for _, step := range document.finalSteps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// deferReplacement plans to remove the Base of planned with the other changes of its document, and to import planned after them.
func (i *importer) deferReplacement(planned *item, spelling string, parent parentDirectory) error {
	document := parent.document
	if err := i.applyChanges(parent, nil, nil, []*api.Entry{planned.Base}, nil); err != nil {
		return err
	}
	document.addFinalStep(func() error {
		if reason := document.getReason(); reason != nil {
			i.progress.reportError(planned.path, "not imported", reason)
			return nil
		}
		replacement := &item{path: planned.path, Change: central.Change{Key: planned.Key, RestoresDeleted: planned.RestoresDeleted}}
		parent.document = nil
		if isPlanned, err := i.planItem(replacement, spelling, parent); !isPlanned {
			return err
		}
		return i.importBatch([]*item{replacement})
	})
	return nil
}

// checkDocumentTree sets the reason of document if an office has written a file at or beneath directory.
func (i *importer) checkDocumentTree(document *documentImport, directory *api.Inode) error {
	entries, err := i.store.List(i.ctx, directory.GetFileId())
	for _, reason := range findContestedSets(entries, parentDirectory{inode: directory, document: document}, nil) {
		document.reason = reason
	}
	for _, entry := range entries {
		if err == nil && document.reason == nil && namespace.IsDirectory(entry.GetInode()) {
			err = i.checkDocumentTree(document, entry.GetInode())
		}
	}
	return err
}
