package smb

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// smbd loads its modules after the fork for a connection, also those of "preload modules", and that is 40% of a logon's CPU time.
// LD_PRELOAD saves little, because the first dlopen of a library resolves all its dependencies again. The parent does call dlopen
// for each service in nsswitch.conf, so each module is listed as one. glibc skips a service without functions or without a library.

const (
	preloadPath          = runPath + "/preload"
	preloadServicePrefix = "preload_"
)

// listPreloadedModules returns paths below the directory of modules, without their extension.
func listPreloadedModules() []string {
	paths := []string{"gensec/krb5"}
	for _, module := range vfsModules {
		paths = append(paths, "vfs/"+module.Name)
	}
	return paths
}

func formatPreloadServices() string {
	var names []string
	for _, path := range listPreloadedModules() {
		names = append(names, preloadServicePrefix+filepath.Base(path))
	}
	return strings.Join(names, " ")
}

// linkPreloadedModules runs inside a sandbox, and gives each module the file name of its service.
func linkPreloadedModules(config *Config) error {
	err := os.Mkdir(preloadPath, 0o755)
	for _, path := range listPreloadedModules() {
		linkPath := preloadPath + "/libnss_" + preloadServicePrefix + filepath.Base(path) + ".so.2"
		err = errors.Join(err, os.Symlink(filepath.Join(config.modulesDirectory, path+".so"), linkPath))
	}
	return err
}

// makePreloadEnvironment returns this process's environment, with preloadPath in the search path for libraries.
func makePreloadEnvironment() []string {
	searchPath := preloadPath
	if inherited := os.Getenv("LD_LIBRARY_PATH"); inherited != "" {
		searchPath = inherited + ":" + preloadPath
	}
	return append(os.Environ(), "LD_LIBRARY_PATH="+searchPath)
}
