package edgetest

import (
	"reflect"
	"strings"

	"leasefs/internal/core/sched"
	"leasefs/internal/edge/monitor"
)

const edgePackagePrefix = "leasefs/internal/edge/"

// Find returns the component of type T in the present file system of o. Its methods require the mutex of Find[monitor.Monitor].
func Find[T any](o *Office) *T {
	found := findByType(o, reflect.TypeFor[T]())
	if !found.IsValid() {
		o.cluster.Fatalf("the file system of office %q has no pointer to a %s", o.Name, reflect.TypeFor[T]())
	}
	return found.Interface().(*T)
}

// findByType searches breadth-first through the pointers and interfaces in the structs of the edge core.
// It returns a pointer to the first struct of the type target, or the zero Value.
func findByType(o *Office, target reflect.Type) reflect.Value {
	queue, isVisited := []reflect.Value{reflect.ValueOf(o.FileSystem)}, map[reflect.Type]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		switch value := queue[0]; {
		case value.Kind() == reflect.Interface || value.Kind() == reflect.Pointer:
			if !value.IsNil() {
				queue = append(queue, value.Elem())
			}
		case value.Type() == target && value.CanAddr():
			return reflect.NewAt(target, value.Addr().UnsafePointer())
		case value.Kind() == reflect.Struct && !isVisited[value.Type()] && strings.HasPrefix(value.Type().PkgPath(), edgePackagePrefix):
			isVisited[value.Type()] = true
			for index := range value.NumField() {
				queue = append(queue, value.Field(index))
			}
		}
	}
	return reflect.Value{}
}

// IsLocked reports whether any task holds the mutex of the office.
func (o *Office) IsLocked() bool {
	mutex := Find[monitor.Monitor](o).GetMutex().(*sched.CombiningMutex)
	isFree := mutex.TryLock()
	if isFree {
		mutex.Unlock()
	}
	return !isFree
}
