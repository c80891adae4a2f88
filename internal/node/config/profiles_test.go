package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilerLoadsTheProfilesBesideItsConfiguration(t *testing.T) {
	text := strings.Join(validFiles["edge"], "\n")
	path := writeText(t, text)
	directory := filepath.Join(filepath.Dir(path), "profiles")
	require.NoError(t, os.Mkdir(directory, 0o700))
	writeProfile := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	writeProfile("Rhino.TOML", "\ufefftemporary = ['*.3dmtmp']\r\n")
	writeProfile("Rhino.TOML~", "not TOML")
	writeProfile(".#Rhino.toml", "not TOML")
	edge, err := LoadEdge(path)
	require.NoError(t, err)
	require.Len(t, edge.Profiles, 1)
	require.Equal(t, "rhino", edge.Profiles[0].Name())
	require.Equal(t, []string{"*.3dmtmp"}, edge.Profiles[0].Temporary)

	writeProfile("survey.toml", "\n[[sets]]\nprimary = '.job'\nmembers = ['.pts']")
	writeProfile("typo.toml", "\n\ntemporary = ['[']")
	_, err = LoadEdge(path)
	require.ErrorContains(t, err, directory+"/survey.toml:2: sets[0]: a file set must be the same in every office")
	require.ErrorContains(t, err, directory+"/typo.toml:3: temporary: ")

	_, err = LoadEdge(writeText(t, text+"\nprofiles_directory = 'absent'"))
	require.ErrorContains(t, err, "node.toml:10: profiles_directory: ")
}
