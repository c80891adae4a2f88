// Package hubnotation is the notation for names, commit groups and entries in the scenarios of hub/state and hub/shard.
//
// A PATH is NAME in the root, or DIRECTORY/NAME. The name "." is the key of the directory lease. DIRECTORY is a label: the
// PATH at which the directory first appeared, unless its mkdir has as=LABEL. A label follows its directory through moves and removal.
package hubnotation

import (
	"cmp"
	"fmt"
	"path"
	"strings"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/scenario"
)

// Notation remembers the directories and versions that one scenario has named.
type Notation struct {
	// Revision is the Mutation.revision of the groups that are parsed.
	Revision   uint32
	shardCount uint32

	directoryIDs   map[string]string     // by label
	labels         map[string]string     // by directory ID
	directories    map[string]*api.Entry // by directory ID
	versions       map[string]*api.Entry // by version ID
	files          map[string]*api.Inode // the last put, by file ID
	operationCount int
}

// New returns a Notation that knows only the root.
func New(shardCount uint32) *Notation {
	return &Notation{
		Revision: api.MutationRevision, shardCount: shardCount,
		directoryIDs: map[string]string{".": namespace.RootID}, labels: map[string]string{namespace.RootID: "."},
		directories: map[string]*api.Entry{}, versions: map[string]*api.Entry{}, files: map[string]*api.Inode{},
	}
}

// ParseDirectory returns the ID of the directory with label. An empty label is the root.
func (n *Notation) ParseDirectory(command *scenario.Command, label string) string {
	directoryID := n.directoryIDs[cmp.Or(label, ".")]
	if directoryID == "" {
		command.Fatalf("no directory has the label %q", label)
	}
	return directoryID
}

// ParsePath returns the key of text, and its last component as it is spelled.
func (n *Notation) ParsePath(command *scenario.Command, text string) (key namespace.Key, spelling string) {
	label, spelling := path.Split(text)
	directoryID := n.ParseDirectory(command, strings.TrimSuffix(label, "/"))
	if spelling == "." {
		return namespace.Key{DirectoryID: directoryID}, ""
	}
	return namespace.NewKey(directoryID, spelling), spelling
}

// ReadKey reads the next word of command as a PATH.
func (n *Notation) ReadKey(command *scenario.Command) namespace.Key {
	key, _ := n.ParsePath(command, command.NextWord())
	return key
}

// ObserveEntries records what the hub has stored for the directories and the known versions among entries.
func (n *Notation) ObserveEntries(entries ...*api.Entry) {
	for _, entry := range entries {
		if namespace.IsDirectory(entry.GetInode()) {
			n.addDirectory(n.formatPath(entry.Key.DirectoryId, entry.Inode.Name), entry)
		}
		if known := n.versions[entry.GetVersionId()]; known != nil && namespace.DecodeKey(known.Key) == namespace.DecodeKey(entry.Key) {
			n.versions[entry.VersionId] = entry
		}
	}
}

func (n *Notation) addDirectory(label string, entry *api.Entry) {
	directoryID := entry.Inode.FileId
	if n.directories[directoryID] = entry; n.labels[directoryID] == "" {
		n.labels[directoryID], n.directoryIDs[label] = label, directoryID
	}
}

func (n *Notation) formatPath(directoryID, name string) string {
	if directoryID == namespace.RootID {
		return name
	}
	return cmp.Or(n.labels[directoryID], "?") + "/" + name
}

// FormatKey returns the PATH of key.
func (n *Notation) FormatKey(key *api.Key) string {
	return n.formatPath(key.DirectoryId, cmp.Or(key.Name, "."))
}

// FormatEntry returns the PATH of entry, and its fields that are not zero.
func (n *Notation) FormatEntry(entry *api.Entry) string {
	text := n.FormatKey(entry.Key) + ": absent"
	if inode := entry.Inode; inode != nil {
		text = fmt.Sprintf("%s%s fence=%d%s", n.formatPath(entry.Key.DirectoryId, inode.Name), n.formatVersion(entry), entry.Fence, formatPermissions(inode))
	}
	return text + formatFlags(entry) + scenario.FormatIf(entry.DirectoryGeneration != 0, fmt.Sprint(" generation=", entry.DirectoryGeneration))
}

