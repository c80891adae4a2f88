package savehint

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"leasefs/internal/core/namespace"
)

// Rule gives the companions of the documents with certain extensions, or of all documents if it has none.
// In a template, {name} is the
// document's name, {stem} its name without the extension, and {word} its name shortened as Word does.
type Rule struct {
	Extensions []string `toml:"extensions"`
	Owners     []string `toml:"owners"`
	Backups    []string `toml:"backups"`
}

// Patterns holds the rules and the patterns of temporary names, in the syntax of path.Match.
type Patterns struct {
	Rules     []Rule   `toml:"rules"`
	Temporary []string `toml:"temporary"`
}

const libreOfficeOwner = ".~lock.{name}#"

// NewDefaultPatterns returns the table for AutoCAD, Microsoft Office, LibreOffice and SolidWorks.
func NewDefaultPatterns() *Patterns {
	return &Patterns{
		Rules: []Rule{
			{Extensions: []string{".dwg", ".dxf", ".dwt"}, Owners: []string{"{stem}.dwl", "{stem}.dwl2"}, Backups: []string{"{stem}.bak"}},
			{Extensions: []string{".xls", ".xlsx", ".xlsm", ".xlsb", ".pptx"}, Owners: []string{"~${name}", libreOfficeOwner}},
			{Extensions: []string{".docx", ".docm", ".doc"}, Owners: []string{"~${word}", libreOfficeOwner}},
			{Extensions: []string{".ods", ".odt", ".odp", ".odg", ".csv", ".ppt", ".rtf"}, Owners: []string{libreOfficeOwner}},
			{Extensions: []string{".sldprt", ".sldasm", ".slddrw"}, Owners: []string{"~${name}"}},
			{Owners: []string{libreOfficeOwner}},
		},
		Temporary: []string{"*.tmp", strings.Repeat("[0-9a-f]", 8)},
	}
}

// Validate checks the templates and patterns.
func (p *Patterns) Validate() error {
	for _, pattern := range p.Temporary {
		if _, err := path.Match(pattern, ""); err != nil {
			return fmt.Errorf("temporary name pattern %q: %w", pattern, err)
		}
	}
	for _, rule := range p.Rules {
		for _, extension := range rule.Extensions {
			if path.Ext(extension) != extension {
				return fmt.Errorf(`extension %q must start with its only dot, like ".dwg"`, extension)
			}
		}
		for _, template := range slices.Concat(rule.Owners, rule.Backups) {
			prefix, suffix, isFound := splitTemplate(template)
			if !isFound || prefix+suffix == "" || strings.ContainsAny(prefix+suffix, "{}/") {
				return fmt.Errorf("companion template %q must add text to one of {name}, {stem} and {word}", template)
			}
		}
	}
	return nil
}

// ListCompanions returns the owner files and backups of document.
func (p *Patterns) ListCompanions(document string) []string { return p.expandRules(document, true) }

// ListLikelyCompanions returns the companions that rules give for the document's own extension.
// They are worth a lease before they are used.
func (p *Patterns) ListLikelyCompanions(document string) []string {
	return p.expandRules(document, false)
}

// ListStemCompanions returns the companions that have stem as their own, for any kind of document. They are in no file set.
func (p *Patterns) ListStemCompanions(stem string) (names []string) {
	for _, rule := range p.Rules {
		for _, template := range slices.Concat(rule.Owners, rule.Backups) {
			if suffix, isFound := strings.CutPrefix(template, "{stem}"); isFound && stem != "" && namespace.ValidateName(stem+suffix) == nil {
				names = append(names, stem+namespace.FoldName(suffix))
			}
		}
	}
	return names
}

func (p *Patterns) expandRules(document string, includesUniversal bool) []string {
	if p.IsOwnerFile(document) {
		return nil
	}
	extension := path.Ext(document)
	stem := strings.TrimSuffix(document, extension)
	values := map[string]string{"{name}": document, "{stem}": stem, "{word}": shortenLikeWord(stem) + extension}
	var companions []string
	for _, rule := range p.Rules {
		isMatch := slices.ContainsFunc(rule.Extensions, func(candidate string) bool { return strings.EqualFold(candidate, extension) })
		if !isMatch && (len(rule.Extensions) > 0 || !includesUniversal) {
			continue
		}
		for _, template := range slices.Concat(rule.Owners, rule.Backups) {
			prefix, suffix, _ := splitTemplate(template)
			name := namespace.FoldName(prefix + values[template[len(prefix):len(template)-len(suffix)]] + suffix)
			if namespace.ValidateName(name) == nil && !slices.Contains(companions, name) {
				companions = append(companions, name)
			}
		}
	}
	return companions
}

