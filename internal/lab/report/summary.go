// Package report turns a record into figures: as JSON, as text, and as one HTML page.
package report

import (
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
)

// A Summary holds a run's figures. Times are seconds, and shares are from 0 to 1.
type Summary struct {
	Site     string  `json:"site"`
	Duration Seconds `json:"duration"`
	// Live is set if real processes played the trace.
	Live bool `json:"live"`
	// Compared is set if the figures of an uncoupled run are included.
	Compared bool `json:"compared"`
	// Answers and States count jobs by the answer to their submission, and by
	// their state after the run.
	Answers map[string]int `json:"answers"`
	States  map[string]int `json:"states"`
	// Trouble is the first error that a submission met.
	Trouble string `json:"trouble,omitempty"`
	// BacklogLoad is how long the lines before zero took to submit.
	BacklogLoad Seconds `json:"backlog_load"`
	Faults      int     `json:"faults"`

	Clusters   []Cluster   `json:"clusters"`
	Slurms     []Slurm     `json:"slurms,omitempty"`
	Waits      []Wait      `json:"waits"`
	Agreements Agreements  `json:"agreements"`
	Forecasts  []Forecasts `json:"forecasts"`
	Latency    Latency     `json:"latency"`
	Failovers  []Failover  `json:"failovers,omitempty"`
	Losses     *Losses     `json:"losses,omitempty"`
	Urgency    *Urgency    `json:"urgency,omitempty"`
	// Queued is the number of jobs that had not started, at even steps in time.
	Queued []int `json:"queued"`

	Processes []Role        `json:"processes,omitempty"`
	Passed    bool          `json:"audit_passed"`
	Audit     *audit.Report `json:"audit"`
}

// A Role is what one kind of process used.
type Role struct {
	Name      string  `json:"role"`
	Processes int     `json:"processes"`
	CPU       Seconds `json:"cpu"`
	// BusiestCPU and PeakMemory, in bytes, are the most of any one process.
	BusiestCPU Seconds `json:"busiest_cpu"`
	PeakMemory int64   `json:"peak_memory"`
	// Cores is the mean use of CPU from zero on, and so leaves out the backlog.
	Cores        float64 `json:"cores"`
	BusiestCores float64 `json:"busiest_cores"`
}

// Summarize audits and measures a run. It takes records from a [record.Builder]. Uncoupled is the same trace
// played with each piece as an ordinary job, or nil.
func Summarize(rec, uncoupled *record.Record) *Summary {
	r := index(rec)
	s := &Summary{
		Site: rec.Site.Name, Duration: Seconds(r.stop), Compared: uncoupled != nil,
		Answers: map[string]int{}, States: map[string]int{},
		Clusters: r.clusters(), Waits: r.waits(), Agreements: r.agreements(), Latency: r.latency(), Queued: r.queued(),
		Forecasts: r.forecasts(), Failovers: r.failovers(), Losses: r.losses(), Urgency: r.urgency(), Audit: audit.Check(rec),
	}
	s.Passed, s.Slurms = s.Audit.OK(), r.slurms(s.Clusters)
	first, last := never, -never
	for _, submit := range rec.Submits {
		s.Answers[submit.Answer]++
		if s.Trouble == "" {
			s.Trouble = submit.Error
		}
		if submit.Due < 0 {
			first, last = min(first, *submit.Sent), max(last, submit.Replied)
		}
	}
	s.BacklogLoad = Seconds(max(0, last-first))
	for _, final := range rec.Finals {
		s.States[final.State]++
	}
	for _, fault := range rec.Faults {
		if fault.Fault != "" {
			s.Faults++
		}
	}
	if uncoupled != nil {
		u := index(uncoupled)
		for i, c := range u.clusters() {
			s.Clusters[i].Uncoupled = &c.Use
		}
		for i, c := range u.slurms(s.Clusters) {
			s.Slurms[i].UncoupledDepth = c.Depth
		}
		for i, w := range u.waits() {
			s.Waits[i].compare(w.Wait)
		}
	}
	return s
}
