package planner

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/rows"
)

func TestAPartIsQuotedBehindThousandsThatArePromisedTheirBeginTime(t *testing.T) {
	const promised = 30_000
	r := newRig(t, strings.Replace(twoKinds, "a[01-12]", "b[1-40000]", 1))
	for job := range uint64(promised) {
		spec := r.partOf(1+job, string(rune('a'+job%20)), 1, 10*time.Minute)
		spec.Begin = at(60)
		h := &Hold{Row: &rows.ChildHold{Part: spec, Committed: r.Choose(spec, nil, spec.Begin)}}
		r.AddHold(h)
		r.Lay(h)
	}
	spec := r.partOf(1+promised, "a", 1, 10*time.Minute)
	spec.Begin = at(60)
	if q := r.quote(spec); !q.Turn || q.Estimate != spec.Begin {
		t.Errorf("with 10,000 nodes to spare, the quote is %v", q)
	}
}
