package history

import (
	"slices"

	"leasefs/internal/dev/editor/program"
)

// SetKind says which files a SetRead has read.
type SetKind string

// The kinds of SetRead. The last three are final states.
const (
	SetOpen        SetKind = ""             // a program has opened all members for writing
	SetHeads       SetKind = "heads"        // the members under their own names
	SetCopy        SetKind = "copy"         // visible copies with one suffix
	SetPartialCopy SetKind = "partial-copy" // recovery, listed or applied copies, which need not form a set
)

// SetRead is a read of all members of the file set whose stem is Document.
type SetRead struct {
	Client
	Call
	Kind    SetKind `json:",omitempty"`
	Stem    string  `json:",omitempty"` // of the files of a final state
	Format  program.SetFormat
	Members []Content
}

// ListSaves returns the ID of the save in each member, or "" for one that is absent or torn.
func (r *SetRead) ListSaves() []string {
	saves := make([]string, len(r.Members))
	for index, member := range r.Members {
		if !member.IsTorn {
			saves[index] = member.Save
		}
	}
	return saves
}

// checkFileSet verifies that no set is mixed from the work of two programs, and that every acknowledged save survives.
func (d *document) checkFileSet() {
	var survivors []string
	for _, read := range d.setReads {
		saves := read.ListSaves()
		if read.Kind != SetOpen {
			survivors = append(survivors, saves...)
		}
		// The lease of one member may end before the next is opened.
		if read.Kind == SetPartialCopy || read.Kind == SetOpen && d.hasOutage(read.Office, d.history.Settings.LeaseTerm, read.Start, read.End) {
			continue
		}
		isWhole := !slices.ContainsFunc(read.Members, func(member Content) bool { return member.IsTorn })
		d.verify(RuleFileSet, isWhole && slices.ContainsFunc(saves, func(id string) bool {
			return d.history.Saves[id] != nil && program.IsSameSet(read.Format, saves, d.history.Saves[id].Members)
		}), "%s read %q at %s with the members %+v, which no program has had together", read.describe(), read.Stem, formatTime(read.End), read.Members)
	}
	for _, save := range d.saves {
		if save.IsAcknowledged {
			d.verify(RuleP1, slices.ContainsFunc(survivors, func(id string) bool { return d.includes(id, save.ID) }),
				"save %s, acknowledged in %s at %s, is in no member and no copy", save.ID, d.getOffice(save.ID), formatTime(save.End))
		}
	}
}
