package namespace

import (
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"leasefs/api"
)

const (
	maxLabelBytes     = 48
	maxExtensionBytes = 32
)

// Windows reserves these names whatever follows the first dot.
var deviceNamePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|(com|lpt)[0-9¹²³]) *\.`)

// FormatConflictName returns the spelling of a conflict copy of original, such as
// "plan (conflict, leeds, alice, 2027-01-08 0914).dwg", with saveTime in UTC. Each ordinal, counted from 1,
// gives a different name. The result passes ValidateName and is legal on Windows.
func FormatConflictName(original *api.Inode, user *api.User, saveTime time.Time, ordinal int) string {
	return formatCopyName(original, user, saveTime, ordinal, "")
}

// FormatListedName is FormatConflictName for a listed copy of version, such as
// "plan (conflict, leeds, alice, 2027-01-08 0914, version 12).dwg".
func FormatListedName(version *api.Entry, user *api.User, saveTime time.Time, ordinal int) string {
	return formatCopyName(version.GetInode(), user, saveTime, ordinal, fmt.Sprintf(", version %d", version.GetVersionNumber()))
}

// IsInRepository reports whether sharePath lies beneath the directory of a git repository, which may be a bare one.
func IsInRepository(sharePath string) bool { return strings.Contains(sharePath, ".git/") }

// FormatRepositoryName returns the spelling of a copy in a git directory. Git takes each file beneath refs for a reference,
// and fails if its name has a space.
func FormatRepositoryName(spelling string) string { return strings.ReplaceAll(spelling, " ", "_") }

// DetachJournalName returns the spelling of a copy, changed so that it is the journal of no other copy:
// "parts (conflict, leeds, alice, 2027-01-08 0914).db_wal".
func DetachJournalName(spelling string) string {
	if !IsJournalName(FoldName(spelling)) {
		return spelling
	}
	hyphen := strings.LastIndexByte(spelling, '-')
	return spelling[:hyphen] + "_" + spelling[hyphen+1:]
}

var listedNamePattern = regexp.MustCompile(` \((?i)conflict, .*, version \d+\)`)

// IsListedName reports whether FormatListedName may have returned name.
func IsListedName(name string) bool { return listedNamePattern.MatchString(name) }

func formatCopyName(original *api.Inode, user *api.User, saveTime time.Time, ordinal int, detail string) string {
	stem, extension := replaceIllegalCharacters(original.GetName()), ""
	if dot := strings.LastIndexByte(stem, '.'); dot > 0 && !IsDirectory(original) && isExtension(stem[dot:]) {
		stem, extension = stem[:dot], stem[dot:]
	}
	return formatConflictStem(stem, len(extension), user, saveTime, detail, ordinal) + extension
}

// FormatConflictStem returns the stem that the conflict copies of a file set share, given the spellings of its members.
// It leaves room for the suffix of each, and for that of a later member.
func (r StemRule) FormatConflictStem(spellings []string, user *api.User, saveTime time.Time, ordinal int) string {
	suffixBytes := maxExtensionBytes
	for _, spelling := range spellings {
		_, suffix := r.SplitName(spelling)
		suffixBytes = max(suffixBytes, len(suffix))
	}
	stem, _ := r.SplitName(spellings[0])
	return formatConflictStem(replaceIllegalCharacters(stem), suffixBytes, user, saveTime, "", ordinal)
}

// MaxSuffixBytes bounds the suffixes in the profile of a file set.
const MaxSuffixBytes = maxExtensionBytes

// FormatSharedStem returns the stem of the copy of a shared set. It leaves room for any suffix of a profile.
func FormatSharedStem(stem string, user *api.User, saveTime time.Time, ordinal int) string {
	return formatConflictStem(replaceIllegalCharacters(stem), MaxSuffixBytes, user, saveTime, "", ordinal)
}

func formatConflictStem(stem string, reservedBytes int, user *api.User, saveTime time.Time, detail string, ordinal int) string {
	if deviceNamePattern.MatchString(stem) {
		stem = "_" + stem
	}
	userName := user.GetName()
	if userName == "" {
		userName = fmt.Sprintf("uid %d", user.GetUid())
	}
	suffix := fmt.Sprintf(" (conflict, %s, %s, %s", formatLabel(user.GetOffice()), formatLabel(userName),
		saveTime.UTC().Format("2006-01-02 1504"))
	if ordinal > 1 {
		suffix += fmt.Sprintf(", %d", ordinal)
	}
	suffix += detail + ")"
	return truncateText(stem, MaxNameBytes-len(suffix)-reservedBytes) + suffix
}

func isExtension(text string) bool {
	return len(text) > 1 && len(text) <= maxExtensionBytes && !strings.Contains(text, " ")
}

func formatLabel(text string) string {
	return truncateText(replaceIllegalCharacters(text), maxLabelBytes)
}

func replaceIllegalCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) || strings.ContainsRune(`<>:"/\|?*`, character) {
			return '_'
		}
		return character
	}, text)
}

func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	for !utf8.RuneStart(text[maxBytes]) {
		maxBytes--
	}
	return text[:maxBytes]
}
