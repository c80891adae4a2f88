package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"leasefs/internal/admin/performance"
	"leasefs/internal/core/packstore"
)

var classNames = [packstore.ClassCount]string{packstore.ClassAwaited: "awaited", packstore.ClassOrdinary: "ordinary", packstore.ClassPrefetch: "prefetch"}

// ExportPerformance calls readTotals once per scrape.
func (r *Registry) ExportPerformance(readTotals func() performance.Totals) {
	r.registerer.MustRegister(performanceCollector(readTotals))
}

type performanceCollector func() performance.Totals

func (performanceCollector) Describe(chan<- *prometheus.Desc) {}

func (readTotals performanceCollector) Collect(metrics chan<- prometheus.Metric) {
	totals, output := readTotals(), sink(metrics)
	output.addLatencies("edge_write_open_duration_seconds", "Time of a creation or an open for writing, with its wait for the lease.", totals.WriteOpens)
	output.addLatencies("edge_save_duration_seconds", "Time of an fsync, or of the close of a file that is open for writing.", totals.Saves)
	output.add("edge_read_bytes_total", "Bytes that were read from committed versions.", prometheus.CounterValue, float64(totals.Read))
	output.add("edge_cache_miss_bytes_total", "Read bytes that were not cached yet.", prometheus.CounterValue, float64(totals.Missed))
	output.add("edge_prefetch_guessed_bytes_total", "Bytes that were prefetched for projects while users worked.", prometheus.CounterValue, float64(totals.Guessed))
	output.add("edge_prefetch_read_bytes_total", "Guessed bytes that were read later.", prometheus.CounterValue, float64(totals.GuessedRead))
	description := prometheus.NewDesc("leasefs_edge_wan_bytes_total", "File contents that have crossed the link.", []string{"direction", "class"}, nil)
	for class, name := range classNames {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(totals.Uploaded[class]), "up", name)
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(totals.Downloaded[class]), "down", name)
	}
}

func (s sink) addLatencies(name, help string, latencies performance.Latencies) {
	buckets, totalCount := map[float64]uint64{}, uint64(0)
	for index, count := range latencies.Counts {
		if totalCount += count; index < performance.BucketCount-1 {
			buckets[performance.GetBucketBound(index).Seconds()] = totalCount
		}
	}
	s <- prometheus.MustNewConstHistogram(prometheus.NewDesc("leasefs_"+name, help, nil, nil), totalCount, latencies.Sum.Seconds(), buckets)
}
