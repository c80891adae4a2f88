package namespace

import (
	"slices"
	"strings"
)

// StemRule says which part of a name is the stem of its file set.
type StemRule int

const (
	// Format6Stems is the rule of the hub's commands before mutation revision 5. It looks for the extension before it removes
	// the suffix of a journal, which can give that journal another stem than its database.
	Format6Stems StemRule = iota
	// PresentStems gives a journal the stem of its database.
	PresentStems
)

// NewSetID is the function of that name under r.
func (r StemRule) NewSetID(key Key, isInDocument bool) SetID {
	if isInDocument {
		return SetID{DirectoryID: key.DirectoryID}
	}
	stem, _ := r.SplitName(key.Name)
	return SetID{DirectoryID: key.DirectoryID, Stem: stem}
}

// Contains is SetID.Contains under r.
func (r StemRule) Contains(id SetID, key Key) bool { return r.NewSetID(key, id.Stem == "") == id }

// ListCandidates is SetID.ListCandidates under r.
func (r StemRule) ListCandidates(id SetID) (names []string, prefix string) {
	if id.Stem == "" {
		return nil, ""
	}
	journals := ListJournalNames(id.Stem)
	names = append([]string{id.Stem}, journals...)
	if r == PresentStems {
		for _, journal := range journals {
			names = append(names, ListJournalNames(journal)...)
		}
	}
	return names, id.Stem + "."
}

// SplitName is SplitSetName under r.
func (r StemRule) SplitName(name string) (stem, suffix string) {
	if r == PresentStems { // a database can itself be named like a journal, as "work-journal" is
		stem = trimExtension(trimJournalSuffix(trimJournalSuffix(name)))
	} else if stem = trimExtension(name); stem == name {
		stem = trimJournalSuffix(name)
	}
	return stem, name[len(stem):]
}

func trimExtension(name string) string {
	if dot := strings.LastIndexByte(name, '.'); dot > 0 && isExtension(FoldName(name[dot:])) {
		return name[:dot]
	}
	return name
}

func trimJournalSuffix(name string) string {
	if hyphen := strings.LastIndexByte(name, '-'); hyphen > 0 && slices.Contains(journalSuffixes, FoldName(name[hyphen:])) {
		return name[:hyphen]
	}
	return name
}
