package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin"
)

const (
	pinPollInterval   = 250 * time.Millisecond
	pinReportInterval = 2 * time.Second
)

type pinQuery = query[admin.PathRequest, admin.PinsResponse]

func init() {
	commandConstructors = append(commandConstructors, newPinCommand, newUnpinCommand, newPinsCommand)
}

func newPinQuery(method admin.Method[admin.PathRequest, admin.PinsResponse]) pinQuery {
	return pinQuery{
		method:     method,
		newRequest: newPathRequest,
		print:      printPins,
	}
}

func newPinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pin DIRECTORY",
		Short: "Keep a directory's files in this office's cache",
		Long: "Keep the newest versions of the files beneath a directory in the cache of both of this office's filers.\n" +
			"The command waits until they are fetched. The pin stays if it is interrupted.",
		Args: cobra.ExactArgs(1),
	}
	returnsEarly := command.Flags().Bool("no-wait", false, "return without waiting for the files")
	pin := newPinQuery(admin.PinDirectory)
	pin.isUnbounded = true
	pin.follow = func(ctx context.Context, client *admin.Client, response *admin.PinsResponse) error {
		if *returnsEarly {
			return nil
		}
		return waitForPin(ctx, client, response, command.ErrOrStderr())
	}
	pin.check = func(response *admin.PinsResponse) error {
		if slices.ContainsFunc(response.Pins, func(pin admin.Pin) bool { return pin.State == admin.PinOverLimit }) {
			return errors.New("the pinned directories exceed the limit, so some files are left out; unpin one or raise cache_size")
		}
		return nil
	}
	return pin.attach(command)
}

func newUnpinCommand() *cobra.Command {
	return newPinQuery(admin.UnpinDirectory).attach(&cobra.Command{
		Use: "unpin DIRECTORY", Short: "Let the cache evict a pinned directory's files again", Args: cobra.ExactArgs(1),
	})
}

func newPinsCommand() *cobra.Command {
	return newPinQuery(admin.ListPins).attach(&cobra.Command{
		Use: "pins [PATH]", Short: "List this office's pinned directories and their progress", Args: cobra.MaximumNArgs(1),
	})
}

// waitForPin updates response until its pin has nothing left to fetch.
func waitForPin(ctx context.Context, client *admin.Client, response *admin.PinsResponse, progress io.Writer) error {
	for reportTime := time.Now(); len(response.Pins) > 0; {
		pin := response.Pins[0]
		if pin.State != admin.PinListing && pin.State != admin.PinFetching {
			return nil
		}
		if time.Since(reportTime) >= pinReportInterval {
			reportTime = time.Now()
			fmt.Fprintf(progress, "%s: %s of %s\n", pin.State, humanize.Bytes(pin.CachedBytes), humanize.Bytes(pin.TotalBytes))
		}
		time.Sleep(pinPollInterval)
		listed, err := admin.ListPins.Call(ctx, client, admin.PathRequest{Path: pin.Path})
		if err != nil {
			return fmt.Errorf("the directory is pinned, but its progress is unknown: %w", err)
		}
		response.Pins = slices.DeleteFunc(listed.Pins, func(other admin.Pin) bool { return other.Path != pin.Path })
	}
	return errors.New("the directory was unpinned in the meantime")
}

func printPins(output *printer, response *admin.PinsResponse) {
	if len(response.Pins) == 0 {
		output.printLine("No pinned directories. This office can pin %s.", humanize.Bytes(response.LimitBytes))
		return
	}
	output.printRow("PATH", "FILES", "SIZE", "CACHED", "STATE")
	for _, pin := range response.Pins {
		output.printRow(formatPath(pin.Path), pin.FileCount, humanize.Bytes(pin.TotalBytes), humanize.Bytes(pin.CachedBytes), pin.State)
	}
}
