package namespace

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

const (
	maxIDBytes        = 256
	maxFoldedBytes    = 4 * MaxNameBytes // folding can lengthen a name
	maxXattrNameBytes = 255
	maxInodeBytes     = 1 << 20
)

// ValidateID checks an opaque ID, which becomes part of stored keys.
func ValidateID(field, id string) error {
	if id == "" || len(id) > maxIDBytes || !utf8.ValidString(id) || strings.Contains(id, "\x00") {
		return fmt.Errorf("%s %.64q is not 1 to %d bytes of UTF-8 without NUL", field, id, maxIDBytes)
	}
	return nil
}

// Validate checks the key of a name or of a directory lease.
func (k Key) Validate() error {
	if err := ValidateID("directory_id", k.DirectoryID); err != nil || k.Name == "" {
		return err
	}
	if len(k.Name) > maxFoldedBytes {
		return fmt.Errorf("%w: %d folded bytes exceed the limit of %d", ErrNameTooLong, len(k.Name), maxFoldedBytes)
	}
	if !utf8.ValidString(k.Name) || strings.ContainsAny(k.Name, "/\x00") || FoldName(k.Name) != k.Name {
		return fmt.Errorf("%w: %q is not a folded name", ErrInvalidName, k.Name)
	}
	return nil
}

// ValidateSpelling checks that spelling is a valid name that folds to key, now or in a change that format 5 has stored.
func ValidateSpelling(key Key, spelling string) error {
	if err := ValidateName(spelling); err != nil {
		return err
	}
	if FoldName(spelling) != key.Name && FoldFormat5Name(spelling) != key.Name {
		return fmt.Errorf("%w: %q does not fold to %q", ErrInvalidName, spelling, key.Name)
	}
	return nil
}

// ValidateMutation checks all that does not depend on the state of the name.
func ValidateMutation(mutation *api.Mutation) error {
	key := DecodeKey(mutation.GetKey())
	if err := key.Validate(); err != nil {
		return err
	}
	if err := validateChange(key, mutation); err != nil {
		return fmt.Errorf("mutation of %q: %w", key, err)
	}
	return nil
}

func validateChange(key Key, mutation *api.Mutation) error {
	for _, id := range []string{
		mutation.BaseVersionId, mutation.VersionId, mutation.EditSessionId, mutation.SalvagedSessionId, mutation.PreserveVersionId,
		mutation.Replaced.GetVersionId(), mutation.FlushSessionId, mutation.Resolution.GetConflictId(), mutation.Resolution.GetOriginalVersionId(),
	} {
		if err := ValidateID("the version, conflict or edit session ID", id); id != "" && err != nil {
			return err
		}
	}
	if displaced := mutation.Replaced.GetDisplaced(); displaced != nil {
		if !HasContents(displaced.Inode) {
			return errors.New("replaced.displaced.inode is no file or symlink")
		}
		if err := errors.Join(ValidateName(displaced.Inode.Name), validateInode(displaced.Inode)); err != nil {
			return fmt.Errorf("replaced.displaced: %w", err)
		}
	}
	inode := mutation.Inode
	switch {
	case key.Name == "":
		return errors.New("key.name is empty")
	case api.Mutation_Mode_name[int32(mutation.Mode)] == "":
		return fmt.Errorf("mode %d is unknown", mutation.Mode)
	case (inode == nil) != (mutation.VersionId == ""):
		return errors.New("only one of inode and version_id is set")
	case key.DirectoryID == RootKey.DirectoryID && (key != RootKey || !IsDerivedDirectory(key, inode, 0)):
		return errors.New("only the root's attributes can be stored here")
	case mutation.DisplacesDirectory && (!HasContents(inode) || mutation.BaseVersionId == "" || mutation.Revision < 4):
		return errors.New("displaces_directory needs a file or symlink, a base_version_id and a revision of at least 4")
	case inode == nil:
		return nil
	case IsDirectory(inode) && mutation.BaseVersionId == "" && !IsDerivedDirectory(key, inode, mutation.DirectoryGeneration):
		return fmt.Errorf("directory ID %q is not derived from directory_generation %d", inode.FileId, mutation.DirectoryGeneration)
	}
	if key != RootKey {
		if err := ValidateSpelling(key, inode.Name); err != nil {
			return err
		}
	}
	return validateInode(inode)
}

func validateInode(inode *api.Inode) error {
	xattrBytes := 0
	for _, xattr := range inode.Xattrs {
		if xattr.Name == "" || len(xattr.Name) > maxXattrNameBytes || len(xattr.Value) > MaxXattrValueBytes {
			return fmt.Errorf("extended attribute %.64q needs a name of 1 to %d bytes and a value of at most %d",
				xattr.Name, maxXattrNameBytes, MaxXattrValueBytes)
		}
		xattrBytes += len(xattr.Value)
	}
	switch {
	case inode.Kind == api.Kind_KIND_UNSPECIFIED || api.Kind_name[int32(inode.Kind)] == "":
		return fmt.Errorf("kind %d is unknown", inode.Kind)
	case inode.Mode > 0o7777:
		return fmt.Errorf("mode %#o has more than permission bits", inode.Mode)
	case xattrBytes > MaxXattrBytesPerInode:
		return fmt.Errorf("%d bytes of extended attributes exceed the limit of %d", xattrBytes, MaxXattrBytesPerInode)
	case len(inode.SymlinkTarget) > MaxSymlinkBytes:
		return fmt.Errorf("symlink_target of %d bytes exceeds the limit of %d", len(inode.SymlinkTarget), MaxSymlinkBytes)
	case inode.GetContent().GetSize() > MaxFileBytes:
		return fmt.Errorf("size %d exceeds the limit of %d", inode.Content.Size, MaxFileBytes)
	case proto.Size(inode) > maxInodeBytes:
		return fmt.Errorf("inode of %d bytes exceeds the limit of %d", proto.Size(inode), maxInodeBytes)
	}
	return ValidateID("file_id", inode.FileId)
}

// MaxOptionalNames bounds the further names in one request for a lease.
const MaxOptionalNames = 4096
