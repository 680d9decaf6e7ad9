// Package step runs a command, from within a script, as tasks on the script's nodes.
//
// The caller learns from its watchdog where the nodes are, and talks straight to
// a shepherd process on each of their agents. A launch is sent once and never
// again, so no task can run twice. No scheduler or agent carries any of it.
package step

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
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
	Shape
	// Input is "all", "none", a rank or a file. Output and Error are patterns or "none".
	Input, Output, Error      string
	Append, Label, Unbuffered bool
	// KillOnBadExit stops the other tasks once one has failed.
	KillOnBadExit bool
	Limit         time.Duration
}

// A Job is the running piece that this process belongs to.
type Job struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Warn is told at once of trouble that the step may outlast.
	Warn func(string)

	desk   net.Conn
	link   *Link
	layout *wire.Layout
	names  []string
}

// Join finds this process's job, and waits until all its nodes have started.
func (j *Job) Join() (err error) {
	mark := os.Getenv(MarkName)
	if mark == "" {
		return errors.New("this works only inside a job's script; put the command in one, and submit that")
	}
	for {
		// The desk's queue is full when thousands of steps wait.
		if j.desk, err = net.Dial("unix", Desk(mark).Name); !errors.Is(err, syscall.EAGAIN) {
			break
		}
		time.Sleep(time.Second)
	}
	if err == nil {
		j.link, j.layout = NewLink(j.desk, j.desk), &wire.Layout{}
		err = j.link.Receive(j.layout)
	}
	if err != nil {
		return fmt.Errorf("the job is ending, or its script runs on another machine: %w", err)
	}
	if j.layout.Refusal != "" {
		return errors.New(j.layout.Refusal)
	}
	j.names = jobenv.NodeNames(j.layout.Roster.Nodes)
	return nil
}

// Piece returns the index of the job's piece, and how many pieces its script can
// reach: all from the first piece of a hetjob, and otherwise none.
func (j *Job) Piece() (piece, reachable int) {
	task := j.layout.Order.Task
	if task.Piece == 0 && task.Script.Hetjob {
		reachable = len(task.Sizes)
	}
	return int(task.Piece), reachable
}

// Run runs one step. It returns the highest of the tasks' exit codes, and an error
// unless that is zero.
func (j *Job) Run(r *Request) (int, error) {
	defer j.desk.Close()
	tasks, number, err := j.place(&r.Shape)
	if err != nil {
		return 1, err
	}
	env := append(r.Env, stepVariables(tasks, number, r.CPUsPerTask)...) //nolint:gocritic // The request is used up.
	var flocks []*flock
	byDoor := map[int32]*flock{}
	for _, t := range tasks {
		door := j.layout.Roster.Door[t.node]
		if byDoor[door] == nil {
			byDoor[door] = newFlock(j.layout.Roster.Doors[door], t.Node, r, env)
			flocks = append(flocks, byDoor[door])
		}
		f := byDoor[door]
		f.launch.Tasks = append(f.launch.Tasks, &wire.Launch_Member{Rank: int32(t.Rank), Env: t.variables(j.layout.Roster.Cpus[t.node])})
		if len(f.launch.Tasks) > MaxPerAgent {
			return 1, fmt.Errorf("this would start more than %d tasks on the machine of %s, which is the limit; "+
				"simulated nodes share their agent's machine", MaxPerAgent, f.name)
		}
	}
	return j.drive(r, tasks, flocks)
}

// A Part is the arguments of an srun for one piece of a hetjob.
type Part struct {
	Piece int
	Args  []string
}

// Relay runs srun in several pieces of a hetjob at once, and returns as Run does.
func (j *Job) Relay(parts []Part, unbuffered bool) (int, error) {
	j.desk.Close()
	dir, err := os.Getwd()
	if err != nil {
		return 1, err
	}
	r := &Request{Dir: dir, Unbuffered: unbuffered}
	var tasks []*task
	var flocks []*flock
	for rank, part := range parts {
		door, name := &wire.Door{}, fmt.Sprint("het group ", part.Piece)
		if part.Piece > 0 {
			door = DoorOfPiece(j.layout.Order, part.Piece)
		}
		r.Args = part.Args
		f := newFlock(door, name, r, os.Environ())
		f.launch.Relay, f.launch.Tasks = true, []*wire.Launch_Member{{Rank: int32(rank)}}
		tasks, flocks = append(tasks, &task{Place: jobenv.Place{Rank: rank, Node: name}, relay: true}), append(flocks, f)
	}
	return j.drive(r, tasks, flocks)
}
