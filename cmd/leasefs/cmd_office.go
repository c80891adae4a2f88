package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newOfficeCommand) }

func newOfficeCommand() *cobra.Command {
	var isForced bool
	closeCommand := newMembershipCommand("close OFFICE", "Revoke a drained office's filers, and stop waiting for it", func(command *cobra.Command, client *admin.Client, office string) error {
		if _, err := admin.CloseOffice.Call(command.Context(), client, admin.CloseOfficeRequest{Office: office, IsForced: isForced}); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Closed %s. Stop its filers and erase their disks.\n", office)
		return nil
	})
	closeCommand.Flags().BoolVar(&isForced, "force", false, "close an office that cannot be drained, without its uncommitted saves")
	return newGroupCommand("office", "Close an office for good", closeCommand)
}
