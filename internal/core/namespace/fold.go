package namespace

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// ntfsCharacters are those that existed when the $UpCase table of NTFS was last revised.
var ntfsCharacters = rangetable.Assigned("5.1.0")

// FoldName removes differences of Unicode normalization, and those of case that NTFS ignores. It maps one character to
// one character, so "Maße" and "Masse" stay different names.
func FoldName(spelling string) string { return mapDecomposed(foldNTFSRune, spelling) }

// foldNTFSRune joins only two 16-bit characters of which each is the other's case. "µ", "ſ", "ς" and "ẞ" have no such partner.
func foldNTFSRune(character rune) rune {
	lower := unicode.ToLower(character)
	if character > 0xFFFF || unicode.ToUpper(lower) != character || !unicode.Is(ntfsCharacters, character) || !unicode.Is(ntfsCharacters, lower) {
		return character
	}
	return lower
}

// FoldFormat5Name is the folding of the keys that format 5 and earlier have stored. It joins all that FoldName does, and more.
func FoldFormat5Name(spelling string) string {
	return mapDecomposed(func(character rune) rune {
		if character == 'ı' { // the dotless i would otherwise fold to "i"
			return character
		}
		return unicode.ToLower(unicode.ToUpper(character))
	}, spelling)
}

// RespellAsFormat5 replaces the characters of spelling that only format 5 folds, so that both foldings agree on the result.
func RespellAsFormat5(spelling string) string {
	var respelled strings.Builder
	for _, character := range spelling {
		if text := string(character); FoldName(text) == FoldFormat5Name(text) {
			respelled.WriteString(text)
		} else {
			respelled.WriteString(FoldFormat5Name(text))
		}
	}
	return respelled.String()
}

// IsASCII reports whether name has only ASCII characters, which every format folds alike.
func IsASCII(name string) bool {
	return !strings.ContainsFunc(name, func(character rune) bool { return character > unicode.MaxASCII })
}

func mapDecomposed(foldRune func(rune) rune, spelling string) string {
	if IsASCII(spelling) {
		return strings.ToLower(spelling)
	}
	return norm.NFC.String(strings.Map(foldRune, norm.NFD.String(spelling)))
}
