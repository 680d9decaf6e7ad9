// Package step runs a command, from within a script, as tasks on the script's nodes.
//
// The caller learns from its watchdog where the nodes are, and talks straight to
// a supervisor process on each of their agents. A launch is sent once and never
// again, so no task can run twice. No scheduler or agent carries any of it.
package step

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// NotStarted is the exit code of a task that could not be started, as in a shell.
const NotStarted = 127

// A Request describes a step. What is zero is left to the defaults.
type Request struct {
	Args, Env []string
	// Path is where to look for the program.
	Path, Dir string
	// SharedDir, if set, replaces Dir for the files whose names have no task, node or user in them.
	SharedDir string
	Shape
	// Input is "all", "none", a rank or a file. Output and Error are patterns or "none".
	Input, Output, Error string
	OpenMode             OpenMode
	Label, Unbuffered    bool
	// Exact has tasks told of only their step's CPUs on a node.
	Exact bool
	// KillOnBadExit stops the other tasks once one has failed.
	KillOnBadExit bool
	Limit         time.Duration
	Interrupts    Interrupts
	// Patience bounds the wait for the step's turn.
	Patience time.Duration
	MPI      MPI
	// Unjoined, if set, is called once several tasks have ended, if none of them has joined the world that was offered.
	Unjoined func()
	// Umask, if set, replaces the caller's.
	Umask *uint32
	// Shared joins the tasks' world to those of the workflow's other pieces.
	Shared bool
}

func (r *Request) umask() uint32 { return *cmp.Or(r.Umask, &jobenv.Self().Umask) }

// A Part is what a step runs in one group.
type Part struct {
	*Group
	*Request
	launch   *wire.Launch
	taskSets []*taskSet
	// origin is the position of the node that its variables describe.
	origin int32
}

// A Job is the running piece that this process belongs to.
type Job struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Warn is told at once of trouble that the step may outlast.
	Warn func(string)

	own      *Group
	launched bool
	// ownReached is set once a part may have own's connection.
	ownReached bool
	// partners is nil unless the step shares its world with those of other pieces.
	partners *partners
}

// Launched reports whether a step has got as far as sending its tasks to their nodes.
func (j *Job) Launched() bool { return j.launched }

// Join finds this process's job, and waits until all its nodes have started.
func (j *Job) Join() (*Group, error) {
	debug.SetGCPercent(GCPercent)
	allocator, mark, err := dialOwn()
	if err != nil {
		return nil, err
	}
	j.own = &Group{Environment: os.Environ(), allocator: allocator, link: NewLink(allocator, allocator)}
	if err := j.own.readLayout(); err != nil {
		return nil, err
	}
	if j.own.layout.Version != Version {
		return nil, j.handOver(mark, allocator)
	}
	j.own.Environment = jobenv.WithNodes(j.own.Environment, j.own.layout.Order, j.own.layout.Roster)
	return j.own, nil
}

// dialOwn reaches the watchdog above this process, which has the mark.
func dialOwn() (allocator *net.UnixConn, mark string, err error) {
	if mark = os.Getenv(MarkName); mark == "" {
		return nil, "", errors.New("this works only inside a job's script; put the command in one, and submit that")
	}
	if allocator, err = DialAllocator(mark); err != nil {
		return nil, "", fmt.Errorf("the job is ending, or its script runs on another machine: %w", err)
	}
	return allocator, mark, nil
}

// Run runs one step, whose parts are in the order of their groups. It returns the highest
// of the tasks' exit codes, and an error unless that is zero.
func (j *Job) Run(parts ...*Part) (int, error) {
	defer j.own.allocator.Close()
	for _, p := range parts {
		defer p.allocator.Close()
	}
	tasks, err := j.placeAll(parts)
	if err != nil {
		return j.GiveUp(err)
	}
	world := worldOf(parts, tasks)
	if parts[0].Shared && world != nil {
		world, tasks, err = j.joinWorld(parts[0], tasks)
		defer j.partners.close()
		if err != nil {
			return 1, err
		}
	}
	defaults, common := mpiDefaults(parts[0], tasks), j.stepVariables(parts, tasks)
	for _, p := range parts {
		if err := p.gather(tasks, p.variables(defaults, common), world); err != nil {
			return 1, err
		}
	}
	return j.drive(parts, tasks)
}

// gather makes a task set of the part's tasks on each agent.
func (p *Part) gather(tasks []*task, env []string, world *wire.World) error {
	roster := p.layout.Roster
	p.origin = p.positionOf(jobenv.Value(p.Env, "SLURMD_NODENAME"))
	_, crowded := hostsOf(tasks)
	p.describe(env, world)
	p.launch.Crowded = crowded && p.MPI == Daemons
	byEndpoint := map[int32]*taskSet{}
	for _, t := range tasks {
		if t.part != p {
			continue
		}
		endpoint := roster.Endpoint[t.node]
		if byEndpoint[endpoint] == nil {
			byEndpoint[endpoint] = newTaskSet(p.wayTo(roster.Endpoints[endpoint]), t.Node, p)
			p.taskSets = append(p.taskSets, byEndpoint[endpoint])
		}
		f := byEndpoint[endpoint]
		f.launch.Tasks = append(f.launch.Tasks, &wire.Launch_Member{Rank: int32(t.Rank), Env: t.variables()})
		if t.local == 0 && p.GPUs.Asks() && !p.Overlap {
			f.launch.Devices = cmp.Or(f.launch.Devices, &wire.Devices{})
			for _, number := range t.gpus {
				f.launch.Devices.Gpus = append(f.launch.Devices.Gpus, &wire.Devices_Gpu{Node: t.node, Number: number})
			}
		}
		if len(f.launch.Tasks) > MaxPerAgent {
			return fmt.Errorf("this would start more than %d tasks on the machine of %s, which is the limit; "+
				"simulated nodes share their agent's machine", MaxPerAgent, f.name)
		}
	}
	return nil
}
