package record

import (
	"cmp"
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
)

// The kinds of process.
const (
	Script = "script"
	// Tasks are what a script runs on another of its machines.
	Tasks  = "tasks"
	Stage  = "stage"
	Prolog = "prolog"
	Epilog = "epilog"
)

// A Process is a program that ran on a simulated machine, with all that it started. It is the
// machine's own account, which owes nothing to an agent. Each time is nil if that never happened.
type Process struct {
	Kind    string `json:"kind"`
	ID      string `json:"id"`
	Job     uint64 `json:"job"`
	Attempt uint32 `json:"attempt"`
	Piece   int    `json:"piece"`
	Cluster string `json:"cluster"`
	Nodes   string `json:"nodes"`
	// Hetjob marks a script that runs for all its job's pieces, which then have only tasks.
	Hetjob bool `json:"hetjob,omitempty"`

	// Start is its launch, and Begun when its own code began, after any wait for other pieces.
	Start float64  `json:"start"`
	Begun *float64 `json:"begun,omitempty"`
	// Limit is the last time limit that it was given.
	Limit float64 `json:"limit,omitempty"`
	// Frozen lists the times for which it could not run, at its fence or because its machine was paused.
	Frozen []Freeze `json:"frozen,omitempty"`
	// Stopped is when its watchdog settled its Outcome, which is that of an order if it is Ordered. Told is when it had SIGTERM.
	Stopped *float64 `json:"stopped,omitempty"`
	Outcome string   `json:"outcome,omitempty"`
	Ordered bool     `json:"ordered,omitempty"`
	Told    *float64 `json:"told,omitempty"`
	// Exit is when its first process went, with Code. Done says that this had got through all its work.
	Exit *float64 `json:"exit,omitempty"`
	Code int32    `json:"code,omitempty"`
	Done bool     `json:"done,omitempty"`
	// End is when nothing of it was left. It is Lost if it died with its machine or its watchdog.
	End  *float64 `json:"end"`
	Lost bool     `json:"lost,omitempty"`

	// Requeued is when it asked for its job to be requeued, and was not refused.
	Requeued *float64 `json:"requeued,omitempty"`
	// Receipt is when one was left in its working folder, and Saved when its agent was told that its end was saved.
	Receipt *float64 `json:"receipt,omitempty"`
	Saved   *float64 `json:"saved,omitempty"`
	// Checkpoints are those that it sent to the services that it needs.
	Checkpoints []Checkpoint `json:"checkpoints,omitempty"`
}

// A Checkpoint is Stored unless the piece that is its Service had stopped listening.
type Checkpoint struct {
	At      float64 `json:"at"`
	Service int     `json:"service"`
	Stored  bool    `json:"stored"`
}

// A Restart is a request to start one piece's script again, and its answer.
type Restart struct {
	ID      string  `json:"id"`
	Piece   int     `json:"piece"`
	Sent    float64 `json:"sent"`
	Replied float64 `json:"replied"`
	Answer  string  `json:"answer"`
}

// BeyondRuns returns the jobs whose runs cannot tell how they ended, though their processes can. A script of such
// a job may have been stopped to start again in the same attempt, or has exited just as its nodes reached their limit.
func (r *Record) BeyondRuns() map[string]bool {
	jobs := map[string]bool{}
	for _, asked := range r.Restarts {
		jobs[asked.ID] = jobs[asked.ID] || asked.Answer != Refused
	}
	for i, p := range r.Processes {
		again := p.Kind == Script && slices.ContainsFunc(r.Processes[:i], func(old Process) bool {
			return old.Kind == Script && old.Job == p.Job && old.Attempt == p.Attempt && old.Piece == p.Piece
		})
		unheard := p.Saved == nil || p.Frozen != nil || *p.Saved > *p.End+core.SilenceShown.Seconds()
		lost := p.Kind == Script && (p.Lost || p.Outcome == NodeFailure || unheard)
		atLimit := p.Kind == Script && p.Done && math.Abs(*p.Exit-p.Start-p.Limit) < 2*Simultaneous
		jobs[p.ID] = jobs[p.ID] || again || atLimit || lost && slices.ContainsFunc(r.Submits, func(s Submit) bool {
			return s.ID == p.ID && trace.OnNodeLoss(s.Pieces, &p.Piece, p.Cluster) != ""
		})
	}
	return jobs
}

// Process keeps p, which may go on changing until Finish. That gives it its ID.
func (b *Builder) Process(p *Process) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.processes = append(b.processes, p)
}

type restart struct {
	Exchange
	job   uint64
	piece int
}

// Restarted notes a request to start a piece's script again.
func (b *Builder) Restarted(job uint64, piece int, e Exchange) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.restarts = append(b.restarts, restart{e, job, piece})
}

// addProcesses also gives each job the grace that a script has unless it asks for another, and the updates that its scripts have made.
func (f *finisher) addProcesses(r *Record) {
	for i := 0; f.processes != nil && i < len(r.Submits); i++ {
		r.Submits[i].Grace = cmp.Or(r.Submits[i].Grace, new(core.KillGrace.Seconds()))
	}
	for _, asked := range f.restarts {
		answer, _ := asked.answer()
		r.Restarts = append(r.Restarts, Restart{f.id(asked.job), asked.piece, f.seconds(asked.Sent), f.seconds(asked.Replied), answer})
	}
	for _, p := range f.processes {
		p.ID = f.id(p.Job)
		for i, c := range r.Cancels {
			if p.Hetjob && c.ID == p.ID && c.Piece != nil && *c.Piece == 0 {
				r.Cancels[i].Piece = nil // That piece has the whole job's script.
			}
		}
		if r.Processes = append(r.Processes, *p); p.Requeued != nil { // It may never be heard.
			r.Updates = append(r.Updates, Update{ID: p.ID, Due: *p.Requeued, Sent: *p.Requeued, Replied: *p.Requeued, Answer: Unknown, Requeue: true})
		}
	}
}
