package main

import (
	"slices"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newConflictsCommand) }

func newConflictsCommand() *cobra.Command {
	return newGroupCommand("conflicts", "List and resolve conflict copies", newConflictsListCommand(), newConflictsResolveCommand())
}

func newConflictsListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list [PATH]", Short: "List conflict copies", Args: cobra.MaximumNArgs(1)}
	includeResolved := command.Flags().Bool("all", false, "also show resolved conflicts and listed copies")
	page := addPageFlags(command, admin.MaxPageLength)
	return query[admin.ConflictsRequest, admin.ConflictsResponse]{
		method: admin.ListConflicts,
		newRequest: func(sharePath string) (admin.ConflictsRequest, error) {
			return admin.ConflictsRequest{PageRequest: *page, Path: sharePath, IncludeResolved: *includeResolved}, nil
		},
		print: printConflicts,
	}.attach(command)
}

func printConflicts(output *printer, response *admin.ConflictsResponse) {
	output.printHeader(len(response.Conflicts), response.Page, "conflicts", "SAVED", "BY", "CAUSE", "STATE", "ORIGINAL", "COPY")
	var notes []string
	for _, conflict := range response.Conflicts {
		output.printRow(admin.FormatTime(conflict.SaveTime), conflict.User, conflict.Cause, conflict.DescribeState(),
			formatPath(conflict.OriginalPath), formatPath(conflict.CopyPath))
		notes = append(notes, conflict.Cause+": "+conflict.Explanation)
		if conflict.SetID != "" {
			notes = append(notes, "Copies with the same suffix belong to one file set, and are resolved together.")
		}
		if original := conflict.Original; original != nil && original.RenamedTo != "" {
			notes = append(notes, formatPath(original.Path)+" has been renamed to "+formatPath(original.RenamedTo)+". Keeping the copy recreates the former name.")
		}
		for _, unmatchedPath := range conflict.OnlyInOriginal {
			notes = append(notes, "Keeping the copy of its file set removes "+formatPath(unmatchedPath)+".")
		}
	}
	slices.Sort(notes)
	for _, note := range slices.Compact(notes) {
		output.printRow(note)
	}
	for _, branch := range response.Branches {
		output.printLine("%s has %s open without a lease; those saves go to a conflict copy.", branch.Holder, formatPath(branch.Path))
	}
	output.printPageEnd(response.Page)
}

func newConflictsResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resolve PATH --keep original|copy|both",
		Short: "Keep one side of a conflict, or both",
		Long: "Keep one side of a conflict, or both. PATH is the copy or the original. The other side stays in history.\n" +
			"The whole file set is resolved, or nothing. The command fails if either side has changed since you listed it.",
		Args: cobra.ExactArgs(1),
	}
	keep := command.Flags().String("keep", "", "original removes the copy; copy replaces the original; both changes no file")
	revision := command.Flags().String("revision", "", "fail unless the conflict still has this `revision` from 'conflicts list --json'")
	cobra.CheckErr(command.MarkFlagRequired("keep"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("keep",
		cobra.FixedCompletions([]string{admin.KeepOriginal, admin.KeepCopy, admin.KeepBoth}, cobra.ShellCompDirectiveNoFileComp)))
	return query[admin.ResolveRequest, admin.ResolveResponse]{
		method: admin.ResolveConflict,
		newRequest: func(sharePath string) (admin.ResolveRequest, error) {
			return admin.ResolveRequest{Path: sharePath, Keep: *keep, Revision: *revision}, nil
		},
		print: func(output *printer, response *admin.ResolveResponse) {
			for _, sentence := range response.DescribeOutcome(*keep) {
				output.printRow(sentence)
			}
		},
	}.attach(command)
}
