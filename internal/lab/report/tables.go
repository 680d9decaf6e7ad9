package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// A table is figures in words, for both the terminal and the page. Its first row
// is its header.
type table struct {
	Title string
	Rows  [][]string
}

func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = fmt.Sprint(cell)
	}
	t.Rows = append(t.Rows, row)
}

func percent(share float64, digits int) string {
	return strconv.FormatFloat(100*share, 'f', digits, 64) + "%"
}

func ratio(value float64) string {
	if value == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", value)
}

func counts(byWord map[string]int) string {
	var words []string
	for _, word := range slices.Sorted(maps.Keys(byWord)) {
		words = append(words, fmt.Sprintf("%d %s", byWord[word], word))
	}
	if words == nil {
		return "none"
	}
	return strings.Join(words, ", ")
}

// facts returns the sentences that open the report.
func (s *Summary) facts() []string {
	facts := []string{"Answers: " + counts(s.Answers) + ".", "After the run: " + counts(s.States) + "."}
	if s.Trouble != "" {
		facts = append(facts, fmt.Sprintf("The first submission that failed: %q.", s.Trouble))
	}
	if s.Live && s.BacklogLoad > 0 {
		facts = append(facts, fmt.Sprintf("The backlog loaded in %v.", s.BacklogLoad))
	}
	if s.Faults > 0 {
		facts = append(facts, fmt.Sprintf("Process faults: %d.", s.Faults))
	}
	facts = append(facts, s.Losses.facts()...)
	facts = append(facts, s.Urgency.facts()...)
	if a := s.Agreements; a.Promised > 0 {
		facts = append(facts, fmt.Sprintf("Workflows promised a start: %d, with %s of new ones promised at once and %d promises withdrawn.",
			a.Promised, percent(a.AtOnce, 1), a.Withdrawn),
			fmt.Sprintf("Of %d whose first T has passed, %s started by then.", a.Due, percent(a.Kept, 2)),
			fmt.Sprintf("Workflows that had not started by some T that was agreed for them: %d.", a.Late),
			fmt.Sprintf("Rounds: mean %.3f, most %d. Moves for each workflow: mean %.2f, most %d.", a.MeanRounds, a.MaxRounds, a.Moves, a.MaxMoves))
	}
	return facts
}

// tables leaves out those without figures.
func (s *Summary) tables() []*table {
	a, l := s.Agreements, s.Latency
	all := []*table{s.clusterTable(), s.slurmTable(), s.waitTable(), s.forecastTable(), spreadTable("Start times", []namedSpread{
		{"notice, from the first promise", a.Notice}, {"notice, from the last promise", a.LastNotice},
		{"notice, after a wait of over 10m", a.LongNotice},
		{"error of the first promise", a.PromiseError}, {"error of the estimate", a.EstimateError},
	})}
	if s.Live || s.Faults > 0 {
		all = append(all, spreadTable("Latency, from when each request was due", []namedSpread{
			{"workflow: any answer", l.Workflows}, {"workflow: promised", l.Promised}, {"workflow: waiting", l.Waiting},
			{"workflow: in an ensemble", l.Ensemble}, {"workflow: beside an ensemble", l.Beside},
			{"workflow: beside, on other clusters", l.Avoiding},
			{"ordinary job", l.Ordinary}, {"cancel", l.Cancel}, {"status of a job", l.Status}, {"a user's jobs", l.Listing},
			{"driver's own lag", l.Lag},
		}), spreadTable("Starts", []namedSpread{
			{"skew between pieces", l.Skew}, {"T to all running", l.Late}, {"submit to all running, with room", l.ToRunning},
			{"end on its nodes to next start", l.Handover}, {"any end to next start", l.Reaction},
		}))
	}
	all = append(all, s.failoverTable(), s.processTable())
	return slices.DeleteFunc(all, func(t *table) bool { return len(t.Rows) < 2 })
}

func (s *Summary) clusterTable() *table {
	t := &table{Title: "Utilisation"}
	t.add("cluster", "nodes", "busy", "by workflows", "tentative holds")
	if s.Compared {
		t.Rows[0] = append(t.Rows[0], "uncoupled", "points")
	}
	for _, c := range s.Clusters {
		cells := []any{c.Name, c.Nodes, percent(c.Utilisation, 2), percent(c.Coupled, 1), percent(c.Tentative, 5)}
		if u := c.Uncoupled; u != nil {
			cells = append(cells, percent(u.Utilisation, 2), fmt.Sprintf("%+.2f", 100*(c.Utilisation-u.Utilisation)))
		}
		t.add(cells...)
	}
	return t
}

func (s *Summary) waitTable() *table {
	t := &table{Title: "Waits, by kind and nodes"}
	t.add("jobs", "count", "unstarted", "mean", "p50", "p95")
	if s.Compared {
		t.Rows[0] = append(t.Rows[0], "uncoupled mean", "uncoupled p95", "mean ratio", "p95 ratio")
	}
	for _, w := range s.Waits {
		cells := []any{w.Kind + " " + w.Size, w.Wait.Count, w.Unstarted, w.Wait.Mean, w.Wait.P50, w.Wait.P95}
		if w.Uncoupled != nil {
			cells = append(cells, w.Uncoupled.Mean, w.Uncoupled.P95, ratio(w.MeanRatio), ratio(w.P95Ratio))
		}
		if w.Wait.Count > 0 {
			t.add(cells...)
		}
	}
	return t
}

type namedSpread struct {
	name string
	Spread
}

func spreadTable(title string, rows []namedSpread) *table {
	t := &table{Title: title}
	t.add("measure", "count", "failed", "p50", "p95", "p99", "max")
	for _, r := range rows {
		if r.Count > 0 {
			t.add(r.name, r.Count, r.Failed, r.P50, r.P95, r.P99, r.Max)
		}
	}
	return t
}

func (s *Summary) processTable() *table {
	t := &table{Title: "Processes"}
	t.add("role", "count", "CPU of all", "CPU of the busiest", "peak memory of one", "cores after zero", "by the busiest")
	for _, r := range s.Processes {
		t.add(r.Name, r.Processes, fmt.Sprintf("%.1f s", float64(r.CPU)), fmt.Sprintf("%.1f s", float64(r.BusiestCPU)),
			fmt.Sprintf("%d MiB", r.PeakMemory>>20), fmt.Sprintf("%.3f", r.Cores), fmt.Sprintf("%.3f", r.BusiestCores))
	}
	return t
}

// Print writes the figures for a terminal.
func (s *Summary) Print(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(out, "%s, %v\n%s\n", s.Site, s.Duration, strings.Join(s.facts(), "\n"))
	for _, t := range s.tables() {
		fmt.Fprintf(out, "\n%s\n", t.Title)
		for _, row := range t.Rows {
			fmt.Fprintf(out, "  %s\n", strings.Join(row, "\t"))
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(w, "\n%v", s.Audit)
	return err
}
