package namespace

import (
	"slices"
	"strings"

	"leasefs/internal/core/profile"
)

// SetProfile is the profile.Set of a lease key.
type SetProfile struct {
	profile.Set
	// IsAdded is set if an administrator has added any part of the set, so that another office may not know it yet.
	IsAdded bool
}

// SetRules gives the lease key of each name. It is immutable.
//
// Offices with different rules still never write one name at once, because each member also has a fence of its own.
type SetRules struct {
	sets            []SetProfile
	journalSuffixes []string
}

// builtInSets also decides what the hub copies together, so its replicas agree whatever an administrator adds.
var builtInSets = NewSetRules(profile.ListBuiltIn())

// NewSetRules returns the rules of profiles, of which each has passed CheckAgainst with the earlier ones.
func NewSetRules(profiles []*profile.Profile) *SetRules {
	rules := &SetRules{journalSuffixes: findJournals(profiles).ListSuffixes()}
	for _, source := range profiles {
		for _, set := range source.Sets {
			index := slices.IndexFunc(rules.sets, func(earlier SetProfile) bool { return earlier.PrimarySuffix == set.PrimarySuffix })
			if index < 0 {
				index, rules.sets = len(rules.sets), append(rules.sets, SetProfile{Set: profile.Set{PrimarySuffix: set.PrimarySuffix}})
			}
			merged := &rules.sets[index]
			merged.LogSuffixes = append(merged.LogSuffixes, set.LogSuffixes...)
			merged.SiblingSuffixes, merged.IsAdded = append(merged.SiblingSuffixes, set.SiblingSuffixes...), merged.IsAdded || !source.IsBuiltIn()
			if set.DirectorySuffix != "" {
				merged.DirectorySuffix, merged.ChildSuffixes = set.DirectorySuffix, set.ChildSuffixes
			}
		}
	}
	return rules
}

// MayBeShared reports whether a file with this folded name can be a member of a shared set, in some directory.
func (r *SetRules) MayBeShared(name string) bool {
	return slices.ContainsFunc(r.sets, func(set SetProfile) bool {
		return set.IsShared() && (strings.HasSuffix(name, set.PrimarySuffix) || set.DirectorySuffix != "" && set.ContainsChild(name, 0) ||
			slices.ContainsFunc(set.SiblingSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }))
	})
}

// ListLogSuffixes returns the suffixes of the logs of all sets.
func (r *SetRules) ListLogSuffixes() (suffixes []string) {
	for _, set := range r.sets {
		suffixes = append(suffixes, set.LogSuffixes...)
	}
	return suffixes
}

// IsShared reports whether the set has logs, so that its lease moves between the calls of users in several offices.
func (p SetProfile) IsShared() bool { return len(p.LogSuffixes) > 0 }

// IsLog reports whether the member name is a log.
func (p SetProfile) IsLog(name string) bool {
	return slices.ContainsFunc(p.LogSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
}

// GetLeaseKey returns the name whose lease an office needs to change key. ancestors are the names of the directories above key,
// nearest first. Without them, it disregards the sets with a DirectorySuffix.
func (r *SetRules) GetLeaseKey(key Key, ancestors []Key) Key {
	for depth, directory := range ancestors {
		for _, set := range r.sets {
			if stem, isFound := cutStem(directory.Name, set.DirectorySuffix); isFound && set.ContainsChild(key.Name, depth) {
				return Key{DirectoryID: directory.DirectoryID, Name: stem + set.PrimarySuffix}
			}
		}
	}
	for _, set := range r.sets {
		if name, isFound := replaceSuffix(key.Name, set.SiblingSuffixes, set.PrimarySuffix); isFound {
			return Key{DirectoryID: key.DirectoryID, Name: name}
		}
	}
	if database, isFound := replaceSuffix(key.Name, r.journalSuffixes, ""); isFound {
		return Key{DirectoryID: key.DirectoryID, Name: database}
	}
	return key
}

// replaceSuffix puts replacement in the place of the one of suffixes that ends name, unless the result would be too long.
func replaceSuffix(name string, suffixes []string, replacement string) (replaced string, isFound bool) {
	for _, suffix := range suffixes {
		if stem, isFound := cutStem(name, suffix); isFound && len(stem)+len(replacement) <= max(MaxNameBytes, len(name)) {
			return stem + replacement, true
		}
	}
	return "", false
}

// cutStem returns name without suffix, unless either is empty.
func cutStem(name, suffix string) (stem string, isFound bool) {
	stem, isFound = strings.CutSuffix(name, suffix)
	return stem, isFound && stem != "" && suffix != ""
}

// ContainsChild reports whether name is a member if depth directories lie between it and the directory with DirectorySuffix.
func (p SetProfile) ContainsChild(name string, depth int) bool {
	if len(p.ChildSuffixes) == 0 {
		return !HasMutexExtension(name)
	}
	return depth == 0 && slices.ContainsFunc(p.ChildSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
}

// FindSetProfile returns the set whose PrimarySuffix ends leaseKey, and the stem. A database with journals has no such suffix.
func (r *SetRules) FindSetProfile(leaseKey Key) (set SetProfile, stem string, isFound bool) {
	for _, set := range r.sets {
		if stem, isFound := cutStem(leaseKey.Name, set.PrimarySuffix); isFound {
			return set, stem, true
		}
	}
	return SetProfile{}, "", false
}

// ListSiblingMembers returns the other members that the set of FindSetProfile puts beside leaseKey, whether or not they exist.
func (r *SetRules) ListSiblingMembers(leaseKey Key) (members []Key) {
	set, stem, _ := r.FindSetProfile(leaseKey)
	for _, suffix := range set.SiblingSuffixes {
		if len(stem)+len(suffix) <= max(MaxNameBytes, len(leaseKey.Name)) {
			members = append(members, Key{DirectoryID: leaseKey.DirectoryID, Name: stem + suffix})
		}
	}
	return members
}

// HasMultiFileSuffix reports whether a folded name is that of a member of a built-in format that always has several files.
func HasMultiFileSuffix(name string) bool { return builtInSets.HasMultiFileSuffix(name) }

// HasMultiFileSuffix is the function of that name for the built-in and the added formats.
func (r *SetRules) HasMultiFileSuffix(name string) bool {
	_, suffix := SplitSetName(name)
	return slices.ContainsFunc(r.sets, func(set SetProfile) bool {
		return len(set.SiblingSuffixes) > 0 && (suffix == set.PrimarySuffix || slices.Contains(set.SiblingSuffixes, suffix))
	})
}
