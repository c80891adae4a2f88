package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	linkPattern        = regexp.MustCompile(`\]\(([^)#: ]*)(?:#([^) ]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func listPages(t *testing.T, patterns ...string) (paths []string) {
	for _, pattern := range patterns {
		matches, err := filepath.Glob(filepath.Join(moduleRoot, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, matches, pattern)
		paths = append(paths, matches...)
	}
	return paths
}

func readPage(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}

func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestLinksLeadToExistingFilesAndHeadings(t *testing.T) {
	for _, page := range listPages(t, "*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readPage(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); assert.NoError(t, err, page) && anchor != "" {
				assert.Contains(t, listAnchors(readPage(t, target)), anchor, "%s links to %s", page, target)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for index, pattern := range map[string]string{"README.md": "docs/*.md", "docs/development/README.md": "docs/development/*.md", "journal/README.md": "journal/*.md"} {
		text := readPage(t, filepath.Join(moduleRoot, index))
		for _, page := range listPages(t, pattern) {
			name := filepath.Base(page)
			assert.True(t, name == "README.md" || strings.Contains(text, "("+name+")") || strings.Contains(text, "/"+name+")"), "%s does not list %s", index, name)
		}
	}
}
