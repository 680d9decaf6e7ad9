// Package record holds what clients, schedulers and agents saw during a
// simulation or benchmark. Times are seconds from the trace's zero, on the true
// clock.
//
// Other tools may write records too. Fields after a type's "Optional" comment
// may then be missing, and so may the site and pass lines.
package record

import (
	"tutti/internal/contract/wire"
	"tutti/internal/lab/trace"
)

// File is the record's name in an output folder.
const File = "record.jsonl"

// The answers that clients get.
const (
	Queued   = "queued"
	Promised = "promised"
	Waiting  = "waiting"
	Refused  = "refused"
	Unknown  = "unknown"
	OK       = "ok"
)

// The states of jobs and the outcomes of runs. Promised and Unknown are states too.
const (
	Pending     = "pending"
	Running     = "running"
	Completed   = "completed"
	Failed      = "failed"
	Timeout     = "timeout"
	Cancelled   = "cancelled"
	Missing     = "missing"
	NodeFailure = "node_failure"
	KilledAlone = "killed_alone"
	Requeued    = "requeued"
	Preempted   = "preempted"
	NotLaunched = "not_launched"
)

// A Record is a whole file, by type of line.
type Record struct {
	Site     *Site
	Submits  []Submit
	Cancels  []Cancel
	Updates  []Update
	Upkeep   []Upkeep
	Reserves []Reserve
	Queries  []Query
	Promises []Promise
	Holds    []Hold
	Runs     []Run
	// Misfires are the run lines whose outcome is NotLaunched. Nothing ran in them.
	Misfires []Run
	// Prepares are the prologs.
	Prepares, Stages, Epilogs []Chore
	PrologSettings            []PrologSetting
	Halts                     []Halt
	Expiries                  []Expiry
	Passes                    []Pass
	Faults                    []Fault
	Finals                    []Final
	// Only a simulation with scripts has these.
	Processes []Process
	Restarts  []Restart
	// Stop is nil if the run was cut short.
	Stop *Stop
}

// Site describes where the trace was played.
type Site struct {
	Name     string    `json:"name"`
	Clusters []Cluster `json:"clusters"`
	// Zero is the trace's zero, in nanoseconds since the Unix epoch.
	Zero int64 `json:"zero_ns"`
	// HalfLife is that of fair-share usage.
	HalfLife float64 `json:"half_life,omitempty"`
	// NodeTimeout is how long a cluster waits for silent nodes.
	NodeTimeout float64 `json:"node_timeout,omitempty"`
	// Keep is how long finished jobs are kept, if not for ever.
	Keep float64 `json:"keep,omitempty"`
	// Accounts counts those of the site file.
	Accounts int `json:"accounts,omitempty"`
	// UrgentNodeHours has the right of each account that has one.
	UrgentNodeHours map[string]float64 `json:"urgent_node_hours,omitempty"`
	// PreemptibleRate is the site file's.
	PreemptibleRate float64 `json:"preemptible_rate,omitempty"`
	// Uncoupled is set if workflows' pieces were played as ordinary jobs.
	Uncoupled bool `json:"uncoupled,omitempty"`
	// Open is set if people were free to submit jobs of their own, which the record's clients did not see.
	Open bool `json:"open,omitempty"`
}

// Cluster is one cluster's size.
type Cluster struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	// Names is the host list of its nodes.
	Names string `json:"names"`
	// Facility is set if the site file has any.
	Facility string `json:"facility,omitempty"`
	// Health is set if it has a health check.
	Health bool `json:"health,omitempty"`
	// PrologLimit and EpilogLimit are how long those may take, if the record says.
	PrologLimit float64 `json:"prolog_limit,omitempty"`
	EpilogLimit float64 `json:"epilog_limit,omitempty"`
	// Slurm is set if it keeps its own.
	Slurm *Slurm `json:"slurm,omitempty"`
	// Without Kinds, the nodes are taken to be alike.
	Kinds []Kind `json:"kinds,omitempty"`
}

// A Kind is those of a cluster's nodes that are alike, and what each of them has.
type Kind struct {
	Names string `json:"names"`
	trace.Piece
	// Slices is how many such nodes one machine is, unless they are whole machines.
	Slices int `json:"slices,omitempty"`
}

