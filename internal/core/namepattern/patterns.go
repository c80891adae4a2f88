// Package namepattern matches names against the application profiles. All names are folded.
//
// Invariant: but for GetSetRules, its answers are advice. They may delay a release, group commits, refuse an open or choose
// between a listed and a visible copy, and never grant a fence or discard a version.
package namepattern

import (
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"leasefs/internal/core/namespace"
	"leasefs/internal/core/profile"
)

// Patterns answers what the application profiles say about a name. It is safe for concurrent use.
type Patterns struct {
	override *Override
	table    atomic.Pointer[table]
}

// NewPatterns returns the patterns of profiles. override may be nil.
func NewPatterns(profiles []*profile.Profile, override *Override) *Patterns {
	patterns := &Patterns{override: override}
	patterns.SetProfiles(profiles)
	return patterns
}

// NewDefaultPatterns returns the patterns of the built-in profiles.
func NewDefaultPatterns() *Patterns { return NewPatterns(profile.ListBuiltIn(), nil) }

// SetProfiles replaces the profiles, also in the middle of a save. Their file sets must not overlap.
func (p *Patterns) SetProfiles(profiles []*profile.Profile) {
	p.table.Store(newTable(profiles, p.override))
}

// GetSetRules returns the present rules for lease keys.
func (p *Patterns) GetSetRules() *namespace.SetRules { return p.table.Load().sets }

// appendExpanded adds the valid names that templates give document.
func appendExpanded(names []string, templates []profile.Template, document string) []string {
	for _, template := range templates {
		if name := namespace.FoldName(template.Expand(document)); name != document && namespace.ValidateName(name) == nil {
			names = appendUnique(names, name)
		}
	}
	return names
}

// ListCompanions returns the owner files and backups of document.
func (p *Patterns) ListCompanions(document string) []string { return p.listCompanions(document, true) }

// ListLikelyCompanions returns the companions that profiles give for the document's own extension.
// They are worth a lease before they are used.
func (p *Patterns) ListLikelyCompanions(document string) []string {
	return p.listCompanions(document, false)
}

func (p *Patterns) listCompanions(document string, includesUniversal bool) (names []string) {
	if p.IsOwnerFile(document) {
		return nil
	}
	for applied := range p.table.Load().selectRules(document) {
		if includesUniversal || !applied.isUniversal() {
			names = appendExpanded(names, applied.companions, document)
		}
	}
	return names
}

// ListStemCompanions returns the companions that have stem as their own, for any kind of document. They are in no file set.
func (p *Patterns) ListStemCompanions(stem string) (names []string) {
	for _, rule := range p.table.Load().rules {
		for _, template := range rule.companions {
			if template.Prefix == "" && template.Placeholder == profile.StemPlaceholder && stem != "" && namespace.ValidateName(stem+template.Suffix) == nil {
				names = append(names, stem+template.Suffix)
			}
		}
	}
	return names
}

// ListPossibleOwners returns the owner files that any profile would give document, whatever its extension.
func (p *Patterns) ListPossibleOwners(document string) []string {
	if p.IsOwnerFile(document) {
		return nil
	}
	return appendExpanded(nil, p.table.Load().owners, document)
}

// ListClosingOwners returns the owner files of document by which an application shows that it closes the document to save it.
func (p *Patterns) ListClosingOwners(document string) []string {
	return appendExpanded(nil, p.table.Load().closingOwners, document)
}

// ListDatabaseLocks returns the files that exist while several programs may write parts of document.
func (p *Patterns) ListDatabaseLocks(document string) (names []string) {
	for applied := range p.table.Load().selectRules(document) {
		names = appendExpanded(names, applied.databaseLocks, document)
	}
	return names
}

func hasAnyForm(name string, templates []profile.Template) bool {
	return slices.ContainsFunc(templates, func(template profile.Template) bool {
		_, isFound := template.Cut(name)
		return isFound
	})
}

