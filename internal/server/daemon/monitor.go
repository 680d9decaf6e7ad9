package daemon

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/replication/replica"
	"tutti/internal/server/gateway"
)

// loopPatience is how long the loop may take to come to a question before it counts as stuck.
const loopPatience = 3 * time.Second

// A monitor answers questions about a replica's health and figures. It asks the
// loop each time, so nothing is worked out while nobody asks.
type monitor struct {
	// questions are answered between batches, with the replica or why there is none.
	questions chan func(*replica.Replica, error)
	wake      func()
	// starts is nil but on the parent.
	starts  *starts
	batches prometheus.Histogram
}

type figure struct {
	name  string
	value float64
	label []string
}

func (d *daemon) newMonitor(api *gateway.Gateway) *monitor {
	m := &monitor{questions: make(chan func(*replica.Replica, error), 16), wake: d.inbox.wake}
	registry := prometheus.NewRegistry()
	labelled := prometheus.WrapRegistererWith(
		prometheus.Labels{"scheduler": d.Site.GroupName(d.Addr.Group), "replica": strconv.Itoa(d.Addr.Replica)}, registry)
	labelled.MustRegister(newCollector(m), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	labelled.MustRegister(api.Metrics()...)
	m.batches = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "batch_seconds", Help: "How long each batch of its work took while it led. Nothing else is done meanwhile.",
		Buckets: []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.5, 1, 2, 5},
	})
	labelled.MustRegister(m.batches)
	labelled.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "backup_age_seconds", Help: "The time since this replica heard that a whole backup had been written.",
	}, d.home.BackupAge))
	if d.Addr.Group == core.ParentGroup {
		m.starts = newStarts(labelled)
	}
	api.Monitor(endpoint.MetricsPath, api.OnceInformed(promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})))
	api.Monitor(endpoint.HealthPath, http.HandlerFunc(m.serveHealth))
	return m
}

func (m *monitor) serveHealth(w http.ResponseWriter, _ *http.Request) {
	if _, err := m.examine(false); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else {
		fmt.Fprintln(w, "healthy")
	}
}

// answer is called by the loop, after each batch.
func (m *monitor) answer(r *replica.Replica, failure error) {
	drain(m.questions, func(question func(*replica.Replica, error)) { question(r, failure) })
}

// examine returns what is wrong with the replica, and its figures if they are wanted.
func (m *monitor) examine(measure bool) ([]figure, error) {
	var figures []figure
	verdict := make(chan error, 1)
	question := func(r *replica.Replica, failure error) {
		if failure != nil {
			verdict <- fmt.Errorf("out of service: %w", failure)
			return
		}
		if measure {
			r.Measure(func(name string, value float64, label ...string) {
				figures = append(figures, figure{name, value, label})
			})
		}
		verdict <- r.Ailment()
	}
	timeout := time.After(loopPatience)
	for questions := m.questions; ; {
		select {
		case questions <- question:
			questions = nil
			m.wake()
		case err := <-verdict:
			return figures, err
		case <-timeout:
			return nil, errors.New("the replica's loop is stuck")
		}
	}
}
