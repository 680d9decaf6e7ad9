package watchdog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/jobenv"
)

// A node's folder has a folder for the latest run of each kind of chore, and this file.
const (
	// owedFile has the epilog that the node is owed. It is on the disk before the prolog begins.
	owedFile = "owed"
	// troubleFile has the failure of a prolog or an epilog, until a scheduler has saved it.
	troubleFile = "trouble"
	// awaitedFile marks a prolog whose end no agent has seen. In format 6 its record outlasted that.
	awaitedFile = "awaited"
	// stagedFile names the stage-in that has succeeded, until any other chore begins.
	stagedFile = "staged"
	// nodePrefix begins the name of a node's folder.
	nodePrefix = "node-"
)

// bootFile is beside those folders.
const bootFile = "boot"

var choreFolders = map[wire.Chore_Kind]string{wire.Chore_KIND_PROLOG: "prolog", wire.Chore_KIND_STAGE: "stage", wire.Chore_KIND_EPILOG: "epilog"}

// Chores implements agent.Chores. Its methods are called from the agent's goroutine.
type Chores struct {
	dir     string
	scripts *Scripts
	cluster *site.Cluster
	log     *slog.Logger
	owed    []*wire.Chore
	// turns has, for each node, a channel that is closed once all that was asked of it is done.
	turns map[string]chan struct{}
	// unsaved has what was in each node's troubleFile.
	unsaved  map[string]string
	stageIns map[*wire.Chore]stageControl
}

// A stageControl reaches a stage-in that has not ended. Fences holds the latest.
type stageControl struct {
	stop   context.CancelFunc
	fences chan int64
}

// OpenChores takes charge of the chores that are recorded in dir. An earlier agent's stage-ins are stopped, since
// nobody awaits them, and its prologs and epilogs go on.
func (s *Scripts) OpenChores(dir string, cluster *site.Cluster, log *slog.Logger) (*Chores, error) {
	dir, err := filepath.Abs(dir)
	if err = cmp.Or(err, stopChores(dir, wire.Chore_KIND_STAGE)); err != nil {
		return nil, err
	}
	c := &Chores{dir: dir, scripts: s, cluster: cluster, log: log, turns: map[string]chan struct{}{}, stageIns: map[*wire.Chore]stageControl{}, unsaved: map[string]string{}}
	for _, f := range nodeFolders(dir) {
		node := strings.TrimPrefix(filepath.Base(string(f)), nodePrefix)
		if trouble := (&wire.Trouble{}); f.read(troubleFile, trouble) == nil {
			c.unsaved[node] = trouble.Reason
		}
		if f.has(choreFolders[wire.Chore_KIND_PROLOG]) {
			c.owed = append(c.owed, &wire.Chore{Kind: wire.Chore_KIND_PROLOG, Node: node, Job: &wire.StartShare{}})
		}
		if owed := (&wire.Chore{}); f.read(owedFile, owed) == nil && owed.Job.GetTask() != nil {
			if owed.End != nil && owed.Boot != s.boot {
				owed.End.Rebooted = true
			}
			owed.Begun = f.has(choreFolders[owed.Kind])
			c.owed = append(c.owed, owed)
		}
	}
	return c, nil
}

func nodeFolders(dir string) (folders []folder) {
	for _, name := range Recorded(dir) {
		if strings.HasPrefix(name, nodePrefix) {
			folders = append(folders, folder(filepath.Join(dir, name)))
		}
	}
	return folders
}

// StopChores ends all the programs that are recorded in dir, whose agent must not be running. An epilog that is cut short is still owed.
func StopChores(dir string) error {
	return stopChores(dir, wire.Chore_KIND_STAGE, wire.Chore_KIND_PROLOG, wire.Chore_KIND_EPILOG)
}

// stopChores ends those of some kinds, and any health check.
func stopChores(dir string, kinds ...wire.Chore_Kind) (err error) {
	for _, name := range Recorded(dir) {
		if strings.HasPrefix(name, briefPrefix) {
			run := programRun{folder: folder(filepath.Join(dir, name))}
			run.abandon()
			run.discard()
		}
	}
	for _, f := range nodeFolders(dir) {
		for _, kind := range kinds {
			if run := f.path(choreFolders[kind]); kind == wire.Chore_KIND_STAGE {
				err = errors.Join(err, StopAll(run), os.RemoveAll(run))
			} else {
				programRun{folder: folder(run)}.abandon()
			}
		}
	}
	return err
}

// OncePerBoot does something unless that has been finished since the machine booted, or a script may have begun since.
func (c *Chores) OncePerBoot(do func() (finished bool)) {
	path := filepath.Join(c.dir, bootFile)
	last, unknown := os.ReadFile(path)
	if string(last) == c.scripts.boot || unknown != nil && len(Recorded(c.scripts.dir)) > 0 || do() {
		_ = os.WriteFile(path, []byte(c.scripts.boot), 0o600) // Then the next agent does it too.
	}
}

// Has implements agent.Chores.
func (c *Chores) Has(kind wire.Chore_Kind) bool { return c.program(kind).Set() }

func (c *Chores) program(kind wire.Chore_Kind) site.Program {
	return map[wire.Chore_Kind]site.Program{wire.Chore_KIND_PROLOG: c.cluster.Prolog, wire.Chore_KIND_EPILOG: c.cluster.Epilog}[kind]
}

