package namespace

import (
	"path"
	"slices"

	"leasefs/internal/core/profile"
)

var mutexExtensions = listMutexExtensions()

func listMutexExtensions() (extensions []string) {
	for _, source := range profile.ListBuiltIn() {
		extensions = append(extensions, source.MutexExtensions...)
	}
	return extensions
}

// HasMutexExtension reports whether a folded name is, or ends in, an extension that programs give to their lock files.
func HasMutexExtension(name string) bool { return slices.Contains(mutexExtensions, path.Ext("."+name)) }
