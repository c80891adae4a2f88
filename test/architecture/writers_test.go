package architecture

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// accessStep is a variable, a call result, a field selection, an index or a dereference in an assignment's target.
type accessStep struct {
	// object is the variable, the function or the field; or the named type of the pointer, map or slice, if it has one.
	object types.Object
	// isIndirect is set for a step through a pointer, a map or a slice.
	isIndirect bool
}

// listAccessSteps returns the steps of expression, from its root to the value that it denotes.
func listAccessSteps(info *types.Info, expression ast.Expr) []accessStep {
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		return []accessStep{{object: info.ObjectOf(expression)}}
	case *ast.CallExpr:
		return []accessStep{{object: typeutil.Callee(info, expression)}}
	case *ast.StarExpr:
		return listElementSteps(info, expression.X)
	case *ast.IndexExpr:
		return listElementSteps(info, expression.X)
	case *ast.SliceExpr:
		return listAccessSteps(info, expression.X)
	case *ast.SelectorExpr:
		selection := info.Selections[expression]
		if selection == nil { // a qualified identifier
			return listAccessSteps(info, expression.Sel)
		}
		if selection.Kind() != types.FieldVal {
			return nil
		}
		steps, container := listAccessSteps(info, expression.X), selection.Recv()
		for _, index := range selection.Index() { // several for a promoted field
			if isPointer(container) {
				steps = append(steps, newElementStep(container))
			}
			field := listFields(dereferenceType(container.Underlying()))[index]
			steps, container = append(steps, accessStep{object: field}), field.Type()
		}
		return steps
	}
	return nil
}

func listElementSteps(info *types.Info, container ast.Expr) []accessStep {
	return append(listAccessSteps(info, container), newElementStep(info.TypeOf(container)))
}

func newElementStep(container types.Type) accessStep {
	_, isArray := container.Underlying().(*types.Array)
	step := accessStep{isIndirect: !isArray}
	if named := findNamedType(container); named != nil {
		step.object = named.Obj()
	}
	return step
}

func hasIndirectStep(steps []accessStep) bool {
	return slices.ContainsFunc(steps, func(step accessStep) bool { return step.isIndirect })
}

// listWrites returns the target of each assignment in root, and of each call of delete, clear and copy.
func listWrites(info *types.Info, root ast.Node) (writes [][]accessStep) {
	for node := range ast.Preorder(root) {
		var targets []ast.Expr
		switch node := node.(type) {
		case *ast.AssignStmt:
			targets = node.Lhs
		case *ast.IncDecStmt:
			targets = []ast.Expr{node.X}
		case *ast.RangeStmt:
			targets = []ast.Expr{node.Key, node.Value}
		case *ast.CallExpr:
			if builtin, ok := typeutil.Callee(info, node).(*types.Builtin); ok && slices.Contains([]string{"delete", "clear", "copy"}, builtin.Name()) {
				writes = append(writes, listElementSteps(info, node.Args[0]))
			}
		}
		for _, target := range targets {
			if steps := listAccessSteps(info, target); steps != nil {
				writes = append(writes, steps)
			}
		}
	}
	return writes
}

// listFunctions returns the declarations of the functions and methods of pkg that have a body.
func listFunctions(pkg *packages.Package) map[*types.Func]*ast.FuncDecl {
	functions := map[*types.Func]*ast.FuncDecl{}
	for _, file := range pkg.Syntax {
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Body != nil {
				functions[pkg.TypesInfo.Defs[function.Name].(*types.Func)] = function
			}
		}
	}
	return functions
}

func isPackageVariable(object types.Object) bool {
	variable, ok := object.(*types.Var)
	return ok && variable.Kind() == types.PackageVar
}

// checkSingleWriter reports the ways in which another package can change a component's state.
func checkSingleWriter(p *program, layout edgeLayout, found violations) {
	for _, pkg := range layout.selectComponents(p) {
		checkExportedState(pkg, found)
		checkReturnedMaps(pkg, found)
	}
	for _, pkg := range p.packages {
		checkForeignWrites(pkg, layout, found)
	}
}

// checkExportedState reports the exported fields of the structs that their own methods mutate, and of the structs of
// pkg to which those point.
func checkExportedState(pkg *packages.Package, found violations) {
	var mutated []types.Type
	for function, declaration := range listFunctions(pkg) {
		receiver := function.Signature().Recv()
		if receiver != nil && slices.ContainsFunc(listWrites(pkg.TypesInfo, declaration), func(steps []accessStep) bool {
			return steps[0].object == receiver && hasIndirectStep(steps)
		}) {
			mutated = append(mutated, types.NewPointer(findReceiverType(function)))
		}
	}
	expand := func(current types.Type) []types.Type {
		if named, ok := current.(*types.Named); ok && named.Obj().Pkg() == pkg.Types {
			return append(listElementTypes(named), named.Origin().Underlying())
		}
		if isDynamic(current) {
			return nil
		}
		return listElementTypes(current)
	}
	for _, reached := range listReachableTypes(mutated, expand) {
		if named := findNamedType(reached); isPointer(reached) && named != nil && named.Obj().Pkg() == pkg.Types {
			for _, field := range listFields(named) {
				if field.Exported() {
					found.add("exported-state "+formatObject(named.Obj())+"."+field.Name(), "the struct is mutable, or the component's state points to it")
				}
			}
		}
	}
}

