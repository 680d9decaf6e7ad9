package trace

import (
	"errors"
	"fmt"

	"tutti/internal/text/hostlist"
)

// Sicknesses lists the ways in which a node that answers can be sick: every launch fails, its prolog
// fails at its end or never ends, or a stage-in or its epilog fails.
var Sicknesses = []string{Launch, "prolog", "hang", "stage", "epilog"}

// Prologs has the keys of a line from which on every start on some nodes needs a prolog.
type Prologs struct {
	Prolog string `json:"prolog,omitempty"`
	// Takes is the least and the most seconds that one takes. Epilog is the same, if they have one too.
	Takes  []float64 `json:"takes,omitempty"`
	Epilog []float64 `json:"epilog,omitempty"`
}

func (c *checker) prologs(l *Line) error {
	for i, span := range [][]float64{l.Takes, l.Epilog} {
		if (i == 0 || span != nil) && (len(span) != 2 || span[0] < 0 || span[1] < span[0] || span[1] > MaxSeconds) {
			return fmt.Errorf(`%q must be the least and the most seconds, as in [10, 140]`, []string{"takes", "epilog"}[i])
		}
	}
	return c.hosts(l.Prolog)
}

func (c *checker) hosts(list string) error {
	names, err := hostlist.Expand(list)
	for _, name := range names {
		if !c.nodes[name] {
			return fmt.Errorf("the site has no node %q", name)
		}
	}
	if err == nil && len(names) == 0 {
		return errors.New("the host list is empty")
	}
	return err
}
