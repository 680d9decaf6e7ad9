package gateway

import (
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
)

// The reasons for refusals that share a code with others.
const (
	byOverload = "overload"
	byRate     = "rate_limit"
)

// metrics count what clients meet. No label comes from a request, so no client can add series.
type metrics struct {
	latency *prometheus.HistogramVec
	// byPath has the latency of each of the API's methods.
	byPath   map[string]prometheus.Observer
	refusals *prometheus.CounterVec
	expiry   prometheus.Gauge
}

func newMetrics() metrics {
	m := metrics{
		latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tutti_request_seconds", Help: "The time from a request's headers to the end of its answer, on the leader.",
			Buckets: []float64{0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.25, 1, 5},
		}, []string{"method"}),
		expiry: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "tutti_credential_seconds_left", Help: "How long the credential that reads these figures has before it expires.",
		}),
		byPath: map[string]prometheus.Observer{},
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "tutti_refusals_total", Help: "Requests, and jobs of a batch, that were answered with an error.",
		}, []string{"reason"}),
	}
	methods := tuttiv1.File_tutti_v1_api_proto.Services().ByName("Scheduler").Methods()
	for i := range methods.Len() {
		name := string(methods.Get(i).Name())
		m.byPath["/"+tuttiv1connect.SchedulerName+"/"+name] = m.latency.WithLabelValues(name)
	}
	// A series that begins above zero would hide its first rise from an alert.
	for _, reason := range []string{byOverload, byRate, connect.CodeFailedPrecondition.String(), connect.CodeResourceExhausted.String()} {
		m.refusals.WithLabelValues(reason)
	}
	return m
}

// countFailure leaves out a call that is only sent on to the leader.
func (m metrics) countFailure(err error) {
	if _, elsewhere := errors.AsType[*core.NotLeaderError](err); err != nil && !elsewhere {
		m.refusals.WithLabelValues(connect.CodeOf(err).String()).Inc()
	}
}

// Metrics returns the gateway's collectors.
func (g *Gateway) Metrics() []prometheus.Collector {
	return []prometheus.Collector{g.metrics.latency, g.metrics.refusals, g.metrics.expiry, &stuckJobs{gateway: g}}
}

// Monitor serves a path to every credential, including those that may do nothing else.
// It must be called before the gateway serves.
func (g *Gateway) Monitor(path string, handler http.Handler) {
	g.monitored[path] = true
	g.mux.HandleFunc("GET "+path, func(w http.ResponseWriter, r *http.Request) {
		g.metrics.expiry.Set(time.Until(r.TLS.PeerCertificates[0].NotAfter).Seconds())
		handler.ServeHTTP(w, r)
	})
}
