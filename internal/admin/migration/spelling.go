package migration

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/frontend/fuse/overlay"
)

const maxExtensionBytes = 32

// rankSpelling orders a name that the share already has before one that clashes with it. stored is by folded name.
func rankSpelling(name string, stored map[string]*api.Entry) int {
	if stored[namespace.FoldName(name)].GetInode().GetName() == name {
		return 0
	}
	return 1
}

// assignSpellings returns a valid name for each of the children of a directory, distinct after folding. A name keeps its
// spelling unless it is reserved or not UTF-8, an earlier one folds to the same key, or it belongs with such a file.
func assignSpellings(children []os.DirEntry, isRoot bool) []string {
	spellings := make([]string, len(children))
	owners := map[string]string{namespace.FoldName(overlay.SnapshotsName): overlay.SnapshotsName} // spellings by folded name
	if isRoot {
		owners[namespace.FoldName(overlay.StatusFileName)] = overlay.StatusFileName
	}
	isRenamedFile, isRenamedStem := map[string]bool{}, map[string]bool{}
	for index, child := range children {
		name := child.Name()
		if owner := owners[namespace.FoldName(name)]; utf8.ValidString(name) && owner == "" {
			spellings[index], owners[namespace.FoldName(name)] = name, name
		} else if !child.IsDir() {
			stem, _ := namespace.SplitSetName(name)
			ownerStem, _ := namespace.SplitSetName(owner)
			isRenamedFile[name], isRenamedStem[stem] = true, isRenamedStem[stem] || stem != ownerStem
		}
	}
	var groups [][]int // of indexes that get one ordinal
	groupIndexes := map[string]int{}
	for index, child := range children {
		groupName := child.Name()
		database, isJournal := namespace.GetDatabaseKey(namespace.Key{Name: child.Name()})
		switch stem, _ := namespace.SplitSetName(child.Name()); {
		case !child.IsDir() && isRenamedStem[stem]:
			groupName = stem
		case !child.IsDir() && isJournal && isRenamedFile[database.Name]:
			groupName = database.Name
		case spellings[index] != "":
			continue
		}
		if _, exists := groupIndexes[groupName]; !exists {
			groupIndexes[groupName], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[groupName]] = append(groups[groupIndexes[groupName]], index)
	}
	for _, group := range groups {
		ordinal := 1
		isTaken := func(index int) bool {
			return owners[namespace.FoldName(formatRenamed(children[index].Name(), ordinal))] != ""
		}
		for slices.ContainsFunc(group, isTaken) {
			ordinal++
		}
		for _, index := range group {
			groupOrdinal := ordinal
			for isTaken(index) { // by a member whose extension differs only in case
				ordinal++
			}
			spellings[index], ordinal = formatRenamed(children[index].Name(), ordinal), groupOrdinal
			owners[namespace.FoldName(spellings[index])] = spellings[index]
		}
	}
	return spellings
}

// assignKeyNames returns the name in the key of each of spellings. A shard keeps the keys of format 5 until the first later filer
// uses it, and earlier filers can look up no others. stored has the entries of the directory by folded spelling.
func assignKeyNames(spellings []string, stored map[string]*api.Entry, hasFormat5Keys func() bool) []string {
	names, isUsed := make([]string, len(spellings)), map[string]bool{}
	for _, entry := range stored {
		isUsed[entry.GetKey().GetName()] = true
	}
	for index, spelling := range spellings {
		names[index] = namespace.FoldName(spelling)
		isUsed[names[index]] = true
	}
	for index, spelling := range spellings {
		if entry := stored[names[index]]; entry != nil {
			names[index] = entry.GetKey().GetName()
		} else if former := namespace.FoldFormat5Name(spelling); !isUsed[former] && hasFormat5Keys() {
			names[index], isUsed[former] = former, true
		}
	}
	return names
}

func formatRenamed(name string, ordinal int) string {
	stem, extension := namespace.SplitSetName(strings.ToValidUTF8(name, "_"))
	if len(extension) > maxExtensionBytes {
		stem, extension = stem+extension, ""
	}
	if dot := strings.LastIndexByte(stem, '.'); !strings.HasPrefix(extension, ".") && dot > 0 && len(stem)-dot <= maxExtensionBytes {
		stem, extension = stem[:dot], stem[dot:]+extension
	}
	suffix := fmt.Sprintf(" (renamed %d)%s", ordinal, extension)
	return strings.ToValidUTF8(stem[:min(len(stem), namespace.MaxNameBytes-len(suffix))], "") + suffix
}
