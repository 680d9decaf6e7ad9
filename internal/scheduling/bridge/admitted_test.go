package bridge

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestAPartThatNeverFittedIsRefusedHoweverLateItComes(t *testing.T) {
	r := newRig(t)
	r.until(600)
	if q := r.quote(partOf(1000, 5)); !q.Refused {
		t.Errorf("the quote is %v", q)
	}
}

func TestAPartThatOnceFittedWaitsADayForItsPartition(t *testing.T) {
	r, part := newRig(t), partOf(1000, 3)
	r.wantQuote(part, true, 75)
	r.slurm.state.MaxNodes = 2
	r.Bridge = New(r.env, r.site, 1, r.slurm)
	r.env.Restart(t, r.Bridge)
	r.Connected(parent)
	r.until(20)
	if q := r.quote(part); q.Refused || !strings.Contains(q.Reason, "no job of over 2") {
		t.Fatalf("the quote is %v", q)
	}
	if q := r.quote(partOf(1000, 4)); !q.Refused {
		t.Errorf("for another of its choices, the quote is %v", q)
	}
	r.env.Time = r.env.Time.Add(refusalPatience)
	if q := r.quote(part); !q.Refused {
		t.Errorf("a day later the quote is %v", q)
	}
	r.say(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 1000}}})
	r.env.Time = r.env.Time.Add(refusalPatience)
	if r.until(r.env.Time.Sub(zero).Seconds() + 1); len(r.line.admitted.byID) != 0 {
		t.Error("it is remembered for ever")
	}
}

func TestProbesThatSlurmRefusesTakeNoPlaces(t *testing.T) {
	r := newRig(t)
	r.slurm.longest = time.Minute
	for n := range uint64(2 * maxProbes) {
		part := partOf(2000+1000*n, 1)
		part.Limit *= int64(2 + n)
		r.quote(part)
	}
	r.wantQuote(partOf(1000, 1), true, 75)
}

func TestEachPieceIsJudgedAndSubmittedWithItsOwnLimit(t *testing.T) {
	r, part := newRig(t), partOf(1000, 1)
	short := r.slurm.state.Settings
	short.MaxLimit = 30 * time.Minute
	r.slurm.state.Others = map[string]Settings{"short": short}
	part.Pieces = append(part.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: 1, Partition: "short"})
	part.Limit, part.Limits = int64(2*time.Hour), []int64{int64(2 * time.Hour), int64(10 * time.Minute)}
	r.wantQuote(part, true, 75)
	if got := jobFor(part, part.Pieces[1]).Limit; got != 10*time.Minute {
		t.Errorf("Slurm is asked for %v", got)
	}
}

func TestALimitThatEndsJobsCountsTheWaitAtTheGate(t *testing.T) {
	for most, refused := range map[float64]bool{2: true, 3: false} {
		r, part := newRig(t), partOf(1000, 1)
		r.limited(part, 0, 0)[0] = Limit{Name: "MaxTRESMinsPerJob", Most: most, EndsJobs: true, Need: func(_ int, _ int32, d time.Duration) float64 { return d.Minutes() }}
		if q := r.quote(part); q.Refused != refused || refused && !strings.Contains(q.Reason, "for 2m beyond") {
			t.Errorf("under %g minutes the quote is %v", most, q)
		}
	}
}

func TestAJobThatSlurmEndsBeforeItsOwnLimitWasNotSuspended(t *testing.T) {
	for _, suspended := range []bool{true, false} {
		f := started(t)
		j, want := f.slurm.job(f.pilot), wire.Outcome_OUTCOME_TIMEOUT
		j.State, j.Verdict, j.Start, j.End, j.Limit = Over, want, at(60), at(85), time.Minute
		if suspended {
			j.Start, want = at(20), nodeFailure
		}
		f.endScript(nodeFailure, 143)
		f.pass(3)
		f.wantEnd(want, "Slurm's timeout")
	}
}

func TestAPartWithNoPlaceForItsProbeAlsoWaitsForItsPartition(t *testing.T) {
	r := newRig(t)
	quoteAll := func() {
		for n := range uint64(maxProbes + 4) {
			part := partOf(1000+1000*n, 1)
			part.Limit *= int64(30 + n)
			r.quote(part)
			r.until(r.env.Time.Sub(zero).Seconds() + 1)
			if q := last(r, (*wire.ToParent).GetQuote); q.Refused {
				t.Fatalf("the quote is %v", q)
			}
		}
	}
	quoteAll()
	r.slurm.state.MaxLimit = 10 * time.Minute
	quoteAll()
}

func TestAPartitionsBoundRefusesAPieceOnlyOnceItsQOSIsKnown(t *testing.T) {
	for qos, refused := range map[string]bool{"long": false, "normal": true} {
		r, part := newRig(t), partOf(1000, 3)
		r.slurm.state.MaxNodes, r.slurm.state.Leaves = 2, map[string]Leave{}
		r.until(20)
		if q := r.quote(part); q.Refused || q.Turn || !strings.Contains(q.Reason, "database") {
			t.Fatalf("with no word from the database, the quote is %v", q)
		}
		r.slurm.state.Leaves = map[string]Leave{"normal": {}, "long": {MaxNodes: true}}
		for i := range r.slurm.state.Jobs {
			r.slurm.state.Jobs[i].QOS = qos
		}
		r.until(40)
		if q := r.quote(part); q.Refused != refused || q.Turn == refused {
			t.Errorf("if its owner's default is %s, the quote is %v", qos, q)
		}
	}
}

func TestAPluginsRefusalFailsAPartOnlyIfItLasts(t *testing.T) {
	r, part := newRig(t), partOf(1000, 1)
	r.slurm.vetoes = true
	for _, seconds := range []float64{0, 590, 640} {
		r.until(seconds)
		if q := r.quote(part); q.Turn || q.Refused != (seconds > 600) {
			t.Errorf("after %g s the quote is %v", seconds, q)
		}
	}
}

func TestProbesThatAPluginRefusesLeaveTheirPlacesToOthers(t *testing.T) {
	r := newRig(t)
	r.slurm.vetoes = true
	for i := range maxProbes {
		part := partOf(uint64(2000+i), 1)
		part.Limit *= int64(2 + i)
		r.quote(part)
	}
	r.until(5)
	r.slurm.vetoes = false
	r.quote(partOf(1000, 1))
	if r.until(10); !r.quote(partOf(1000, 1)).Turn {
		t.Error("the sound part has no turn")
	}
}
