package scenarios

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

const restoreGrace = 20

// saving returns a job that takes all of its grace.
func saving(id string, runtime float64, pieces ...trace.Piece) *trace.Line {
	line := job(id, "ann", runtime, pieces...)
	line.Grace = new(float64(restoreGrace))
	return line
}

// played ends the play. There is no audit, which would have to be told what the restore took back.
func (s *stage) played() result {
	s.t.Helper()
	s.trace.Stop = s.Now()
	played, err := s.Finish()
	if err != nil {
		s.t.Fatal(err)
	}
	return result{Record: played, t: s.t}
}

func (s *stage) update(id string, request *tuttiv1.UpdateRequest) {
	s.t.Helper()
	request.Id = s.Number(id)
	ask[*tuttiv1.UpdateResponse](s, groups[core.GroupOf(request.Id)], request)
}

func (s *stage) release(id string) { s.update(id, &tuttiv1.UpdateRequest{Held: new(false)}) }

func (s *stage) wantHeld(id string, cause tuttiv1.Cause) *tuttiv1.Job {
	s.t.Helper()
	job := s.get(id)
	if job.Summary.Cause != cause || job.Summary.State == running {
		s.t.Errorf("at %.1f, want %s to be held for %v, got %v", s.Now(), id, cause, job)
	}
	return job
}

const heldWithAll, heldApart = tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE, tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES

// wantGrace checks that each of a job's runs that was going at a time was stopped with all of its grace, and returns when the last ended.
func (r result) wantGrace(id string, at float64) (ended float64) {
	r.t.Helper()
	for _, run := range r.runs(id) {
		if run.Start > at || run.End != nil && *run.End < at {
			continue
		} else if run.End == nil || run.Told == nil || *run.End-*run.Told < restoreGrace-0.1 {
			r.t.Fatalf("%s on %s did not have its grace: told at %v, ended at %v", id, run.Nodes, orNaN(run.Told), orNaN(run.End))
		}
		ended = max(ended, *run.End)
	}
	if ended == 0 {
		r.t.Fatalf("%s was not running at %v", id, at)
	}
	return ended
}

func orNaN(at *float64) float64 {
	if at == nil {
		return math.NaN()
	}
	return *at
}

func (r result) firstStartAfter(id string, at float64) float64 {
	runs := r.runs(id)
	if i := slices.IndexFunc(runs, func(run record.Run) bool { return run.Start > at }); i >= 0 {
		return runs[i].Start
	}
	return math.Inf(1)
}

// inEachEpoch plays with each kind of job and each scheduler that it could lose.
func inEachEpoch(t *testing.T, play func(s *stage, restored string, pieces []trace.Piece)) {
	for name, c := range map[string]struct {
		restored string
		pieces   []trace.Piece
	}{
		"an ordinary job":       {"a", []trace.Piece{on("a", 2)}},
		"a range":               {"a", []trace.Piece{{Cluster: "a", Nodes: 1, MaxNodes: 2}}},
		"a workflow's cluster":  {"a", []trace.Piece{on("a", 2), on("b", 1)}},
		"a workflow's parent":   {parent, []trace.Piece{on("a", 2), on("b", 1)}},
		"a parent, and choices": {parent, []trace.Piece{on("a", 2), {Cluster: "b", Nodes: 1, Or: []trace.Piece{on("c", 1)}}}},
	} {
		t.Run(name, func(t *testing.T) { play(machines(t), c.restored, slices.Clone(c.pieces)) })
	}
}