// IsOwnerFile reports whether name has the form of a file that only says who is editing.
func (p *Patterns) IsOwnerFile(name string) bool { return hasAnyForm(name, p.table.Load().owners) }

// IsClosingOwner reports whether name has the form of the ListClosingOwners of some document.
func (p *Patterns) IsClosingOwner(name string) bool {
	return hasAnyForm(name, p.table.Load().closingOwners)
}

// HasOwnerPrefix reports whether name is an owner file whatever is beside it. An extension alone may also be that of a document.
func (p *Patterns) HasOwnerPrefix(name string) bool {
	return p.IsOwnerFile(name) && !p.IsOwnerFile("x"+name)
}

// FindOwnedDocument returns the document whose owner file is name, for which HasOwnerPrefix is true. It returns "" if
// name does not tell, because its template shortens the document's name, or because it may precede a new document.
func (p *Patterns) FindOwnedDocument(name string) (document string) {
	current := p.table.Load()
	for _, rule := range current.rules {
		for _, template := range rule.owners {
			switch candidate, isFound := template.Cut(name); {
			case !isFound:
			case template.Placeholder == profile.NamePlaceholder && !slices.Contains(current.closingOwners, template):
				document = candidate
			case rule.appliesTo(candidate):
				return ""
			}
		}
	}
	return document
}

// IsLockFile reports whether name has the form of an owner file, or one of the profiles' lock_extensions.
func (p *Patterns) IsLockFile(name string) bool {
	return p.IsOwnerFile(name) || slices.Contains(p.table.Load().lockExtensions, path.Ext(name))
}

// IsMutex reports whether programs create name to exclude each other from files that the name does not identify.
func (p *Patterns) IsMutex(name string) bool {
	return namespace.HasMutexExtension(name) && !p.IsOwnerFile(name)
}

// IsBackup reports whether a save could keep the previous version of document under name, or in a directory of that name.
func (p *Patterns) IsBackup(name, document string) bool {
	for applied := range p.table.Load().selectRules(document) {
		if name != document && slices.ContainsFunc(applied.possibleBackups, func(template profile.Template) bool { return template.Matches(name, document) }) {
			return true
		}
	}
	return p.IsTemporary(name) || slices.Contains(ListExtendedNames(name), document) || slices.Contains(p.ListCompanions(document), name)
}

// IsDisposableBackup reports whether each save of document replaces name with the previous version.
func (p *Patterns) IsDisposableBackup(name, document string) bool {
	for applied := range p.table.Load().selectRules(document) {
		if slices.Contains(appendExpanded(nil, applied.disposableBackups, document), name) {
			return true
		}
	}
	return false
}

// HasBackupSuffix reports whether name ends as only backups do. IsBackup also accepts "minutes-final" and "app.log.1".
func (p *Patterns) HasBackupSuffix(name string) bool {
	return slices.ContainsFunc(p.table.Load().backupSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
}

// IsTemporary reports whether name matches a pattern of temporary names.
func (p *Patterns) IsTemporary(name string) bool {
	return slices.ContainsFunc(p.table.Load().temporary, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, name) // it has been validated
		return isMatch
	})
}

// GetTimeouts returns the idle times of an edit of document. closesBeforeSaving is set if it has one of ListClosingOwners.
// Each value comes from the most specific kind of profile that has it, and is the longest among those.
func (p *Patterns) GetTimeouts(document string, closesBeforeSaving bool) Timeouts {
	current := p.table.Load()
	var specific, universal Timeouts
	for applied := range current.selectRules(document) {
		if applied.isUniversal() {
			universal = universal.selectLonger(applied.timeouts)
		} else {
			specific = specific.selectLonger(applied.timeouts)
		}
	}
	if closesBeforeSaving {
		specific = current.closingTimeouts.fillZeros(specific)
	}
	return specific.fillZeros(universal)
}
