package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"leasefs/internal/testing/sim"
)

const mutationsPath = "internal/testing/sim/testdata/mutations.toml"

// mutation breaks one rule by replacing text that occurs exactly once in a source file.
type mutation struct {
	Name  string
	Edits []struct{ File, Old, New string }
}

func newMutateCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "mutate [NAME...]",
		Short: "Break one rule at a time and show that the simulation catches it; run from the repository's root",
		RunE: func(command *cobra.Command, names []string) error {
			mutations, err := loadMutations(names)
			for _, selected := range mutations {
				if mutationErr := selected.requireCaught(command.Context(), options); mutationErr != nil {
					err = errors.Join(err, fmt.Errorf("mutation %s: %w", selected.Name, mutationErr))
				}
			}
			return err
		},
	}
	addRunFlags(command, &options, 20_000)
	return command
}

// loadMutations returns all mutations if names is empty.
func loadMutations(names []string) ([]mutation, error) {
	file, err := os.Open(mutationsPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var table struct{ Mutations []mutation }
	if err := toml.NewDecoder(file).DisallowUnknownFields().Decode(&table); err != nil {
		return nil, fmt.Errorf("read %s: %w", mutationsPath, err)
	}
	for _, name := range names {
		if !slices.ContainsFunc(table.Mutations, func(m mutation) bool { return m.Name == name }) {
			return nil, fmt.Errorf("%s has no mutation %q", mutationsPath, name)
		}
	}
	return slices.DeleteFunc(table.Mutations, func(m mutation) bool { return len(names) > 0 && !slices.Contains(names, m.Name) }), nil
}

// requireCaught looks for a seed that fails with the mutation and passes without it.
func (m mutation) requireCaught(ctx context.Context, options runOptions) error {
	directory, err := os.MkdirTemp("", "leasefs-mutant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if options.executable, err = m.build(ctx, directory); err != nil {
		return err
	}
	seedCount, isCaught := 0, false
	if err := runSeeds(ctx, options, func(result sim.Result) bool {
		seedCount++
		if isCaught = result.Violation != nil && sim.Run(result.Seed, options.policy, nil).Violation == nil; isCaught {
			message, _, _ := strings.Cut(result.Violation.Error(), "\n")
			fmt.Printf("%s: caught after %d seeds by seed %d: %s\n", m.Name, seedCount, result.Seed, message)
		}
		return !isCaught
	}); err != nil || isCaught {
		return err
	}
	return fmt.Errorf("survived %d seeds", seedCount)
}

// writeOverlay writes the edited files to directory, which leaves the source files untouched.
func (m mutation) writeOverlay(directory string) (overlayPath string, err error) {
	replacements := map[string]string{}
	for index, edit := range m.Edits {
		source, isEdited := replacements[edit.File]
		if !isEdited {
			source = edit.File
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(text), edit.Old); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once; update %s", edit.File, edit.Old, count, mutationsPath)
		}
		replacements[edit.File] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		if err := os.WriteFile(replacements[edit.File], []byte(strings.Replace(string(text), edit.Old, edit.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// build compiles this command with the edits.
func (m mutation) build(ctx context.Context, directory string) (executable string, err error) {
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return "", err
	}
	executable = filepath.Join(directory, "mutant")
	if output, err := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", executable, "./cmd/leasefs-sim").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, output)
	}
	return executable, nil
}
