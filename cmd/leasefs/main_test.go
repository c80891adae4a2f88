package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
)

// A script with a misspelled `backup create` must not seem to have made a backup.
func TestUnknownSubcommandFails(t *testing.T) {
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		if commands[0].HasSubCommands() {
			root := newRootCommand()
			root.SetOut(io.Discard)
			root.SetArgs(append(strings.Fields(commands[0].CommandPath())[1:], "misspelled"))
			assert.ErrorContains(t, root.Execute(), `unknown command "misspelled"`, commands[0].CommandPath())
		}
	}
}
