package fleet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

const (
	noFolder    = "there is no such folder"
	usualMounts = 1
)

// A mount is a machine on which a job's folder may be missing, at its launch and at a rehearsal.
type mount struct {
	stubborn
	misfires bool
	trouble  string
	mounts   uint64
	turns    []*wire.Checked_Turn
}

func (m *mount) Check(launch *wire.StartShare, done func(*wire.Checked)) {
	if launch == nil {
		done(&wire.Checked{})
	} else {
		done(&wire.Checked{Trouble: m.trouble, Mounts: m.mounts, Turns: m.turns})
	}
}

func (m *mount) Start(order *wire.StartShare) {
	end := &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_ENDED, Started: order.Window.Opens, Ended: order.Window.Opens}
	end.Ran, end.Outcome = true, wire.Outcome_OUTCOME_COMPLETED
	if order.Task.Limit == int64(time.Hour) { // It goes on, as a node that stands by does without the folder.
		end.Phase, end.Outcome, end.Ended, end.Misfired = wire.ShareState_PHASE_RUNNING, 0, 0, m.misfires
	} else if m.misfires {
		end.Ran, end.Outcome, end.ExitCode, end.Detail, end.Misfired = false, wire.Outcome_OUTCOME_FAILED, 127, noFolder, true
	}
	m.news = append(m.news, end)
}

// withMounts has a machine for each letter. The folder is missing on an x, and only until a rehearsal on a t.
func withMounts(t *testing.T, letters string) (w *world, mounts []*mount) {
	w = newWorld(t, newCluster(len(letters), 1, 1))
	for i, h := range w.hosts {
		m := &mount{misfires: letters[i] != '.', mounts: usualMounts}
		if letters[i] == 'x' {
			m.trouble, m.mounts = noFolder, 0
		}
		w.cut(h)
		h.agent, mounts = agent.New(h.env, w.cluster, h.number, m), append(mounts, m)
		w.connect(h)
	}
	w.pass(time.Second)
	return w, mounts
}

func scriptOf(user string) *wire.Task {
	return &wire.Task{User: user, Limit: int64(time.Minute), Script: &tuttiv1.Script{Text: "true"}}
}

// tryOnce returns how one attempt on one node has ended after a moment.
func (w *world) tryOnce(id RunID, user string) *wire.RunStatus {
	w.Helper()
	w.launch(id, scriptOf(user), 1)
	w.pass(100 * time.Millisecond)
	if w.status(id).Ended == 0 {
		w.Fatalf("the run is still %v", w.status(id))
	}
	return w.status(id)
}

func TestWhoIsBlamedForAMisfire(t *testing.T) {
	for letters, want := range map[string]string{
		"x.......": "the node", "x.": "the node", "xx..": "the node",
		"xxxxxxxx": "the job", "x": "the job",
		"xxx.": "neither", "xx.": "neither", "tttt": "neither",
	} {
		w, _ := withMounts(t, letters)
		end, drained := w.tryOnce(job1, "ann"), w.fleet.Drained()[0]
		requeued := jobspec.Lost(end.Outcome) && !jobspec.MayHaveRun(end)
		if !map[string]bool{
			"the node": requeued && !end.CostsTry && drained == 1 && strings.Contains(w.fleet.State(0).Drained, noFolder),
			"the job":  end.Outcome == wire.Outcome_OUTCOME_FAILED && end.ExitCode == 127 && drained == 0,
			"neither":  requeued && end.CostsTry && drained == 0,
		}[want] {
			t.Errorf("on %s, want %s blamed, and got %v with %d drained", letters, want, end, drained)
		}
	}
}

func TestAJobFindsTheOneNodeThatHasItsFolder(t *testing.T) {
	w, _ := withMounts(t, "xxx.")
	var end *wire.RunStatus
	for attempt := range uint32(4) {
		end = w.tryOnce(RunID{Job: job1.Job, Attempt: attempt + 1}, "ann")
	}
	if end.Outcome != wire.Outcome_OUTCOME_COMPLETED || w.fleet.AnyDrained() {
		t.Errorf("its fourth try is %v, with %v drained", end, w.fleet.Drained())
	}
}

