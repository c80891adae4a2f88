package main

import (
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() {
	commandConstructors = append(commandConstructors, newPerformanceCommand, newBandwidthCommand)
}

func newPerformanceCommand() *cobra.Command {
	return query[admin.Empty, admin.PerformanceResponse]{
		method:     admin.ListPerformance,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print: func(output *printer, response *admin.PerformanceResponse) {
			output.printHeader(len(response.Offices), response.Page, "reports", "OFFICE", "OPEN", "SAVE", "HITS", "UP", "DOWN", "PREFETCH", "WASTE", "OLDEST SAVE", "REPORTED")
			formatSeconds := func(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }
			for _, office := range response.Offices {
				output.printRow(office.Office, admin.FormatLatency(office.WriteOpenMilliseconds), admin.FormatLatency(office.SaveMilliseconds),
					admin.FormatRatio(office.CacheHitRatio), admin.FormatRate(office.UploadBytesPerSecond), admin.FormatRate(office.DownloadBytesPerSecond),
					admin.FormatRate(office.PrefetchBytesPerSecond), admin.FormatRatio(office.PrefetchWasteRatio), formatSeconds(office.OldestUncommittedSeconds),
					formatSeconds(office.ReportAgeSeconds)+" ago")
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "performance", Short: "Show each office's latencies, cache hits and link use in the last 15 minutes (root only)", Args: cobra.NoArgs})
}

func newBandwidthCommand() *cobra.Command {
	list := query[admin.Empty, admin.BandwidthResponse]{
		method:     admin.ListBandwidthLimits,
		newRequest: func(string) (admin.Empty, error) { return admin.Empty{}, nil },
		print: func(output *printer, response *admin.BandwidthResponse) {
			output.printHeader(len(response.Limits), response.Page, "limits", "OFFICE", "RATE", "DIRECTION", "DAYS", "HOURS")
			for _, limit := range response.Limits {
				output.printRow(limit.Office, limit.Rate, limit.Direction, limit.Days, limit.Hours)
			}
			output.printHubError(response.HubError)
		},
	}.attach(&cobra.Command{Use: "list", Short: "List the limits", Args: cobra.NoArgs})
	return newGroupCommand("bandwidth", "Limit an office's transfers by a weekly schedule (root only)", list,
		attachBandwidthChange(&cobra.Command{Use: "set OFFICE RATE", Short: "Set or change a limit, such as 20Mbit", Args: cobra.ExactArgs(2)}, admin.SetBandwidthLimit),
		attachBandwidthChange(&cobra.Command{Use: "remove OFFICE", Short: "Remove the limit that has these flags", Args: cobra.ExactArgs(1)}, admin.RemoveBandwidthLimit))
}

func attachBandwidthChange(command *cobra.Command, method admin.Method[admin.BandwidthLimit, admin.BandwidthChange]) *cobra.Command {
	var limit admin.BandwidthLimit
	command.Flags().StringVar(&limit.Direction, "direction", "both", "the `direction`: up, down or both")
	command.Flags().StringVar(&limit.Days, "days", "mon-sun", "the `days`, such as mon-fri or sat,sun")
	command.Flags().StringVar(&limit.Hours, "hours", "00:00-24:00", "the `hours`, in the time zone of the office's filers")
	return storeArgument(&limit.Office, query[admin.BandwidthLimit, admin.BandwidthChange]{
		method: method,
		newRequest: func(string) (admin.BandwidthLimit, error) {
			limit.Rate = command.Flags().Arg(1)
			return limit, nil
		},
		print: func(output *printer, change *admin.BandwidthChange) { output.printLine("%s", change) },
	}.attach(command))
}
