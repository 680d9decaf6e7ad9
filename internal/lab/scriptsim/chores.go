package scriptsim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/watch"
)

// A nodeFolder is what a disk has of one node's chores. Nothing that it points to changes, but for a run's end.
type nodeFolder struct {
	owed    *wire.Chore
	trouble string
	// prolog and epilog are the runs whose ends no agent has seen.
	prolog, epilog *programRun
}

// A programRun is one run of a prolog or an epilog, which outlives its agent.
type programRun struct {
	chore   *wire.Chore
	account *record.Process
	// ended is set if it came to its own end, or its limit, and words if that was a failure.
	ended bool
	words string
	// then is called once it has gone.
	then func()
}

// Chores implements agent.Chores for one incarnation.
type Chores struct {
	*Agent
	owed    []*wire.Chore
	unsaved map[string]string
	// turns has, for each node, the work that waits for what came before it. The first is under way.
	turns    map[string][]func(over func())
	stageIns map[*wire.Chore]*stageIn
}

// OpenChores takes up what earlier incarnations have left.
func (a *Agent) OpenChores() *Chores {
	c := &Chores{Agent: a, unsaved: map[string]string{}, turns: map[string][]func(func()){}, stageIns: map[*wire.Chore]*stageIn{}}
	for _, node := range slices.Sorted(maps.Keys(a.disk.nodes)) {
		f := a.disk.nodes[node]
		if f.trouble != "" {
			c.unsaved[node] = f.trouble
		}
		if f.prolog != nil {
			c.owed = append(c.owed, &wire.Chore{Kind: wire.Chore_KIND_PROLOG, Node: node, Job: &wire.StartShare{}})
		}
		if f.owed == nil {
			continue
		}
		owed := proto.CloneOf(f.owed)
		if owed.End != nil && owed.Boot != fmt.Sprint(a.boot) {
			owed.End.Rebooted = true
		}
		owed.Begun = f.epilog != nil
		c.owed = append(c.owed, owed)
	}
	return c
}

func (m *Machine) takes(kind wire.Chore_Kind) *agent.Takes {
	return map[wire.Chore_Kind]*agent.Takes{wire.Chore_KIND_PROLOG: m.Prolog, wire.Chore_KIND_EPILOG: m.Epilog}[kind]
}

// Has implements agent.Chores.
func (c *Chores) Has(kind wire.Chore_Kind) bool { return c.takes(kind) != nil }

// Owed implements agent.Chores.
func (c *Chores) Owed() []*wire.Chore { return c.owed }

// Unsaved implements agent.Chores.
func (c *Chores) Unsaved() map[string]string { return c.unsaved }

// inTurn does some work in a node's folder, after all that came before it, unless the agent dies first.
func (c *Chores) inTurn(node string, work func(f *nodeFolder, over func())) {
	var next func()
	next = func() {
		c.post(func() {
			c.turns[node][0](func() {
				if c.turns[node] = c.turns[node][1:]; len(c.turns[node]) > 0 {
					next()
				}
			})
		})
	}
	c.turns[node] = append(c.turns[node], func(over func()) {
		if c.disk.nodes[node] == nil {
			c.disk.nodes[node] = &nodeFolder{}
		}
		work(c.disk.nodes[node], over)
	})
	if len(c.turns[node]) == 1 {
		next()
	}
}

func (c *Chores) write(node string, change func(*nodeFolder)) {
	c.inTurn(node, func(f *nodeFolder, over func()) {
		change(f)
		over()
	})
}

// Owe implements agent.Chores.
func (c *Chores) Owe(epilog *wire.Chore) {
	epilog = proto.CloneOf(epilog)
	epilog.Job.Task.Script, epilog.Boot = nil, fmt.Sprint(c.boot)
	c.write(epilog.Node, func(f *nodeFolder) { f.owed, f.epilog = epilog, nil })
}

// Waive implements agent.Chores.
func (c *Chores) Waive(node string) { c.write(node, func(f *nodeFolder) { f.owed = nil }) }

// Saved implements agent.Chores.
func (c *Chores) Saved(node, reason string) {
	c.write(node, func(f *nodeFolder) {
		if f.trouble == reason {
			f.trouble = ""
		}
	})
}

// Run implements agent.Chores.
func (c *Chores) Run(chore *wire.Chore, done func(trouble string)) {
	if chore.Kind == wire.Chore_KIND_STAGE {
		c.stageIn(chore, done)
		return
	}
	c.inTurn(chore.Node, func(f *nodeFolder, over func()) {
		run, what := &f.prolog, agent.PrologFailed
		if chore.Kind == wire.Chore_KIND_EPILOG {
			run, what = &f.epilog, agent.EpilogFailed
		}
		conclude := func(words string) {
			if *run = nil; words != "" && words != agent.NotBegun {
				f.trouble = what + words
			}
			if chore.Kind == wire.Chore_KIND_EPILOG && words != agent.NotBegun {
				f.owed = nil
			}
			over()
			done(words)
		}
		c.await(*run, func() {
			switch old := *run; {
			case chore.Begun && !old.ended:
				conclude(agent.NotBegun)
			case slices.Contains(c.owed, chore):
				conclude(old.words)
			case chore.StartBy != 0 && c.host.Mono() > core.Time(chore.StartBy):
				conclude(agent.NotBegun)
			default:
				*run = c.startProgram(chore)
				c.await(*run, func() { conclude((*run).words) })
			}
		})
	})
}

