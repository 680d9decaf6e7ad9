package daemon

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "tutti_"

// gauges describes the figures that the loop gives when it is asked.
var gauges = map[string]struct{ label, help string }{
	"leading":                   {"", "Whether this replica leads its scheduler, and serves."},
	"recovered":                 {"", "Whether this replica has caught up since it started, and has its vote."},
	"raft_leader":               {"", "The replica that this one takes to lead, or 0."},
	"raft_term":                 {"", "The Raft term, which rises with each election."},
	"raft_last_index":           {"", "The last entry in this replica's log."},
	"raft_applied_index":        {"", "The last entry that this replica has applied."},
	"raft_log_bytes":            {"", "The size of the log that this replica keeps."},
	"raft_follower_up":          {"follower", "Whether the leader hears from a follower that has caught up."},
	"raft_voters":               {"", "The replicas that have a vote."},
	"raft_lost_members":         {"", "The replicas that have no vote, since they were demoted or have not yet caught up."},
	"disk_full":                 {"", "Whether this replica's disk is nearly full."},
	"disk_write_seconds":        {"", "How long this replica's last write took, or its present one if that is longer."},
	"wall_clock_offset_seconds": {"", "How far this machine's wall clock is ahead of site time."},
	"site_clock_offset_seconds": {"other", "How far another scheduler's site time is ahead of this leader's."},
	"agents_with_wrong_clocks":  {"", "Agents whose wall clocks are over a second from site time."},
	"jobs":                      {"state", "Unfinished jobs, and parts of workflows. On the parent, workflows."},
	"nodes":                     {"state", "The cluster's nodes."},
	"idle_held_nodes":           {"", "Nodes that are idle now, and kept for promised workflows."},
	"nodes_emptied":             {"", "Nodes whose jobs the cluster has ever preempted."},
	"nodes_emptied_in_vain":     {"", "Those of them that were emptied for a start that was then given up."},
	"in_maintenance":            {"", "Whether any maintenance window of the cluster is open."},
	"cluster_linked":            {"cluster", "Whether the parent is in touch with a cluster."},
}

// A collector takes the gauges from the loop.
type collector struct {
	monitor *monitor
	descs   map[string]*prometheus.Desc
}

func newCollector(m *monitor) collector {
	c := collector{m, map[string]*prometheus.Desc{}}
	for name, g := range gauges {
		var labels []string
		if g.label != "" {
			labels = []string{g.label}
		}
		c.descs[name] = prometheus.NewDesc(metricPrefix+name, g.help, labels, nil)
	}
	c.descs[healthy] = prometheus.NewDesc(metricPrefix+healthy, "Whether /health would answer 200.", nil, nil)
	return c
}

const healthy = "healthy"

// Describe implements prometheus.Collector.
func (c collector) Describe(out chan<- *prometheus.Desc) {
	for _, desc := range c.descs {
		out <- desc
	}
}

// Collect implements prometheus.Collector. A loop that is stuck gives no figures
// but that, and never old ones.
func (c collector) Collect(out chan<- prometheus.Metric) {
	figures, err := c.monitor.examine(true)
	figures = append(figures, figure{name: healthy})
	if err == nil {
		figures[len(figures)-1].value = 1
	}
	for _, f := range figures {
		out <- prometheus.MustNewConstMetric(c.descs[f.name], prometheus.GaugeValue, f.value, f.label...)
	}
}

// starts is the parent's observer. It outlives each term, so its counts only rise.
type starts struct {
	rounds, skew, late prometheus.Histogram
	givenUp            prometheus.Counter
	kept, broken       atomic.Int64
}

func newStarts(registry prometheus.Registerer) *starts {
	histogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help, Buckets: buckets})
	}
	seconds := []float64{0.001, 0.005, 0.01, 0.025, 0.1, 0.25, 1, 2, 5}
	s := &starts{
		rounds: histogram("agreement_rounds", "Rounds of quotes that it took to decide a start or a move.", 1, 2, 3, 5, 10),
		skew:   histogram("start_skew_seconds", "The gap between a workflow's first and last starts.", seconds...),
		late:   histogram("start_delay_seconds", "How long after the agreed time a workflow's last piece started.", seconds...),
		givenUp: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "starts_given_up_total", Help: "Decided starts that were given up, to be negotiated again.",
		}),
	}
	kept := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "promises_kept_ratio", Help: "The share of promised starts that were kept, since this process began. It is 1 before any.",
	}, func() float64 { return 1 - float64(s.broken.Load())/float64(max(1, s.kept.Load()+s.broken.Load())) })
	registry.MustRegister(s.rounds, s.skew, s.late, s.givenUp, kept)
	return s
}

func (s *starts) Agreed(rounds int) { s.rounds.Observe(float64(rounds)) }

func (s *starts) Started(skew, late time.Duration) {
	s.kept.Add(1)
	s.skew.Observe(skew.Seconds())
	s.late.Observe(max(0, late).Seconds())
}

func (s *starts) GaveUp() {
	s.broken.Add(1)
	s.givenUp.Inc()
}
