package main

import (
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newSnapshotCommand) }

func newSnapshotCommand() *cobra.Command {
	list := query[admin.SnapshotsRequest, admin.SnapshotsResponse]{
		method: admin.ListSnapshots,
		newRequest: func(sharePath string) (admin.SnapshotsRequest, error) {
			return admin.SnapshotsRequest{Path: sharePath}, nil
		},
		print: func(output *printer, response *admin.SnapshotsResponse) {
			output.printHeader(len(response.Snapshots), response.Page, "snapshots", "TIME", "NAME", "PATH")
			for _, snapshot := range response.Snapshots {
				output.printRow(admin.FormatTime(snapshot.Time), snapshot.Name, formatPath(snapshot.Path))
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "list [PATH]", Short: "List the snapshots at, above and beneath a path", Args: cobra.MaximumNArgs(1)})
	return newGroupCommand("snapshot", "Keep the state of a directory past retention (root only)", list,
		newSnapshotChangeCommand("create", "Keep the committed state of a directory until the snapshot is deleted", admin.CreateSnapshot),
		newSnapshotChangeCommand("delete", "Let the versions of a snapshot expire", admin.DeleteSnapshot))
}

func newSnapshotChangeCommand(verb, description string, method admin.Method[admin.SnapshotRequest, admin.SnapshotChange]) *cobra.Command {
	command := &cobra.Command{Use: verb + " DIRECTORY NAME", Short: description, Args: cobra.ExactArgs(2)}
	return query[admin.SnapshotRequest, admin.SnapshotChange]{
		method: method,
		newRequest: func(sharePath string) (admin.SnapshotRequest, error) {
			return admin.SnapshotRequest{Path: sharePath, Name: command.Flags().Arg(1)}, nil
		},
		print: func(output *printer, change *admin.SnapshotChange) { output.printLine("%s", change) },
	}.attach(command)
}
