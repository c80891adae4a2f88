// Package architecture checks the rules that keep the layers apart and the simulation deterministic.
package architecture

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const moduleRoot = "../.."

var (
	// rulePackages hold rules and formats. They read no clock and perform no I/O.
	rulePackages = []string{
		"internal/core/lease", "internal/core/namespace", "internal/core/chunk", "internal/core/identifier", "internal/net/wire",
		"internal/edge/savehint", "internal/edge/idletime", "internal/edge/editsession", "internal/edge/provenance", "internal/hub/state", "internal/core/access",
		"internal/edge/prefetch", "internal/edge/fileset", "internal/edge/leaseclient", "internal/core/tomlkeys", "internal/core/tomlfile",
		"internal/core/profile", "internal/core/namepattern",
	}
	// simulationBoundary is where protocol code ends: the simulation replaces these packages' implementations.
	simulationBoundary = []string{"internal/core/sched", "internal/storage/objectstore"}
	// contextUsers are the protocol packages that pass a context to storage outside the simulation.
	contextUsers = []string{"internal/hub", "internal/hub/archive", "internal/edge/content"}
	// savePath has the packages that a save passes through, in order.
	savePath = []string{
		"internal/frontend/fuse", "internal/edge/vfs", "internal/edge/oplog", "internal/edge/pair", "internal/edge/filestore",
		"internal/net/bulk", "internal/hub/blob", "internal/storage/bucket", "internal/storage/objectstore",
	}
	adapterPackages = []string{
		"internal/admin", "internal/frontend", "internal/net/bulk", "internal/net/transport", "internal/node", "internal/storage/kv/pebblekv",
		"internal/storage/kv/logkv", "internal/storage/kv/bufferedkv",
	}
	inputOutputImports = []string{
		"os", "net", "syscall", "io/fs", "io/ioutil", "crypto/rand", "golang.org/x/sys", "golang.org/x/time", "google.golang.org/grpc",
		"github.com/cockroachdb/pebble", "github.com/prometheus/procfs", "github.com/cenkalti/backoff", "github.com/hashicorp/golang-lru/v2/expirable",
	}
	clockFunctions = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
)

type sourcePackage struct {
	imports []string
	files   []*ast.File
}

// parseModule returns the packages, without their tests, by path within the module.
func parseModule(t *testing.T, fileSet *token.FileSet) map[string]*sourcePackage {
	packages := map[string]*sourcePackage{}
	for _, directory := range []string{"internal", "cmd", "test"} {
		require.NoError(t, filepath.WalkDir(filepath.Join(moduleRoot, directory), func(filePath string, _ fs.DirEntry, err error) error {
			if path.Base(filePath) == "testdata" {
				return fs.SkipDir
			}
			if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(fileSet, filePath, nil, parser.SkipObjectResolution|parser.ParseComments)
			if err != nil {
				return err
			}
			name := strings.TrimPrefix(path.Dir(filePath), moduleRoot+"/")
			if packages[name] == nil {
				packages[name] = &sourcePackage{}
			}
			packages[name].files = append(packages[name].files, file)
			for _, specification := range file.Imports {
				importPath, _ := strconv.Unquote(specification.Path.Value)
				packages[name].imports = append(packages[name].imports, strings.TrimPrefix(importPath, "leasefs/"))
			}
			return nil
		}))
	}
	for _, name := range slices.Concat(rulePackages, simulationBoundary, contextUsers, savePath, adapterPackages) {
		require.DirExists(t, filepath.Join(moduleRoot, name))
	}
	return packages
}

func isWithinAny(name string, ancestors ...string) bool {
	return slices.ContainsFunc(ancestors, func(ancestor string) bool { return strings.HasPrefix(name+"/", ancestor+"/") })
}

// findImportChain returns a chain of the module's packages from name to a forbidden import, or nil.
func findImportChain(packages map[string]*sourcePackage, visited map[string]bool, name string, forbidden ...string) []string {
	if visited[name] || packages[name] == nil {
		return nil
	}
	visited[name] = true
	for _, imported := range packages[name].imports {
		if isWithinAny(imported, forbidden...) {
			return []string{name, imported}
		}
		if chain := findImportChain(packages, visited, imported, forbidden...); chain != nil {
			return append([]string{name}, chain...)
		}
	}
	return nil
}

// listDependencies returns root and the packages that it imports, directly or not, without passing through boundary.
func listDependencies(packages map[string]*sourcePackage, root string, boundary ...string) []string {
	names := []string{root}
	for index := 0; index < len(names); index++ {
		for _, imported := range packages[names[index]].imports {
			if packages[imported] != nil && !slices.Contains(names, imported) && !slices.Contains(boundary, imported) {
				names = append(names, imported)
			}
		}
	}
	return names
}

