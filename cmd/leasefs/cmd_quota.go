package main

import (
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newQuotaCommand) }

func newQuotaCommand() *cobra.Command {
	list := query[admin.Empty, admin.QuotasResponse]{
		method:     admin.ListQuotas,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print: func(output *printer, response *admin.QuotasResponse) {
			output.printHeader(len(response.Quotas), response.Page, "quotas", "LIMIT", "USED", "PATH")
			for _, quota := range response.Quotas {
				output.printRow(humanize.Bytes(quota.LimitBytes), quota.FormatUsage(), formatPath(quota.Path))
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "list", Short: "List the quotas and their usage", Args: cobra.NoArgs})
	return newGroupCommand("quota", "Limit the bytes beneath a directory (root only)", list,
		attachQuotaChange(&cobra.Command{Use: "set DIRECTORY SIZE", Short: "Set or change a quota, such as 500GB", Args: cobra.ExactArgs(2)}, admin.SetQuota),
		attachQuotaChange(&cobra.Command{Use: "remove DIRECTORY", Short: "End a quota", Args: cobra.ExactArgs(1)}, admin.RemoveQuota))
}

func attachQuotaChange(command *cobra.Command, method admin.Method[admin.QuotaRequest, admin.QuotaChange]) *cobra.Command {
	return query[admin.QuotaRequest, admin.QuotaChange]{
		method: method,
		newRequest: func(sharePath string) (admin.QuotaRequest, error) {
			return admin.QuotaRequest{Path: sharePath, Size: command.Flags().Arg(1)}, nil
		},
		print: func(output *printer, change *admin.QuotaChange) { output.printLine("%s", change) },
	}.attach(command)
}
