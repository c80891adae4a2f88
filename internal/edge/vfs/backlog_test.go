package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkBacklog reports the real time for each save that a cut-off office loads after a restart, and then commits.
func BenchmarkBacklog(b *testing.B) {
	for _, saveCount := range []int{12_500, 25_000, 50_000} {
		b.Run(fmt.Sprint("saves=", saveCount), func(b *testing.B) {
			for b.Loop() {
				runClusterWithTerm(b, time.Hour, func(f *testCluster) {
					measure := func(unit string, work func()) {
						start := time.Now()
						work()
						b.ReportMetric(float64(time.Since(start).Microseconds())/float64(saveCount), unit)
					}
					f.leeds.as(1).readTree("")
					f.leeds.IsCut = true
					f.world.Sleep(10 * time.Second)
					measure("µs/save", func() {
						for index := range saveCount {
							if f.leeds.as(1).write(fmt.Sprintf("part%06d.txt", index), "text"); index%50 == 0 {
								f.world.Sleep(time.Second)
							}
						}
					})
					measure("µs/load", f.leeds.restart)
					f.leeds.IsCut = false
					measure("µs/commit", func() { require.NoError(b, f.leeds.fs.WaitCommitted(time.Hour)) })
				})
			}
		})
	}
}
