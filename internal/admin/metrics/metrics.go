// Package metrics exports a node's state to Prometheus.
//
// Invariant: no label holds a file or user name, so the number of series is bounded and none is secret.
package metrics

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/net/pki"
)

const maxConcurrentScrapes = 4

// Registry holds the metrics of one node.
type Registry struct {
	registry   *prometheus.Registry
	registerer prometheus.Registerer // adds the labels node and office
}

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry(identity pki.Identity) *Registry {
	labels := prometheus.Labels{"node": identity.Node}
	if identity.Office != "" {
		labels["office"] = identity.Office
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return &Registry{registry: registry, registerer: prometheus.WrapRegistererWith(labels, registry)}
}

// NewHandler serves the Prometheus text format.
func (r *Registry) NewHandler() http.Handler {
	return promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

// ExportStatus calls getStatus once per scrape.
func (r *Registry) ExportStatus(getStatus func() admin.Status) {
	r.registerer.MustRegister(statusCollector(getStatus))
}

// hasRejectedPermissions reports whether request changes permissions, and outcome has rejected it or listed that change.
// The change of a directory that has moved is listed without a rejection. Both may be nil.
func hasRejectedPermissions(request *api.CommitRequest, outcome *api.CommitResponse) bool {
	return slices.ContainsFunc(request.GetMutations(), (*api.Mutation).GetChangesPermissions) &&
		(outcome.GetRejected() && !outcome.GetAppliedWhole() || slices.ContainsFunc(outcome.GetEntries(), func(entry *api.Entry) bool {
			return entry.GetConflictId() != "" && entry.GetInode().GetKind() == api.Kind_KIND_DIRECTORY
		}))
}

// ControlHandler serves one request of an office.
type ControlHandler = func(office string, request *api.HubRequest) *api.HubResponse

// ObserveControl returns a handler that records the duration and the result of each request.
func (r *Registry) ObserveControl(handle ControlHandler) ControlHandler {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "leasefs_hub_request_duration_seconds", Help: "Time that this hub node took to answer a filer.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	}, []string{"request", "result"})
	rejections := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "leasefs_hub_rejected_commits_total", Help: "Commits whose saves became conflict copies.",
	})
	permissionRejections := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "leasefs_hub_rejected_permission_changes_total", Help: "Commits with a change of permissions that has not taken effect.",
	})
	r.registerer.MustRegister(durations, rejections, permissionRejections)
	bodyField := (&api.HubRequest{}).ProtoReflect().Descriptor().Oneofs().ByName("body")
	return func(office string, request *api.HubRequest) *api.HubResponse {
		startTime, kind, result := time.Now(), "unknown", "ok"
		if field := request.ProtoReflect().WhichOneof(bodyField); field != nil {
			kind = string(field.Name())
		}
		response := handle(office, request)
		if response.GetError() != nil {
			result = strings.ToLower(response.GetError().GetCode().String())
		}
		if response.GetCommit().GetRejected() {
			rejections.Inc()
		}
		if hasRejectedPermissions(request.GetCommit(), response.GetCommit()) {
			permissionRejections.Inc()
		}
		durations.WithLabelValues(kind, result).Observe(time.Since(startTime).Seconds())
		return response
	}
}
