//go:build planted

package explore

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A bug is one edit to a file under internal.
type bug struct{ name, file, sound, broken string }

var bugs = []bug{
	{"arbiters: their vouches are not awaited", "scheduling/fleet/polls.go", "max(word, p.lastBeat, s.start())", "max(p.lastBeat, s.start())"},
	{"arbiters: a vouch thaws", "scheduling/agent/shortfence.go", "grant.Renewed); now < f.At {", "grant.Renewed); true {"},
	{"arbiters: they never refuse", "scheduling/agent/arbiters.go", "w.refusedUntil = now.Add(refusalLasts)", "w.refusedUntil = 0 * now.Add(refusalLasts)"},
	{"no fsync", "replication/replica/store/write.go", "batch.Commit(pebble.Sync)", "batch.Commit(pebble.NoSync)"},
	{"answers before the commit", "replication/replica/outputs.go", "replies.seal(h.writes.index, ticket)", "replies.seal(0, ticket)"},
	{"orders before the commit", "replication/replica/outputs.go", "sends.seal(h.writes.index, 0)", "sends.seal(0, 0)"},
	{"stale read", "replication/replica/outputs.go", "ticket = h.replica.node.Confirm()", "ticket = 0"},
	{"old disk is trusted", "replication/replica/consensus/recovery.go", "if n.recovery != nil && before(n.store.Last(), n.recovery.floor()) {", "if false {"},
	{"go without a deadline", "scheduling/agent/share.go", "case now > core.Time(s.order.Window.Closes):", "case false:"},
	{"lease never ends", "scheduling/agent/terms.go", "case order.Lease != 0 && lease < started+", "case false && lease < started+"},
	{"whole lease at once", "scheduling/parent/lease.go", "if r.env.Faultless() ||", "if true ||"},
	{"requeue beside a live attempt", "scheduling/parent/end.go", "if !w.every((*part).ended) {", "if !slices.ContainsFunc(w.parts, (*part).ended) {"},
	{"backfill ignores reservations", "scheduling/planner/visit.go", "reserved.reserve(&p.line.Timeline)", "if at == p.now {\nreserved.reserve(&p.line.Timeline)\n}"},
	{"priority is reversed", "scheduling/fairshare/queue.go", "cmp.Compare(b.Priority, a.Priority)", "cmp.Compare(a.Priority, b.Priority)"},
	{"holds outlive their link", "scheduling/uplink/uplink.go", "since.Add(core.LinkLease)", "since.Add(100*core.LinkLease)"},
	{"drained nodes are given out", "scheduling/fleet/pool.go", ` && n.drained == ""`, ""},
	{"prologs: a start does not wait for them", "scheduling/agent/steps.go", "if a.has(alike[0], prolog) {", "if a.has(alike[0], prolog) && order.Round > 1 {"},
	{"prologs: a node is reused during its epilog", "scheduling/agent/epilogs.go", "a.setStep(nodes, tidying)", "a.setStep(nodes, idle)"},
	{"prologs: a dismissed node has no epilog", "scheduling/agent/epilogs.go", "if !a.has(alike[0], epilog) {", "if end == nil || !a.has(alike[0], epilog) {"},
	{"prologs: a node whose prolog failed stays in service", "scheduling/agent/steps.go", "a.blame(indices(nodes), PrologFailed, trouble)", ""},
	{"prologs: a new leader forgets a hold's berths", "scheduling/child/book.go", "if row.Berth != 0 && !h.over() {", "if false {"},
	{"urgent: a victim's partners have no grace", "scheduling/parent/urgent.go", "return wire.Outcome_OUTCOME_PREEMPTED", "return outcomeFor(tuttiv1.State_STATE_FAILED)"},
	{"evicting: a cluster needs only its own commit", "scheduling/planner/clearing.go", " || h.Uncleared() && h.Row.EvictsFor != h.Row.Committed.Revision", ""},
	{"evicting: the parent needs only one commit", "scheduling/parent/urgent.go", "w.every(committed)", "committed(pt)"},
	{"evicting: a job is preempted without end", "scheduling/lobby/preemption.go", " && t.GetForfeited() < wholeLimit", ""},
	{"urgent: a victim's other clusters are free", "scheduling/child/gate.go", "if m.Payer != nil {", "if false {"},
	{"urgent: any job is preempted", "scheduling/lobby/preemption.go", "spec.Preemptible && ", "!spec.Urgent && "},
	{"urgent: the right counts each job alone", "scheduling/jobspec/urgency.go", "case inUse+more >", "case more >"},
	{"slices: a job that wants a whole machine gets one", "contract/site/class.go", "(!need.Whole || c.Slices == 0)", "true"},
	{"exclusions: a launch ignores them", "scheduling/fleet/run.go", "defer f.hide(task.Exclude)()", ""},
	{"exclusions: a prolog ignores them", "scheduling/fleet/berth.go", "defer f.hide(exclude)()", ""},
	{"exclusions: a job is never padded", "scheduling/child/exclude.go", "padding := c.fleet.InTheWay(j.spec.Pieces[0], c.excludedBy(j))", "padding := int32(0)"},
	{"slices: each is charged as a machine", "scheduling/fleet/names.go", "status.Portion = f.portion(nodes)", ""},
	{"slices: fair-share counts a running one as a machine", "scheduling/child/occupancy.go", "fairshare.Cost(o.machines(), limit)", "fairshare.Cost(o.nodes, limit)"},
	{"bridged services: an outage may use up the limit", "scheduling/parent/latecue.go", "if late > longestCue+", "if false && late > longestCue+"},
	{"restores: a lost id is missing", "scheduling/lobby/alone.go", "&& l.host.RestoredAlone(); i++", "&& false; i++"},
	{"restores: ids do not jump", "scheduling/parent/restore.go", "counter.Last+r.Skip", "counter.Last"},
	{"restores: later workflows are not looked for", "scheduling/parent/lost.go", "return p.search != nil && p.counter.RestoredAlone &&", "return p.search != nil && false &&"},
	{"restores: the first cluster to answer decides", "scheduling/parent/lost.go", "s, more := p.search, p.mayFindLost()", "s, more := p.search, false"},
	{"restores: a forgotten piece runs again", "scheduling/child/link.go", "return l.state.RestoredAlone,", "return false,"},
	{"restores: a forgotten piece runs on alone", "scheduling/fleet/epoch.go", "&wire.KillShare{Share: id, Outcome", "&wire.KillShare{Share: 0, Outcome"},
	{"reserved: any job borrows", "scheduling/child/job.go", "j.Borrows = lobby.Preemptible(spec, row.Ticket) && ", "j.Borrows = "},
	{"reserved: tenants take more than the room", "scheduling/planner/tenant.go", "for _, s := range list[index].slots {", "line = p.blankLine()\nfor _, s := range list[index].slots {\ns.release(line)"},
	{"reserved: a job fails before its deadline is lost", "scheduling/lobby/deadline.go", "jobspec.LastStart(spec)+1,", "jobspec.LastStart(spec).Add(-20*time.Second),"},
	{"capped: runs do not count", "scheduling/planner/admission.go", "q.Nodes-q.busy,", "q.Nodes,"},
	{"a sick node stays in service", "scheduling/fleet/blame.go", "f.drainUnfit(s.agent, answer)", ""},
	{"a sick node returns unmended", "scheduling/fleet/unfit.go", "{ return fails(answer, n) }", "{ return false }"},
	{"power: a failure lifts the fence", "scheduling/fleet/power.go", `if words != "" {`, "if false {"},
	{"power: a leader that is cut off switches", "scheduling/fleet/power.go", "f.power.doubtedAt = f.env.Now()", ""},
	{"a window's nodes are counted with the rest", "scheduling/child/calendar.go", "marks[node].in |= bit(i)", "marks[node].in |= 0 * bit(i)"},
	{"a new leader forgets the windows", "scheduling/child/window.go", "c.loaded.windows = append(c.loaded.windows, w)", "w.Until = w.From\nc.loaded.windows = append(c.loaded.windows, w)"},
	{"holds ignore a new window", "scheduling/planner/refit.go", "free[lot] += n", "free[lot] += n + 100"},
	{"site time is the wall clock", "replication/clock/clock.go", "return now.Add(c.offset.at(now))", "return now - now + c.World.Wall()"},
	{"a new leader forgets the throttle", "scheduling/lobby/lobby.go", "a.inside += l.census.inside[id]", "a.inside += 0"},
	{"dependents do not wait for the dying", "scheduling/parent/dying.go", "if groups == nil &&", "if true &&"},
	{"chains: a singleton waits only for the latest", "scheduling/lobby/settle.go", "rest = append(rest, l.nextNamesake(id)...)", ""},
	{"chains: a task follows the wrong counterpart", "scheduling/jobspec/after.go", "TaskID(d.Job, place)", "TaskID(d.Job, place/2)"},
	{"chains: a job that keeps waiting is let in", "scheduling/lobby/settle.go", "rest = append(rest, &tuttiv1.Dependency{Kind: d.Kind, Job: d.Job, Failed: true, Lost: w.end.Lost})", ""},
	{"chains: a job that keeps waiting is cancelled", "scheduling/lobby/settle.go", "&& keepWaiting:", "&& keepWaiting && false:"},
	{"chains: a job that is starting takes new dependencies", "scheduling/lobby/depend.go", "!ok || job.Begun || job.Fenced", "!ok || job.Fenced"},
	{"chains: new dependencies are not awaited", "scheduling/lobby/depend.go", "l.awaitAll(id, unmet)", ""},
	{"keep: jobs expire at once", "scheduling/lobby/expiry.go", "Add(-l.site.Policy.Keep)", "Add(0)"},
	{"keep: other schedulers' dependents do not count", "scheduling/lobby/naming.go", "l.expiry.spare(m.Jobs...)", ""},
	{"keep: a new leader forgets what its jobs name", "scheduling/child/load.go", "c.lobby.Names(j.ID, row.Spec, row.Ticket)", ""},
	{"keep: finished jobs go on naming others", "scheduling/lobby/lobby.go", "delete(l.names, id)", ""},
	{"keep: an expired job is missing", "scheduling/lobby/expiry.go", "return jobspec.ExpiredError(job)", ""},
	{"keep: a new leader writes over the open page", "scheduling/history/ledger.go", "|| p.Page != l.head.Sheets[0] {", "|| true {"},
	{"keep: a correction repeats the first charge", "scheduling/history/history.go", "if was == nil {", "if true {"},
	{"a new session awaits nothing", "scheduling/lobby/watch.go", "if len(awaits) > 0 {", "if false {"},
	{"a change: its first round stops no start", "scheduling/lobby/midway.go", "if len(l.sweeps.all) == 0 {", "if true {"},
	{"a change: a new leader skips a slice", "scheduling/lobby/sweep.go", "s.done+int(slice.Count)", "len(s.Request.Ids)"},
	{"a change: its first round never lapses", "scheduling/lobby/prepare.go", "left-lapseTick", "left"},
	{"a held workflow negotiates", "scheduling/parent/choose.go", "idle, !w.eligible(),", "idle,"},
	{"promised before the decision is saved", "scheduling/parent/gate.go", "if w.phase == saving || !w.every", "if !w.every"},
	{"an estimate before the submission is saved", "scheduling/parent/submit.go", "(receipt == quoted ||", "(true ||"},
	{"a move is held before it is saved", "scheduling/parent/negotiate.go", "(!w.decided() || b.part.keeps(r.revision))", "true"},
	{"promised on a hold that is not saved", "scheduling/parent/gate.go", "pt.keeps(w.row.Revision)", "pt.tentative == w.row.Revision"},
	{"quotes are weighed before the submission is saved", "scheduling/parent/negotiate.go", "w.phase = filing", "w.phase = quoting"},
	{"a move is committed before it is saved", "scheduling/parent/negotiate.go", "send := n.env.Send", "send := n.env.Advise"},
	{"an unsaved decision keeps its holds", "scheduling/parent/negotiate.go", "pt.report.GetRevision() == 0", "true"},
	{"clusters keep the old priority", "scheduling/parent/priority.go", "pt.wire.Priority = int64(priority)", ""},
	{"a partial start is free", "scheduling/jobspec/summary.go", "return run.GetNodeSeconds()", "return 0"},
	{"a lost agent's outage is charged", "scheduling/fleet/charge.go", "until := s.agent.lostAt", "until := start.Add(time.Hour)"},
	{"a new leader forgets what was used", "scheduling/fleet/rows.go", "f.addRun(r)", "f.addRun(r); row.NodeSeconds = 0"},
	{"a requeued workflow's attempts are free", "scheduling/parent/end.go", "NodeSeconds: w.used(),", "NodeSeconds: 0 * w.used(),"},
	{"a start that was given up is a restart", "scheduling/parent/end.go", "if !w.begun() {", "if false {"},
	{"a partial start is no restart", "scheduling/jobspec/restarts.go", "run.GetOutcome() != wire.Outcome_OUTCOME_NOT_STARTED", "run.GetStarted() != 0"},
	{"silence never ends a run", "scheduling/fleet/hearing.go", "timeout := f.nodeTimeout + reconnect", "timeout := 100 * f.nodeTimeout"},
	{"a short silence ends a run", "scheduling/fleet/hearing.go", "timeout := f.nodeTimeout + reconnect", "timeout := f.nodeTimeout / 2"},
	{"a last word dies with its leader", "scheduling/fleet/hearing.go", "v.row.Since = int64(since)", "v.row.Since = 0 * int64(since)"},
	{"there is no fence", "scheduling/agent/fence.go", "if order.Fence == 0 {", "if true {"},
	{"a silent job is shown as running", "scheduling/child/unknown.go", "jobspec.Unknown(run.Status, c.env.Now())", "jobspec.Unknown(run.Status, 0)"},
	{"a silent workflow is shown as running", "scheduling/parent/unknown.go", "of := jobspec.Unknown(run, now)", "of := jobspec.Unknown(run, now-now)"},
	{"a waiting workflow reserves nothing", "scheduling/planner/joint.go", "from := m.Start", "from := int64(plan.Never)"},
	{"a joint start is an hour late", "scheduling/planner/joint.go", "from -= pt.Lead()", "from += int64(1800 * core.ArmAhead)"},
	{"a waiting job keeps a second start", "scheduling/planner/visit.go", "return visit{e, 0, reserved.From}",
		"if reserved.From > p.now {\n_, more := p.reserveSecond(e, reserved.Until, p.limit())\np.keep(more)\n}\nreturn visit{e, 0, reserved.From}"},
	{"a run is planned for too long", "scheduling/child/occupancy.go", "y.reserve(o, until.Add(o.run.Overtime()))", "y.reserve(o, until.Add(time.Minute))"},
	{"any failed node costs a start", "scheduling/planner/layers.go", "p.capacity[lot], p.memo = nodes, memo{}",
		"p.capacity[lot], p.memo = nodes, memo{}\nif delta < 0 && len(p.holds.placed) > 0 {\np.host.Displace(p.holds.placed[0], `a node failed`)\n}"},
	{"an absent node is gone at once", "scheduling/planner/absence.go", "ShortAbsence = 12 * time.Minute", "ShortAbsence = time.Second"},
	{"a move keeps no old room", "scheduling/parent/fallback.go", "if !w.decided() || start.Sub", "if true || start.Sub"},
	{"a booking that waits is not saved", "scheduling/planner/booking.go", "p.host.SaveBooking(pt.spec)", ""},
	{"a short booking keeps nothing", "scheduling/planner/booking.go", "w.part.spec.Booked && !s.line.Fits", "false && !s.line.Fits"},
	{"partners: a guest loses a granted priority", "scheduling/crossing/fields.go", "priority order", "priority:stays order"},
	{"partners: a start is not converted", "scheduling/crossing/fields.go", "revision start:time tasks", "revision start tasks"},
	{"partners: holds outlive their home", "scheduling/hosting/home.go", "\t\tl.doubtAll()\n", ""},
	{"partners: a guest is kept for ever", "scheduling/partners/remote.go", "if !r.parent.Unfinished(job) {", "if false {"},
	{"on Slurm: a limit stays rounded down", "scheduling/bridge/limit.go", "return down, true", "return down, false"},
	{"urgent on Slurm: a pilot preempts before every commit", "scheduling/bridge/urgent.go", "h.evictsFor == h.row.Committed.Revision && ", ""},
	{"urgent on Slurm: a grace takes no time", "scheduling/bridge/urgent.go", " + v.LongestGrace", ""},
	{"a guest on Slurm: its home hears of other jobs", "scheduling/hosting/news.go", `return "its nodes are not free sooner"`, "return quote.Reason"},
	{"on Slurm: a prolog takes no time", "scheduling/bridge/lead.go", " + a.prolog + a.retry()", ""},
	{"on Slurm: a stage-in takes no time", "scheduling/bridge/lead.go", "return lead + stageTime(spec)", "return lead"},
	{"on Slurm: holds share no limit", "scheduling/bridge/quota.go", "if left < 0 {", "if false {"},
	{"on Slurm: a pulse has no sponsor", "scheduling/bridge/errands.go", "if jobs == nil {", "if true {"},
	{"on Slurm: every node is in every partition", "scheduling/bridge/partition.go", "return s.Members == nil ||", "return true ||"},
	{"services: a script begins before its needs are met", "scheduling/parent/cues.go", "&& w.awaited(runs, piece) == nil:", ":"},
	{"services: they are stopped too soon", "scheduling/parent/cues.go", "slices.Contains(due, int32(piece))", "!slices.Contains(due, -1)"},
	{"services: an agent that returns gets no cue", "scheduling/fleet/inventory.go", "f.sendCues(s)", ""},
	{"services: a late loss counts", "scheduling/parent/services.go", "return jobspec.Cause(last, v.end()) == 0", "return false"},
	{"services: a cancelled piece stops the rest", "scheduling/parent/verdict.go", " && !wasCancelled(v.run)", ""},
	{"outliving: a recruit awaits no fence", "scheduling/fleet/recruitstage.go", "return s.row.Fence != 0 })", "return false })"},
	{"outliving: a recruit takes a held node", "scheduling/planner/forruns.go", "room := lesser(p.base.Free(now, until, nil), idle)", "room := idle"},
	{"outliving: a lost node is free", "scheduling/fleet/charge.go", "return row.FormerSeconds + row.NodeSeconds", "return row.NodeSeconds"},
	{"outliving: a loss ends the attempt", "scheduling/fleet/outlive.go", "case f.dispensable(s):", "case false:"},
	{"campaigns: a requeued workflow's own end stands", "scheduling/parent/end.go", "case w.recalled():", "case w.recalled() && bad && v.lost():"},
	{"campaigns: a requeued job's own end stands", "scheduling/jobspec/verdict.go", "case a.Recalled ||", "case false ||"},
	{"campaigns: the grace is cut short", "scheduling/jobspec/grace.go", "if foreseen {", "if foreseen && false {"},
	{"campaigns: more time is answered before the nodes have it", "scheduling/fleet/prolong.go", "s.limit < s.limitDue()", "false"},
	{"scripts: an epilog does not wait for its job's end", "scheduling/agent/epilogs.go", "case a.programs.NodeEpilog:", "case true:"},
	{"scripts: a service is stopped with its model", "scheduling/agent/terms.go", "if depth <= 0 ||", "if depth >= 0 ||"},
	{"scripts: an empty disk hides a receipt", "scheduling/fleet/inventory.go", "f.afterLooks(s, f.lose)", "f.lose(s)"},
	{"scripts: a restart undoes an earlier exit", "scheduling/fleet/outlive.go", "f.hearOwnExit(s, state)", ""},
	{"sessions deliver out of order", "replication/session/stream.go", "if segment.Number > in.received+1 {", "if false {"},
}

