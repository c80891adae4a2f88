package program

import (
	"slices"
	"time"
)

// Style names the sequence of a real program.
type Style string

// The styles that hold the document open for writing.
const (
	InPlace     Style = "in-place"    // overwrite and fsync through the open handle, as MicroStation does
	Rewrite     Style = "rewrite"     // truncate to zero first
	SolidWorks  Style = "solidworks"  // Rewrite with an owner file
	Revit       Style = "revit"       // InPlace after rewriting a permissions file
	CloseOnly   Style = "close-only"  // overwrite, close without fsync, reopen
	AutoCAD     Style = "autocad"     // document to x.bak, temporary file to document
	Excel       Style = "excel"       // document to a second temporary name, temporary file to document
	Word        Style = "word"        // Excel with other temporary names
	Excel2003   Style = "excel-2003"  // delete the document, temporary file to document
	Word97      Style = "word-97"     // Excel2003 with another temporary name
	LibreOffice Style = "libreoffice" // close the document, temporary file over it
)

// The styles that hold no handle between saves.
const (
	Handleless Style = "handleless" // temporary file over the document
	Notepad    Style = "notepad"    // open with truncation, write, close; a blind writer does the same without reading
	Vim        Style = "vim"        // document to x~, create the document, delete x~
)

type behavior struct {
	ownerFiles    []string // formats for Document.formatSibling
	holdsNoHandle bool
	isInPlace     bool
	planSave      func(d *Document, data []byte) savePlan
}

const (
	excelTemporary = "{random}"
	wordTemporary  = "~{random}.tmp"
	officeOwner    = "~${name}"
)

var behaviors = map[Style]behavior{}

// The table refers to methods that read it, which a variable's initializer may not do.
func init() {
	office := []string{officeOwner}
	behaviors = map[Style]behavior{
		InPlace:     {isInPlace: true, planSave: (*Document).planOverwrite},
		Rewrite:     {isInPlace: true, planSave: (*Document).planRewrite},
		SolidWorks:  {isInPlace: true, planSave: (*Document).planRewrite, ownerFiles: office},
		Revit:       {isInPlace: true, planSave: (*Document).planRevit},
		CloseOnly:   {isInPlace: true, planSave: (*Document).planCloseOnly},
		AutoCAD:     {ownerFiles: []string{"{stem}.dwl", "{stem}.dwl2"}, planSave: (*Document).planAutoCAD},
		LibreOffice: {ownerFiles: []string{".~lock.{name}#"}, planSave: (*Document).planLibreOffice},
		Excel: {ownerFiles: office, planSave: func(d *Document, data []byte) savePlan {
			return d.planTwoRenames(d.formatSibling(excelTemporary), d.formatSibling("{random}.tmp"), data)
		}},
		Word: {ownerFiles: office, planSave: func(d *Document, data []byte) savePlan {
			return d.planTwoRenames(d.formatSibling(wordTemporary), d.formatSibling(wordTemporary), data)
		}},
		Excel2003: {ownerFiles: office, planSave: func(d *Document, data []byte) savePlan {
			return d.planDeleteAndRename(d.formatSibling(excelTemporary), data)
		}},
		Word97: {ownerFiles: office, planSave: func(d *Document, data []byte) savePlan {
			return d.planDeleteAndRename(d.formatSibling(wordTemporary), data)
		}},
		Handleless: {holdsNoHandle: true, planSave: func(d *Document, data []byte) savePlan {
			if d.isVariant(2) {
				return d.planRenameOver(d.formatSibling("~{random}.new"), data) // no pattern matches this name
			}
			return d.planRenameOver(d.formatSibling("{name}.{random}.tmp"), data)
		}},
		Notepad: {holdsNoHandle: true, planSave: (*Document).planTruncatingOpen},
		Vim: {holdsNoHandle: true, planSave: func(d *Document, data []byte) savePlan {
			return d.planRenameAndCreate(d.formatSibling("{name}~"), data)
		}},
	}
}

// HoldsHandle reports whether the program keeps the document open for writing.
func (s Style) HoldsHandle() bool { return !behaviors[s].holdsNoHandle }

// IsInPlace reports whether a save overwrites the document through the handle that the program holds.
func (s Style) IsInPlace() bool { return behaviors[s].isInPlace }

func (d *Document) newWriteStep(name string, flags OpenFlags, data []byte) step {
	return func() error { return d.writeFile(name, flags, data) }
}

func (d *Document) newRenameStep(source, destination string) step {
	return func() error { return d.Client.Rename(source, destination) }
}

func (d *Document) newRemoveStep(name string) step {
	return func() error { return d.Client.Remove(name) }
}

func (d *Document) newOverwriteStep(data []byte) step {
	return func() error {
		if err := writeHalves(d.File, data, d.pause); err != nil {
			return err
		}
		return d.File.Truncate(len(data))
	}
}

