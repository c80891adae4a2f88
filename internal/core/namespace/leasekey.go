package namespace

import (
	"slices"
	"strings"
)

// SetProfile describes the files that an application uses as one document. They share the lease of one name, the lease key:
// their stem followed by PrimarySuffix. No file needs to have that name. All suffixes are folded.
type SetProfile struct {
	PrimarySuffix string
	// SiblingSuffixes follow the stem in the names of the members beside the lease key.
	SiblingSuffixes []string
	// DirectorySuffix follows the stem in the name of a directory of members, beside the lease key.
	DirectorySuffix string
	// ChildSuffixes end the names of the members in that directory. Without any, all names beneath it are members, except lock files.
	ChildSuffixes []string
}

var (
	shapefileProfile   = SetProfile{PrimarySuffix: ".shp", SiblingSuffixes: []string{".cpg", ".dbf", ".prj", ".qix", ".sbn", ".sbx", ".shx"}}
	mapInfoProfile     = SetProfile{PrimarySuffix: ".tab", SiblingSuffixes: []string{".id", ".ind", ".map"}}
	interchangeProfile = SetProfile{PrimarySuffix: ".mif", SiblingSuffixes: []string{".mid"}}
	geodatabaseProfile = SetProfile{PrimarySuffix: ".gdb", DirectorySuffix: ".gdb"}
	revitProfile       = SetProfile{PrimarySuffix: ".rvt", DirectorySuffix: "_backup", ChildSuffixes: []string{".dat", ".rws", ".slog"}}
	// A SQLite database may have any name.
	sqliteProfile = SetProfile{SiblingSuffixes: []string{"-journal", "-shm", "-wal"}}

	// setProfiles must be the same in all offices. Offices with different ones still never write one name at once,
	// because each member also has a fence of its own.
	setProfiles = []SetProfile{shapefileProfile, mapInfoProfile, interchangeProfile, geodatabaseProfile, revitProfile, sqliteProfile}
)

// GetLeaseKey returns the name whose lease an office needs to change key. ancestors are the names of the directories above key,
// nearest first. Without them, it disregards the profiles with a DirectorySuffix.
func GetLeaseKey(key Key, ancestors []Key) Key {
	for depth, directory := range ancestors {
		for _, profile := range setProfiles {
			if stem, isFound := cutStem(directory.Name, profile.DirectorySuffix); isFound && profile.ContainsChild(key.Name, depth) {
				return Key{DirectoryID: directory.DirectoryID, Name: stem + profile.PrimarySuffix}
			}
		}
	}
	for _, profile := range setProfiles {
		for _, suffix := range profile.SiblingSuffixes {
			if stem, isFound := cutStem(key.Name, suffix); isFound && len(stem)+len(profile.PrimarySuffix) <= max(MaxNameBytes, len(key.Name)) {
				return Key{DirectoryID: key.DirectoryID, Name: stem + profile.PrimarySuffix}
			}
		}
	}
	return key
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

// FindSetProfile returns the profile whose PrimarySuffix ends leaseKey, and the stem. SQLite's has no such suffix.
func FindSetProfile(leaseKey Key) (profile SetProfile, stem string, isFound bool) {
	for _, profile := range setProfiles {
		if stem, isFound := cutStem(leaseKey.Name, profile.PrimarySuffix); isFound {
			return profile, stem, true
		}
	}
	return SetProfile{}, "", false
}

// ListSiblingMembers returns the other members that the profile of FindSetProfile puts beside leaseKey, whether or not they exist.
func ListSiblingMembers(leaseKey Key) (members []Key) {
	profile, stem, _ := FindSetProfile(leaseKey)
	for _, suffix := range profile.SiblingSuffixes {
		if len(stem)+len(suffix) <= max(MaxNameBytes, len(leaseKey.Name)) {
			members = append(members, Key{DirectoryID: leaseKey.DirectoryID, Name: stem + suffix})
		}
	}
	return members
}

// HasMultiFileSuffix reports whether a folded name is that of a member of a format that always has several files.
func HasMultiFileSuffix(name string) bool {
	_, suffix := SplitSetName(name)
	return suffix != "" && slices.ContainsFunc(setProfiles, func(profile SetProfile) bool {
		return profile.PrimarySuffix != "" && len(profile.SiblingSuffixes) > 0 && (suffix == profile.PrimarySuffix || slices.Contains(profile.SiblingSuffixes, suffix))
	})
}
