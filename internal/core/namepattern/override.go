package namepattern

import (
	"cmp"
	"slices"

	"leasefs/internal/core/profile"
)

// Override is the [companions] table of a filer. It replaces the temporary names and the companions of the built-in profiles.
type Override struct {
	Rules     []OverrideRule `toml:"rules"`
	Temporary []string       `toml:"temporary"`
}

// OverrideRule has the fields of profile.Document that give companions.
type OverrideRule struct {
	Extensions []string `toml:"extensions"`
	Owners     []string `toml:"owners"`
	Backups    []string `toml:"backups"`
}

// Validate returns the first error in the templates and patterns.
func (o *Override) Validate() (err error) {
	for _, pattern := range o.Temporary {
		err = cmp.Or(err, profile.CheckPattern(pattern))
	}
	for _, rule := range o.Rules {
		for _, extension := range rule.Extensions {
			err = cmp.Or(err, profile.CheckExtension(extension))
		}
		for _, text := range slices.Concat(rule.Owners, rule.Backups) {
			_, templateErr := profile.ParseTemplate(text)
			err = cmp.Or(err, templateErr)
		}
	}
	return err
}
