// Package tomlfile decodes the TOML files that administrators write.
//
// Invariant: every error names the file, and the line if the key is present.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"leasefs/internal/core/tomlkeys"
)

// File has valid syntax. It collects the errors of its values.
type File struct {
	Path     string
	Text     []byte         // UTF-8 without a byte order mark
	keyLines map[string]int // by dotted key
	errs     []error
}

// Read takes up to maxBytes of UTF-8, or of UTF-16 with a byte order mark. path is only for error messages.
func Read(path string, reader io.Reader, maxBytes int) (*File, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), int64(maxBytes)+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(text) > maxBytes {
		return nil, fmt.Errorf("%s: exceeds the limit of %d bytes", path, maxBytes)
	}
	file := &File{Path: path, Text: text, keyLines: findKeyLines(text)}
	var document map[string]any
	if err := file.DecodeKnownKeys(&document); err != nil {
		return nil, err
	}
	file.Check(tomlkeys.FindMisread(document))
	return file, nil
}

// DecodeKnownKeys ignores the keys that target lacks.
func (f *File) DecodeKnownKeys(target any) error {
	return f.describeDecodeError(toml.Unmarshal(f.Text, target))
}

// Decode refuses the keys that target lacks. description follows such a key in the error, like `for role "hub"`.
func (f *File) Decode(target any, description string) error {
	err := toml.NewDecoder(bytes.NewReader(f.Text)).DisallowUnknownFields().Decode(target)
	if unknownKeys, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		for _, unknownKey := range unknownKeys.Errors {
			line, _ := unknownKey.Position()
			f.errs = append(f.errs, fmt.Errorf("%s:%d: unknown key %q %s", f.Path, line, strings.Join(unknownKey.Key(), "."), description))
		}
		return f.JoinErrors()
	}
	return f.describeDecodeError(err)
}

func (f *File) describeDecodeError(err error) error {
	if err == nil {
		return nil
	}
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := decodeError.Position()
		message := f.rewordMessage(strings.TrimPrefix(decodeError.Error(), "toml: "), line, column)
		if key := decodeError.Key(); len(key) > 0 {
			message = strings.Join(key, ".") + ": " + message
		}
		return fmt.Errorf("%s:%d: %s", f.Path, line, message)
	}
	return fmt.Errorf("%s: %w", f.Path, err)
}

var (
	mismatchPattern = regexp.MustCompile(`^cannot decode TOML (.+) into struct field \S+ of type (u?int|bool|string|\[\]string)\d*$`)
	expectedValues  = map[string]string{
		"int": "a number without quotes", "uint": "a number without quotes", "bool": "true or false without quotes",
		"string": "a string in quotes", "[]string": `a list such as ["a", "b"]`,
	}
)

// rewordMessage replaces the decoder's Go types, and its name for the first byte of a multi-byte character.
func (f *File) rewordMessage(message string, line, column int) string {
	if match := mismatchPattern.FindStringSubmatch(message); match != nil {
		return fmt.Sprintf("expected %s, but the value is a TOML %s", expectedValues[match[2]], match[1])
	}
	if lines := bytes.Split(f.Text, []byte("\n")); line <= len(lines) && column <= len(lines[line-1]) {
		if character, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
			return fmt.Sprintf("column %d has the character %#U; TOML needs plain spaces and straight quotes", column, character)
		}
	}
	return message
}

func findKeyLines(text []byte) map[string]int {
	keyLines, elementCounts := map[string]int{}, map[string]int{}
	var parser unstable.Parser
	parser.Reset(text)
	tablePrefix := ""
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		line := 0
		for iterator := expression.Key(); iterator.Next(); {
			parts = append(parts, string(iterator.Node().Data))
			line = parser.Shape(iterator.Node().Raw).Start.Line
		}
		key := strings.Join(parts, ".")
		switch expression.Kind {
		case unstable.KeyValue:
			key = tablePrefix + key
		case unstable.ArrayTable:
			elementCounts[key]++
			key = fmt.Sprintf("%s[%d]", key, elementCounts[key]-1)
			tablePrefix = key + "."
		default:
			tablePrefix = key + "."
		}
		key = strings.ToLower(key)
		keyLines[key] = line
		if end := strings.IndexAny(key, ".["); end > 0 && keyLines[key[:end]] == 0 { // the table or array that the key implies
			keyLines[key[:end]] = line
		}
	}
	return keyLines
}

// Check records err, if it is not nil, as an error in the value of key, such as "smb.users[0].name".
func (f *File) Check(key string, err error) {
	if err != nil {
		f.errs = append(f.errs, f.DescribeError(key, err))
	}
}

// DescribeError adds the file, the line and the key to err.
func (f *File) DescribeError(key string, err error) error {
	// A key that is absent, or inside an inline table, is reported at the nearest enclosing table.
	for enclosingKey := strings.ToLower(key); enclosingKey != ""; enclosingKey = enclosingKey[:max(0, strings.LastIndexAny(enclosingKey, ".["))] {
		if line, found := f.keyLines[enclosingKey]; found {
			return fmt.Errorf("%s:%d: %s: %w", f.Path, line, key, err)
		}
	}
	return fmt.Errorf("%s: required key %q is missing", f.Path, key)
}

// JoinErrors returns the errors that Check has recorded.
func (f *File) JoinErrors() error { return errors.Join(f.errs...) }