// Owed implements agent.Chores.
func (c *Chores) Owed() []*wire.Chore { return c.owed }

// Owe implements agent.Chores.
func (c *Chores) Owe(epilog *wire.Chore) {
	epilog = proto.CloneOf(epilog)
	epilog.Job.Task.Script, epilog.Boot = nil, c.scripts.boot
	c.inTurn(epilog.Node, func(f folder) {
		if err := cmp.Or(os.RemoveAll(f.path(choreFolders[epilog.Kind])), f.write(owedFile, epilog, true)); err != nil {
			c.log.Warn("an epilog may be forgotten if the agent restarts", "node", epilog.Node, "cause", err)
		}
	}, func() {})
}

// Waive implements agent.Chores.
func (c *Chores) Waive(node string) {
	c.inTurn(node, func(f folder) { _ = os.Remove(f.path(owedFile)) }, func() {}) // If it stays, the next agent is dismissed again.
}

// Unsaved implements agent.Chores.
func (c *Chores) Unsaved() map[string]string { return c.unsaved }

// Saved implements agent.Chores.
func (c *Chores) Saved(node, reason string) {
	c.inTurn(node, func(f folder) {
		if kept := (&wire.Trouble{}); f.read(troubleFile, kept) == nil && kept.Reason == reason {
			_ = os.Remove(f.path(troubleFile)) // If it stays, the next agent tells of it again.
		}
	}, func() {})
}

// Run implements agent.Chores.
func (c *Chores) Run(chore *wire.Chore, done func(trouble string)) {
	var trouble string
	if chore.Kind != wire.Chore_KIND_STAGE {
		c.inTurn(chore.Node, func(f folder) { trouble = c.runProgram(f, chore) }, func() { done(trouble) })
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	fences := make(chan int64, 1)
	c.stageIns[chore] = stageControl{stop, fences}
	c.inTurn(chore.Node, func(f folder) { trouble = c.stageIn(ctx, f, chore, fences) }, func() {
		stop()
		delete(c.stageIns, chore)
		done(trouble)
	})
}

// runProgram leaves no record of a prolog or an epilog but its failure.
func (c *Chores) runProgram(f folder, chore *wire.Chore) (words string) {
	_ = os.Remove(f.path(stagedFile)) // There is most often none.
	run, what := programRun{folder: folder(f.path(choreFolders[chore.Kind]))}, agent.EpilogFailed
	if chore.Kind == wire.Chore_KIND_PROLOG {
		what = agent.PrologFailed
	}
	switch {
	case chore.Begun:
		if report := run.await(); c.Has(chore.Kind) {
			if words = report.Words; !report.Ended {
				words = agent.NotBegun
			}
		}
	case slices.Contains(c.owed, chore):
		if report := run.await(); f.has(awaitedFile) {
			words = report.Words
		}
	case chore.Kind == wire.Chore_KIND_PROLOG:
		run.discard()
		_ = f.write(awaitedFile, &wire.Chore{}, false) // This agent awaits it all the same.
		words = c.runOf(run.folder, chore).finish(c.log)
	default:
		words = c.runOf(run.folder, chore).insist(c.log)
	}
	if words != "" && words != agent.NotBegun {
		_ = f.write(troubleFile, &wire.Trouble{Reason: what + words}, true) // This agent tells of it all the same.
	}
	if chore.Kind == wire.Chore_KIND_EPILOG && words != agent.NotBegun {
		_ = os.Remove(f.path(owedFile)) // If it stays, the epilog is run again.
	}
	run.discard()
	_ = os.Remove(f.path(awaitedFile)) // It means nothing without the record.
	return words
}

func (c *Chores) runOf(dir folder, chore *wire.Chore) programRun {
	env := jobenv.OfProlog(chore, c.cluster.Name, c.cluster.GPUsOf(chore.Node), ownerOf(chore.Job.Task))
	if chore.Kind == wire.Chore_KIND_EPILOG && c.cluster.NodeEpilog {
		env = jobenv.WithoutIDs(env)
	}
	run := newProgramRun(string(dir), c.program(chore.Kind), env)
	run.spec.StartBy = chore.StartBy
	return run
}

// Stop implements agent.Chores.
func (c *Chores) Stop(chore *wire.Chore) {
	if control, running := c.stageIns[chore]; running {
		control.stop()
	}
}

// Renew implements agent.Chores.
func (c *Chores) Renew(chore *wire.Chore, fence int64) {
	if control, running := c.stageIns[chore]; running {
		select {
		case <-control.fences:
		default:
		}
		control.fences <- fence
	}
}

// inTurn does some work in a node's folder, after all that came before it.
func (c *Chores) inTurn(node string, work func(folder), done func()) {
	before, over := c.turns[node], make(chan struct{})
	c.turns[node] = over
	c.scripts.background(func() {
		defer close(over)
		if before != nil {
			<-before
		}
		f := folder(filepath.Join(c.dir, nodePrefix+node))
		_ = os.MkdirAll(string(f), 0o700) // The work fails too.
		work(f)
	}, done)
}

// ownerOf returns the account under which a job runs, or nil if this machine has none.
func ownerOf(task *wire.Task) *user.User {
	owner, err := findOwner(task.User)
	if err == nil && task.Gid != nil {
		_, _ = idsOf(owner, task.Gid) // Then the group is the account's usual one.
	}
	return owner
}