// IsOwnerFile reports whether name has the form of a file that only says who is editing.
func (p *Patterns) IsOwnerFile(name string) bool {
	for _, rule := range p.Rules {
		for _, template := range rule.Owners {
			if matchesTemplate(name, template) {
				return true
			}
		}
	}
	return false
}

// FormatLibreOfficeOwner returns the owner file that LibreOffice creates for document.
func FormatLibreOfficeOwner(document string) string {
	return strings.Replace(libreOfficeOwner, "{name}", document, 1)
}

// IsLibreOfficeOwner reports whether name has the form of LibreOffice's owner files.
func IsLibreOfficeOwner(name string) bool { return matchesTemplate(name, libreOfficeOwner) }

func matchesTemplate(name, template string) bool {
	prefix, suffix, _ := splitTemplate(strings.ToLower(template))
	return len(name) > len(prefix)+len(suffix) && strings.HasPrefix(name, prefix) && strings.HasSuffix(name, suffix)
}

// HasOwnerPrefix reports whether name is an owner file whatever is beside it. An extension alone, as in
// "x.dwl", may also be that of a document.
func (p *Patterns) HasOwnerPrefix(name string) bool {
	return p.IsOwnerFile(name) && !p.IsOwnerFile("x"+name)
}

// FindOwnedDocument returns the document whose owner file is name, for which HasOwnerPrefix is true. It returns "" if
// name does not tell, because Word shortens long names, or because LibreOffice creates it before a new document.
func (p *Patterns) FindOwnedDocument(name string) (document string) {
	for _, rule := range p.Rules {
		for _, template := range rule.Owners {
			prefix, suffix, _ := splitTemplate(strings.ToLower(template))
			if !matchesTemplate(name, template) {
				continue
			}
			candidate := name[len(prefix) : len(name)-len(suffix)]
			if strings.Contains(template, "{name}") && template != libreOfficeOwner {
				document = candidate
			} else if len(rule.Extensions) == 0 || slices.Contains(rule.Extensions, path.Ext(candidate)) {
				return ""
			}
		}
	}
	return document
}

// IsLockFile reports whether name has the form of an owner file, or of the lock files of ArcGIS, InDesign and Access.
func (p *Patterns) IsLockFile(name string) bool {
	return p.IsOwnerFile(name) || slices.Contains([]string{".lock", ".idlk", ".laccdb", ".ldb"}, path.Ext(name))
}

// IsMutex reports whether programs create name to exclude each other from files that the name does not identify.
func (p *Patterns) IsMutex(name string) bool {
	return !p.IsOwnerFile(name) && namespace.HasMutexExtension(name)
}

// IsBackup reports whether a save could keep the previous version of document under name, or in a directory of that name.
func (p *Patterns) IsBackup(name, document string) bool {
	return p.IsTemporary(name) || slices.Contains(ListExtendedNames(name), document) || slices.Contains(p.ListCompanions(document), name) ||
		name != document && name == strings.TrimSuffix(document, path.Ext(document))+".bak"
}

// HasBackupSuffix reports whether name ends as only backups do. IsBackup also accepts "minutes-final" and "app.log.1".
func HasBackupSuffix(name string) bool {
	return strings.HasSuffix(name, "~") || slices.Contains([]string{".bak", ".old", ".orig"}, path.Ext(name))
}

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

// IsTemporary reports whether name matches a pattern of temporary names.
func (p *Patterns) IsTemporary(name string) bool {
	return slices.ContainsFunc(p.Temporary, func(pattern string) bool {
		isMatch, _ := path.Match(strings.ToLower(pattern), name) // Validate has checked the pattern
		return isMatch
	})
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

func splitTemplate(template string) (prefix, suffix string, isFound bool) {
	for _, placeholder := range []string{"{name}", "{stem}", "{word}"} {
		if prefix, suffix, isFound = strings.Cut(template, placeholder); isFound {
			break
		}
	}
	return prefix, suffix, isFound
}

// shortenLikeWord drops the leading characters that Word overwrites with "~$" to stay within eight.
func shortenLikeWord(stem string) string {
	characters := []rune(stem)
	return string(characters[min(max(len(characters)-6, 0), 2):])
}
