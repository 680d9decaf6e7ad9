package audit

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// The checks of scripts judge what simulated machines say that they ran. These are their names.
const (
	NoOverlap    = "no overlap"
	FilesKept    = "files kept"
	ServicesLast = "services last"
	TrueVerdicts = "true verdicts"
	NoRerun      = "no rerun"
)

// pastFence is how long a paused machine may run on past its fence.
const pastFence = 1

// A program is a process of the record, with the spans in which it could act.
type program struct {
	*record.Process
	nodes []string
	spans []stretch
}

type stretch struct{ from, until float64 }

// A scriptedJob is a job with its programs, in order of start.
type scriptedJob struct {
	*job
	// code has its scripts, tasks and stage-ins, and scripts only the first of those.
	code, scripts, prologs, epilogs []*program
}

func (h *history) checkScripts() []Verdict {
	if len(h.Processes) == 0 {
		return nil
	}
	all, jobs := h.arrangePrograms()
	var verdicts []Verdict
	for _, check := range []struct {
		name, detail string
		judge        func(*Verdict, *scriptedJob)
	}{
		{NoOverlap, "programs", h.checkOverlaps},
		{FilesKept, "epilogs", h.checkFiles},
		{ServicesLast, "checkpoints", h.checkCheckpoints},
		{TrueVerdicts, "final states", h.checkVerdict},
		{NoRerun, "attempts that did all their work", h.checkReruns},
	} {
		v := Verdict{Name: check.name}
		for _, j := range jobs {
			check.judge(&v, j)
		}
		if check.name == NoOverlap {
			checkSharing(&v, all)
		}
		v.Detail = fmt.Sprint(v.Checked, " ", check.detail)
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (h *history) arrangePrograms() (all []*program, jobs []*scriptedJob) {
	byID := map[string]*scriptedJob{}
	for i := range h.Processes {
		p := h.newProgram(&h.Processes[i])
		j := byID[p.ID]
		if j == nil {
			j = &scriptedJob{job: cmp.Or(h.byID[p.ID], &job{id: p.ID})}
			byID[p.ID], jobs = j, append(jobs, j)
		}
		switch all = append(all, p); p.Kind {
		case record.Prolog:
			j.prologs = append(j.prologs, p)
		case record.Epilog:
			j.epilogs = append(j.epilogs, p)
		case record.Script:
			j.scripts = append(j.scripts, p)
			fallthrough
		default:
			j.code = append(j.code, p)
		}
	}
	return all, jobs
}

// newProgram counts a script from when its own code began.
func (h *history) newProgram(process *record.Process) *program {
	p := &program{Process: process, nodes: expand(process.Nodes)}
	from := p.Start
	if p.Kind == record.Script {
		from = timeOf(p.Begun)
	}
	for _, freeze := range p.Frozen {
		p.addSpan(from, freeze.From)
		from = max(from, timeOf(freeze.Until))
		if h.struckBy(p, from, from, trace.Pause) {
			from += pastFence
		}
	}
	p.addSpan(from, timeOf(p.End))
	return p
}

func (p *program) addSpan(from, until float64) {
	if from < until {
		p.spans = append(p.spans, stretch{from, until})
	}
}

func timeOf(at *float64) float64 { return *cmp.Or(at, &never) }

func (p *program) String() string {
	return fmt.Sprintf("%s (attempt %d, piece %d, on %s from %v)", p.Kind, p.Attempt, p.Piece, p.Nodes, moment(p.Start))
}

// beside returns the first time at which two programs could both act, or never.
func (p *program) beside(other *program) float64 {
	for _, a := range p.spans {
		for _, b := range other.spans {
			if at := max(a.from, b.from); at < min(a.until, b.until) {
				return at
			}
		}
	}
	return never
}

func (p *program) sharesNode(other *program) bool {
	return slices.ContainsFunc(p.nodes, func(node string) bool { return slices.Contains(other.nodes, node) })
}

// struckBy reports whether a fault of one of some kinds was on a program's machine at some time in a span.
func (h *history) struckBy(p *program, from, until float64, kinds ...string) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return slices.Contains(kinds, cmp.Or(f.Fault, f.How)) && f.At <= until+blur && from <= f.At+f.For+blur && p.sharesNode(&program{nodes: expand(f.Nodes)})
	})
}