// Submit is a job's submission and its answer. An unknown answer's Replied is
// when the client gave up.
type Submit struct {
	ID      string  `json:"id"`
	Due     float64 `json:"due"`
	Replied float64 `json:"replied"`
	Answer  string  `json:"answer"`
	// Start is the time shown with a promise.
	Start *float64 `json:"start,omitempty"`

	// Optional.
	Sent *float64 `json:"sent,omitempty"`
	// Estimate and Latest are the forecast that came with any other answer, and Reserved the reserved start.
	Estimate *float64 `json:"estimate,omitempty"`
	Latest   *float64 `json:"latest,omitempty"`
	Reserved *float64 `json:"reserved,omitempty"`
	// Started is the time shown for a workflow that had started by the time of the
	// answer. Start is then the promise that this start kept.
	Started *float64 `json:"started,omitempty"`
	Error   string   `json:"error,omitempty"`
	// Job is the scheduler's number for the job, as passes give it.
	Job       uint64        `json:"job,omitempty"`
	User      string        `json:"user,omitempty"`
	Account   string        `json:"account,omitempty"`
	Priority  int32         `json:"priority,omitempty"`
	Begin     *float64      `json:"begin,omitempty"`
	Limit     float64       `json:"limit,omitempty"`
	Pieces    []trace.Piece `json:"pieces,omitempty"`
	NoRequeue bool          `json:"no_requeue,omitempty"`
	Grace     *float64      `json:"grace,omitempty"`
	// Retries counts the further runs that the exit code of its work asks for.
	Retries int `json:"retries,omitempty"`
	// The Priority of an Urgent job includes what that gives it.
	Urgent      bool `json:"urgent,omitempty"`
	Preemptible bool `json:"preemptible,omitempty"`
	// Home is the facility that took it, if there are any, and Hosts are the others whose clusters it names.
	Home  string   `json:"home,omitempty"`
	Hosts []string `json:"hosts,omitempty"`
	// Book marks a booking, whose start is Begin.
	Book        bool     `json:"book,omitempty"`
	Deadline    *float64 `json:"deadline,omitempty"`
	Reservation string   `json:"reservation,omitempty"`
	// Caps has the max_nodes of its user and its accounts.
	Caps map[string]int `json:"caps,omitempty"`
	// With any, ChargedTo is its account, even if it named none, and Shares its user's there.
	ChargedTo string  `json:"charged_to,omitempty"`
	Shares    float64 `json:"shares,omitempty"`
	// Array is the id of a task's array, which has no line of its own.
	Array string `json:"array,omitempty"`
	trace.Gates
}

// Update is a hold, a release, a settling, a requeue or a change of priority, limit or dependencies, and its answer.
type Update struct {
	ID       string  `json:"id"`
	Due      float64 `json:"due"`
	Sent     float64 `json:"sent"`
	Replied  float64 `json:"replied"`
	Answer   string  `json:"answer"`
	Held     *bool   `json:"held,omitempty"`
	Priority *int32  `json:"priority,omitempty"`
	Settle   string  `json:"settle,omitempty"`
	Rerun    bool    `json:"rerun,omitempty"`
	Requeue  bool    `json:"requeue,omitempty"`
	Limit    float64 `json:"limit,omitempty"`
	// After has the dependencies that are to replace the job's.
	After *trace.Gates `json:"after,omitempty"`
	// Halt is set on one that stands for a scheduler's hold, or for its lifting. No record has such a line.
	Halt bool `json:"-"`
	// WholeArray is set if the request named the task's array.
	WholeArray bool   `json:"whole_array,omitempty"`
	Error      string `json:"error,omitempty"`
}

// Cancel is a cancel and its answer.
type Cancel struct {
	ID      string  `json:"id"`
	Due     float64 `json:"due"`
	Replied float64 `json:"replied"`
	Answer  string  `json:"answer"`

	// Optional.
	Sent  *float64 `json:"sent,omitempty"`
	Error string   `json:"error,omitempty"`
	// Piece is set if only that one was to be cancelled.
	Piece *int `json:"piece,omitempty"`
}

// Query is a status query, which has an ID, or a listing of one user's jobs.
type Query struct {
	ID      string  `json:"id,omitempty"`
	Due     float64 `json:"due"`
	Replied float64 `json:"replied"`
	Answer  string  `json:"answer"`
	State   string  `json:"state,omitempty"`

	// Optional.
	Sent  *float64 `json:"sent,omitempty"`
	Error string   `json:"error,omitempty"`
	// User and Listed are whose jobs were listed, and how many there were.
	User   string `json:"user,omitempty"`
	Listed *int   `json:"listed,omitempty"`
}

// Promise is one commit of a start time.
type Promise struct {
	ID      string  `json:"id"`
	Attempt uint32  `json:"attempt"`
	At      float64 `json:"at"`
	Start   float64 `json:"start"`

	// Optional.
	Revision uint32 `json:"revision,omitempty"`
	Rounds   int32  `json:"rounds,omitempty"`
	// Where is what was chosen for a job with a choice, as "basalt:512+fenwick:128".
	Where string `json:"where,omitempty"`
}

