package trace

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sort"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// A Trace is a checked workload. Its lines are sorted by time, job ids are
// unique, and every cancel, status or update line names one of its jobs.
type Trace struct {
	// Lines leaves out the stop line.
	Lines []*Line
	// Stop is when the run ends.
	Stop float64
}

// Split returns the lines before the trace's zero, and the rest.
func (t *Trace) Split() (backlog, timed []*Line) {
	n := sort.Search(len(t.Lines), func(i int) bool { return t.Lines[i].At >= 0 })
	return t.Lines[:n], t.Lines[n:]
}

// Has reports whether any line is of the kind.
func (t *Trace) Has(kind Kind) bool {
	return slices.ContainsFunc(t.Lines, func(l *Line) bool { return l.Kind() == kind })
}

// Coupled reports whether the trace has any workflow.
func (t *Trace) Coupled() bool {
	return slices.ContainsFunc(t.Lines, func(l *Line) bool { return len(l.Pieces) > 1 })
}

// Uncoupled returns the trace with each workflow's pieces as ordinary jobs, and
// with no alternatives or ranges. A workflow's cancel goes to every piece, and its status queries are dropped. The
// trace must not be [Trace.Gated].
func (t *Trace) Uncoupled() *Trace {
	workflows := map[string]*Line{}
	for _, l := range t.Lines {
		if ForParent(l.Pieces) {
			workflows[l.ID] = l
		}
	}
	out := &Trace{Stop: t.Stop}
	for _, l := range t.Lines {
		whole := workflows[l.Subject()]
		if l.Kind() == KindJob {
			whole = workflows[l.ID]
		}
		if whole == nil {
			out.Lines = append(out.Lines, l)
			continue
		}
		for i := range whole.Pieces {
			part := *l
			part.Whole, part.Part = whole, i
			id := fmt.Sprintf("%s#piece%d", whole.ID, i)
			switch l.Kind() {
			case KindJob:
				piece := whole.Pieces[i]
				piece.Or, piece.MaxNodes, piece.Service, piece.Needs, piece.ReadyAfter, piece.ReadyLimit = nil, 0, false, nil, 0, 0
				part.ID, part.Pieces, part.FixedStart, part.Book, part.Home = id, []Piece{piece}, false, false, ""
				part.Urgent, part.Reservation = false, ""
			case KindCancel:
				if l.Piece != nil && *l.Piece != i {
					continue
				}
				part.Cancel, part.Piece = id, nil
			default:
				continue
			}
			out.Lines = append(out.Lines, &part)
		}
	}
	return out
}

// Group returns the group that takes a job or upkeep line, or that a fault line strikes.
// The trace must have been checked against the site.
func (l *Line) Group(s *site.Site) int {
	switch f := l.Facility(s); {
	case len(l.Pieces) == 1 && !HasChoice(l.Pieces) && !l.Book && !l.Urgent && l.Reservation == "" && l.Singleton == "" && f == s.FacilityOf(s.Cluster(l.Pieces[0].Cluster).Group):
		return s.Cluster(l.Pieces[0].Cluster).Group
	case l.Hosts() != "":
		cluster, _ := home(s, l.Hosts())
		return cluster.Group
	case f != nil:
		return f.Group
	case len(l.Pieces) > 0 || l.Target == Parent:
		return core.ParentGroup
	}
	return s.Cluster(l.Target).Group
}

// Facility returns a job line's home, or a fault line's target if that is a facility, or nil.
func (l *Line) Facility(s *site.Site) *site.Facility {
	if len(s.Facilities) > 0 && len(l.Pieces) > 0 && l.Home == "" {
		return s.FacilityOf(s.Cluster(l.Pieces[0].Cluster).Group)
	}
	return s.Facility(l.Home + l.Target)
}

// Write writes the trace as JSON Lines.
func (t *Trace) Write(w io.Writer) error {
	buffered := bufio.NewWriterSize(w, 1<<16)
	encoder := json.NewEncoder(buffered)
	for _, l := range append(slices.Clip(t.Lines), &Line{At: t.Stop, Stop: true}) {
		if err := encoder.Encode(l); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// WideNodes is the size from which a job counts as wide.
const WideNodes = 256
