package architecture

import (
	"go/types"
	"slices"

	"golang.org/x/tools/go/packages"
)

// member is a field, a function, a method or a package-level variable.
type member struct {
	name   string
	object types.Object
}

func (p *program) listMembers(pkg *packages.Package) (members []member) {
	for object := range p.iterateObjects(pkg) {
		switch object.(type) {
		case *types.Func, *types.Var:
			members = append(members, member{formatObject(object), object})
		}
	}
	for _, named := range p.listNamedTypes(pkg) {
		for _, field := range listFields(named) {
			members = append(members, member{formatObject(named.Obj()) + "." + field.Name(), field})
		}
		for method := range named.Methods() {
			members = append(members, member{formatObject(method), method})
		}
	}
	return members
}

// listElementTypes returns the types from which valueType is built. For a named type, they are its type arguments.
func listElementTypes(valueType types.Type) (elements []types.Type) {
	switch valueType := types.Unalias(valueType).(type) {
	case *types.Named:
		return slices.Collect(valueType.TypeArgs().Types())
	case *types.TypeParam:
		return []types.Type{valueType.Constraint()}
	case *types.Map:
		return []types.Type{valueType.Key(), valueType.Elem()}
	case interface{ Elem() types.Type }: // pointer, slice, array or channel
		return []types.Type{valueType.Elem()}
	case *types.Struct:
		for field := range valueType.Fields() {
			elements = append(elements, field.Type())
		}
	case *types.Interface:
		for method := range valueType.Methods() {
			elements = append(elements, method.Type())
		}
	case *types.Signature:
		for _, variable := range slices.Concat(slices.Collect(valueType.Params().Variables()), slices.Collect(valueType.Results().Variables())) {
			elements = append(elements, variable.Type())
		}
	}
	return elements
}

// listReachableTypes returns roots and the types that repeated calls of expand yield, breadth first.
func listReachableTypes(roots []types.Type, expand func(types.Type) []types.Type) (reachable []types.Type) {
	visited := map[types.Type]bool{}
	for queue := slices.Clone(roots); len(queue) > 0; queue = queue[1:] {
		if current := types.Unalias(queue[0]); !visited[current] {
			visited[current] = true
			reachable = append(reachable, current)
			queue = append(queue, expand(current)...)
		}
	}
	return reachable
}

// checkBackReferences reports the members of a component whose type reaches a type of a later row.
func checkBackReferences(p *program, layout edgeLayout, found violations) {
	for name, pkg := range layout.selectComponents(p) {
		expand := func(current types.Type) []types.Type {
			elements := listElementTypes(current)
			if named, ok := current.(*types.Named); ok && p.packages[formatPackage(named.Obj().Pkg())] != nil && !p.isGeneratedAt(named.Obj().Pos()) {
				elements = append(elements, named.Origin().Underlying())
			}
			return elements
		}
		for _, member := range p.listMembers(pkg) {
			for _, reached := range listReachableTypes([]types.Type{member.object.Type()}, expand) {
				if named, ok := reached.(*types.Named); ok && layout.findRow(formatPackage(named.Obj().Pkg())) > layout.findRow(name) {
					found.add("back-reference "+member.name, "reaches %s, of a later row", formatObject(named.Obj()))
				}
			}
		}
	}
}

// checkDynamicTypes reports the fields and the exported members of a component that hold or exchange a function or an
// interface outside layout.dynamicTypes. Such a value can hide a pointer to a later row.
func checkDynamicTypes(p *program, layout edgeLayout, found violations) {
	isAllowed := func(current types.Type) bool {
		named, ok := current.(*types.Named)
		return ok && slices.Contains(layout.dynamicTypes, formatObject(named.Obj()))
	}
	expand := func(current types.Type) []types.Type {
		elements := listElementTypes(current)
		named, ok := current.(*types.Named)
		if !ok || isAllowed(named) || p.isGeneratedAt(named.Obj().Pos()) {
			return elements
		}
		if _, isStruct := named.Underlying().(*types.Struct); !isStruct {
			return append(elements, named.Underlying())
		}
		for _, field := range listFields(named) { // the fields of a component's struct are members themselves
			if field.Exported() && !layout.isComponent(formatPackage(field.Pkg())) {
				elements = append(elements, field.Type())
			}
		}
		return elements
	}
	for _, pkg := range layout.selectComponents(p) {
		for _, member := range p.listMembers(pkg) {
			if variable, ok := member.object.(*types.Var); !member.object.Exported() && (!ok || !variable.IsField()) {
				continue
			}
			roots := []types.Type{member.object.Type()}
			if _, ok := member.object.(*types.Func); ok {
				roots = listElementTypes(member.object.Type())
			}
			for _, reached := range listReachableTypes(roots, expand) {
				if isDynamic(reached) && !isAllowed(reached) {
					found.add("dynamic-type "+member.name, "%s is not in dynamicTypes", types.TypeString(reached, formatPackage))
				}
			}
		}
	}
}

// isDynamic reports whether valueType is a function or an interface. A type parameter is judged by its constraint.
func isDynamic(valueType types.Type) bool {
	if _, ok := valueType.(*types.TypeParam); ok {
		return false
	}
	switch underlying := valueType.Underlying().(type) {
	case *types.Signature:
		return true
	case *types.Interface:
		return underlying.IsMethodSet() || underlying.NumMethods() > 0
	}
	return false
}
