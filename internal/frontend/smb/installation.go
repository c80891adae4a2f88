package smb

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
)

// vfsModule is a module of the share, and the packages that contain it.
type vfsModule struct {
	Name, packages string
}

// vfsModules are in the order of the parameter "vfs objects".
var vfsModules = []vfsModule{
	{"acl_xattr", "samba-vfs-modules"},
	{"streams_xattr", "samba-vfs-modules"},
	{"shadow_copy2", "samba-vfs-modules"},
	{"glusterfs_fuse", "samba-vfs-modules on Debian 12, samba-vfs-glusterfs on Debian 13 or samba-vfs-modules-extra on Ubuntu 24.04"},
}

// supportedMinorVersions are those of Samba 4 in Debian 12, Ubuntu 24.04 and Debian 13.
var supportedMinorVersions = []int{17, 19, 22}

var modulesDirectoryPattern = regexp.MustCompile(`MODULESDIR: (.+)`)

// checkInstallation names the first program or module that config needs and the machine lacks. It sets config.modulesDirectory.
func checkInstallation(config *Config) (minorVersion int, err error) {
	for _, program := range append(listDaemons(config), "net", "testparm") {
		if _, err := exec.LookPath(program); err != nil {
			return 0, fmt.Errorf("serving SMB needs the package samba, and for a domain winbind and libnss-winbind: %w", err)
		}
	}
	version, err := exec.Command("smbd", "--version").Output()
	if err != nil {
		return 0, fmt.Errorf("run smbd --version: %w", err)
	}
	if _, err := fmt.Sscanf(string(version), "Version 4.%d", &minorVersion); err != nil || minorVersion < supportedMinorVersions[0] {
		return 0, fmt.Errorf("serving SMB needs Samba 4.%d or a later 4.x, and smbd reports %q", supportedMinorVersions[0], version)
	}
	if !slices.Contains(supportedMinorVersions, minorVersion) {
		config.Logger.Warn("this version of Samba 4 is untested", "minor_version", minorVersion, "supported", supportedMinorVersions)
	}
	options, err := exec.Command("smbd", "--configfile", os.DevNull, "--build-options").Output()
	if err != nil {
		return 0, fmt.Errorf("run smbd --build-options: %w", err)
	}
	match := modulesDirectoryPattern.FindSubmatch(options)
	if match == nil {
		return 0, fmt.Errorf("smbd --build-options has no line %q", modulesDirectoryPattern)
	}
	config.modulesDirectory = string(match[1])
	for _, module := range vfsModules {
		if _, err := os.Stat(filepath.Join(config.modulesDirectory, "vfs", module.Name+".so")); err != nil {
			return 0, fmt.Errorf("the Samba module %s is missing; install the package %s: %w", module.Name, module.packages, err)
		}
	}
	if config.Domain != nil {
		if _, err := os.Stat(filepath.Join(config.modulesDirectory, "..", "libnss_winbind.so.2")); err != nil {
			return 0, fmt.Errorf("the module that maps domain users is missing; install the package libnss-winbind: %w", err)
		}
	}
	return minorVersion, nil
}