func TestOneUsersJobsDrainOnlyAFewMachines(t *testing.T) {
	w, mounts := withMounts(t, strings.Repeat(".", 20))
	for i, m := range mounts[:5] {
		m.misfires, m.trouble, m.mounts = true, noFolder, usualMounts+1
		if end := w.tryOnce(RunID{Job: uint64(i + 1), Attempt: 1}, "ann"); !jobspec.Lost(end.Outcome) {
			t.Errorf("job %d is %v", i+1, end)
		}
	}
	byAnn := w.fleet.Drained()[0]
	if w.tryOnce(job1, "bob"); byAnn != 4 || w.fleet.Drained()[0] != 5 {
		t.Errorf("one user drained %d, and two drained %d", byAnn, w.fleet.Drained()[0])
	}
}

func TestWhatAUserCouldHaveDoneDrainsAMachineOnlyIfItFailsAnotherUserToo(t *testing.T) {
	w, mounts := withMounts(t, "x...")
	mounts[0].mounts = usualMounts
	for i, user := range []string{"bob", "ann", "ann", "ann"} {
		if end := w.tryOnce(RunID{Job: uint64(i + 1), Attempt: 1}, user); !jobspec.Lost(end.Outcome) || w.fleet.AnyDrained() {
			t.Fatalf("job %d is %v, with %v drained", i+1, end, w.fleet.Drained())
		}
		if user == "bob" {
			w.pass(suspicionLasts)
		}
	}
	if w.tryOnce(job1, "bob"); !w.fleet.AnyDrained() {
		t.Error("it fails two users' jobs, and stays in service")
	}
}

func TestAMachineReturnsWithItsMountThoughTheFolderHasGone(t *testing.T) {
	w, mounts := withMounts(t, "x...")
	if w.tryOnce(job1, "ann"); !w.fleet.AnyDrained() {
		t.Fatal("it was not drained")
	}
	mounts[0].mounts = usualMounts
	w.pass(unfitCheck + time.Second)
	w.wantDrained("")
}

func TestACancelDuringAnInquiryFreesTheNode(t *testing.T) {
	for step := range 8 {
		w, _ := withMounts(t, "xxx")
		w.launch(job1, scriptOf("ann"), 1)
		w.pass(time.Duration(step+1) * time.Millisecond)
		w.do(func(f *Fleet) { f.Kill(job1, wire.Outcome_OUTCOME_CANCELLED) })
		w.pass(answersPatience)
		if end := w.status(job1); end.Ended == 0 || jobspec.Lost(end.Outcome) || !w.hosts[0].agent.Empty() || w.fleet.AnyDrained() {
			t.Errorf("with a cancel after %d ms, the run is %v", step+1, end)
		}
	}
}

func TestAMachineReturnsOnceTheLaunchThatFailedWouldWork(t *testing.T) {
	for _, mends := range []bool{true, false} {
		w, mounts := withMounts(t, "x...")
		w.tryOnce(job1, "ann")
		w.failOver()
		w.connectAll()
		w.pass(50 * time.Minute)
		w.wantDrained(fmt.Sprintf("it cannot launch jobs: ann's job %d can start elsewhere, but not here (%s)", job1.Job, noFolder))
		if mends {
			mounts[0].trouble = ""
			w.pass(unfitCheck)
		} else { // The owner may have removed the folder everywhere.
			w.pass(12 * time.Minute)
		}
		w.wantDrained("")
	}
}

func TestNoFaultDuringAnInquiryBlamesASoundJob(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"failover":     (*world).failOver,
		"suspect cut":  func(w *world) { w.cut(w.hosts[0]) },
		"jury cut":     func(w *world) { w.cut(w.hosts[1]); w.cut(w.hosts[2]) },
		"suspect lost": func(w *world) { w.cut(w.hosts[0]); w.pass(2 * nodeTimeout) },
	} {
		for step := range 8 {
			w, _ := withMounts(t, "x..")
			w.launch(job1, scriptOf("ann"), 1)
			w.pass(time.Duration(step+1) * time.Millisecond)
			fault(w)
			w.pass(10 * time.Millisecond)
			w.connectAll()
			w.pass(2 * answersPatience)
			if end := w.status(job1); end.Ended == 0 || !jobspec.Lost(end.Outcome) || jobspec.MayHaveRun(end) || !w.hosts[0].agent.Empty() {
				t.Errorf("with %s after %d ms, the run is %v", name, step+1, end)
			}
		}
	}
}

