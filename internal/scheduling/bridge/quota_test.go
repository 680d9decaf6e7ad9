package bridge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// limited gives a part's probe a limit on nodes.
func (r *rig) limited(part *wire.Part, most, used float64) []Limit {
	limits := []Limit{{Name: "GrpTRES node", Most: most, Used: used, Shared: true, Need: func(_ int, nodes int32, _ time.Duration) float64 { return float64(nodes) }}}
	r.quote(part)
	clear(r.line.admitted.byID) // Slurm never shows a probe without its limits.
	for i, j := range r.slurm.state.Jobs {
		if strings.HasPrefix(j.Label, "rank-") {
			r.slurm.state.Jobs[i].Limits = limits
		}
	}
	r.until(r.env.Time.Sub(zero).Seconds() + 2)
	return limits
}

func TestAPartWaitsForRoomInALimitAndIsRefusedIfThereCanBeNone(t *testing.T) {
	for _, test := range []struct {
		most, used    float64
		turn, refused bool
	}{{2, 0, true, false}, {2, 1, false, false}, {1, 0, false, true}} {
		r, part := newRig(t), partOf(1000, 2)
		r.limited(part, test.most, test.used)
		if q := r.quote(part); q.Turn != test.turn || q.Refused != test.refused || !q.Turn && !strings.Contains(q.Reason, "GrpTRES node") {
			t.Errorf("with %v the quote is %v", test, q)
		}
	}
}

func TestAPartGoesBehindAHigherJobThatWillFillItsLimit(t *testing.T) {
	r, part := newRig(t, running(1, 100, 0), pending(2, 1, 600, 100, 0)), partOf(1000, 2)
	r.slurm.job(2).Named = true
	r.wantQuote(part, true, 75)
	r.slurm.job(2).Limits = r.limited(part, 2, 0)
	r.until(4)
	r.wantQuote(part, true, 100+600+60+75)
}

func TestARangeGrowsNoFurtherThanALimit(t *testing.T) {
	r, part := newRig(t), partOf(1000, 1)
	part.Pieces[0].MaxNodes = 4
	r.limited(part, 3, 1)
	if growth := r.quote(part).Growth; len(growth) == 0 || !slices.Equal(growth[0].Nodes, []int32{1}) {
		t.Errorf("it may grow by %v", growth)
	}
}

func TestAHoldDoesNotMoveWhileItsLimitIsFull(t *testing.T) {
	for used, start := range map[float64]float64{0: 87, 1: 1075} {
		r, part := newRig(t, running(1, 1000, 0, 1, 2, 3)), partOf(1000, 2)
		r.commit(part, 1075)
		r.until(10)
		r.slurm.job(1).State = Over
		r.limited(part, 2, used)
		r.wantQuote(part, true, start)
	}
}