func (d *Document) syncFile() error { return d.File.Sync() }

// closeBeforeRename closes the document, as Windows requires unless the handle's share mode permits deletion.
func (d *Document) closeBeforeRename() error {
	if d.isVariant(2) {
		return nil
	}
	return d.CloseFile()
}

func (d *Document) planOverwrite(data []byte) savePlan {
	if d.isVariant(3) {
		return savePlan{steps: []step{d.newOverwriteStep(data), func() error { return d.File.Flush() }}}
	}
	return savePlan{steps: []step{d.newOverwriteStep(data), d.syncFile}}
}

func (p savePlan) prependStep(first step) savePlan {
	return savePlan{slices.Insert(p.steps, 0, first), p.cleanupSteps}
}

func (d *Document) planRewrite(data []byte) savePlan {
	return d.planOverwrite(data).prependStep(func() error { return d.File.Truncate(0) })
}

func (d *Document) planRevit(data []byte) savePlan {
	return d.planOverwrite(data).prependStep(func() error {
		_ = d.writeFile(d.formatSibling("{stem}-editingperms.dat"), createFlags, []byte("owner")) // it may be refused
		return nil
	})
}

func (d *Document) planCloseOnly(data []byte) savePlan {
	return savePlan{[]step{d.newOverwriteStep(data), d.CloseFile}, []step{d.Open}}
}

func (d *Document) planAutoCAD(data []byte) savePlan {
	temporary := d.formatSibling("sav{random}.tmp")
	plan := d.planBackup(temporary, data)
	if d.isVariant(2) { // an incremental save copies the drawing first
		plan.steps[0] = func() error {
			file, err := d.Client.Open(temporary, exclusiveFlags)
			if err != nil {
				return err
			}
			_, _ = d.Read() // the result is overwritten
			return d.writeAndClose(file, data)
		}
	}
	return plan
}

func (d *Document) planBackup(temporary string, data []byte) savePlan {
	backup := d.formatSibling("{stem}.bak")
	return savePlan{[]step{
		d.newWriteStep(temporary, exclusiveFlags, data), func() error { return d.removeIfPresent(backup) },
		d.closeBeforeRename, d.newRenameStep(d.Name, backup), d.newRenameStep(temporary, d.Name),
	}, []step{d.Open}}
}

func (d *Document) planTwoRenames(temporary, previous string, data []byte) savePlan {
	cleanupSteps := []step{d.Open, d.newRemoveStep(previous)}
	if d.isVariant(2) {
		slices.Reverse(cleanupSteps)
	}
	return savePlan{[]step{
		d.newWriteStep(temporary, exclusiveFlags, data), d.closeBeforeRename, d.newRenameStep(d.Name, previous), d.newRenameStep(temporary, d.Name),
	}, cleanupSteps}
}

func (d *Document) planDeleteAndRename(temporary string, data []byte) savePlan {
	return savePlan{[]step{
		d.newWriteStep(temporary, exclusiveFlags, data), d.closeBeforeRename, d.newRemoveStep(d.Name), d.newRenameStep(temporary, d.Name),
	}, []step{d.Open}}
}

func (d *Document) planRenameOver(temporary string, data []byte) savePlan {
	return savePlan{steps: []step{d.newWriteStep(temporary, exclusiveFlags, data), d.newRenameStep(temporary, d.Name)}}
}

func (d *Document) planTruncatingOpen(data []byte) savePlan {
	return savePlan{steps: []step{d.newWriteStep(d.Name, truncateFlags, data)}}
}

func (d *Document) planRenameAndCreate(previous string, data []byte) savePlan {
	return savePlan{[]step{d.newRenameStep(d.Name, previous), d.newWriteStep(d.Name, truncateFlags, data)}, []step{d.newRemoveStep(previous)}}
}

func (d *Document) planLibreOffice(data []byte) savePlan {
	temporary := d.formatSibling("lu{random}.tmp")
	var file File // the temporary file, if it stays open until it is written
	plan := savePlan{[]step{
		func() (err error) {
			if err = d.Close(); err == nil {
				file, err = d.Client.Open(temporary, exclusiveFlags)
			}
			if err == nil && !d.isVariant(2) {
				file, err = nil, file.Close()
			}
			return err
		},
		d.Open,
		func() error {
			d.CreateOwnerFiles()
			return d.CloseFile()
		},
		func() error {
			if d.isVariant(1) {
				d.Sleep(2 * time.Second)
			}
			if file == nil {
				return d.writeFile(temporary, truncateFlags, data)
			}
			return d.writeAndClose(file, data)
		},
		d.newRenameStep(temporary, d.Name),
	}, []step{d.Open, d.syncFile, d.CloseFile, d.Open}}
	if d.isVariant(1) {
		plan.cleanupSteps = slices.Insert(plan.cleanupSteps, 0, func() error { return d.Client.Chmod(d.Name, 0o666) })
	}
	return plan
}
