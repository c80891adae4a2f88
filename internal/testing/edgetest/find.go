package edgetest

import (
	"reflect"
	"strings"
)

const edgePackagePrefix = "leasefs/internal/edge/"

// Find returns the component of type T in the present file system of o. Its methods require the mutex of Find[monitor.Monitor].
// It searches breadth-first through the pointers and interfaces in the structs of the edge core.
func Find[T any](o *Office) *T {
	queue, isVisited := []reflect.Value{reflect.ValueOf(o.FileSystem)}, map[reflect.Type]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		switch value := queue[0]; {
		case value.Kind() == reflect.Interface || value.Kind() == reflect.Pointer:
			if !value.IsNil() {
				queue = append(queue, value.Elem())
			}
		case value.Type() == reflect.TypeFor[T]() && value.CanAddr():
			return (*T)(value.Addr().UnsafePointer())
		case value.Kind() == reflect.Struct && !isVisited[value.Type()] && strings.HasPrefix(value.Type().PkgPath(), edgePackagePrefix):
			isVisited[value.Type()] = true
			for index := range value.NumField() {
				queue = append(queue, value.Field(index))
			}
		}
	}
	o.cluster.Fatalf("the file system of office %q has no pointer to a %s", o.Name, reflect.TypeFor[T]())
	return nil
}
