package record

import (
	"cmp"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// A Reserve is the adding or removal of a reservation, and its answer.
type Reserve struct {
	trace.Reserving
	Remove  bool     `json:"remove,omitempty"`
	Account string   `json:"account,omitempty"`
	Begin   *float64 `json:"begin,omitempty"`
	For     float64  `json:"for,omitempty"`
	Sent    float64  `json:"sent"`
	Replied float64  `json:"replied"`
	Answer  string   `json:"answer"`
	Error   string   `json:"error,omitempty"`
}

// AskedToReserve notes the answer to such a line.
func (b *Builder) AskedToReserve(line *trace.Line, e Exchange) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reserves = append(b.reserves, observation{line: line, Exchange: e})
}

func (f *finisher) addReserves(r *Record) {
	slices.SortStableFunc(f.reserves, func(a, b observation) int { return cmp.Compare(a.line.At, b.line.At) })
	for _, o := range f.reserves {
		l := o.line
		line := Reserve{Reserving: l.Reserving, Remove: l.Remove, Account: l.Account, Begin: l.Begin, For: l.For, Sent: f.seconds(o.Sent), Replied: f.seconds(o.Replied)}
		line.Answer, line.Error = o.answer()
		r.Reserves = append(r.Reserves, line)
	}
}

func capsOn(s *site.Site, job *trace.Line) (nodes map[string]int) {
	for _, c := range s.Caps(job.User, cmp.Or(job.Account, s.HomeAccount(job.User))) {
		if c.Nodes > 0 && nodes == nil {
			nodes = map[string]int{}
		}
		if c.Nodes > 0 {
			nodes[c.Holder()] = c.Nodes
		}
	}
	return nodes
}

func memberOf(s *site.Site, job *trace.Line) (account string, shares float64) {
	if a := s.Account(cmp.Or(job.Account, s.HomeAccount(job.User))); a != nil {
		return a.Name, cmp.Or(a.Users[job.User], 1)
	}
	return "", 0
}
