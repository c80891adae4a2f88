// Package tomlkeys finds the keys of a TOML table that the decoder would silently misread.
//
// It assigns keys that differ only in case to the same struct field, so the last one would replace the others.
// A pasted value with surrounding white space would name another file, or match none.
//
// Invariant: an error names keys and never a value, which may be a secret.
package tomlkeys

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FindMisread returns the dotted path of such a key in a decoded document, and an error that names the cause.
func FindMisread(table map[string]any) (path string, err error) {
	spellings := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if other, isRepeated := spellings[strings.ToLower(key)]; isRepeated {
			return key, fmt.Errorf("the key is repeated, as %q and %q", other, key)
		}
		spellings[strings.ToLower(key)] = key
		if path, err := findInValue(table[key]); err != nil {
			return key + path, err
		}
	}
	return "", nil
}

func findInValue(value any) (pathSuffix string, err error) {
	switch value := value.(type) {
	case string:
		if value != strings.TrimSpace(value) {
			return "", errors.New("a value starts or ends with white space; remove it")
		}
	case map[string]any:
		path, err := FindMisread(value)
		return "." + path, err
	case []any:
		for index, element := range value {
			if pathSuffix, err := findInValue(element); err != nil {
				if pathSuffix != "" { // only a table has a line of its own
					pathSuffix = fmt.Sprintf("[%d]%s", index, pathSuffix)
				}
				return pathSuffix, err
			}
		}
	}
	return "", nil
}