// formatVersion omits the IDs that the hub derives. It has the version that wrote the contents instead.
func (n *Notation) formatVersion(entry *api.Entry) string {
	text := scenario.FormatIf(namespace.IsDirectory(entry.Inode), "/") + ": "
	if n.versions[entry.VersionId] != nil {
		return text + entry.VersionId
	}
	return text + "derived" + scenario.FormatIf(entry.Inode.ContentId != "", " from "+entry.Inode.ContentId)
}

func formatPermissions(inode *api.Inode) string {
	return scenario.FormatIf(inode.Mode != 0, fmt.Sprintf(" permissions=%#o", inode.Mode))
}

func formatFlags(entry *api.Entry) string {
	return scenario.FormatIf(entry.Announced, " announced") + scenario.FormatIf(entry.Hidden, " hidden")
}

// PrintTree prints the names that exist beneath the root, with their present paths. listEntries returns the heads of one directory.
func (n *Notation) PrintTree(command *scenario.Command, listEntries func(directoryID string) []*api.Entry) {
	var printDirectory func(directoryID, indentation string)
	printDirectory = func(directoryID, indentation string) {
		for _, entry := range listEntries(directoryID) {
			switch n.ObserveEntries(entry); {
			case namespace.IsDirectory(entry.Inode):
				command.Printf("%s%s/%s%s", indentation, entry.Inode.Name, formatPermissions(entry.Inode), formatFlags(entry))
				printDirectory(entry.Inode.FileId, indentation+"  ")
			case entry.Inode != nil:
				command.Printf("%s%s%s%s%s", indentation, entry.Inode.Name, n.formatVersion(entry), formatPermissions(entry.Inode), formatFlags(entry))
			}
		}
	}
	printDirectory(namespace.RootID, "")
}

// FormatGrant returns the PATH and the fence of grant, and its flags.
func (n *Notation) FormatGrant(grant *api.Grant) string {
	return fmt.Sprintf("%s: fence=%d", n.FormatKey(grant.Key), grant.Fence) +
		scenario.FormatIf(grant.Entry.GetAnnounced(), " announced") + scenario.FormatIf(grant.Shared, " shared") +
		scenario.FormatIf(grant.Migratory, " migratory") + scenario.FormatIf(grant.Exclusions != nil, fmt.Sprint(" exclusions=", grant.Exclusions))
}

// PrintOutcome prints the response to a commit.
func (n *Notation) PrintOutcome(command *scenario.Command, response *api.CommitResponse) {
	if response.Rejected {
		command.Printf("rejected%s", scenario.FormatIf(response.AppliedWhole, ", applied whole"))
	} else {
		command.Printf("accepted")
	}
	n.PrintEntries(command, response.Entries)
}

// PrintEntries prints one line for each of entries.
func (n *Notation) PrintEntries(command *scenario.Command, entries []*api.Entry) {
	n.ObserveEntries(entries...)
	for _, entry := range entries {
		command.Printf("%s", n.FormatEntry(entry))
	}
}

// FormatConflict returns the path of the copy, the cause and the flags.
func FormatConflict(conflict *api.Conflict) string {
	return fmt.Sprintf("%s: %s", conflict.CopyPath, conflict.Cause) + scenario.FormatIf(conflict.Applied, " applied") +
		scenario.FormatIf(conflict.Resolved, " resolved") + scenario.FormatIf(conflict.IsSetIncomplete, " incomplete")
}

// FormatDirectoryName returns the PATH that a directory had when it was last observed.
func (n *Notation) FormatDirectoryName(directoryID string) string {
	return n.FormatKey(n.directories[directoryID].Key)
}
