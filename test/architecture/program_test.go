package architecture

import (
	"errors"
	"go/ast"
	"go/token"
	"go/types"
	"iter"
	"strings"
	"sync"

	"golang.org/x/tools/go/packages"
)

const modulePrefix = "leasefs/"

// program is a type-checked module, without its tests.
type program struct {
	fileSet *token.FileSet
	// packages is indexed by path within the module.
	packages map[string]*packages.Package
	// isGenerated is indexed by file name.
	isGenerated map[string]bool
}

var (
	loadProduct = sync.OnceValues(func() (*program, error) { return loadProgram(moduleRoot) })
	// loadFixture loads a module that violates every rule.
	loadFixture = sync.OnceValues(func() (*program, error) { return loadProgram("testdata/fixture") })
)

func loadProgram(directory string) (*program, error) {
	result := &program{fileSet: token.NewFileSet(), packages: map[string]*packages.Package{}, isGenerated: map[string]bool{}}
	loaded, err := packages.Load(&packages.Config{Dir: directory, Fset: result.fileSet, Mode: packages.LoadSyntax}, "./...")
	for _, pkg := range loaded {
		for _, packageError := range pkg.Errors {
			err = errors.Join(err, packageError)
		}
		result.packages[formatPackage(pkg.Types)] = pkg
		for _, file := range pkg.Syntax {
			result.isGenerated[result.fileSet.File(file.Pos()).Name()] = ast.IsGenerated(file)
		}
	}
	return result, err
}

// formatPackage returns the path of pkg within the module, its import path if it is outside, or "" for nil.
func formatPackage(pkg *types.Package) string {
	if pkg == nil {
		return ""
	}
	return strings.TrimPrefix(pkg.Path(), modulePrefix)
}

// formatObject returns "package.Name", or "package.Type.Name" for a method.
func formatObject(object types.Object) string {
	name := object.Name()
	if function, ok := object.(*types.Func); ok {
		if receiver := findReceiverType(function); receiver != nil {
			name = receiver.Obj().Name() + "." + name
		}
	}
	return strings.TrimPrefix(formatPackage(object.Pkg())+"."+name, ".")
}

// findReceiverType returns the type that declares the method, or nil for a function.
func findReceiverType(function *types.Func) *types.Named {
	if receiver := function.Signature().Recv(); receiver != nil {
		return findNamedType(receiver.Type())
	}
	return nil
}

// findNamedType returns the declared type T of a T or a *T, or nil.
func findNamedType(valueType types.Type) *types.Named {
	if named, ok := types.Unalias(dereferenceType(valueType)).(*types.Named); ok {
		return named.Origin()
	}
	return nil
}

func dereferenceType(valueType types.Type) types.Type {
	if pointer, ok := types.Unalias(valueType).(*types.Pointer); ok {
		return pointer.Elem()
	}
	return valueType
}

func isPointer(valueType types.Type) bool {
	_, ok := valueType.Underlying().(*types.Pointer)
	return ok
}

func (p *program) isGeneratedAt(position token.Pos) bool {
	return p.isGenerated[p.fileSet.PositionFor(position, false).Filename]
}

// iterateObjects yields the package-level declarations of pkg that are not generated.
func (p *program) iterateObjects(pkg *packages.Package) iter.Seq[types.Object] {
	return func(yield func(types.Object) bool) {
		scope := pkg.Types.Scope()
		for _, name := range scope.Names() {
			if object := scope.Lookup(name); !p.isGeneratedAt(object.Pos()) && !yield(object) {
				return
			}
		}
	}
}

// listNamedTypes returns the package-level types of pkg that are neither generated nor aliases.
func (p *program) listNamedTypes(pkg *packages.Package) (namedTypes []*types.Named) {
	for object := range p.iterateObjects(pkg) {
		if name, ok := object.(*types.TypeName); ok && !name.IsAlias() {
			namedTypes = append(namedTypes, name.Type().(*types.Named))
		}
	}
	return namedTypes
}

// listFields returns the fields that valueType declares, or nil if it is not a struct.
func listFields(valueType types.Type) (fields []*types.Var) {
	if structType, ok := valueType.Underlying().(*types.Struct); ok {
		for field := range structType.Fields() {
			fields = append(fields, field)
		}
	}
	return fields
}
