package architecture

import (
	"go/token"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (p *sourcePackage) readComment() (comment string) {
	for _, file := range p.files {
		comment += file.Doc.Text()
	}
	return comment
}

func TestPackageCommentsStateJobAndInvariants(t *testing.T) {
	packages := parseModule(t, token.NewFileSet())
	for name, source := range packages {
		assert.Regexp(t, "^(Package|Command) "+path.Base(name)+" ", source.readComment(), "package comment of %s", name)
	}
	for _, name := range listDependencies(packages, "internal/node") {
		assert.Contains(t, packages[name].readComment(), "Invariant", "package comment of %s", name)
	}
}

// A row of the table covers the subpackages of its packages, except for those of the hub.
func TestEachComponentHasScenarios(t *testing.T) {
	for _, row := range productLayout.rows {
		if row.role == component {
			require.DirExists(t, filepath.Join(moduleRoot, row.path, "testdata"), "see edgetest.RunScenarios")
		}
	}
}

func TestPackageTableIsComplete(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(moduleRoot, "docs", "architecture.md"))
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(text), "\n## Packages\n")
	table, _, _ = strings.Cut(table, "\n## ")
	packages, isListed := parseModule(t, token.NewFileSet()), map[string]bool{}
	for _, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(table, -1) {
		for _, name := range regexp.MustCompile(`[a-z/]+`).FindAllString(cell, -1) {
			isListed["internal/"+name] = true
			assert.NotNil(t, packages["internal/"+name], "docs/architecture.md lists %s, which does not exist", name)
		}
	}
	for name := range packages {
		if parent := path.Dir(name); isWithinAny(name, "internal") {
			assert.True(t, isListed[name] || isListed[parent] && parent != "internal/hub", "docs/architecture.md does not list %s", name)
		}
	}
}