// Whatever has become of a job since the backup, the restore knows only that it is old.
func TestARestoreStopsAllThatRunsWithItsGraceAndRunsNothingAgainUnasked(t *testing.T) {
	for name, since := range map[string]struct {
		begin         *float64
		once, replace bool
		change        *tuttiv1.UpdateRequest
	}{
		"it runs on":          {},
		"it has started":      {begin: new(45.0)},
		"it runs only once":   {begin: new(45.0), once: true},
		"it was requeued":     {change: &tuttiv1.UpdateRequest{Requeue: true}},
		"it has more time":    {change: &tuttiv1.UpdateRequest{Limit: new(2000.0)}},
		"a node was replaced": {replace: true},
	} {
		t.Run(name, func(t *testing.T) {
			inEachEpoch(t, func(s *stage, restored string, pieces []trace.Piece) {
				line := saving("j", 400, pieces...)
				if line.Begin, line.NoRequeue = since.begin, since.once; since.replace {
					line.Pieces[0].OnNodeLoss = trace.Replace
					s.send(50, nodeDown("a2", 5))
				}
				s.send(1, line)
				s.restore(restored, 40, 200, 210)
				s.send(215, fault(trace.Kill, restored, trace.Leader, 5))
				if s.RunUntil(50); since.change != nil {
					s.update("j", proto.CloneOf(since.change))
				}
				s.RunUntil(300)
				if line.NoRequeue {
					s.wantHeld("j", heldApart)
				} else {
					s.wantHeld("j", heldWithAll)
				}
				s.update("j", &tuttiv1.UpdateRequest{Held: new(false), Rerun: line.NoRequeue})
				s.wantAt(750, "j", completed)
				r := s.played()
				if ended, again := r.wantGrace("j", 205), r.firstStartAfter("j", 205); ended > 250 || again < 300 {
					s.t.Errorf("it was stopped by %.1f s, and began again at %.1f s", ended, again)
				}
			})
		})
	}
}

func TestAJobThatIsReleasedAtOnceWaitsForItsOldGrace(t *testing.T) {
	inEachEpoch(t, func(s *stage, restored string, pieces []trace.Piece) {
		s.send(1, notBefore(20, saving("j", 400, pieces...)))
		s.restore(restored, 10, 200, 210)
		s.RunUntil(214)
		s.release("j")
		s.wantAt(260, "j", running)
		r := s.played()
		if ended, again := r.wantGrace("j", 205), r.firstStartAfter("j", 205); again < ended {
			s.t.Errorf("it began again at %.1f s, and was stopped by %.1f s", again, ended)
		}
	})
}

func TestAJobThatCompletesWhileItsSchedulerIsLostIsNotReleasedWithTheOthers(t *testing.T) {
	inEachEpoch(t, func(s *stage, restored string, pieces []trace.Piece) {
		s.send(1, notBefore(20, job("j", "ann", 185, pieces...)))
		s.restore(restored, 10, 200, 210)
		s.RunUntil(240)
		if job := s.wantHeld("j", heldApart); !strings.Contains(job.Summary.Reason, "had exited with 0") {
			s.t.Errorf("it has no report: %v", job)
		}
		s.update("j", &tuttiv1.UpdateRequest{Settle: completed})
		if used := s.wantAt(241, "j", completed).NodeSeconds; used < 2*175 {
			s.t.Errorf("it is charged %.1f node-seconds", used)
		}
	})
}

func TestAJobOfTheBackupThatCompletesWhileItsSchedulerIsLostHasCompleted(t *testing.T) {
	for restored, pieces := range map[string][]trace.Piece{"a": {on("a", 2)}, parent: {on("a", 2), on("b", 1)}} {
		t.Run(restored, func(t *testing.T) {
			s := machines(t)
			s.send(1, job("j", "ann", 204, pieces...))
			s.restore(restored, 10, 200, 210)
			s.wantAt(240, "j", completed)
		})
	}
}

func TestAJobThatTheBackupLacksIsStoppedAndBilledAndItsDependentWaits(t *testing.T) {
	for restored, pieces := range map[string][]trace.Piece{"a": {on("a", 2)}, parent: {on("a", 1), on("b", 1)}} {
		t.Run(restored, func(t *testing.T) {
			s := machines(t)
			s.restore(restored, 5, 200, 210)
			s.send(10, saving("stopped", hour, pieces...))
			s.send(10, job("done", "ann", 195, pieces...))
			s.send(215, fault(trace.Kill, restored, trace.Leader, 5))
			s.RunUntil(20)
			waits, runs := s.dependOn("stopped"), s.dependOn("done")
			s.RunUntil(260)
			for id, want := range map[string]struct {
				state tuttiv1.State
				used  float64
			}{"stopped": {tuttiv1.State_STATE_FAILED, 2 * 220}, "done": {completed, 2 * 195}} {
				if got := s.wantFate(id, want.state, jobspec.SubmissionLost).Summary; math.Abs(got.NodeSeconds-want.used) > 8 || got.User != "ann" {
					t.Errorf("want %v node-seconds of ann's, got %v", want.used, got)
				}
			}
			if job := ask[*tuttiv1.GetResponse](s, "c", runs).Job; job.Summary.State != completed {
				t.Errorf("the dependent of one that completed: %v", job)
			}
			if job := ask[*tuttiv1.GetResponse](s, "c", waits).Job; job.Summary.State != pending || !strings.Contains(job.Summary.Reason, "tutti after") {
				t.Errorf("the dependent of one that was stopped: %v", job)
			}
			s.played().wantGrace("stopped", 205)
		})
	}
}

