package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync"
	"time"

	"leasefs/internal/admin"
)

const progressPollInterval = 2 * time.Second

// followProgress prints each new report of the request that is sent with requestCtx, until stop returns.
func followProgress(ctx context.Context, client *admin.Client, writer io.Writer) (requestCtx context.Context, stop func()) {
	request := admin.ProgressRequest{ID: rand.Text()}
	pollCtx, cancel := context.WithCancel(ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for last := ""; ; {
			select {
			case <-pollCtx.Done():
				return
			case <-time.After(progressPollInterval):
			}
			if progress, err := admin.GetProgress.Call(pollCtx, client, request); err == nil && progress.Text != "" && progress.Text != last {
				last = progress.Text
				fmt.Fprintln(writer, "So far:", escapeText(last))
			}
		}
	})
	return admin.WithProgressID(ctx, request.ID), func() {
		cancel()
		task.Wait()
	}
}
