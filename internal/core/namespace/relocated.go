package namespace

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

const relocationTagLength = 8

var relocatedNamePattern = regexp.MustCompile(`^\[[0-9A-Za-z]{8}\] `)

// FormatRelocatedName returns the name under which a listed copy of a removed directory opens in another directory,
// such as "[5d0c81ke] plan (conflict, leeds, alice, 2027-01-08 0914, version 12).dwg".
func FormatRelocatedName(conflictID, listedName string) string {
	tag := "[" + conflictID[:min(len(conflictID), relocationTagLength)] + "] "
	for len(tag)+len(listedName) > MaxNameBytes {
		_, size := utf8.DecodeRuneInString(listedName)
		listedName = listedName[size:]
	}
	return tag + listedName
}

// IsRelocatedName reports whether FormatRelocatedName may have returned name.
func IsRelocatedName(name string) bool {
	return relocatedNamePattern.MatchString(name) && IsListedName(name)
}

// IsConflictName reports whether FormatConflictName, FormatConflictStem or FormatRepositoryName may have returned name, in any case.
func IsConflictName(name string) bool {
	return strings.Contains(name, " (") && strings.Contains(FoldName(name), " (conflict, ") ||
		strings.Contains(name, "_(") && strings.Contains(FoldName(name), "_(conflict,_")
}
