package batchjob

import (
	"context"
	"os"
	"slices"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// A standing is what Slurm says of the pilot's own job. It is zero if the controller does not answer.
type standing struct {
	// ended is set if Slurm has ended the job while its script is still there, and preempted if it has given notice of that.
	ended, preempted bool
	// nodeDown is set if that was for the failure of a node.
	nodeDown bool
	// nodes is set if it runs on.
	nodes []string
}

// isEnding reports whether a SIGTERM may have been Slurm's own.
func (job standing) isEnding() bool { return job.nodes == nil || job.preempted }

var (
	endedStates   = []string{"COMPLETING", "CANCELLED", "TIMEOUT", "DEADLINE", "NODE_FAIL", "PREEMPTED", "PENDING", "FAILED", "OUT_OF_MEMORY"}
	runningStates = []string{"RUNNING", "STOPPED", "SUSPENDED", "RESIZING", "SIGNALING"}
)

// askSlurm has the loop take the job's standing, within sweepTime.
func askSlurm(ticket *wire.PilotTicket, post func(func()), take func(standing)) {
	go func() {
		job := standingOf(ticket.Commands)
		post(func() { take(job) })
	}()
}

func standingOf(commands string) standing {
	ctx, cancel := context.WithTimeout(context.Background(), sweepTime)
	defer cancel()
	output, _ := query(ctx, commands, "squeue", "--noheader", "--all", "--states=all", "--jobs="+os.Getenv("SLURM_JOB_ID"),
		"--Format=State:|,PreemptTime:|,NodeList:|,Reason:|")
	return readStanding(string(output))
}

func readStanding(line string) (job standing) {
	fields := strings.Split(strings.TrimSpace(line), "|")
	if len(fields) < 3 {
		return job
	}
	job.ended, job.preempted = slices.Contains(endedStates, fields[0]), strings.ContainsAny(fields[1], "0123456789")
	job.nodeDown = fields[0] == "NODE_FAIL" || slices.Contains(fields[3:], "NodeDown")
	if slices.Contains(runningStates, fields[0]) {
		job.nodes = jobenv.NodeNames(fields[2])
	}
	return job
}

// countedSince reports whether Slurm has been asked for the job's nodes since some time, and asks until
// it has answered. An owner may give nodes back, and Slurm then ends their guards.
func (s *guardedScripts) countedSince(since core.Time) bool {
	began := watchdog.Now()
	again := !s.answered && began > s.counted.Add(2*sweepTime)
	if (s.counted < since || again) && !s.counting {
		s.counting, s.recounting = true, s.counted >= since
		askSlurm(s.ticket, s.post, func(job standing) {
			s.counting, s.counted, s.answered = false, began, job.ended || job.nodes != nil
			if s.noticed = job.preempted && !job.ended; job.ended {
				s.ended = true
				s.note(job)
			}
			if slices.Contains(job.nodes, ownNode()) {
				s.guards.dismiss(s.roll.keep(job.nodes))
			}
		})
	}
	return s.counted >= since
}
