package main

import (
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newAccountCommand) }

func newAccountCommand() *cobra.Command {
	list := query[admin.Empty, admin.AccountsResponse]{
		method:     admin.ListAccounts,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print: func(output *printer, response *admin.AccountsResponse) {
			output.printHeader(len(response.Accounts), response.Page, "accounts", "NAME", "ROLE", "SOURCE")
			for _, account := range response.Accounts {
				output.printRow(account.Name, account.Role, account.FormatSource())
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "list", Short: "List the accounts", Args: cobra.NoArgs})

	var request admin.AccountRequest
	attachChange := func(command *cobra.Command, method admin.Method[admin.AccountRequest, admin.AccountChange]) *cobra.Command {
		return storeArgument(&request.Name, query[admin.AccountRequest, admin.AccountChange]{
			method:     method,
			newRequest: func(string) (admin.AccountRequest, error) { return request, nil },
			print:      func(output *printer, change *admin.AccountChange) { output.printLine("%s", change) },
		}.attach(command))
	}
	add := &cobra.Command{Use: "add NAME", Short: "Add an account with a generated password, or admit a user or group of the domain", Args: cobra.ExactArgs(1)}
	add.Flags().StringVar((*string)(&request.Role), "role", string(admin.RoleViewer), "the `role`: viewer, help-desk or administrator")
	add.Flags().BoolVar(&request.IsDomain, "domain", false, "NAME is a user or a group of smb.domain")
	add.Flags().BoolVar(&request.Replace, "replace", false, "replace an account of the same name, with a new password")
	remove := &cobra.Command{Use: "remove NAME", Short: "Remove an account, and end its logins", Args: cobra.ExactArgs(1)}
	return newGroupCommand("account", "Manage the console's logins for all offices (root only)", list,
		attachChange(add, admin.AddAccount), attachChange(remove, admin.RemoveAccount))
}
