package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"leasefs/internal/core/tomlfile"
	"leasefs/internal/net/pki"
)

const maxFileBytes = 1 << 20

// source is the file of a node.
type source struct {
	*tomlfile.File
	role pki.Role
}

func readSource(path string) (*source, error) {
	reader, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	defer reader.Close()
	file, err := tomlfile.Read(path, reader, maxFileBytes)
	if err != nil {
		return nil, err
	}
	var header struct {
		Role pki.Role `toml:"role"`
	}
	if err := file.DecodeKnownKeys(&header); err != nil {
		return nil, err
	}
	if header.Role != pki.RoleHub && header.Role != pki.RoleEdge {
		file.Check("role", fmt.Errorf("%q is neither %q nor %q", header.Role, pki.RoleHub, pki.RoleEdge))
	}
	return &source{file, header.Role}, file.JoinErrors()
}

func decodeFile(path string, role pki.Role, target any) (*source, error) {
	source, err := readSource(path)
	if err != nil {
		return nil, err
	}
	if source.role != role {
		return nil, source.DescribeError("role", fmt.Errorf("is %q, expected %q", source.role, role))
	}
	return source, source.Decode(target, fmt.Sprintf("for role %q", role))
}

// Encode returns the TOML text of a Hub or an Edge.
func Encode(configuration any) ([]byte, error) {
	text, err := toml.Marshal(configuration)
	if err != nil {
		return nil, fmt.Errorf("encode configuration: %w", err)
	}
	return text, nil
}

func writeFile(path string, configuration any) error {
	text, err := Encode(configuration)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// resolvePath makes a required path absolute, relative to the file's directory.
func (s *source) resolvePath(key string, path *string) {
	if *path == "" {
		s.Check(key, errors.New("the path is empty"))
		return
	}
	if strings.HasPrefix(*path, "~") {
		s.Check(key, fmt.Errorf("%q starts with \"~\", which only a shell expands; write the whole path", *path))
	}
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(filepath.Dir(s.Path), *path)
	}
	var err error
	*path, err = filepath.Abs(*path)
	s.Check(key, err)
}
