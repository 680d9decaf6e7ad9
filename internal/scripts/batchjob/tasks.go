package batchjob

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// tasks finds the processes of the job's numbered steps on one node, and never those of a guard. Slurm's own list is not
// enough: under proctrack/linuxproc it loses a process whose parent has ended, and under proctrack/pgid one that has left its group.
// So a process also counts if it has the variables that Slurm gave a task, or if it is or descends from one that has counted.
type tasks struct {
	node string
	// known has the step of each process that the last look found.
	known map[process]int
}

// A process is told from a later one with its id by its start.
type process struct {
	pid   int
	start uint64
}

// Clusters that share a machine may share job numbers and nodes' names too. A task is told from another cluster's by its
// reservation, or else by its pilot's name. That variable begins as Slurm's own do, so that srun passes it on whatever it exports.
const reservationName, pilotName = "SLURM_JOB_RESERVATION", "SLURM_TUTTI_PILOT"

func (t *tasks) isEmpty() bool {
	steps, err := t.list()
	return err == nil && len(steps) == 0
}

// killAll returns once none is left.
func (t *tasks) killAll() error {
	for ; ; time.Sleep(guardNap / 10) {
		if reached, err := t.signal(syscall.SIGKILL, func(int, []int) bool { return true }); len(reached) == 0 {
			return err
		}
	}
}

// signal signals the processes of some of the steps, and returns the steps that it has reached.
func (t *tasks) signal(signal syscall.Signal, picks func(step int, pids []int) bool) (reached map[int]bool, err error) {
	steps, err := t.list()
	maps.DeleteFunc(steps, func(step int, pids []int) bool { return !picks(step, pids) })
	return signalSteps(steps, signal), err
}

// signalSteps takes parents first, or a shell would take the death of its command for a reason to run the next.
func signalSteps(steps map[int][]int, signal syscall.Signal) (reached map[int]bool) {
	reached = map[int]bool{}
	for step, pids := range steps {
		pids = watchdog.OldestFirst(pids)
		var spared []int
		if signal == syscall.SIGTERM {
			spared = watchdog.SrunsAmong(pids) // Each would kill its tasks, which have their own from the guards.
		}
		for _, pid := range pids {
			if slices.Contains(spared, pid) || syscall.Kill(pid, signal) == nil {
				reached[step] = true
			}
		}
	}
	return reached
}

// list returns them by step. If Slurm gives no list, it returns the others with the error.
func (t *tasks) list() (map[int][]int, error) {
	listed, err := listedBySlurm(t.node)
	stepOf := map[int]int{}
	for step, pids := range listed {
		for _, pid := range pids {
			stepOf[pid] = step
		}
	}
	found, children := map[process]int{}, map[int][]process{}
	var parents []process
	for _, stat := range ownProcesses() {
		p := process{stat.PID, stat.Starttime}
		step, counts := stepOf[p.pid]
		if !counts {
			step, counts = t.known[p]
		}
		if !counts {
			step, counts = markedStep(p.pid)
		}
		if counts {
			found[p], parents = step, append(parents, p)
		} else {
			children[stat.PPID] = append(children[stat.PPID], p)
		}
	}
	for i := 0; i < len(parents); i++ {
		for _, child := range children[parents[i].pid] {
			found[child], parents = found[parents[i]], append(parents, child)
		}
	}
	t.known = found
	steps := map[int][]int{}
	for p, step := range found {
		steps[step] = append(steps[step], p.pid)
	}
	return steps, err
}

// ownProcesses returns those that have not ended, and that this one may signal.
func ownProcesses() (own []procfs.ProcStat) {
	all, _ := procfs.AllProcs() // The pilot has started nothing on a machine without /proc.
	for _, p := range all {
		if p.PID == os.Getpid() || syscall.Kill(p.PID, 0) != nil {
			continue
		}
		if stat, err := p.Stat(); err == nil && (stat.State != "Z" || stat.NumThreads > 1) {
			own = append(own, stat)
		}
	}
	return own
}

// markedStep returns the step that a process's variables name, if they are those of one of the job's tasks here.
// Later versions of Slurm give the batch script and the extern step numbers too, which are negative or just below 2^32.
func markedStep(pid int) (step int, marked bool) {
	env := environmentOf(pid)
	number, err := strconv.ParseUint(jobenv.Value(env, "SLURM_STEP_ID"), 10, 31)
	return int(number), err == nil && !isOwnStep(int(number)) && isOfThisJob(env) && jobenv.Value(env, bridgeName) == ""
}

func isOfThisJob(env []string) bool {
	shares := func(name string) bool { return os.Getenv(name) != "" && jobenv.Value(env, name) == os.Getenv(name) }
	return shares("SLURM_JOB_ID") && shares("SLURMD_NODENAME") && (shares(reservationName) || shares(pilotName))
}

func environmentOf(pid int) []string {
	text, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/environ")) // One that cannot be read has no marks.
	return strings.Split(string(text), "\x00")
}

// listedBySlurm returns those that Slurm knows of. Under proctrack/linuxproc, it lists the whole machine
// for a step that is being launched. Such a list has the caller itself in it, and counts as empty.
func listedBySlurm(node string) (map[int][]int, error) {
	// It asks only the node's own step daemons. It also fails if one of those has just ended.
	output, err := query(context.Background(), os.Getenv(commandsName), "scontrol", "listpids", os.Getenv("SLURM_JOB_ID"), node)
	if len(output) == 0 {
		return nil, fmt.Errorf("scontrol listpids: %w", err)
	}
	steps := map[int][]int{}
	for line := range strings.Lines(string(output)) {
		var pid, job, step int
		if _, err := fmt.Sscan(line, &pid, &job, &step); err == nil && pid > 1 && !isOwnStep(step) {
			steps[step] = append(steps[step], pid)
		}
	}
	maps.DeleteFunc(steps, func(_ int, pids []int) bool { return slices.Contains(pids, os.Getpid()) })
	return steps, nil
}

func isOwnStep(step int) bool { return strconv.Itoa(step) == os.Getenv("SLURM_STEP_ID") }
