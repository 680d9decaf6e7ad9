package bridge

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// queued returns a plain account's rig at 25 s, with a pilot for two nodes in the queue.
func queued(t *testing.T) *rig {
	r := newRig(t)
	r.slurm.state.Unprivileged = true
	r.until(20)
	r.quote(partOf(1000, 2))
	r.until(25)
	return r
}

func TestAQueuedPilotHasItsTurnOnlyOnNodesThatSuitItsPiece(t *testing.T) {
	t.Parallel()
	for story, nodes := range map[string][]int32{"right": {0, 1}, "in another partition": nil, "too few": {0}, "of another kind": {0, 3}} {
		f := &flown{rig: queued(t)}
		f.slurm.state.Classes = append(f.slurm.state.Classes, site.Class{}) // The partition has none of these.
		f.slurm.state.Nodes[3].Class = 1
		j := f.slurm.job(9000)
		j.State, j.Size, j.Nodes, j.First, j.Start, j.End = Running, max(2, len(nodes)), nodes, "n0", at(25), at(4000)
		f.call = &wire.PilotCall{Token: f.book.find(1000, 0).pieces[0].row.Token, Incarnation: 1, Ready: true}
		f.pass(10)
		if turn, cancelled := f.quote(partOf(1000, 2)).Turn, f.slurm.job(9000).State == Over; turn == cancelled || turn != (story == "right") {
			t.Errorf("with nodes that are %s, its turn is %v, and Slurm was asked to %q", story, turn, f.slurm.did)
		}
	}
}

// startPilots has Slurm start each of a queued part's at once, until the part is refused or some hours are over. Each takes a while to come to its gate.
func startPilots(r *rig, part *wire.Part, way time.Duration, hours float64) (limits []time.Duration, last *wire.Quote) {
	f := &flown{rig: r}
	r.slurm.dislikes = func(s Submission) error {
		limits = append(limits, s.MinLimit)
		return nil
	}
	for ; !last.GetRefused() && r.env.Time < at(hours*3600); last = r.quote(part) {
		f.silent = true
		if h := r.book.find(part.Job, 0); h != nil && h.pieces[0].job() != nil {
			p, j := h.pieces[0], r.slurm.job(h.pieces[0].job().ID)
			if j.State < Running {
				j.State, j.Size, j.Nodes, j.First, j.Start, j.End = Running, 2, []int32{0, 1}, "n0", r.env.Time, r.env.Time.Add(limits[len(limits)-1])
			}
			f.call, f.silent, f.dismissed, f.answer = &wire.PilotCall{Token: p.row.Token, Incarnation: 1, Ready: r.env.Time >= j.Start.Add(way)}, false, false, nil
		}
		f.pass(10)
	}
	return limits, last
}

func TestAPilotThatComesTooLateIsFollowedByALongerOneIfThatFits(t *testing.T) {
	t.Parallel()
	for most, fits := range map[time.Duration]bool{time.Hour: true, 2 * time.Minute: false} {
		r := newRig(t)
		r.slurm.state.Unprivileged, r.slurm.state.MaxLimit = true, most
		r.until(20)
		limits, last := startPilots(r, partOf(1000, 2), 65*time.Second, 0.25)
		if fits && (last.Refused || limits[1] < limits[0]+time.Minute) || !fits && (!last.Refused || !strings.Contains(last.Reason, "shorten")) {
			t.Errorf("under %v its pilots needed %v, and the last quote is %v", most, limits, last)
		}
	}
}

func TestAPieceWhosePartnersNeverComeDoesNotIdleWithoutEnd(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.slurm.state.Unprivileged = true
	r.until(20)
	if _, last := startPilots(r, partOf(1000, 2), 0, 6); !last.Refused || r.env.Time < at(4*3600) {
		t.Errorf("after %v its quote is %v", r.env.Time.Sub(zero), last)
	}
}

func TestAQueuedPilotIsLeftWhileItsNodesBoot(t *testing.T) {
	t.Parallel()
	r := queued(t)
	r.slurm.state.LeadTime, r.slurm.did = 11*time.Minute, nil
	j := r.slurm.job(9000)
	j.State, j.Booting, j.Size, j.Nodes, j.Start, j.End = Running, true, 2, []int32{0, 1}, at(25), at(4000)
	r.until(600)
	r.wantDone("")
}

func TestAPilotThatCalledAndThenVanishedBeforeItsGateIsReplaced(t *testing.T) {
	t.Parallel()
	r := queued(t)
	coretest.Call(r.Bridge, "", &wire.PilotCall{Token: r.book.find(1000, 0).pieces[0].row.Token, Incarnation: 1, Clock: int64(r.env.Time)})
	r.slurm.state.Jobs = nil
	if r.until(100); len(r.slurm.state.Jobs) != 1 {
		t.Errorf("Slurm was asked to %q", r.slurm.did)
	}
}

func TestAListOfSilentNodesThatCannotBeReadClearsNone(t *testing.T) {
	t.Parallel()
	for _, list := range []string{"n[0-", strings.Repeat("x,", 5000) + "n1"} {
		f := started(t)
		f.endScript(completed, 0)
		f.call.Swept, f.call.Findings = false, &wire.Findings{Silent: list, Lingers: int64(time.Minute)}
		f.pass(1)
		f.giveUpSecondNode()
		f.pass(2)
		f.wantFence("n[0-1]", "at first")
	}
}