func TestTheDependentOfAJobThatTheBackupLacksWaitsForItsEpilog(t *testing.T) {
	s, programs := machines(t), prolog("a[1-4]", 1, 1)
	programs.Epilog = []float64{60, 60}
	s.send(0, programs)
	s.restore("a", 5, 200, 210)
	s.send(10, job("done", "ann", 193, on("a", 2)))
	s.RunUntil(20)
	next := s.dependOn("done")
	s.wantAllAt(260, pending, next.Id)
	s.wantAllAt(300, completed, next.Id)
}

// The script's machine is cut off, so the script may go on using the second node.
func TestARestoredClusterGivesAwayNoNodeUntilEveryMachineIsAccountedFor(t *testing.T) {
	for name, c := range map[string]struct {
		cut, from, to float64
		dead          bool
	}{"heard": {cut: 200, from: 225, to: 235}, "past its fence": {from: 35 + 12*minute, to: 35 + 13*minute}, "declared dead": {dead: true, from: 100, to: 110}} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.restore("a", 5, 30, 35)
			s.send(10, job("old", "ann", hour, on("a", 2), on("b", 1)))
			s.RunUntil(25)
			s.silence(trace.Isolate, "a1", c.cut)
			s.RunUntil(45)
			id := s.submitTo(clusterA, &tuttiv1.JobSpec{Limit: 5, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 3}}})
			s.RunUntil(100)
			if warnings := fmt.Sprint(s.status("a").Warnings); !strings.Contains(warnings, "starts nothing until") {
				t.Errorf("it warns only of %s", warnings)
			}
			if class := s.status("a").Classes[0]; class.Down != 1 {
				t.Errorf("only a1 is down, and it says %v", class)
			}
			if job := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job.Summary; job.Start != 0 {
				t.Errorf("it is given a start: %v", job)
			}
			if c.dead {
				ask[*tuttiv1.DrainResponse](s, "a", &tuttiv1.DrainRequest{Nodes: "a1", Dead: true, Reason: "burnt"})
			}
			s.RunUntil(c.to + 10)
			if start := ask[*tuttiv1.GetResponse](s, "a", &tuttiv1.GetRequest{Id: id}).Job.Summary.Start - s.Zero().Seconds(); start < c.from || start > c.to {
				t.Errorf("it started at %.1f s, want %v to %v", start, c.from, c.to)
			}
		})
	}
}

func TestAJobThatFrozeWhileItsSchedulerWasLostIsThawedForItsGrace(t *testing.T) {
	for name, backup := range map[string]float64{"the backup has its run": 30, "it has started since": 5} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(1, notBefore(10, saving("j", 900, on("a", 2))))
			s.restore("a", backup, 60, 30*minute)
			s.RunUntil(32 * minute)
			s.wantHeld("j", heldWithAll)
			r := s.played()
			if r.wantGrace("j", 30*minute); len(r.runs("j")[0].Frozen) == 0 {
				t.Error("it was never frozen")
			}
		})
	}
}

// Its machine is cut off, it runs again elsewhere and completes, and then the machine is back for the restore.
func TestAnAttemptThatALaterOneHasFollowedIsNotThawedByARestore(t *testing.T) {
	for name, backup := range map[string]float64{"the backup has its run": 30, "it has started since": 5} {
		t.Run(name, func(t *testing.T) {
			s := machines(t)
			s.send(1, notBefore(10, saving("j", 900, on("a", 1))))
			s.restore("a", backup, 40*minute, 41*minute)
			s.RunUntil(60)
			s.silence(trace.Isolate, s.nodeOf("j", 0), 39.5*minute)
			s.wantAt(39*minute, "j", completed)
			s.RunUntil(43 * minute)
			if first := s.played().runs("j")[0]; first.Cleared == nil {
				t.Errorf("it went on after its freeze: %+v", first)
			}
		})
	}
}

