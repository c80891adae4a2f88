package namespace

import (
	"path"
	"strings"
)

// ListSwapDocumentKeys returns the keys of the documents whose text an editor may keep at key: NAME for ".NAME.swp" and its
// variants, and for "#NAME#". Vim adds no dot to a name that starts with one, so ".NAME.swp" may also belong to ".NAME".
// The same holds for the backup "NAME~", the undo file ".NAME.un~" and the journals of a database.
func ListSwapDocumentKeys(key Key) (documents []Key) {
	var names []string
	if extension := path.Ext(key.Name); strings.HasPrefix(key.Name, ".") &&
		(len(extension) == len(".swp") && strings.HasPrefix(extension, ".sw") || extension == ".un~") {
		stem := strings.TrimSuffix(key.Name, extension)
		names = []string{strings.TrimPrefix(stem, "."), stem}
	} else if strings.HasPrefix(key.Name, "#") && strings.HasSuffix(key.Name, "#") {
		names = []string{strings.TrimSuffix(key.Name[1:], "#")}
	} else if name, isBackup := strings.CutSuffix(key.Name, "~"); isBackup {
		names = []string{name}
	} else if database, isJournal := GetDatabaseKey(key); isJournal {
		names = []string{database.Name}
	}
	for _, name := range names {
		if ValidateName(name) == nil {
			documents = append(documents, Key{DirectoryID: key.DirectoryID, Name: name})
		}
	}
	return documents
}
