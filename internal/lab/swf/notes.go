package swf

import (
	"fmt"
	"slices"
	"strings"
)

// Notes says what became of a log's lines.
type Notes struct {
	Jobs, Coupled int
	Cluster       string
	ProcsPerNode  int
	// Skipped lines gave no job. Changed ones gave a job that differs from the log's.
	Skipped, Changed Tally
}

// A Tally counts lines by reason, in order of first appearance.
type Tally []Reason

// A Reason is one cause, how many lines it applies to, and the first of them.
type Reason struct {
	Why          string
	Lines, First int
}

func (t *Tally) add(why string, line int) {
	if i := slices.IndexFunc(*t, func(r Reason) bool { return r.Why == why }); i >= 0 {
		(*t)[i].Lines++
	} else {
		*t = append(*t, Reason{why, 1, line})
	}
}

// Total returns the number of lines.
func (t Tally) Total() (lines int) {
	for _, r := range t {
		lines += r.Lines
	}
	return lines
}

func (t Tally) describe(verb string) string {
	var out strings.Builder
	for _, r := range t {
		fmt.Fprintf(&out, "\n  %s %d: %s (first on line %d)", verb, r.Lines, r.Why, r.First)
	}
	return out.String()
}

func (n *Notes) String() string {
	return fmt.Sprintf("Jobs from the log: %d on %s, %d coupled. Processors to a node: %d. Lines skipped: %d.%s%s",
		n.Jobs, n.Cluster, n.Coupled, n.ProcsPerNode, n.Skipped.Total(),
		n.Skipped.describe("skipped"), n.Changed.describe("changed"))
}