// await has the agent go on once a run, which may be nil, has gone.
func (c *Chores) await(run *programRun, then func()) {
	if run == nil || run.account.End != nil {
		then()
	} else {
		run.then = func() { c.post(then) }
	}
}

func (m *Machine) startProgram(chore *wire.Chore) *programRun {
	kind, sickness := record.Prolog, agent.FailsProlog
	if chore.Kind == wire.Chore_KIND_EPILOG {
		kind, sickness = record.Epilog, agent.FailsEpilog
	}
	run := &programRun{chore: chore, account: m.newAccount(kind, chore.Job, chore.Node), then: func() {}}
	span, limit := m.takes(chore.Kind), time.Duration(chore.Limit)
	takes := m.world.draw(span.Least, span.Most)
	m.programs = append(m.programs, run)
	m.host.Record(run.account, takes.Seconds())
	m.witnessChore(chore, wire.Witness_KIND_CHORE_BEGAN, "")
	hangs := takes > limit || kind == record.Prolog && m.host.Ails(chore.Node, agent.Hangs)
	if hangs {
		takes = limit
	}
	m.after(takes, func() {
		switch {
		case run.account.End != nil:
			return
		case hangs:
			run.words = "it did not end within its limit"
		case m.host.Ails(chore.Node, sickness):
			run.words = "the node is sick"
		}
		run.ended, run.account.Done = true, run.words == ""
		m.endProgram(run, run.words)
	})
	return run
}

func (m *Machine) endProgram(run *programRun, why string) {
	run.account.End = new(m.host.Seconds())
	m.programs = slices.DeleteFunc(m.programs, func(other *programRun) bool { return other == run })
	m.witnessChore(run.chore, wire.Witness_KIND_CHORE_ENDED, why)
	run.then()
}

func (m *Machine) killPrograms(why string) {
	for _, run := range slices.Clone(m.programs) {
		run.account.Lost = true
		m.endProgram(run, why)
	}
}

func (m *Machine) witnessChore(chore *wire.Chore, kind wire.Witness_Kind, trouble string) {
	m.host.Witness(&wire.Witness{
		Kind: kind, Chore: int32(chore.Kind), Job: chore.Job.Job, Attempt: chore.Job.Attempt, Piece: chore.Job.Task.GetPiece(), Nodes: chore.Node, Reason: trouble,
	})
}

// A stageIn is a prepare command, as the agent that began it sees it.
type stageIn struct {
	chores *Chores
	chore  *wire.Chore
	// share is nil until its turn has come. Until then asked has what the agent has asked of it.
	share *share
	asked watch.Request
	timed bool
	done  func(trouble string)
}

func (c *Chores) stageIn(chore *wire.Chore, done func(trouble string)) {
	in := &stageIn{chores: c, chore: chore}
	c.stageIns[chore] = in
	c.inTurn(chore.Node, func(_ *nodeFolder, over func()) {
		in.done = func(trouble string) {
			delete(c.stageIns, chore)
			over()
			done(trouble)
		}
		c.witnessChore(chore, wire.Witness_KIND_CHORE_BEGAN, "")
		in.share = c.newShare(watch.StageOrder(chore, []string{"SLURM_NODEID"}, c.host.Mono()), chore.Node, in)
		in.share.ask(in.asked)
	})
}

func (in *stageIn) ask(more watch.Request) {
	if in == nil {
		return
	}
	if in.asked = in.asked.With(more); in.share != nil {
		in.share.ask(more)
	}
}

// hear follows each of its watchdog's reports, and its death.
func (in *stageIn) hear(s *share) {
	c, state := in.chores, proto.CloneOf(s.shown.state)
	if s.gone {
		watch.SetEnd(state, s.sign)
		watch.Infer(state, s.sign)
	}
	if state.Phase == wire.ShareState_PHASE_ENDED {
		trouble := watch.EndStage(in.chore, state)
		c.witnessChore(in.chore, wire.Witness_KIND_CHORE_ENDED, trouble)
		c.post(func() { in.done(trouble) })
	} else if state.Ran && !in.timed {
		in.timed = true
		c.after(time.Duration(in.chore.Limit)+watch.StageGrace, func() {
			c.post(func() { in.ask(watch.Request{Kill: wire.Outcome_OUTCOME_TIMEOUT, AtOnce: true}) })
		})
	}
}

// Stop implements agent.Chores.
func (c *Chores) Stop(chore *wire.Chore) {
	c.stageIns[chore].ask(watch.Request{Kill: wire.Outcome_OUTCOME_CANCELLED})
}

// Renew implements agent.Chores.
func (c *Chores) Renew(chore *wire.Chore, fence int64) {
	c.stageIns[chore].ask(watch.Request{Fence: agent.Fence{At: core.Time(fence)}})
}
