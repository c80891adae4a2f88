package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"leasefs/internal/net/pki"
)

// bindDataDirectory returns the value of the data directory's file name, and stores expected if it has none.
// The file has a copy, so that damage to either is repaired, and is not taken for another owner.
func (p *process) bindDataDirectory(name, expected string) (bound string, err error) {
	paths := []string{filepath.Join(p.config.DataDirectory, name), filepath.Join(p.config.DataDirectory, name+".copy")}
	var values []string
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		values = append(values, strings.TrimSpace(string(text)))
	}
	if values[0] != "" && !slices.Contains(values, expected) {
		return values[0], nil
	}
	for index, path := range paths {
		if values[index] == expected {
			continue
		} else if values[index] != "" {
			p.logger.Error("a file of the data directory is damaged; rewriting it", "path", path, "value", values[index], "expected", expected)
		}
		if err := pki.WritePrivateFile(path, []byte(expected)); err != nil && values[0] == "" {
			return "", err
		} else if err != nil { // a node with a full disk must start
			p.logger.Warn("cannot write a file of the data directory", "path", path, "error", err)
		}
	}
	return expected, nil
}
