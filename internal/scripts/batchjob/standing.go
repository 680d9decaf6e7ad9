package batchjob

import (
	"context"
	"os"
	"slices"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// A standing is what Slurm says of the pilot's own job. It is zero if the controller does not answer.
type standing struct {
	// ended is set if Slurm has ended the job while its script is still there, and preempted if it has given notice of that.
	ended, preempted bool
	// stepTerminated is set if the worst end of any of its steps was by SIGTERM, which such a notice sends them.
	stepTerminated bool
	// nodes is set if it runs on.
	nodes []string
}

var endedStates = []string{"COMPLETING", "CANCELLED", "TIMEOUT", "DEADLINE", "NODE_FAIL", "PREEMPTED", "PENDING"}

// bySIGTERM has the ways to print the status of a task that died of that signal, or of a shell whose command did.
var bySIGTERM = []string{"15", "0:15", "36608", "143:0"}

// askSlurm has the loop take the job's standing, within sweepTime.
func (s *guardedScripts) askSlurm(take func(standing)) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), sweepTime)
		defer cancel()
		output, _ := command(ctx, s.ticket, "squeue", "--noheader", "--all", "--states=all", "--jobs="+os.Getenv("SLURM_JOB_ID"),
			"--Format=State:|,PreemptTime:|,NodeList:|,DerivedEC:|").Output()
		s.post(func() { take(readStanding(string(output))) })
	}()
}

func readStanding(line string) standing {
	switch fields := strings.Split(strings.TrimSpace(line), "|"); {
	case len(fields) < 4:
	case slices.Contains(endedStates, fields[0]):
		return standing{ended: true}
	case fields[0] == "RUNNING":
		return standing{
			preempted: strings.ContainsAny(fields[1], "0123456789"), nodes: jobenv.NodeNames(fields[2]), stepTerminated: slices.Contains(bySIGTERM, fields[3]),
		}
	}
	return standing{}
}

// countedSince reports whether Slurm has been asked for the job's nodes since some time, and asks until
// it has answered. An owner may give nodes back, and Slurm then ends their guards.
func (s *guardedScripts) countedSince(since core.Time) bool {
	began := watchdog.Now()
	again := !s.answered && began > s.counted.Add(2*sweepTime)
	if (s.counted < since || again) && !s.counting {
		s.counting, s.recounting = true, s.counted >= since
		s.askSlurm(func(job standing) {
			s.counting, s.counted, s.answered = false, began, job.ended || job.nodes != nil
			if slices.Contains(job.nodes, ownNode()) {
				s.guards.dismiss(s.roll.keep(job.nodes))
			}
		})
	}
	return s.counted >= since
}