// startsAgain reports whether a use is a run that follows another of its piece on the same nodes.
func (h *history) startsAgain(u *use) bool {
	j := h.byID[u.id]
	return j.unclearEnd && slices.ContainsFunc(j.attempt(u.attempt).runs, func(run *record.Run) bool { return run.Nodes == u.nodes && run.Replaces != "" })
}

// outranLaunches reports whether an attempt lacks nodes only because their scripts had done their work before those could start.
func (h *history) outranLaunches(j *job, a *attempt) bool {
	const launch = 0.1
	if h.Processes == nil || !j.described() {
		return false
	}
	quick := false
	for number, piece := range j.submit.Pieces {
		var started int32
		for _, run := range a.runs {
			if sameIndex(run.Piece, &number) && run.Replaces == "" {
				started += int32(nodesOf(run))
			}
		}
		whole := slices.ContainsFunc(piece.Options(), func(option trace.Piece) bool { return started >= option.Nodes })
		if !whole && !slices.ContainsFunc(h.Processes, func(p record.Process) bool {
			return p.ID == j.id && p.Attempt == a.number && p.Kind == record.Script && (p.Piece == number || p.Hetjob) && p.Exit != nil && p.Told == nil && !p.Lost && *p.Exit < p.Start+launch
		}) {
			return false
		}
		quick = quick || !whole
	}
	return quick
}

// usesGrace reports whether a run went on until it was killed, as one with no script does.
func (h *history) usesGrace(run *record.Run) bool {
	const killed = 128 + 9
	return h.Processes == nil || slices.ContainsFunc(h.Processes, func(p record.Process) bool {
		return p.ID == run.ID && p.Attempt == run.Attempt && sameIndex(run.Piece, &p.Piece) && p.Code == killed && !p.Lost &&
			slices.Contains(expand(run.Nodes), expand(p.Nodes)[0])
	})
}

// exitedInGrace reports whether a script of a job had by some time exited with 0 as it was preempted, and so may have finished.
func (h *history) exitedInGrace(j *job, by float64) bool {
	return slices.ContainsFunc(h.Processes, func(p record.Process) bool {
		return p.ID == j.id && p.Kind == record.Script && p.Outcome == record.Preempted && p.Code == 0 && timeOf(p.Exit) <= by
	})
}

// checkOverlaps allows a job's code to run side by side only within one attempt, with one script for each piece.
// Only a node that joins a run may stage in beside it.
func (h *history) checkOverlaps(v *Verdict, j *scriptedJob) {
	for i, later := range j.code {
		for _, p := range j.code[:i] {
			twice := p.Kind == record.Script && later.Kind == record.Script && p.Piece == later.Piece
			unstaged := p.Kind == record.Stage && later.Kind == record.Script && later == j.firstScript(later.Attempt)
			if at := p.beside(later); at != never && (p.Attempt != later.Attempt || twice || unstaged) {
				v.blame(j.job, "had its %v running beside its %v at %v", p, later, moment(at))
			}
		}
	}
}

func (j *scriptedJob) firstScript(attempt uint32) *program {
	return j.scripts[slices.IndexFunc(j.scripts, func(p *program) bool { return p.Attempt == attempt })]
}

// checkSharing gives a node one program at a time, frozen or not.
func checkSharing(v *Verdict, all []*program) {
	last := map[string]*program{}
	for _, p := range all {
		v.Checked++
		for _, node := range p.nodes {
			if before := last[node]; before != nil && timeOf(before.End) > p.Start {
				v.violate("%s had the %v of %q beside the %v of %q", node, before, before.ID, p, p.ID)
			}
			last[node] = p
		}
	}
}

