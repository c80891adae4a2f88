package prefetcher_test

import (
	"slices"
	"strings"
	"testing"

	"leasefs/internal/edge/content"
	"leasefs/internal/edge/prefetcher"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*prefetcher.Prefetcher).NoteOpen,
		edgetest.Commands{
			"record-fetches": edgetest.Blocking{Function: func(cluster *edgetest.Cluster, office *edgetest.Office) {
				office.Content = edgetest.NewPrefetchRecorder(cluster.Blobs)
				office.Restart(office)
			}},
			// "write-padded PATH TEXT SIZE" appends spaces, which take-fetches omits.
			"write-padded": edgetest.Blocking{Function: func(client edgetest.Client, path string, text edgetest.Text, size int) error {
				return client.WriteFile(path, string(text)+strings.Repeat(" ", size-len(text)))
			}},
			"fail-fetches": func(office *edgetest.Office, isFailing bool) {
				if getRecorder(office).Err = nil; isFailing {
					getRecorder(office).Err = edgetest.ErrUnreadable
				}
			},
			// take-fetches prints the contents that have been fetched since its last use.
			"take-fetches": func(c *edgetest.Command, office *edgetest.Office) {
				texts := getRecorder(office).Texts
				for index, text := range texts[content.UrgencyIdle] {
					texts[content.UrgencyIdle][index] = strings.TrimSpace(text)
				}
				c.Printf("expected=%s idle=%s", slices.Sorted(slices.Values(texts[content.UrgencyExpected])), slices.Sorted(slices.Values(texts[content.UrgencyIdle])))
				clear(texts)
			},
		})
}

func getRecorder(office *edgetest.Office) *edgetest.PrefetchRecorder {
	return office.Content.(*edgetest.PrefetchRecorder)
}
