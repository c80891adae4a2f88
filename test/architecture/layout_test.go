package architecture

import (
	"slices"

	"golang.org/x/tools/go/packages"
)

const savehintPackage = "internal/edge/savehint"

type packageRole int

const (
	// component owns state, and never releases its caller's lock.
	component packageRole = iota
	// sequence orders the calls of components for each operation, and may block.
	sequence
	// contract has values that are immutable or belong to one call, so their fields are exported.
	contract
)

type edgeRow struct {
	path string
	role packageRole
}

// edgeLayout configures the checks of the edge core. They report nothing while rows is empty.
type edgeLayout struct {
	// rows is in dependency order: a package imports only earlier rows, and packages outside the table.
	rows []edgeRow
	// waitLoop is the only package of the table that may use blockingPrimitives.
	waitLoop string
	// backgroundTasks are the functions of components that may block, as "package.Type.method" or "package.function".
	backgroundTasks []string
	// savehintImporters are the only packages of the module that may import savehintPackage.
	savehintImporters []string
	// dynamicTypes are the function and interface types that a component may hold or exchange, as "package.Type".
	dynamicTypes []string
}

// findRow returns the index of the package in rows, or -1.
func (l edgeLayout) findRow(name string) int {
	return slices.IndexFunc(l.rows, func(row edgeRow) bool { return row.path == name })
}

func (l edgeLayout) isComponent(name string) bool {
	return slices.Contains(l.rows, edgeRow{name, component})
}

// selectComponents returns the components of p by path.
func (l edgeLayout) selectComponents(p *program) map[string]*packages.Package {
	components := map[string]*packages.Package{}
	for name, pkg := range p.packages {
		if l.isComponent(name) {
			components[name] = pkg
		}
	}
	return components
}

// checkImportOrder reports imports of a later row, and imports of savehint by other packages than the listed ones.
// An edge package outside the table precedes every row.
func checkImportOrder(p *program, layout edgeLayout, found violations) {
	for _, row := range layout.rows {
		if p.packages[row.path] == nil {
			found.add("table "+row.path, "no such package")
		}
	}
	for _, name := range layout.savehintImporters {
		if pkg := p.packages[name]; pkg == nil || pkg.Imports[modulePrefix+savehintPackage] == nil {
			found.add("table "+name, "does not import savehint; remove it from savehintImporters")
		}
	}
	for name, pkg := range p.packages {
		for _, importedPackage := range pkg.Types.Imports() {
			imported := formatPackage(importedPackage)
			if isWithinAny(name, "internal/edge") && layout.findRow(imported) > layout.findRow(name) {
				found.add("import "+name+" -> "+imported, "the importer must be in a later row of the table")
			}
			if imported == savehintPackage && len(layout.rows) > 0 && !slices.Contains(layout.savehintImporters, name) {
				found.add("import "+name+" -> "+imported, "the importer is not in savehintImporters")
			}
		}
	}
}