func TestAJobThatHasBegunLeavesABadNodeOnlyIfItMayRunAgain(t *testing.T) {
	for _, once := range []bool{false, true} {
		w, _ := withMounts(t, ".x..")
		task := scriptOf("ann")
		task.Limit, task.NoRequeue = int64(time.Hour), once
		w.launch(job1, task, 2)
		w.pass(time.Second)
		if run := w.status(job1); (run.Outcome == wire.Outcome_OUTCOME_UNSPECIFIED) != once || !w.fleet.AnyDrained() {
			t.Errorf("with no_requeue %v, the run is %v, and %v are drained", once, run, w.fleet.Drained())
		}
	}
}

func TestNoFaultDuringAVettingStrandsARun(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"nothing":     func(*world) {},
		"slow leader": func(w *world) { w.failOver(); w.pass(2 * vettingPatience) },
		"failover":    (*world).failOver,
		"suspect cut": func(w *world) { w.cut(w.hosts[1]) },
		"jury cut":    func(w *world) { w.cut(w.hosts[2]); w.cut(w.hosts[3]) },
		"cancel":      func(w *world) { w.do(func(f *Fleet) { f.Kill(job1, wire.Outcome_OUTCOME_CANCELLED) }) },
	} {
		for step := range 8 {
			w, _ := withMounts(t, ".x..")
			task := scriptOf("ann")
			task.NoRequeue = true
			w.do(func(f *Fleet) {
				if _, err := f.LaunchWarily(job1, task, []int32{2}); err != nil {
					t.Fatal(err)
				}
			})
			w.pass(time.Duration(step+1) * time.Millisecond)
			fault(w)
			w.pass(10 * time.Millisecond)
			w.connectAll()
			w.pass(vettingPatience + 100*time.Millisecond)
			// Without a jury it is launched after all.
			if end := w.status(job1); end.Ended == 0 || jobspec.MayHaveRun(end) && name != "jury cut" || !w.hosts[1].agent.Empty() {
				t.Errorf("with %s after %d ms, the run is %v", name, step+1, end)
			}
		}
	}
}

func TestASickNodeIsSwappedForASpareAndDrainedAlone(t *testing.T) {
	w := newWorld(t, newCluster(1, 4, 1))
	h := w.hosts[0]
	w.onHost(h, func() { h.agent.SetSick([]string{"n1"}, true) })
	w.arm(oneHour, 3)
	w.do(func(f *Fleet) { f.Go(job1, nil) })
	w.pass(5 * time.Second)
	if status := w.status(job1); status.Started == 0 || status.Nodes != "n[0,2-3]" {
		t.Errorf("the run is %v", status)
	}
	w.pass(3 * unfitCheck)
	w.wantDrained("", "it cannot launch jobs: its launch failed", "", "")
	w.onHost(h, func() { h.agent.SetSick([]string{"n1"}, false) })
	w.pass(unfitCheck)
	w.wantDrained("", "", "", "")
}

func TestAUsersLinkDrainsAMachineOnlyIfItIsTheSameWhereTheJobStarts(t *testing.T) {
	for elsewhere, drains := range map[uint64]bool{0: false, 2: true, 3: false} {
		w, mounts := withMounts(t, "x...")
		for _, m := range mounts {
			m.turns = []*wire.Checked_Turn{{Place: 1, Target: elsewhere}}
		}
		mounts[0].turns[0].Target = 2
		if end := w.tryOnce(job1, "ann"); !jobspec.Lost(end.Outcome) || w.fleet.AnyDrained() != drains {
			t.Errorf("with the target %d elsewhere it is %v, and %v are drained", elsewhere, end, w.fleet.Drained())
		}
	}
}
