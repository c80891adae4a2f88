// Package profile holds what leasefs knows about applications: their temporary, owner, backup and journal names,
// their file sets and their timeouts. Each application has one TOML file, which is built in or added by an administrator.
//
// It reads no clock and performs no I/O.
//
// Invariant: a Profile that this package returns is valid, and all its names are in lower case.
package profile

import (
	"cmp"
	"embed"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"leasefs/internal/core/tomlfile"
)

const (
	// MaxBytes bounds the text of one profile.
	MaxBytes = 16 << 10
	// FileExtension follows the name of a profile in that of its file.
	FileExtension = ".toml"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9 ._-]{0,62}$`)

// Profile describes one application. All but Sets, Journals and MutexExtensions is advice; see package namepattern.
type Profile struct {
	Description string `toml:"description,omitempty"`
	// Temporary has the path.Match patterns of the files that a save writes before it renames them.
	Temporary []string `toml:"temporary,omitempty"`
	// BackupSuffixes end only the names of backups.
	BackupSuffixes []string `toml:"backup_suffixes,omitempty"`
	// LockExtensions are those of files that only say that a document is in use, and whose names no template gives.
	LockExtensions []string `toml:"lock_extensions,omitempty"`
	// ClosesBeforeSaving says that each save begins with the calls that also end an edit. The owner files identify the
	// application, which may create one before its document. Timeouts then apply to the edits with such an owner file.
	ClosesBeforeSaving bool       `toml:"closes_before_saving,omitempty"`
	Timeouts           Timeouts   `toml:"timeouts,omitempty"`
	Documents          []Document `toml:"documents,omitempty"`
	Sets               []Set      `toml:"sets,omitempty"`

	// The replicated state of the hub depends on Journals and MutexExtensions, so only a built-in profile has them.
	Journals        *Journals `toml:"journals,omitempty"`
	MutexExtensions []string  `toml:"mutex_extensions,omitempty"` // of files that programs create to exclude each other

	file *tomlfile.File
}

// Document gives the names that belong to the documents with certain extensions, or to all documents if it has none.
// Each other field has templates; see ParseTemplate.
type Document struct {
	Extensions []string `toml:"extensions,omitempty"`
	// Owners and Backups are the companions, which are leased with the document.
	Owners  []string `toml:"owners,omitempty"`
	Backups []string `toml:"backups,omitempty"`
	// PossibleBackups are not leased with the document. The text around their placeholder is a path.Match pattern.
	PossibleBackups []string `toml:"possible_backups,omitempty"`
	// DisposableBackups are replaced by each save, so what one replaces needs no visible copy.
	DisposableBackups []string `toml:"disposable_backups,omitempty"`
	// DatabaseLocks exist while several programs may write parts of the document.
	DatabaseLocks []string `toml:"database_locks,omitempty"`
}

// Timeouts are idle times. Zero leaves a value to the profiles of all documents.
type Timeouts struct {
	// HandOff spans the moment in which the application has closed its document and made no other call of its save.
	HandOff tomlfile.Duration `toml:"hand_off,omitempty"`
	// PendingSave is how long a save may stall after it has written its temporary file and closed the document.
	PendingSave tomlfile.Duration `toml:"pending_save,omitempty"`
	// ClosedSave is how long an application with ClosesBeforeSaving may stall beside its temporary file.
	ClosedSave tomlfile.Duration `toml:"closed_save,omitempty"`
	// Backup is how long a rename to the name of a backup waits for a new document, if nothing else suggests a save.
	Backup tomlfile.Duration `toml:"backup,omitempty"`
}

// Set describes the files that an application uses as one document. They share the lease of one name, the lease key:
// their stem followed by PrimarySuffix. No file needs to have that name.
type Set struct {
	PrimarySuffix string `toml:"primary,omitempty"`
	// SiblingSuffixes follow the stem in the names of the members beside the lease key.
	SiblingSuffixes []string `toml:"members,omitempty"`
	// DirectorySuffix follows the stem in the name of a directory of members, beside the lease key.
	DirectorySuffix string `toml:"directory,omitempty"`
	// ChildSuffixes end the names of the members in that directory. Without any, it is a document directory: all names
	// beneath it are members, except lock files. Like Journals, that needs a built-in profile.
	ChildSuffixes []string `toml:"children,omitempty"`
	// LogSuffixes are among the SiblingSuffixes and ChildSuffixes of this profile or a built-in one. With any, the set is shared:
	// users in several offices keep those members open and append to them, and the lease moves between their calls.
	LogSuffixes []string `toml:"logs,omitempty"`
}

// Journals are the suffixes that follow the whole name of a database in the names of the files beside it.
type Journals struct {
	Rollback      string `toml:"rollback"`
	SharedMemory  string `toml:"shared_memory"`
	WriteAheadLog string `toml:"write_ahead_log"`
}

// ListSuffixes returns nil if j is nil.
func (j *Journals) ListSuffixes() []string {
	if j == nil {
		return nil
	}
	return []string{j.Rollback, j.SharedMemory, j.WriteAheadLog}
}

// Name returns the name of the profile's file without FileExtension.
func (p *Profile) Name() string {
	return strings.TrimSuffix(strings.ToLower(path.Base(p.file.Path)), FileExtension)
}

// IsBuiltIn reports whether the profile is among ListBuiltIn.
func (p *Profile) IsBuiltIn() bool { return slices.Contains(loadBuiltIn(), p) }

// Text returns the profile's file as UTF-8.
func (p *Profile) Text() string { return string(p.file.Text) }

//go:embed builtin/*.toml
var builtInFiles embed.FS

var loadBuiltIn = sync.OnceValue(func() (profiles []*Profile) {
	entries, _ := builtInFiles.ReadDir("builtin") // it is embedded
	for _, entry := range entries {
		text, _ := builtInFiles.ReadFile("builtin/" + entry.Name())
		loaded, err := read(entry.Name(), strings.NewReader(string(text)))
		if err == nil {
			err = cmp.Or(loaded.CheckAgainst(profiles), loaded.checkLogs(nil))
		}
		if err != nil {
			panic(fmt.Sprintf("invalid built-in profile: %v", err))
		}
		profiles = append(profiles, loaded)
	}
	return profiles
})

// ListBuiltIn returns the embedded profiles, sorted by name. The caller must not change a profile.
func ListBuiltIn() []*Profile { return slices.Clone(loadBuiltIn()) }

// Read returns the profile that an administrator adds from the file at filePath. Each error names that file, and the line of its cause.
func Read(filePath string, reader io.Reader) (*Profile, error) {
	added, err := read(filePath, reader)
	if err != nil {
		return nil, err
	}
	if name := added.Name(); !namePattern.MatchString(name) {
		return nil, fmt.Errorf("%s: the profile name %q is not 1 to 63 ASCII letters, digits, spaces, \".\", \"_\" or \"-\"; rename the file", filePath, name)
	}
	if added.checkReservedKeys(); added.file.JoinErrors() != nil {
		return nil, added.file.JoinErrors()
	}
	if err := cmp.Or(added.CheckAgainst(loadBuiltIn()), added.checkLogs(loadBuiltIn())); err != nil {
		return nil, err
	}
	if len(added.Temporary)+len(added.BackupSuffixes)+len(added.LockExtensions)+len(added.Documents)+len(added.Sets) == 0 {
		return nil, fmt.Errorf("%s: the profile describes no file; expected a key such as temporary, or a [[documents]] or [[sets]] table", filePath)
	}
	return added, nil
}

func read(filePath string, reader io.Reader) (*Profile, error) {
	file, err := tomlfile.Read(filePath, reader, MaxBytes)
	if err != nil {
		return nil, err
	}
	decoded := &Profile{}
	if err := file.Decode(decoded, "for a profile"); err != nil {
		return nil, err
	}
	decoded.file = file
	decoded.normalize()
	return decoded, file.JoinErrors()
}