// Hold is one cluster's booking for one revision of an attempt. While a move is
// being decided, the old and the new revision are both held.
type Hold struct {
	ID      string  `json:"id"`
	Attempt uint32  `json:"attempt"`
	Cluster string  `json:"cluster"`
	Count   int32   `json:"count"`
	From    float64 `json:"from"`
	Until   float64 `json:"until"`
	Placed  float64 `json:"placed"`
	// Released is nil if the nodes are still held.
	Released *float64 `json:"released"`
	Armed    *float64 `json:"armed,omitempty"`
	Nodes    string   `json:"nodes,omitempty"`

	// Optional.
	Revision  uint32   `json:"revision,omitempty"`
	Committed *float64 `json:"committed,omitempty"`
	Reason    string   `json:"reason,omitempty"`
}

// Run is a piece on its nodes. A piece has several lines if its agents' shares
// started or ended more than MergeWithin apart, or if one's nodes were reused meanwhile.
type Run struct {
	ID      string  `json:"id"`
	Attempt uint32  `json:"attempt"`
	Cluster string  `json:"cluster"`
	Nodes   string  `json:"nodes"`
	Start   float64 `json:"start"`
	// End is nil if it is still running.
	End     *float64 `json:"end"`
	Outcome string   `json:"outcome"`

	// Optional.
	// Replaces names the lost node whose place it took.
	Replaces string `json:"replaces,omitempty"`
	Piece    *int   `json:"piece,omitempty"`
	// Count is how many nodes Nodes names.
	Count int `json:"count,omitempty"`
	// Restarts is how many earlier runs a script would have been told of.
	Restarts uint32 `json:"restarts,omitempty"`
	// LastStart is when the last of the agents started, if that is after Start.
	LastStart *float64 `json:"last_start,omitempty"`
	// Begun is when a piece with needs ended its wait, and Ready when one was ready for others. Each is the first agent's.
	Begun *float64 `json:"begun,omitempty"`
	Ready *float64 `json:"ready,omitempty"`
	// Told is when its grace began, if it has one or was preempted.
	Told *float64 `json:"told,omitempty"`
	// Frozen lists the times for which its agents had stopped it without killing it.
	Frozen []Freeze `json:"frozen,omitempty"`
	// Cleared is when a run that never went on after a freeze was killed. Its End is that freeze.
	Cleared *float64 `json:"cleared,omitempty"`
	// SiteAhead is how far site time was ahead of the true clock when the start was
	// ordered. It is given only if the site could not have known the true time.
	SiteAhead float64 `json:"site_ahead,omitempty"`
}

// A Freeze has no Until if the run never went on.
type Freeze struct {
	From  float64  `json:"from"`
	Until *float64 `json:"until"`
}

// Halt is a scheduler's holding of a job whose tries kept being lost, or its lifting of that hold.
type Halt struct {
	ID     string  `json:"id"`
	At     float64 `json:"at"`
	Reason string  `json:"reason,omitempty"`
	Lifted bool    `json:"lifted,omitempty"`
}

// Pass is a sampled planning pass.
type Pass struct {
	Cluster string  `json:"cluster"`
	At      float64 `json:"at"`
	// Plan keeps the scheduler's job numbers and nanoseconds, so that it can be
	// recomputed exactly.
	Plan *wire.Pass `json:"plan"`
}

// Fault is a process fault or node failure, as it really happened.
type Fault struct {
	At       float64 `json:"at"`
	Fault    string  `json:"fault,omitempty"`
	Target   string  `json:"target,omitempty"`
	Who      string  `json:"who,omitempty"`
	NodeDown string  `json:"node_down,omitempty"`
	NodeSick string  `json:"node_sick,omitempty"`
	// For reaches to the end of the record if the nodes never return.
	For float64 `json:"for"`
	By  float64 `json:"by,omitempty"`

	// Optional.
	How     string `json:"how,omitempty"`
	Forever bool   `json:"forever,omitempty"`
	// Backup is set if the group lost all its disks, and was restored from a backup of that time.
	Backup *float64 `json:"backup,omitempty"`
	// Nodes is the host list of all the nodes of the agents that it struck.
	Nodes string `json:"nodes,omitempty"`
}

// Final is a job's state after the run.
type Final struct {
	ID    string `json:"id"`
	State string `json:"state"`
}

// Stop is the end of the run.
type Stop struct {
	At float64 `json:"at"`

	// Optional.
	// Closed is when witnessing ended. Final states were read between At and Closed.
	Closed float64 `json:"closed,omitempty"`
}