// listProtocolPackages returns the product's packages that run in the seeded simulation; see package sched.
func listProtocolPackages(t *testing.T, packages map[string]*sourcePackage) []string {
	names := slices.DeleteFunc(listDependencies(packages, "internal/testing/sim", simulationBoundary...), func(name string) bool {
		return isWithinAny(name, "internal/testing/sim")
	})
	require.Subset(t, names, []string{"internal/edge/vfs", "internal/hub/multiraft"})
	return names
}

func TestImports(t *testing.T) {
	packages := parseModule(t, token.NewFileSet())
	forbid := func(name string, forbidden ...string) {
		if chain := findImportChain(packages, map[string]bool{}, name, forbidden...); chain != nil {
			t.Errorf("forbidden import: %s", strings.Join(chain, " -> "))
		}
	}
	for name := range packages {
		if isWithinAny(name, "internal/edge", "internal/hub") {
			forbid(name, adapterPackages...)
		}
		if isWithinAny(name, "internal/edge") {
			forbid(name, "internal/hub")
		}
		if isWithinAny(name, "internal/hub") {
			forbid(name, "internal/edge")
		}
		if isWithinAny(name, "internal/core") {
			forbid(name, append([]string{"internal/edge", "internal/hub", "internal/net", "internal/storage"}, adapterPackages...)...)
		}
		if isWithinAny(name, rulePackages...) {
			forbid(name, slices.Concat(inputOutputImports, simulationBoundary)...)
		}
	}
	for _, name := range listProtocolPackages(t, packages) {
		for _, imported := range packages[name].imports {
			if isWithinAny(imported, inputOutputImports...) || imported == "context" && !slices.Contains(contextUsers, name) {
				t.Errorf("protocol package %s imports %s", name, imported)
			}
		}
	}
	for index, name := range savePath {
		forbid(name, savePath[:index]...)
	}
	forbid("cmd/leasefs", "internal/testing", "test", "testing")
	forbid("internal/node", "internal/dev")
	forbid("test/audit", "internal", "api") // it checks the product from outside
}

// findNondeterminism describes a construct that bypasses sched.Scheduler, or returns "".
func findNondeterminism(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt:
		return "go statement"
	case *ast.ChanType, *ast.SendStmt, *ast.SelectStmt:
		return "channel"
	case *ast.UnaryExpr:
		if node.Op == token.ARROW {
			return "channel"
		}
	case *ast.SelectorExpr:
		qualifier, _ := node.X.(*ast.Ident)
		if name := fmt.Sprint(qualifier, ".", node.Sel); qualifier.String() == "time" && slices.Contains(clockFunctions, node.Sel.Name) ||
			name == "sync.WaitGroup" || name == "sync.NewCond" {
			return name
		}
	}
	return ""
}

func listNondeterminism(fileSet *token.FileSet, file *ast.File) (findings []string) {
	for node := range ast.Preorder(file) {
		if construct := findNondeterminism(node); construct != "" {
			findings = append(findings, fmt.Sprintf("%s: %s", fileSet.Position(node.Pos()), construct))
		}
	}
	return findings
}

func TestProtocolCodeUsesOnlyTheScheduler(t *testing.T) {
	fileSet := token.NewFileSet()
	packages := parseModule(t, fileSet)
	protocolPackages := listProtocolPackages(t, packages)
	for name, source := range packages {
		if slices.Contains(protocolPackages, name) || isWithinAny(name, rulePackages...) {
			for _, file := range source.files {
				for _, finding := range listNondeterminism(fileSet, file) {
					t.Error(finding)
				}
			}
		}
	}
}

func TestChecksDetectViolations(t *testing.T) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, "x.go", "package x\nfunc f() {\ngo f()\n<-c\n_ = time.Now\n_ = time.Second\n}", 0)
	require.NoError(t, err)
	require.Equal(t, []string{"x.go:3:1: go statement", "x.go:4:1: channel", "x.go:5:5: time.Now"}, listNondeterminism(fileSet, file))

	packages := map[string]*sourcePackage{"a": {imports: []string{"network", "b"}}, "b": {imports: []string{"net/http"}}}
	require.Equal(t, []string{"a", "b", "net/http"}, findImportChain(packages, map[string]bool{}, "a", "net"))
	require.Equal(t, []string{"a", "b"}, listDependencies(packages, "a"))
	require.Equal(t, []string{"a"}, listDependencies(packages, "a", "b"))
}
