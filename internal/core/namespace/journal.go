package namespace

import (
	"strings"

	"leasefs/internal/core/profile"
)

// journals are those of the one built-in profile that has any. They follow the name of a database, which may have no extension.
var (
	journals        = findJournals(profile.ListBuiltIn())
	journalSuffixes = journals.ListSuffixes()
)

// findJournals returns nil if none of profiles has journals.
func findJournals(profiles []*profile.Profile) *profile.Journals {
	for _, source := range profiles {
		if source.Journals != nil {
			return source.Journals
		}
	}
	return nil
}

// ListJournalNames returns the names of the files that a database keeps beside itself.
func ListJournalNames(database string) []string {
	names := make([]string, len(journalSuffixes))
	for index, suffix := range journalSuffixes {
		names[index] = database + suffix
	}
	return names
}

// IsJournalName reports whether a folded name is among the ListJournalNames of another.
func IsJournalName(name string) bool {
	_, isJournal := GetDatabaseKey(Key{Name: name})
	return isJournal
}

// GetDatabaseKey returns the key of the database whose journal has key.
func GetDatabaseKey(key Key) (database Key, isJournal bool) {
	if name, isFound := replaceSuffix(key.Name, journalSuffixes, ""); isFound {
		return Key{DirectoryID: key.DirectoryID, Name: name}, true
	}
	return Key{}, false
}

// GetWriteAheadLogKey returns the key of the journal from which a checkpoint copies pages into database.
func GetWriteAheadLogKey(database Key) Key {
	return Key{DirectoryID: database.DirectoryID, Name: database.Name + journals.WriteAheadLog}
}

// IsSharedMemoryName reports whether name is the index of a write-ahead log, which is never flushed and is rebuilt by the next open.
func IsSharedMemoryName(name string) bool { return strings.HasSuffix(name, journals.SharedMemory) }

// IsRollbackJournalName reports whether name is the journal from which a database undoes an unfinished transaction.
func IsRollbackJournalName(name string) bool {
	return IsJournalName(name) && strings.HasSuffix(name, journals.Rollback)
}
