package architecture

import (
	"go/types"
	"slices"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

type sizeLimits struct {
	methodCount, fieldCount int
	// edgeLineCount applies to each package below internal/edge.
	edgeLineCount int
}

var productSizeLimits = sizeLimits{methodCount: 80, fieldCount: 25, edgeLineCount: 3500}

// checkSizes reports the types and the edge packages that exceed limits. Generated code does not count.
func checkSizes(p *program, limits sizeLimits, found violations) {
	for name, pkg := range p.packages {
		if count := p.countLines(pkg); isWithinAny(name, "internal/edge") && count > limits.edgeLineCount {
			found.add("lines "+name, "%d lines, limit %d", count, limits.edgeLineCount)
		}
		for _, named := range p.listNamedTypes(pkg) {
			if methods, functions := p.countMethods(named), p.countPointerFunctions(pkg, named); methods+functions > limits.methodCount {
				found.add("methods "+formatObject(named.Obj()), "%d methods and %d functions with a pointer parameter, limit %d", methods, functions, limits.methodCount)
			}
			if count := p.countFields(named, pkg.Types, map[*types.Named]bool{named: true}); count > limits.fieldCount {
				found.add("fields "+formatObject(named.Obj()), "%d fields, limit %d", count, limits.fieldCount)
			}
		}
	}
}

func (p *program) countLines(pkg *packages.Package) (count int) {
	for _, file := range pkg.Syntax {
		if !p.isGeneratedAt(file.Pos()) {
			count += p.fileSet.File(file.Pos()).LineCount()
		}
	}
	return count
}

// isCountedMember reports whether user can select the field or method, and a person wrote it.
func (p *program) isCountedMember(member types.Object, user *types.Package) bool {
	return (member.Exported() || member.Pkg() == user) && !p.isGeneratedAt(member.Pos())
}

// countMethods includes promoted methods.
func (p *program) countMethods(named *types.Named) (count int) {
	for _, selection := range typeutil.IntuitiveMethodSet(named, nil) {
		if p.isCountedMember(selection.Obj(), named.Obj().Pkg()) {
			count++
		}
	}
	return count
}

// countPointerFunctions counts the functions of pkg that have a pointer to named as a parameter.
func (p *program) countPointerFunctions(pkg *packages.Package, named *types.Named) (count int) {
	isPointerToType := func(parameter *types.Var) bool {
		return isPointer(parameter.Type()) && findNamedType(parameter.Type()) == named
	}
	for object := range p.iterateObjects(pkg) {
		if function, ok := object.(*types.Func); ok && slices.ContainsFunc(slices.Collect(function.Signature().Params().Variables()), isPointerToType) {
			count++
		}
	}
	return count
}

// countFields counts an embedded struct as one field plus the fields that it promotes.
func (p *program) countFields(named *types.Named, user *types.Package, visited map[*types.Named]bool) (count int) {
	for _, field := range listFields(named) {
		if p.isCountedMember(field, user) {
			count++
		}
		if embedded := findNamedType(field.Type()); field.Embedded() && embedded != nil && !visited[embedded] {
			visited[embedded] = true
			count += p.countFields(embedded, user, visited)
		}
	}
	return count
}
