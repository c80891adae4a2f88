package main

import (
	"errors"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newShareCommand) }

func newShareCommand() *cobra.Command {
	list := query[admin.Empty, admin.SharesResponse]{
		method:     admin.ListShares,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print:      printShares,
	}.attach(&cobra.Command{Use: "list", Short: "List the shares besides smb.share", Args: cobra.NoArgs})
	printChange := func(output *printer, change *admin.ShareChange) { output.printLine("%s", change) }

	add := &cobra.Command{Use: "add DIRECTORY NAME", Short: "Export a directory as an SMB share", Args: cobra.ExactArgs(2)}
	var request admin.ShareRequest
	add.Flags().BoolVar(&request.IsReadOnly, "read-only", false, "refuse changes through this share")
	add.Flags().StringSliceVar(&request.Offices, "offices", nil, "the only `offices` that may serve and cache the directory, separated by commas")
	add.Flags().BoolVar(&request.Replace, "replace", false, "replace a share of the same name")
	query[admin.ShareRequest, admin.ShareChange]{
		method: admin.AddShare, print: printChange,
		newRequest: func(sharePath string) (admin.ShareRequest, error) {
			if request.Path, request.Name = sharePath, add.Flags().Arg(1); add.Flags().Changed("offices") && len(request.Offices) == 0 {
				return request, errors.New("--offices is empty; omit it to admit all offices")
			}
			return request, nil
		},
	}.attach(add)

	var name string
	remove := storeArgument(&name, query[admin.ShareRequest, admin.ShareChange]{
		method: admin.RemoveShare, print: printChange,
		newRequest: func(string) (admin.ShareRequest, error) {
			return admin.ShareRequest{Share: admin.Share{Name: name}}, nil
		},
	}.attach(&cobra.Command{Use: "remove NAME", Short: "End a share, and keep its files", Args: cobra.ExactArgs(1)}))
	return newGroupCommand("share", "Export directories as SMB shares in all offices (root only)", list, add, remove)
}

func printShares(output *printer, response *admin.SharesResponse) {
	output.printHeader(len(response.Shares), response.Page, "shares", "NAME", "ACCESS", "OFFICES", "PATH")
	for _, share := range response.Shares {
		output.printRow(share.Name, share.FormatAccess(), share.FormatOffices(), formatPath(share.Path))
	}
	for _, share := range response.Shares {
		if share.Problem != "" {
			output.printLine("This office does not serve %s: %s.", share.Name, share.Problem)
		}
	}
	output.printHubError(response.HubError)
}
