package namespace

import "strings"

// SaveMarkPrefix begins the name of a save mark. No file can have such a name, and it precedes the others in a listing.
//
// A save mark is an absent entry that is announced while the hub applies the parts of a save; see api.SavePart.
// Each directory that the save changes has one, and so has the directory of its lease key.
const SaveMarkPrefix = "\x01/"

// GetSaveMarkKey returns the key of the mark that a save of the set with leaseKey has in a directory.
func GetSaveMarkKey(directoryID string, leaseKey Key) Key {
	return Key{DirectoryID: directoryID, Name: SaveMarkPrefix + leaseKey.Name}
}

// IsSaveMark reports whether key is that of a save mark.
func IsSaveMark(key Key) bool { return strings.HasPrefix(key.Name, SaveMarkPrefix) }
