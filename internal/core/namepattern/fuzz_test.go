package namepattern

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzTemplate(f *testing.F) {
	f.Add("~${word}.docx", "report.docx")
	f.Add(".~lock.{name}#", "é")
	f.Fuzz(func(t *testing.T, template, document string) {
		override := &Override{Temporary: []string{"*.tmp"}, Rules: []OverrideRule{{Owners: []string{template}}}}
		if override.Validate() == nil {
			table := NewPatterns(nil, override)
			table.IsOwnerFile(document)
			require.NotContains(t, table.ListCompanions(document), document)
		}
	})
}
