package profile

import (
	"fmt"
	"path"
	"strings"
)

// The placeholders of a Template.
const (
	NamePlaceholder = "{name}" // the document's name
	StemPlaceholder = "{stem}" // that name without its extension
	WordPlaceholder = "{word}" // that name without the leading characters that a prefix of two overwrites to keep the stem within eight
)

// Template derives a name from that of a document.
type Template struct {
	Prefix, Placeholder, Suffix string
}

// ParseTemplate splits text at its only placeholder.
func ParseTemplate(text string) (Template, error) {
	for _, placeholder := range []string{NamePlaceholder, StemPlaceholder, WordPlaceholder} {
		prefix, suffix, isFound := strings.Cut(text, placeholder)
		if isFound && prefix+suffix != "" && !strings.ContainsAny(prefix+suffix, "{}/") {
			return Template{prefix, placeholder, suffix}, nil
		}
	}
	return Template{}, fmt.Errorf("companion template %q must add text to one of {name}, {stem} and {word}", text)
}

// Expand returns the name for document.
func (t Template) Expand(document string) string { return t.Prefix + t.getValue(document) + t.Suffix }

func (t Template) getValue(document string) string {
	extension := path.Ext(document)
	stem := strings.TrimSuffix(document, extension)
	switch t.Placeholder {
	case StemPlaceholder:
		return stem
	case WordPlaceholder:
		characters := []rune(stem)
		return string(characters[min(max(len(characters)-6, 0), 2):]) + extension
	}
	return document
}

// Cut returns what stands for the placeholder, if name has the form of the template.
func (t Template) Cut(name string) (value string, isFound bool) {
	if len(name) <= len(t.Prefix)+len(t.Suffix) || !strings.HasPrefix(name, t.Prefix) || !strings.HasSuffix(name, t.Suffix) {
		return "", false
	}
	return name[len(t.Prefix) : len(name)-len(t.Suffix)], true
}

var patternEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Matches reports whether name is a name for document, if the text around the placeholder is a path.Match pattern.
func (t Template) Matches(name, document string) bool {
	value := t.getValue(document)
	if !strings.Contains(name, value) {
		return false
	}
	isMatch, _ := path.Match(t.Prefix+patternEscaper.Replace(value)+t.Suffix, name) // Read has checked the pattern
	return isMatch
}
