package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"leasefs/internal/core/profile"
)

const (
	defaultProfilesDirectory = "profiles"
	maxLocalProfileCount     = 64
)

// ReadProfile reads the file of a profile that an administrator adds.
func ReadProfile(path string) (*profile.Profile, error) {
	// Opening a named pipe would block.
	if info, err := os.Stat(path); err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: a profile must be a regular file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	defer file.Close()
	return profile.Read(path, file)
}

// loadProfiles returns the errors in the files of the profiles, and records those of their directory in source.
func (e *Edge) loadProfiles(source *source) error {
	directory := cmp.Or(e.ProfilesDirectory, defaultProfilesDirectory)
	source.resolvePath("profiles_directory", &directory)
	entries, err := os.ReadDir(directory)
	if e.ProfilesDirectory != "" {
		e.ProfilesDirectory = directory
		source.Check("profiles_directory", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read profiles: %w", err)
	}
	var errs []error
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, ".") || !strings.EqualFold(filepath.Ext(name), profile.FileExtension) {
			continue // such as an editor's lock file or backup
		}
		loaded, err := ReadProfile(filepath.Join(directory, entry.Name()))
		if err == nil {
			err = cmp.Or(loaded.CheckIsAdvice(), loaded.CheckAgainst(e.Profiles))
		}
		if errs = append(errs, err); err == nil {
			e.Profiles = append(e.Profiles, loaded)
		}
		if len(errs) > maxLocalProfileCount {
			return fmt.Errorf("%s: exceeds the limit of %d profiles", directory, maxLocalProfileCount)
		}
	}
	return errors.Join(errs...)
}
