package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"leasefs/api"
)

// ExportBursts calls listBursts once per scrape.
func (r *Registry) ExportBursts(listBursts func() []*api.Burst) {
	r.registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "leasefs_hub_last_rewrite_burst_timestamp_seconds", Help: "When a user last rewrote or renamed files at an unusual rate, or 0.",
	}, func() (seconds float64) {
		for _, burst := range listBursts() {
			seconds = max(seconds, float64(burst.EndTime)/1e9)
		}
		return seconds
	}))
}