// checkFiles takes it that a site's machines share the folder which a job's prologs make, its stage-ins fill and its epilogs remove.
func (h *history) checkFiles(v *Verdict, j *scriptedJob) {
	for _, epilog := range j.epilogs {
		v.Checked++
		for _, p := range j.code {
			if !h.shareFolder(j, p.Cluster, epilog.Cluster) {
				continue
			}
			if at := p.beside(epilog); at != never {
				v.blame(j.job, "had its %v running beside its %v at %v", epilog, p, moment(at))
				break
			}
			if maker := j.preparedBy(p); maker != nil && epilog.beside(&program{spans: []stretch{{maker.Start, p.Start}}}) != never {
				v.blame(j.job, "had its %v undo its %v, on which its %v counted", epilog, maker, p)
				break
			}
		}
	}
}

// preparedBy returns the last prolog or stage-in that a program's job had on its nodes before it, or nil.
func (j *scriptedJob) preparedBy(p *program) (last *program) {
	for _, other := range slices.Concat(j.prologs, j.code) {
		prepares := other.Kind == record.Prolog || other.Kind == record.Stage && p.Kind != record.Stage && other.Attempt == p.Attempt && other.Piece == p.Piece
		if prepares && other.Start < p.Start && other.sharesNode(p) && (last == nil || other.Start > last.Start) {
			last = other
		}
	}
	return last
}

// shareFolder reports whether a job has the same id on two clusters. A partner gives it one for each.
func (h *history) shareFolder(j *scriptedJob, a, b string) bool {
	return a == b || j.submit != nil && h.cluster(a).Facility == j.submit.Home && h.cluster(b).Facility == j.submit.Home
}

// checkCheckpoints demands that a service is there for the pieces that need it, unless it was lost, failed or was singled out by its owner.
// A fault may hide a piece's end, or hold up the order that stops it.
func (h *history) checkCheckpoints(v *Verdict, j *scriptedJob) {
	if j.submit == nil {
		return
	}
	for _, p := range j.scripts {
		for _, sent := range p.Checkpoints {
			v.Checked++
			service := j.lastScript(p.Attempt, sent.Service, sent.At)
			if sent.Stored || service == nil || service.Stopped == nil || h.singledOut(j, sent.Service, sent.At) {
				continue
			}
			planned := slices.Contains([]string{record.Completed, record.Cancelled, record.Requeued, record.Preempted, record.Timeout}, service.Outcome)
			ownLimit := service.Outcome == record.Timeout && *service.Stopped < p.Start+p.Limit-window
			disturbed := slices.ContainsFunc(h.Faults, func(f record.Fault) bool { return f.At <= sent.At && *service.Stopped-lag <= f.At+f.For })
			if planned && !ownLimit && !disturbed && sent.At < j.lastCall(service) {
				v.blame(j.job, "lost the checkpoint of its %v at %v, since piece %d had been stopped as %s at %v",
					p, moment(sent.At), sent.Service, service.Outcome, moment(*service.Stopped))
			}
		}
	}
}

// lastCall returns when a service that has been stopped needs the rest of its grace for itself. A young workflow's lease may cut that short.
func (j *scriptedJob) lastCall(service *program) float64 {
	had := or(j.submit.Grace, grace)
	if *service.Stopped < service.Start+young {
		had = min(had, grace)
	}
	return *service.Stopped + had - min(grace, had/4) - record.Simultaneous
}

// lastScript returns a piece's last in an attempt that had started by some time, or nil.
func (j *scriptedJob) lastScript(attempt uint32, piece int, by float64) (last *program) {
	for _, p := range j.scripts {
		if p.Attempt == attempt && p.Piece == piece && p.Start <= by {
			last = p
		}
	}
	return last
}

// singledOut reports whether a piece's owner may by some time have had it cancelled or restarted.
func (h *history) singledOut(j *scriptedJob, piece int, by float64) bool {
	return j.pieceCancelled(piece, by) || slices.ContainsFunc(h.Restarts, func(r record.Restart) bool {
		return r.ID == j.id && r.Piece == piece && r.Sent <= by && r.Answer != record.Refused
	})
}

func (j *scriptedJob) pieceCancelled(piece int, by float64) bool {
	return slices.ContainsFunc(j.pieceCancels, func(c *record.Cancel) bool { return *c.Piece == piece && *cmp.Or(c.Sent, &c.Due) <= by })
}
