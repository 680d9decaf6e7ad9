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
	"tutti/internal/scripts/jobenv"
)

// A node's folder has a folder for the latest run of each kind of chore, and this file.
const (
	// owedFile has the epilog that the node is owed. It is on the disk before the prolog begins.
	owedFile = "owed"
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
	stops map[*wire.Chore]context.CancelFunc
}

// OpenChores takes charge of the chores that are recorded in dir. An earlier agent's stage-ins are stopped, since
// nobody awaits them, and its prologs and epilogs go on.
func (s *Scripts) OpenChores(dir string, cluster *site.Cluster, log *slog.Logger) (*Chores, error) {
	dir, err := filepath.Abs(dir)
	if err = cmp.Or(err, stopChores(dir, wire.Chore_KIND_STAGE)); err != nil {
		return nil, err
	}
	c := &Chores{dir: dir, scripts: s, cluster: cluster, log: log, turns: map[string]chan struct{}{}, stops: map[*wire.Chore]context.CancelFunc{}}
	for _, f := range nodeFolders(dir) {
		if owed := (&wire.Chore{}); f.read(owedFile, owed) == nil && owed.Job.GetTask() != nil {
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
	epilog.Job.Task.Script = nil
	c.inTurn(epilog.Node, func(f folder) {
		if err := cmp.Or(os.RemoveAll(f.path(choreFolders[epilog.Kind])), f.write(owedFile, epilog, true)); err != nil {
			c.log.Warn("an epilog will be forgotten if the agent restarts", "node", epilog.Node, "cause", err)
		}
	}, func() {})
}

// Run implements agent.Chores.
func (c *Chores) Run(chore *wire.Chore, done func(trouble string)) {
	ctx, stop := context.WithCancel(context.Background())
	c.stops[chore] = stop
	// The failure of an epilog stays on record until one more agent has told of it, in case no scheduler heard this one.
	inherited := slices.ContainsFunc(c.owed, func(owed *wire.Chore) bool { return owed.Job == chore.Job })
	var trouble string
	c.inTurn(chore.Node, func(f folder) {
		run := programRun{folder: folder(f.path(choreFolders[wire.Chore_KIND_PROLOG]))}
		run.discard() // An earlier agent's prolog may still be running.
		if chore.Kind == wire.Chore_KIND_STAGE {
			trouble = c.stageIn(ctx, f, chore)
			return
		}
		env := jobenv.OfProlog(chore, c.cluster.Name, c.cluster.GPUsOf(chore.Node), ownerOf(chore.Job.Task))
		run = newProgramRun(f.path(choreFolders[chore.Kind]), c.program(chore.Kind), env)
		if trouble = run.finish(c.log); chore.Kind == wire.Chore_KIND_EPILOG && (trouble == "" || inherited) {
			_ = os.Remove(f.path(owedFile)) // If it stays, the next agent finds how the epilog ended.
		}
	}, func() {
		stop()
		delete(c.stops, chore)
		done(trouble)
	})
}

// Stop implements agent.Chores.
func (c *Chores) Stop(chore *wire.Chore) {
	if stop := c.stops[chore]; stop != nil {
		stop()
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
