package bridge

import (
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// What goes wrong with a queued pilot is its own piece's affair. A lost one is replaced at once the first time, then after
// a pause that doubles, and in the end its workflow fails. A pilot that comes to its gate wipes that count out.

const (
	firstFailurePause, longestFailurePause = 10 * time.Second, 30 * time.Minute
	mostFailures                           = 12
	// A piece is given up once its pilots have idled for mostIdles times its max_idle, or that many hours if those are more.
	mostIdles = 4
	// A pilot that goes from the queue after blamelessWait is no failure. Its bridge may have been away for the night.
	blamelessWait = 10 * time.Minute
)

// wasTaken reports whether Slurm is known to have had a pilot. Its label is then never submitted again.
func (p *piece) wasTaken() bool { return p.submissions > 0 || p.row.Job != 0 || p.latest != nil }

// hasVanished reports whether Slurm no longer has such a pilot, and that is silent.
func (b *book) hasVanished(p *piece) bool {
	return p.wasTaken() && p.job() == nil && b.fresh() && b.reached(p.hold, p.heard.Add(callGap))
}

// misplaced reports whether a queued pilot that runs has any node which does not suit its piece, or too few. Its owner
// may have changed the job while it waited, or an admin the partition.
func (p *piece) misplaced(j *Job) bool {
	if !p.hold.queued() {
		return false
	}
	v := p.hold.view
	classes := v.classesOf(p.hold.row.Part.Pieces[p.index])
	unsuited := func(n int32) bool { return !slices.Contains(classes, int32(v.Nodes[n].Class)) }
	return len(j.Nodes) != j.Size || j.Size != int(p.size()) || slices.ContainsFunc(j.Nodes, unsuited)
}

// replaceLost defers a piece until it may have another pilot.
func (b *book) replaceLost(p *piece, why string) {
	j, now := p.job(), b.env.Now()
	blameless := (j == nil || j.First == "") && now.Sub(core.Time(p.row.QueuedAt)) >= blamelessWait
	row := b.deferPiece(p, why).row
	if !blameless {
		row.Failures++
	}
	var pause time.Duration
	if row.Failures > 1 && !blameless {
		pause = min(firstFailurePause<<(row.Failures-2), longestFailurePause)
	}
	row.NotBefore = int64(now.Add(pause))
}

// leastLimit is the shortest with which a queued pilot is of any use.
func (p *piece) leastLimit() time.Duration {
	return limitWith(p.hold.row.Part, p.hold.row.Part.Pieces[p.index], time.Duration(p.row.WayToGate)+leastIdle)
}

// cameTooLate reports whether a pilot's prolog and profile have left its job no time in which to agree a start.
func (p *piece) cameTooLate() bool {
	j, arrived := p.job(), core.Time(p.row.Arrived)
	return arrived != 0 && j != nil && j.State == Running && !j.Booting &&
		p.latestStart() < arrived.Add(saveTime+core.ArmAhead+stageTime(p.hold.row.Part))
}

// whyNoMore says why a deferred piece is to have no more pilots, or returns "".
func (p *piece) whyNoMore() string {
	h, spec := p.hold, p.hold.row.Part
	var most time.Duration
	if h.view != nil {
		most = h.view.partitionOf(spec.Pieces[p.index]).MaxLimit
	}
	switch idle := p.idle(); {
	case !p.deferred():
	case p.row.Failures >= mostFailures:
		return fmt.Sprintf("%d of its Slurm jobs in a row were lost on the way to the gate; at the last try, %s", mostFailures, h.row.Reason)
	case p.row.Failures > 1 && most != 0 && p.leastLimit() > most && p.row.WayToGate != 0:
		return fmt.Sprintf("its job needs %s to come to the gate and run, and the partition allows %s: shorten its time limit",
			units.FormatDuration(p.leastLimit()), units.FormatDuration(most))
	case idle >= mostIdles*max(time.Hour, maxIdleOf(spec)):
		return fmt.Sprintf("its Slurm jobs have idled for %s in all, and never had nodes at the same time as their partners", units.FormatDuration(idle.Round(time.Minute)))
	}
	return ""
}

// lookAtRefusals returns the outlook of a part if Slurm will not have one of its pilots, or will not run it.
func (l *line) lookAtRefusals(spec *wire.Part, h *hold) (_ outlook, refused bool) {
	taken := true
	for _, p := range h.pieces {
		var why string
		switch j := p.job(); {
		case p.whyNoMore() != "":
			return outlook{refused: true, reason: p.whyNoMore()}, true
		case isRefusal(p.veto.err) || p.veto.lasted(vetoPatience):
			why = p.veto.err.Error()
		case p.veto.err != nil:
			return outlook{reason: p.veto.err.Error()}, true
		case j != nil && j.Unfit:
			why = fmt.Sprintf("Slurm allows no job of its size (%s): change what the piece asks for, or its QOS", j.Reason)
		case j != nil && j.TooLong && j.Limit <= p.leastLimit():
			why = fmt.Sprintf("its job needs %s to wait for its partners and run, which is more than Slurm allows it (%s): shorten its time limit",
				units.FormatDuration(j.Limit), j.Reason)
		default:
			taken = taken && j != nil && !j.TooLong
			continue
		}
		return outlook{reason: why, refused: l.admitted.refuse(spec, byAccounting)}, true
	}
	if taken {
		l.admitted.add(spec, byAccounting)
	}
	return outlook{}, false
}
