package namepattern

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"time"

	"leasefs/internal/core/namespace"
	"leasefs/internal/core/profile"
)

// table is the folded and merged form of some profiles. It is immutable.
type table struct {
	rules                                     []rule
	temporary, backupSuffixes, lockExtensions []string
	owners                                    []profile.Template // of all rules
	// closingOwners and closingTimeouts are those of the applications that close a document before they save it.
	closingOwners   []profile.Template
	closingTimeouts Timeouts
	sets            *namespace.SetRules
}

// rule is a profile.Document.
type rule struct {
	extensions                                        []string
	owners, companions                                []profile.Template // companions has the owners, and then the backups
	possibleBackups, disposableBackups, databaseLocks []profile.Template
	timeouts                                          Timeouts
}

func (r *rule) isUniversal() bool { return len(r.extensions) == 0 }

func (r *rule) appliesTo(document string) bool {
	return r.isUniversal() || slices.Contains(r.extensions, path.Ext(document))
}

// selectRules yields the rules that apply to document.
func (t *table) selectRules(document string) iter.Seq[*rule] {
	return func(yield func(*rule) bool) {
		for index := range t.rules {
			if t.rules[index].appliesTo(document) && !yield(&t.rules[index]) {
				return
			}
		}
	}
}

// newTable takes the temporary names and the companions from override, unless that is nil.
func newTable(profiles []*profile.Profile, override *Override) *table {
	merged := &table{sets: namespace.NewSetRules(profiles)}
	for _, source := range profiles {
		merged.backupSuffixes = appendFolded(merged.backupSuffixes, source.BackupSuffixes)
		merged.lockExtensions = appendFolded(merged.lockExtensions, source.LockExtensions)
		isOverridden := override != nil && source.IsBuiltIn()
		if !isOverridden {
			merged.temporary = appendFolded(merged.temporary, source.Temporary)
		}
		for _, document := range source.Documents {
			added := newRule(document)
			if source.ClosesBeforeSaving {
				merged.closingOwners = appendUnique(merged.closingOwners, added.owners...)
				merged.closingTimeouts = merged.closingTimeouts.selectLonger(newTimeouts(source.Timeouts))
			} else {
				added.timeouts = newTimeouts(source.Timeouts)
			}
			if isOverridden {
				added.owners, added.companions = nil, nil
			}
			merged.addRule(added)
		}
	}
	if override != nil {
		merged.temporary = appendFolded(merged.temporary, override.Temporary)
		for _, given := range override.Rules {
			merged.addRule(newRule(profile.Document{Extensions: given.Extensions, Owners: given.Owners, Backups: given.Backups}))
		}
	}
	return merged
}

func (t *table) addRule(added rule) {
	t.rules, t.owners = append(t.rules, added), appendUnique(t.owners, added.owners...)
}

func newRule(document profile.Document) rule {
	return rule{
		extensions: appendFolded(nil, document.Extensions), owners: parseTemplates(document.Owners),
		companions: parseTemplates(slices.Concat(document.Owners, document.Backups)), possibleBackups: parseTemplates(document.PossibleBackups),
		disposableBackups: parseTemplates(document.DisposableBackups), databaseLocks: parseTemplates(document.DatabaseLocks),
	}
}

func parseTemplates(texts []string) (templates []profile.Template) {
	for _, text := range texts {
		template, _ := profile.ParseTemplate(text) // it has been validated
		template.Prefix, template.Suffix = namespace.FoldName(template.Prefix), namespace.FoldName(template.Suffix)
		templates = append(templates, template)
	}
	return templates
}

func appendFolded(names, spellings []string) []string {
	for _, spelling := range spellings {
		names = appendUnique(names, namespace.FoldName(spelling))
	}
	return names
}

func appendUnique[T comparable](values []T, additions ...T) []T {
	for _, added := range additions {
		if !slices.Contains(values, added) {
			values = append(values, added)
		}
	}
	return values
}

// Timeouts are the idle times of one document; see profile.Timeouts.
type Timeouts struct {
	HandOff, PendingSave, ClosedSave, Backup time.Duration
}

func newTimeouts(given profile.Timeouts) Timeouts {
	return Timeouts{time.Duration(given.HandOff), time.Duration(given.PendingSave), time.Duration(given.ClosedSave), time.Duration(given.Backup)}
}

func (t Timeouts) selectLonger(other Timeouts) Timeouts {
	return Timeouts{max(t.HandOff, other.HandOff), max(t.PendingSave, other.PendingSave), max(t.ClosedSave, other.ClosedSave), max(t.Backup, other.Backup)}
}

func (t Timeouts) fillZeros(defaults Timeouts) Timeouts {
	return Timeouts{
		cmp.Or(t.HandOff, defaults.HandOff), cmp.Or(t.PendingSave, defaults.PendingSave), cmp.Or(t.ClosedSave, defaults.ClosedSave), cmp.Or(t.Backup, defaults.Backup),
	}
}
