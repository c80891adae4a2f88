package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

func init() { commandConstructors = append(commandConstructors, newRestoreCommand) }

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore PATH --at TIME | --version NUMBER",
		Short: "Bring back an earlier state of a file or a directory",
		Long: "Bring back an earlier state of a file or a directory, including deleted files.\n" +
			"The restored content becomes a new version. Files created since then stay.",
		Example: "  leasefs restore plan.dwg --version 12\n  leasefs restore bridge --at '2027-01-08 09:00'\n  leasefs restore bridge --at 2h",
		Args:    cobra.ExactArgs(1),
	}
	timeText := command.Flags().String("at", "", "a local `time`, an RFC 3339 time, or a duration before now")
	version := command.Flags().Uint64("version", 0, "a version `number` that 'leasefs history' lists")
	command.MarkFlagsOneRequired("at", "version")
	command.MarkFlagsMutuallyExclusive("at", "version")
	return query[admin.RestoreRequest, admin.RestoreResponse]{
		method: admin.Restore,
		newRequest: func(sharePath string) (request admin.RestoreRequest, err error) {
			request = admin.RestoreRequest{Path: sharePath, Version: *version}
			if command.Flags().Changed("at") {
				request.Time, err = parseRestoreTime(*timeText, time.Now())
			}
			return request, err
		},
		print: func(output *printer, response *admin.RestoreResponse) {
			output.printLine("%d restored, %d unchanged, %d failed.", response.RestoredCount, response.UnchangedCount, response.FailedCount)
			for _, failure := range response.Failures {
				output.printLine("%s", failure.Error)
			}
		},
		check: func(response *admin.RestoreResponse) error {
			if response.FailedCount > 0 {
				return fmt.Errorf("%d names were not restored; repeating the command skips the others", response.FailedCount)
			}
			return nil
		},
		isUnbounded: true,
	}.attach(command)
}

// parseRestoreTime takes a time in whole seconds to include that second, so that a commit time
// copied from `leasefs history` selects that version.
func parseRestoreTime(text string, now time.Time) (time.Time, error) {
	if duration, err := time.ParseDuration(text); err == nil && duration >= 0 {
		return now.Add(-duration), nil
	}
	for _, layout := range []string{time.RFC3339, timeLayout, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			if instant.Nanosecond() == 0 {
				instant = instant.Add(time.Second - time.Nanosecond)
			}
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("--at: %q is not a time such as \"2027-01-08 09:00\" or a duration such as \"2h\"", text)
}
