package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/slowbucket"
)

func newSlowBucketCommand() *cobra.Command {
	var bucket slowbucket.Proxy
	server := &http.Server{ReadHeaderTimeout: time.Minute}
	command := &cobra.Command{
		Use: "slow-bucket", Short: "Serve an S3 service through a proxy that delays, throttles and counts its requests", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if server.Handler, err = bucket.NewHandler(); err != nil {
				return err
			}
			defer context.AfterFunc(command.Context(), func() { server.Close() })()
			go printTotals(command, &bucket)
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&server.Addr, "listen", "127.0.0.1:9100", "address for the endpoint parameter of --object-store")
	flags.StringSliceVar(&bucket.TargetURLs, "target", nil, "http URL of the S3 service; several share the packs, and the first has all other objects")
	flags.DurationVar(&bucket.Delay, "delay", 30*time.Millisecond, "added to each request's time to its first byte")
	flags.Int64Var(&bucket.MaxRequestCount, "max-requests", 0, "answer SlowDown beyond this many concurrent requests; 0 is unlimited")
	flags.UintVar(&bucket.Megabits, "megabits", 0, "rate in Mbit/s that all requests share, in each direction; 0 is unlimited")
	return command
}

// printTotals prints a line each second in which there was traffic, until the command ends.
func printTotals(command *cobra.Command, bucket *slowbucket.Proxy) {
	for ticks, previous := time.Tick(time.Second), bucket.FormatTotals(); command.Context().Err() == nil; {
		now := <-ticks
		if totals := bucket.FormatTotals(); totals != previous {
			fmt.Fprintln(command.OutOrStdout(), now.Format(time.TimeOnly), totals)
			previous = totals
		}
	}
}
