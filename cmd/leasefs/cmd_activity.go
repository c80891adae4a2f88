package main

import (
	"encoding/csv"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

const defaultActivityLimit = 100

func init() {
	commandConstructors = append(commandConstructors, newActivityCommand, newRevertCommand, newUserCommand)
}

// addChangeFlags returns a function that reads the flags --user and --since.
func addChangeFlags(command *cobra.Command) func() (user string, since time.Time, err error) {
	userText := command.Flags().String("user", "", "the user's `name` or UID")
	timeText := command.Flags().String("since", "", "a local `time`, an RFC 3339 time, or a duration before now")
	return func() (user string, since time.Time, err error) {
		if command.Flags().Changed("since") {
			if since, err = admin.ParseStartTime(*timeText, time.Now()); err != nil {
				err = fmt.Errorf("--since: %w", err)
			}
		}
		return *userText, since, err
	}
}

func newActivityCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "activity [PATH]", Short: "List who created, saved, renamed or deleted files, or changed their permissions", Args: cobra.MaximumNArgs(1),
		Example: "  leasefs activity bridge --user bob --since 1d\n  leasefs activity --since '2027-01-08 09:00' --csv > activity.csv",
	}
	readFlags, page := addChangeFlags(command), addPageFlags(command, defaultActivityLimit)
	action := command.Flags().String("action", "", "list only this `kind`: "+strings.Join(admin.Actions, ", "))
	isCSV := command.Flags().Bool("csv", false, "print all pages as CSV")
	query[admin.ActivityRequest, admin.ActivityResponse]{
		method: admin.ListActivity,
		newRequest: func(sharePath string) (admin.ActivityRequest, error) {
			user, since, err := readFlags()
			return admin.ActivityRequest{PageRequest: *page, Path: sharePath, User: user, Since: since, Action: *action}, err
		},
		print: printActivity,
		export: func(command *cobra.Command, client *admin.Client, request admin.ActivityRequest) (isExported bool, err error) {
			if !*isCSV {
				return false, nil
			}
			return true, admin.WriteActivityCSV(csv.NewWriter(command.OutOrStdout()), request, func(request admin.ActivityRequest) (admin.ActivityResponse, error) {
				response, err := admin.ListActivity.Call(command.Context(), client, request)
				if err != nil {
					return admin.ActivityResponse{}, err
				}
				return *response, nil
			})
		},
		isUnbounded: true,
	}.attach(command)
	command.MarkFlagsMutuallyExclusive("csv", "json")
	command.MarkFlagsMutuallyExclusive("csv", "limit")
	return command
}

func printActivity(output *printer, response *admin.ActivityResponse) {
	output.printHeader(len(response.Changes), response.Page, "changes", "COMMITTED", "BY", "ACTION", "PATH")
	for _, change := range response.Changes {
		paths := formatPath(change.Path)
		if change.Destination != "" {
			paths += " -> " + formatPath(change.Destination)
		}
		output.printRow(admin.FormatTime(change.CommitTime), change.User, change.Action, paths)
	}
	output.printPageEnd(response.Page)
}

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "revert PATH --user USER --since TIME", Short: "Undo one user's changes beneath a path (root only)", Args: cobra.ExactArgs(1),
		Long: "Undo one user's saves, creations, renames, deletions and permission changes beneath a path.\n" +
			"Files that somebody else has changed since are kept and listed. Repeating the command continues an interrupted revert.",
		Example: "  leasefs revert / --user bob --since 2h --dry-run",
	}
	readFlags := addChangeFlags(command)
	isDryRun := command.Flags().Bool("dry-run", false, "list the changes without making them")
	_, _ = command.MarkFlagRequired("user"), command.MarkFlagRequired("since") // both exist
	return query[admin.RevertRequest, admin.RevertResponse]{
		method: admin.Revert,
		newRequest: func(sharePath string) (admin.RevertRequest, error) {
			user, since, err := readFlags()
			return admin.RevertRequest{Path: sharePath, User: user, Since: since, IsDryRun: *isDryRun}, err
		},
		print: func(output *printer, response *admin.RevertResponse) {
			for _, line := range response.DescribeOutcome() {
				output.printLine("%s", line)
			}
		},
		check: func(response *admin.RevertResponse) error {
			if response.FailedCount > 0 {
				return fmt.Errorf("%d names were not reverted; repeating the command skips the others", response.FailedCount)
			}
			return nil
		},
		isUnbounded: true,
	}.attach(command)
}

func newUserCommand() *cobra.Command {
	list := query[admin.Empty, admin.UsersResponse]{
		method:     admin.ListUsers,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print: func(output *printer, response *admin.UsersResponse) {
			output.printHeader(len(response.Blocked), response.Page, "blocked users", "BLOCKED SINCE", "UID", "USER")
			for _, user := range response.Blocked {
				output.printRow(admin.FormatTime(user.Time), user.UID, user.Name)
			}
			for _, alert := range response.Alerts {
				output.printLine("Alert: %s", alert)
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "list", Short: "List the blocked users, and the last day's unusual rates of changes", Args: cobra.NoArgs})
	return newGroupCommand("user", "Stop a user's changes in all offices (root only)", list,
		newBlockCommand("block", "Refuse all changes of a user, also through open files", true), newBlockCommand("unblock", "Allow a user's changes again", false))
}

func newBlockCommand(name, description string, isBlocked bool) *cobra.Command {
	var user string
	return storeArgument(&user, query[admin.BlockRequest, admin.BlockedUser]{
		method: admin.BlockUser,
		newRequest: func(string) (admin.BlockRequest, error) {
			return admin.BlockRequest{User: user, IsBlocked: isBlocked}, nil
		},
		print: func(output *printer, response *admin.BlockedUser) { output.printLine("%s", response) },
	}.attach(&cobra.Command{Use: name + " USER", Short: description, Args: cobra.ExactArgs(1)}))
}
