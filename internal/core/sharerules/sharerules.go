// Package sharerules has the rules for the firm's SMB shares.
//
// Invariant: a share that passes Validate has no text that smb.conf would read as syntax or would change.
package sharerules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"leasefs/api"
)

const (
	// HelperName is the share through which a filer reaches its own Samba.
	HelperName    = "leasefs-health$"
	maxNameLength = 64
	maxPathBytes  = 1024
)

var (
	namePattern   = regexp.MustCompile(`^[\pL\pN_]( ?[\pL\pN_.-])*\$?$`)
	reservedNames = []string{"global", "globals", "homes", "printers", "ipc$", "admin$", "print$", HelperName}
)

// IsSameName compares as Samba does, without regard to case and spaces.
func IsSameName(first, second string) bool {
	return strings.EqualFold(strings.ReplaceAll(first, " ", ""), strings.ReplaceAll(second, " ", ""))
}

// ValidateName checks the name of a share.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) || utf8.RuneCountInString(name) > maxNameLength {
		return fmt.Errorf("share name %q is invalid: expected 1 to %d letters, digits, '_', '.', '-' and single inner spaces, and optionally a final '$'", name, maxNameLength)
	} else if slices.ContainsFunc(reservedNames, func(reserved string) bool { return IsSameName(reserved, name) }) {
		return fmt.Errorf("share name %q is reserved by Samba", name)
	}
	return nil
}

// Validate checks the name and the path of share.
func Validate(share *api.Share) error {
	path := share.GetPath()
	isSyntax := func(character rune) bool {
		return character != ' ' && (unicode.IsSpace(character) || unicode.IsControl(character) || strings.ContainsRune(`%\"`, character))
	}
	if len(path) > maxPathBytes || !utf8.ValidString(path) || strings.ContainsFunc(path, isSyntax) || strings.Contains(path+" ", "  ") ||
		slices.Contains(strings.Split(path, "/"), "..") {
		return fmt.Errorf(`Samba cannot share %q: expected at most %d bytes without '%%', '\', '"', control characters, and repeated or final spaces`, //nolint:staticcheck // a proper name
			"/"+path, maxPathBytes)
	}
	return ValidateName(share.GetName())
}

// AdmitsOffice reports whether office may serve and cache share.
func AdmitsOffice(share *api.Share, office string) bool {
	return len(share.GetOffices()) == 0 || slices.Contains(share.GetOffices(), office)
}