// TestPlantedBugsAreCaught builds the program with each bug in turn, and has its
// explorer find a seed that fails there and passes here.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			first, seeds, seed := 1, 10000, uint64(0)
			if b.name == "a short booking keeps nothing" { // Only a narrow seed has one.
				first, seeds = focusedSeeds, 500
			}
			if strings.HasPrefix(b.name, "a change: ") {
				first, seeds = togetherSeeds, 1000
			}
			if strings.HasPrefix(b.name, "keep: ") {
				first, seeds = keepSeeds|gatedSeeds, 128
			}
			if strings.HasPrefix(b.name, "reserved: ") {
				first, seeds = reservedSeeds, 500
			}
			if strings.HasPrefix(b.name, "capped: ") {
				first, seeds = cappedSeeds, 500
			}
			if strings.HasPrefix(b.name, "evicting: ") {
				first, seeds = evictionSeeds, 100
			}
			if strings.HasPrefix(b.name, "urgent: ") {
				first, seeds = urgentSeeds, 1000
			}
			if strings.HasPrefix(b.name, "exclusions: ") {
				first, seeds = excludingSeeds|prologSeeds, 200
			}
			if strings.HasPrefix(b.name, "slices: ") {
				first, seeds = slicedSeeds, 200
			}
			if strings.HasPrefix(b.name, "restores: ") {
				first, seeds = restoreSeeds, 200
			}
			if strings.HasPrefix(b.name, "arbiters: ") {
				first, seeds = arbiterSeeds, 1000
			}
			if strings.HasPrefix(b.name, "power: ") {
				first, seeds = powerSeeds, 1000
			}
			if strings.HasPrefix(b.name, "partners: ") {
				first, seeds = facilitySeeds, 1000
			}
			if strings.Contains(b.name, " on Slurm: ") {
				first, seeds = BridgedSeeds|facilitySeeds|urgentSeeds, 200
			}
			if strings.HasPrefix(b.name, "on Slurm: ") {
				first, seeds = BridgedSeeds, 2000
			}
			if strings.HasPrefix(b.name, "campaigns: ") {
				first, seeds = campaignSeeds, 2000
			}
			if strings.HasPrefix(b.name, "chains: ") {
				first, seeds = chainSeeds, 1000
			}
			if strings.HasPrefix(b.name, "services: ") {
				first, seeds = serviceSeeds, 1000
			}
			if strings.HasPrefix(b.name, "bridged services: ") {
				first, seeds = BridgedSeeds|serviceSeeds, 1000
			}
			if strings.HasPrefix(b.name, "prologs: ") {
				first, seeds = prologSeeds, 500
			}
			if strings.HasPrefix(b.name, "scripts: ") {
				first, seeds = ScriptSeeds|serviceSeeds, 2000
			}
			if strings.HasPrefix(b.name, "scripts: an epilog ") {
				first, seeds = ScriptSeeds|prologSeeds, 200
			}
			if strings.HasPrefix(b.name, "outliving: ") {
				first, seeds = outlivingSeeds, 1000
			}
			if strings.HasPrefix(b.name, "a sick node ") {
				first, seeds = sickSeeds, 200
			}
			// It exits non-zero when it finds the bug, and the output tells either way.
			out, _ := exec.Command(build(t, b), "explore", "--first", fmt.Sprint(first), "--seeds", fmt.Sprint(seeds), "--max-failures", "1").Output()
			if _, err := fmt.Sscanf(string(out), "FAIL tutti explore --seed %d", &seed); err != nil {
				t.Fatalf("not caught:\n%s", out)
			}
			if err := Run(seed, nil).Err; err != nil {
				t.Fatalf("seed %d fails without the bug too: %v", seed, err)
			}
			verdict, _, _ := strings.Cut(string(out), "\n")
			t.Log(verdict)
		})
	}
}