func TestAGuestThatARestoredHomeLacksIsStoppedWithItsGrace(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, twoSites)
	s.restore(parent, 5, 200, 210)
	s.send(10, saving("w", hour, on("a", 1), on("b", 1)))
	s.RunUntil(215)
	ask[*tuttiv1.PartnersResponse](s, parent, &tuttiv1.PartnersRequest{Name: "south", Change: &tuttiv1.PartnersRequest_Resume{Resume: true}})
	s.RunUntil(260)
	s.wantFate("w", tuttiv1.State_STATE_FAILED, jobspec.SubmissionLost)
	s.played().wantGrace("w", 205)
}

// The workflow stages in at a partner from 5 s, and the machine there is cut off until 300 s.
func TestNoDependentStartsBesideAStageInThatARestoredHomeHasLostAtAPartner(t *testing.T) {
	for name, backup := range map[string]float64{"the backup lacks it": 1, "it is cancelled under one leader, and the next hears no partner": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, twoSites)
			s.send(5, job("w", "ann", 10, on("a", 1), staging(on("b", 1), 600)))
			s.restore(parent, backup, 20, 25)
			s.RunUntil(15)
			next := s.afterAny(s.Number("w"))
			s.RunUntil(19)
			s.cutOff()
			s.RunUntil(28)
			ask[*tuttiv1.PartnersResponse](s, parent, &tuttiv1.PartnersRequest{Name: "south", Change: &tuttiv1.PartnersRequest_Resume{Resume: true}})
			if s.RunUntil(31); backup > 5 {
				s.Inject(fault(trace.Isolate, "b", trace.AllReplicas, 100))
				ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
				s.Strike(fault(trace.Kill, parent, trace.Leader, 2), s.Pick(core.ParentGroup, trace.Leader)...)
			}
			s.wantAllAt(120, pending, next.Id)
			if backup > 5 {
				s.wantAllAt(330, completed, next.Id)
			}
		})
	}
}

// Its cluster's leader changes while the restored parent is stopping it.
func TestAWorkflowInItsGraceShowsItsRestoresHoldThroughAChangeOfLeader(t *testing.T) {
	s := machines(t)
	s.send(1, saving("w", hour, on("a", 1), on("b", 1)))
	s.restore(parent, 30, 40, 45)
	s.send(48, fault(trace.Kill, "a", trace.Leader, 1))
	for at := 47.0; at < 64; at++ {
		s.RunUntil(at)
		shown := s.get("w").Summary
		if shown.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE {
			t.Fatalf("at %v it is %v", at, shown)
		}
		if at > 54 && shown.State == unknown {
			t.Fatalf("all of its machines are in touch, and it says %q", shown.Reason)
		}
	}
}

func TestKnownAWorkflowThatIsCancelledWhileItsHostIsRestoredIsChargedTooLittle(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, twoSites)
	s.send(10, job("w", "ann", hour, on("a", 1), on("b", 2)))
	s.At(5, func() { s.BackUp(south, func(b *sim.Backup) { s.At(40, func() { s.Restore(b, 40) }) }) })
	s.RunUntil(45)
	ask[*tuttiv1.CancelResponse](s, parent, &tuttiv1.CancelRequest{Id: s.Number("w")})
	s.RunUntil(90)
	if _, err := sim.Ask[*tuttiv1.PartnersResponse](s.Sim, south, &tuttiv1.PartnersRequest{Name: "north", Change: &tuttiv1.PartnersRequest_Resume{Resume: true}}); err != nil {
		t.Fatal(err)
	}
	s.RunUntil(10 * minute)
	charged, used := s.get("w").Summary.NodeSeconds, 0.0
	for _, run := range s.played().Runs {
		used += float64(len(expandList(t, run.Nodes))) * (endOf(run) - run.Start)
	}
	knownbug.Expect(t, "R1", errorIf(charged < used-10, "it is charged %.0f node-seconds of %.0f", charged, used))
}
