package architecture

import (
	"go/ast"
	"go/types"
	"maps"
	"slices"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

const taskStarter = "internal/core/sched.Scheduler.Go"

// blockingPrimitives release the caller's lock.
var blockingPrimitives = []string{
	"internal/core/sched.RunUnlocked", "internal/core/sched.WaitUntil", "internal/core/sched.Cond.Wait", "internal/core/sched.Cond.WaitTimeout",
}

// callGraph has the functions and package-level variables of a module, by the name that formatObject returns.
// A reference counts as a call, and a function literal belongs to the declaration that contains it.
type callGraph struct {
	objects map[string]types.Object
	// callees run in the caller's task, and startedCallees in a task that the caller starts.
	callees, startedCallees map[string][]string
}

// reference is a use of an object in a declaration.
type reference struct {
	user, used types.Object
	// receivers are the functions in whose arguments the use occurs.
	receivers []string
}

func listReferences(pkg *packages.Package) (references []reference) {
	addReferences := func(user types.Object, root ast.Node) {
		ast.PreorderStack(root, nil, func(node ast.Node, ancestors []ast.Node) bool {
			identifier, _ := node.(*ast.Ident)
			used := pkg.TypesInfo.Uses[identifier]
			if used == nil {
				return true
			}
			if _, isFunction := used.Type().Underlying().(*types.Signature); !isFunction {
				return true
			}
			use := reference{user: user, used: used}
			for _, ancestor := range ancestors {
				if call, ok := ancestor.(*ast.CallExpr); ok && call.Lparen < node.Pos() {
					if callee := typeutil.Callee(pkg.TypesInfo, call); callee != nil {
						use.receivers = append(use.receivers, formatObject(callee))
					}
				}
			}
			references = append(references, use)
			return true
		})
	}
	for function, declaration := range listFunctions(pkg) {
		addReferences(function, declaration.Body)
	}
	for _, initializer := range pkg.TypesInfo.InitOrder {
		addReferences(initializer.Lhs[0], initializer.Rhs)
	}
	return references
}

func buildCallGraph(p *program) callGraph {
	var references []reference
	for _, pkg := range p.packages {
		references = append(references, listReferences(pkg)...)
	}
	// A function that passes its own parameter to a task starter is a task starter too.
	starters := map[string]bool{taskStarter: true}
	isStarted := func(use reference) bool {
		return slices.ContainsFunc(use.receivers, func(receiver string) bool { return starters[receiver] })
	}
	for previousCount := 0; previousCount < len(starters); {
		previousCount = len(starters)
		for _, use := range references {
			if variable, ok := use.used.(*types.Var); ok && variable.Kind() == types.ParamVar && isStarted(use) {
				starters[formatObject(use.user)] = true
			}
		}
	}
	graph := callGraph{objects: map[string]types.Object{}, callees: map[string][]string{}, startedCallees: map[string][]string{}}
	for _, use := range references {
		if _, isFunction := use.used.(*types.Func); !isFunction && !isPackageVariable(use.used) {
			continue
		}
		user, edges := formatObject(use.user), graph.callees
		if isStarted(use) {
			edges = graph.startedCallees
		}
		graph.objects[user], edges[user] = use.user, append(edges[user], formatObject(use.used))
	}
	return graph
}

// traverseGraph maps each name that edges lead to from roots to its predecessor, and each root to itself.
func traverseGraph(edges map[string][]string, roots []string) map[string]string {
	predecessors := map[string]string{}
	for _, root := range roots {
		predecessors[root] = root
	}
	for queue := slices.Clone(roots); len(queue) > 0; queue = queue[1:] {
		for _, next := range edges[queue[0]] {
			if predecessors[next] == "" {
				predecessors[next], queue = queue[0], append(queue, next)
			}
		}
	}
	return predecessors
}

// findBlockingCallees maps each function that can reach blockingPrimitives to the callee through which it does.
func (g callGraph) findBlockingCallees() map[string]string {
	callers := map[string][]string{}
	for _, caller := range slices.Sorted(maps.Keys(g.callees)) {
		for _, callee := range g.callees[caller] {
			callers[callee] = append(callers[callee], caller)
		}
	}
	return traverseGraph(callers, blockingPrimitives)
}

// checkBlocking reports uses of blockingPrimitives in the table's packages outside the wait loop, and the functions of
// components that can block outside the listed background tasks.
func checkBlocking(p *program, layout edgeLayout, found violations) {
	graph := buildCallGraph(p)
	blockingCallees, inBackground := graph.findBlockingCallees(), traverseGraph(graph.callees, layout.backgroundTasks)
	for _, task := range layout.backgroundTasks {
		if blockingCallees[task] == "" {
			found.add("table "+task, "does not block; remove it from backgroundTasks")
		}
	}
	for name, object := range graph.objects {
		packageName := formatPackage(object.Pkg())
		if layout.findRow(packageName) < 0 || packageName == layout.waitLoop {
			continue
		}
		for _, callee := range slices.Concat(graph.callees[name], graph.startedCallees[name]) {
			if slices.Contains(blockingPrimitives, callee) {
				found.add("blocking-primitive "+name, "uses %s outside the wait loop", callee)
			}
		}
		if !layout.isComponent(packageName) {
			continue
		}
		if callee := blockingCallees[name]; callee != "" && object.Exported() {
			found.add("blocking "+name, "is exported, and blocks in %s", callee)
		} else if callee != "" && inBackground[name] == "" {
			found.add("blocking "+name, "blocks in %s, and no listed background task calls it", callee)
		}
		for _, callee := range graph.startedCallees[name] {
			if blockingCallees[callee] != "" && !slices.Contains(layout.backgroundTasks, callee) {
				found.add("unlisted-task "+name, "starts a task that blocks in %s, which is not in backgroundTasks", callee)
			}
		}
	}
}
