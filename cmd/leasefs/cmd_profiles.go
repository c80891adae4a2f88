package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
	"leasefs/internal/node/config"
)

func init() { commandConstructors = append(commandConstructors, newProfilesCommand) }

func newProfilesCommand() *cobra.Command {
	return newGroupCommand("profiles", "List and add what leasefs knows about applications' files",
		newListProfilesCommand(), newShowProfileCommand(), newCheckProfileCommand(), newAddProfileCommand(), newRemoveProfileCommand())
}

func newListProfilesCommand() *cobra.Command {
	return query[admin.Empty, admin.ProfilesResponse]{
		method:     admin.ListProfiles,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print: func(output *printer, response *admin.ProfilesResponse) {
			output.printRow("NAME", "SOURCE", "DESCRIPTION")
			for _, listed := range response.Profiles {
				if listed.Error != "" {
					listed.Description = "NOT IN FORCE: " + listed.Error
				}
				output.printRow(listed.Name, listed.Source, listed.Description)
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "list", Short: "List the profiles of a filer (root only)", Args: cobra.NoArgs})
}

func newShowProfileCommand() *cobra.Command {
	var name string
	return storeArgument(&name, query[admin.Empty, admin.ProfilesResponse]{
		method:     admin.ListProfiles,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		follow: func(_ context.Context, _ *admin.Client, response *admin.ProfilesResponse) error {
			response.Profiles = slices.DeleteFunc(response.Profiles, func(listed admin.Profile) bool { return !strings.EqualFold(listed.Name, name) })
			if len(response.Profiles) == 0 {
				return fmt.Errorf("no profile is named %q; see 'leasefs profiles list'", name)
			}
			return nil
		},
		print: func(output *printer, response *admin.ProfilesResponse) {
			for _, listed := range response.Profiles {
				if len(response.Profiles) > 1 {
					output.printLine("# Source: %s", listed.Source)
				}
				for line := range strings.Lines(listed.Text) {
					output.printLine("%s", strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", " "))
				}
			}
		},
	}.attach(&cobra.Command{Use: "show NAME", Short: "Print a profile (root only)", Args: cobra.ExactArgs(1)}))
}

func newCheckProfileCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check FILE", Short: "Check a profile, and say where it can be added", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			checked, err := config.ReadProfile(arguments[0])
			if err != nil {
				return err
			}
			location := "It only gives advice: add it to a filer's profiles_directory, or at the hub."
			if checked.CheckIsAdvice() != nil {
				location = "It has file sets: add it at the hub."
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The profile %q is valid. %s\n", checked.Name(), location)
			return err
		},
	}
}

func newAddProfileCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add FILE", Short: "Store a profile at the hub, for all offices (root only)", Args: cobra.ExactArgs(1),
		Example: "  leasefs profiles add rhino.toml",
	}
	var path string
	replace := command.Flags().Bool("replace", false, "replace the hub's profile of that name")
	return storeArgument(&path, query[admin.AddProfileRequest, admin.ProfileChange]{
		method: admin.AddProfile,
		newRequest: func(string) (admin.AddProfileRequest, error) {
			added, err := config.ReadProfile(path)
			if err != nil {
				return admin.AddProfileRequest{}, err
			}
			return admin.AddProfileRequest{FilePath: path, Text: added.Text(), Replace: *replace}, nil
		},
		print: printProfileChange,
	}.attach(command))
}

func newRemoveProfileCommand() *cobra.Command {
	var name string
	return storeArgument(&name, query[admin.RemoveProfileRequest, admin.ProfileChange]{
		method:     admin.RemoveProfile,
		newRequest: func(string) (admin.RemoveProfileRequest, error) { return admin.RemoveProfileRequest{Name: name}, nil },
		print:      printProfileChange,
	}.attach(&cobra.Command{Use: "remove NAME", Short: "Remove a profile from the hub (root only)", Args: cobra.ExactArgs(1)}))
}

func printProfileChange(output *printer, change *admin.ProfileChange) { output.printLine("%s", change) }

// storeArgument keeps the only argument of a query from being taken for a path of the share.
func storeArgument(argument *string, command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		*argument = arguments[0]
		return run(command, nil)
	}
	return command
}