// checkForeignWrites reports writes in pkg to a component's variable, and writes through a pointer, map or slice that
// a component declares or returns. A write to a field of a copy is allowed.
func checkForeignWrites(pkg *packages.Package, layout edgeLayout, found violations) {
	for function, declaration := range listFunctions(pkg) {
		for _, steps := range listWrites(pkg.TypesInfo, declaration) {
			for index, step := range steps {
				if step.object != nil && step.object.Pkg() != pkg.Types && layout.isComponent(formatPackage(step.object.Pkg())) &&
					(isPackageVariable(step.object) || hasIndirectStep(steps[index:])) {
					found.add("foreign-write "+formatObject(function), "writes through %s", formatObject(step.object))
				}
			}
		}
	}
}

// checkReturnedMaps reports the exported functions and methods that return a map of pkg's state, alone or in a literal.
func checkReturnedMaps(pkg *packages.Package, found violations) {
	sources := listValueSources(pkg)
	type visit struct {
		object  types.Object
		isInMap bool
	}
	// trace follows expression backward to the state. isInMap is set once the value that it follows is a map.
	var trace func(expression ast.Expr, isInMap bool, visited map[visit]bool) bool
	trace = func(expression ast.Expr, isInMap bool, visited map[visit]bool) bool {
		traceSource := func(source ast.Expr) bool { return trace(source, isInMap, visited) }
		switch expression := ast.Unparen(expression).(type) {
		case *ast.UnaryExpr:
			return traceSource(expression.X)
		case *ast.KeyValueExpr:
			return traceSource(expression.Value)
		case *ast.CompositeLit:
			return slices.ContainsFunc(expression.Elts, func(element ast.Expr) bool { return trace(element, false, visited) })
		case *ast.CallExpr:
			if pkg.TypesInfo.Types[expression.Fun].IsType() {
				return traceSource(expression.Args[0])
			}
		}
		valueType, steps := pkg.TypesInfo.TypeOf(expression), listAccessSteps(pkg.TypesInfo, expression)
		isInMap = isInMap || isMap(valueType)
		if !isInMap && (len(steps) > 1 || !canContainMap(valueType)) {
			return false
		}
		for _, step := range steps {
			if variable, ok := step.object.(*types.Var); ok && isInMap && variable.Pkg() == pkg.Types && (variable.IsField() || isPackageVariable(variable)) {
				return true
			}
		}
		if len(steps) == 0 || visited[visit{steps[0].object, isInMap}] {
			return false
		}
		visited[visit{steps[0].object, isInMap}] = true
		return slices.ContainsFunc(sources[steps[0].object], traceSource)
	}
	for function := range listFunctions(pkg) {
		if function.Exported() && slices.ContainsFunc(sources[function], func(result ast.Expr) bool { return trace(result, false, map[visit]bool{}) }) {
			found.add("returned-map "+formatObject(function), "returns a map of the component; return a copy")
		}
	}
}

// isMap reports whether valueType is a map, or the first of several results is.
func isMap(valueType types.Type) bool {
	if tuple, ok := valueType.(*types.Tuple); ok && tuple.Len() > 0 {
		valueType = tuple.At(0).Type()
	}
	if valueType == nil { // of a blank identifier
		return false
	}
	_, ok := valueType.Underlying().(*types.Map)
	return ok
}

func canContainMap(valueType types.Type) bool {
	if valueType == nil { // of a blank identifier
		return false
	}
	switch valueType.Underlying().(type) {
	case *types.Basic, *types.Interface:
		return false
	}
	return true
}

// listValueSources returns the expressions that each variable of pkg is assigned or ranges over, and that each
// function returns.
func listValueSources(pkg *packages.Package) map[types.Object][]ast.Expr {
	sources := map[types.Object][]ast.Expr{}
	addSource := func(target, source ast.Expr) {
		if identifier, ok := target.(*ast.Ident); ok && pkg.TypesInfo.ObjectOf(identifier) != nil {
			variable := pkg.TypesInfo.ObjectOf(identifier)
			sources[variable] = append(sources[variable], source)
		}
	}
	for function, declaration := range listFunctions(pkg) {
		if results := declaration.Type.Results; results != nil {
			for _, result := range results.List {
				for _, name := range result.Names {
					sources[function] = append(sources[function], name)
				}
			}
		}
		ast.PreorderStack(declaration, nil, func(node ast.Node, ancestors []ast.Node) bool {
			switch node := node.(type) {
			case *ast.AssignStmt:
				for index, target := range node.Lhs {
					addSource(target, node.Rhs[min(index, len(node.Rhs)-1)])
				}
			case *ast.ValueSpec:
				for index, source := range node.Values {
					addSource(node.Names[index], source)
				}
			case *ast.RangeStmt:
				if node.Tok == token.DEFINE && node.Value != nil && isMap(pkg.TypesInfo.TypeOf(node.Value)) {
					addSource(node.Value, node.X)
				}
			case *ast.ReturnStmt:
				if !slices.ContainsFunc(ancestors, func(ancestor ast.Node) bool { _, ok := ancestor.(*ast.FuncLit); return ok }) {
					sources[function] = append(sources[function], node.Results...)
				}
			}
			return true
		})
	}
	return sources
}