// TestEveryBugFitsTheCode is quick, so that a change to a line in the list is noticed at once.
func TestEveryBugFitsTheCode(t *testing.T) {
	for _, b := range slices.Concat(bugs, smallestSlices) {
		t.Run(b.name, func(t *testing.T) { b.plant(t) })
	}
}

// plant returns the path of the bug's file, and its text with the bug.
func (b bug) plant(t *testing.T) (path, broken string) {
	path, err := filepath.Abs(filepath.Join("../..", b.file))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if n := strings.Count(string(source), b.sound); n != 1 {
		t.Fatalf("%s has %q %d times: plant the bug afresh", b.file, b.sound, n)
	}
	return path, strings.Replace(string(source), b.sound, b.broken, 1)
}

// build makes the program with some edits, each to a file of its own.
func build(t *testing.T, edits ...bug) (program string) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replaced := t.TempDir(), map[string]string{}
	for i, b := range edits {
		path, source := b.plant(t)
		replaced[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		check(os.WriteFile(replaced[path], []byte(source), 0o600))
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tutti")
	replacement, err := json.Marshal(map[string]map[string]string{"Replace": replaced})
	check(err)
	check(os.WriteFile(overlay, replacement, 0o600))
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "tutti/cmd/tutti").CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, out)
	}
	return program
}
