package record

import (
	"cmp"
	"slices"

	"tutti/internal/lab/trace"
)

// Upkeep is a drain, a resume, or the booking or removal of a window, and its answer.
type Upkeep struct {
	trace.Upkeep
	Cluster string  `json:"cluster"`
	Due     float64 `json:"due"`
	Sent    float64 `json:"sent"`
	Replied float64 `json:"replied"`
	Answer  string  `json:"answer"`
	Error   string  `json:"error,omitempty"`
	// These are a window's. Overlapping has the ids of the jobs that its answer listed.
	ID          string   `json:"id,omitempty"`
	Begin       *float64 `json:"begin,omitempty"`
	For         float64  `json:"for,omitempty"`
	Overlapping []string `json:"overlapping,omitempty"`
}

type upkeep struct {
	observation
	overlapping []uint64
}

// KeptUp notes the answer to a drain, resume or maintenance line.
func (b *Builder) KeptUp(line *trace.Line, e Exchange, overlapping []uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.upkeep = append(b.upkeep, upkeep{observation{line: line, Exchange: e}, overlapping})
}

func (f *finisher) addUpkeep(r *Record) {
	slices.SortStableFunc(f.upkeep, func(a, b upkeep) int { return cmp.Compare(a.line.At, b.line.At) })
	for _, o := range f.upkeep {
		l := o.line
		u := Upkeep{
			Upkeep: l.Upkeep, Cluster: f.site.GroupName(l.Group(f.site)), ID: l.ID, Begin: l.Begin, For: l.For,
			Due: l.At, Sent: f.seconds(o.Sent), Replied: f.seconds(o.Replied),
		}
		u.Answer, u.Error = o.answer()
		for _, number := range o.overlapping {
			u.Overlapping = append(u.Overlapping, f.id(number))
		}
		r.Upkeep = append(r.Upkeep, u)
	}
}
