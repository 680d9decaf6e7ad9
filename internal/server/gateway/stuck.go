package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tutti/api/tuttiv1"
)

const (
	// countPatience leaves a scrape time for the rest, within Prometheus's usual 10 s.
	countPatience = 5 * time.Second
	// A count stands for restPerJob for each job that it read, which keeps its cost under a hundredth of a core.
	restPerJob = time.Second / 8000
)

// holders gives the label for each cause that keeps a job out of the queue until a person acts.
var holders = map[tuttiv1.Cause]string{
	tuttiv1.Cause_CAUSE_HELD:               "owner",
	tuttiv1.Cause_CAUSE_HELD_BY_ADMIN:      "admin",
	tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES:   "scheduler",
	tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE: "restore",
}

var (
	heldJobs    = prometheus.NewDesc("tutti_held_jobs", "Jobs that wait until somebody releases, settles or cancels them.", []string{"by"}, nil)
	unknownJobs = prometheus.NewDesc("tutti_unknown_jobs", "Jobs whose state is unknown, since their nodes or clusters are silent.", nil, nil)
)

// stuckJobs counts the held and unknown jobs of a leader. It reads a listing like any user's, so the
// figures are those of tutti queue, and the scheduler's loop does the work in slices.
type stuckJobs struct {
	gateway *Gateway

	mu      sync.Mutex
	counted []prometheus.Metric
	until   time.Time
}

// Describe implements prometheus.Collector.
func (s *stuckJobs) Describe(out chan<- *prometheus.Desc) {
	out <- heldJobs
	out <- unknownJobs
}

// Collect implements prometheus.Collector. It gives nothing if the listing fails.
func (s *stuckJobs) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), countPatience)
	defer cancel()
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.gateway; int(g.leader.Load()) != g.credential.Addr.Replica {
		s.counted, s.until = nil, time.Time{}
	} else if !time.Now().Before(s.until) {
		s.count(ctx)
	}
	for _, metric := range s.counted {
		out <- metric
	}
}

func (s *stuckJobs) count(ctx context.Context) {
	s.counted = nil
	g, request := s.gateway, &tuttiv1.ListRequest{SkipEstimates: true, Partial: true}
	answers, err := g.await(ctx, &visit{over: ctx}, &g.lanes.listings, "", request)
	if err != nil || answers == nil || answers[0].err != nil {
		return
	}
	jobs := answers[0].build().(*tuttiv1.ListResponse).Jobs
	held, unknown := map[tuttiv1.Cause]float64{}, 0.0
	for _, job := range jobs {
		if held[job.Cause]++; job.State == tuttiv1.State_STATE_UNKNOWN {
			unknown++
		}
	}
	s.counted = []prometheus.Metric{prometheus.MustNewConstMetric(unknownJobs, prometheus.GaugeValue, unknown)}
	for _, cause := range slices.Sorted(maps.Keys(holders)) {
		s.counted = append(s.counted, prometheus.MustNewConstMetric(heldJobs, prometheus.GaugeValue, held[cause], holders[cause]))
	}
	s.until = time.Now().Add(time.Duration(len(jobs)) * restPerJob)
}
