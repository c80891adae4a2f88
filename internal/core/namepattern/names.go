package namepattern

import (
	"cmp"
	"path"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file relates two names without any knowledge of applications.

// ContainsStem reports whether name contains the name of document without its extension, and no letter or digit adjoins it.
func ContainsStem(name, document string) bool {
	stem := cmp.Or(strings.TrimSuffix(document, path.Ext(document)), document)
	isWordCharacter := func(character rune) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) }
	for index := range name {
		if suffix, isFound := strings.CutPrefix(name[index:], stem); isFound {
			before, _ := utf8.DecodeLastRuneInString(name[:index])
			if after, _ := utf8.DecodeRuneInString(suffix); !isWordCharacter(before) && !isWordCharacter(after) {
				return true
			}
		}
	}
	return false
}

// ListExtendedNames returns the names that name continues with punctuation and anything, as "plan.dwg.new" and
// "plan.dwg~" do "plan.dwg". "part10" does not extend "part1".
func ListExtendedNames(name string) (names []string) {
	for index, character := range name {
		if index > 0 && !unicode.IsLetter(character) && !unicode.IsDigit(character) {
			names = append(names, name[:index])
		}
	}
	return names
}
