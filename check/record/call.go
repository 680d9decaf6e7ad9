package record

import "slices"

// A Call is one request of a client, and what came of it.
type Call struct {
	Op  string `json:"op"`
	Via string `json:"via"`
	// User is the name on the credential.
	User string `json:"user"`
	// Admin marks the admin's client, whose name may also be another's.
	Admin bool `json:"admin,omitempty"`
	// Alone names the one scheduler that a restore took back.
	Alone string `json:"alone,omitempty"`
	// Groups are the schedulers that must answer.
	Groups   []string `json:"groups"`
	Patience float64  `json:"patience"`
	// Unread gives a command an output that cannot be written, so its answer is lost.
	Unread  bool    `json:"unread,omitempty"`
	Sent    float64 `json:"sent"`
	Back    float64 `json:"back"`
	Outcome string  `json:"outcome"`
	Code    string  `json:"code,omitempty"`
	Error   string  `json:"error,omitempty"`

	// Name is the submission that the call is about, and ID its job or array.
	Name string `json:"name,omitempty"`
	ID   uint64 `json:"id,omitempty"`
	Ask  *Ask   `json:"ask,omitempty"`
	// Nodes are those to drain or to book, or those that were listed.
	Nodes []string `json:"nodes,omitempty"`
	From  float64  `json:"from,omitempty"`
	Until float64  `json:"until,omitempty"`
	// Rerun has a release run even a no_requeue job again.
	Rerun bool `json:"rerun,omitempty"`
	// Limit is the one that an extension asks for.
	Limit float64 `json:"limit,omitempty"`

	Jobs []Seen `json:"jobs,omitempty"`
	// Ballast counts the ballast's tasks in a listing, which Jobs leaves out.
	Ballast     int      `json:"ballast,omitempty"`
	Drained     []string `json:"drained,omitempty"`
	Overlapping []uint64 `json:"overlapping,omitempty"`
	Holders     []uint64 `json:"holders,omitempty"`
	Receipts    []uint64 `json:"receipts,omitempty"`
	Held        int      `json:"held,omitempty"`
	Unfree      int      `json:"unfree,omitempty"`
	NodeSeconds float64  `json:"node_seconds,omitempty"`
	// Said is what was read, in a call to a site with partners.
	Said string `json:"said,omitempty"`
	// Exit is the code of the command that kept an interactive job.
	Exit int `json:"exit,omitempty"`
	// Printed is set if a command that failed wrote to standard output.
	Printed bool `json:"printed,omitempty"`
}

// What a call asks for.
const (
	Submit   = "submit"
	Clash    = "clash" // Submit, with the key of a job that was taken and another limit
	Get      = "get"
	Queue    = "queue" // the unfinished jobs
	All      = "all"   // the queue and the history
	Cancel   = "cancel"
	Hold     = "hold"
	Release  = "release"
	Settle   = "settle" // as failed
	Priority = "priority"
	Extend   = "extend"
	Restart  = "restart" // of a piece
	Dismiss  = "dismiss" // Cancel, of the last piece alone
	Attend   = "attend"  // the whole of an interactive job. From is when its user vanished, if that happened
	Drain    = "drain"
	Declare  = "declare" // Drain, with the word that the nodes are dead
	Resume   = "resume"
	Book     = "book"
	Reserve  = "reserve"
	Nodes    = "nodes"
	Status   = "status"
	Plan     = "plan"
	Share    = "share"
	Details  = "details"
	Final    = "final" // Get, once all is over
	Rest     = "rest"  // Status, once all is over
	Await    = "await" // the users stay on for a job's start, which is promised for From
	Usage    = "usage"
	Inspect  = "inspect" // Holders are the workflows for which Slurm has a reservation or a pilot, and Receipts the rest
	Revoke   = "revoke"  // Name is the user
	Backup   = "backup"  // Name is the file, in the run's folder
	Restore  = "restore" // likewise
)

// How a call is made.
const (
	Go    = "go"
	HTTPS = "https"
	CLI   = "cli"
	Slurm = "slurm"
	// Native is a command of the real Slurm, and not of Tutti's that stand in for them.
	Native = "native"
)

// What a client is told.
const (
	OK          = "ok"
	Refused     = "refused"     // no, and nothing changed
	Unavailable = "unavailable" // not now, and nothing changed
	Unknown     = "unknown"
)

// Expired is the code of a refusal that says that a job is no longer kept.
const Expired = "out_of_range"

// A job's states. Slurm's commands show the first three as Pending.
const (
	Pending   = "pending"
	Waiting   = "waiting"
	Promised  = "promised"
	Running   = "running"
	Unsure    = "unknown"
	Completed = "completed"
	Failed    = "failed"
	Timeout   = "timeout"
	Cancelled = "cancelled"
)

// Finished reports whether a state is a final one.
func Finished(state string) bool {
	return state == Completed || state == Failed || state == Timeout || state == Cancelled
}

// An Ask is a submission. Its name is also its key, and no other has it.
type Ask struct {
	Name      string  `json:"name"`
	Account   string  `json:"account,omitempty"`
	Pieces    []Piece `json:"pieces"`
	Limit     float64 `json:"limit"`
	Begin     float64 `json:"begin,omitempty"`
	Priority  int     `json:"priority,omitempty"`
	Fixed     bool    `json:"fixed,omitempty"`
	Held      bool    `json:"held,omitempty"`
	NoRequeue bool    `json:"no_requeue,omitempty"`
	Book      bool    `json:"book,omitempty"`
	Hetjob    bool    `json:"hetjob,omitempty"`
	// OwnOutput gives the script a file of its own, which is not empty beforehand and is not opened to append.
	OwnOutput bool `json:"own_output,omitempty"`
	// Plain has sbatch run again just as it was, with no --repeat, as an unchanged tool does.
	Plain bool `json:"plain,omitempty"`
	// NoFolder gives it a working folder that does not exist.
	NoFolder bool `json:"no_folder,omitempty"`
	// Tasks makes an array with indices from 0.
	Tasks    int `json:"tasks,omitempty"`
	Throttle int `json:"throttle,omitempty"`
	// After names the submission to wait for, and AfterKind is "ok", "any" or "notok".
	After     string `json:"after,omitempty"`
	AfterID   uint64 `json:"after_id,omitempty"`
	AfterKind string `json:"after_kind,omitempty"`
	// CancelledWith says that the awaited job ends only by a cancel which names this one too.
	CancelledWith bool `json:"cancelled_with,omitempty"`
	// The jobs of one Round must start in the order of their Places.
	Round int `json:"round,omitempty"`
	Place int `json:"place,omitempty"`
	// Grace is the usual one if it is zero.
	Grace       float64 `json:"grace,omitempty"`
	Reservation string  `json:"reservation,omitempty"`
	Urgent      bool    `json:"urgent,omitempty"`
	Preemptible bool    `json:"preemptible,omitempty"`
	Deadline    float64 `json:"deadline,omitempty"`
	// Interactive has the first piece's Act run as the command of tutti alloc.
	Interactive bool `json:"interactive,omitempty"`
}

// A Piece is nodes on one cluster, and what its script does there.
type Piece struct {
	Cluster string `json:"cluster"`
	Nodes   int    `json:"nodes"`
	GPUs    int    `json:"gpus,omitempty"`
	Needs   Kind   `json:"needs,omitzero"`
	Act     *Act   `json:"act,omitempty"`
	// Prepare is what its prepare command does, if it has one.
	Prepare *Act `json:"prepare,omitempty"`
	// A Service is ready so many seconds after its start. A piece that Waits needs the first.
	Service    bool    `json:"service,omitempty"`
	ReadyAfter float64 `json:"ready_after,omitempty"`
	Waits      bool    `json:"waits,omitempty"`
	// OnNodeLoss is Replace or Continue in a piece that outlives a node. It then has a script of its own, and no Act.
	OnNodeLoss string `json:"on_node_loss,omitempty"`
	// Or names another cluster on which the same piece may run in its place.
	Or string `json:"or,omitempty"`
	// Small is set in a piece that is meant for slices. It has no script.
	Small   bool     `json:"small,omitempty"`
	Exclude []string `json:"exclude,omitempty"`
}

// What a piece does on the loss of a node.
const (
	Replace  = "replace"
	Continue = "continue"
)

// Allows reports whether the piece may run on a cluster.
func (p Piece) Allows(cluster string) bool { return cluster == p.Cluster || cluster == p.Or }

// An Act is what a script does.
type Act struct {
	Seconds float64 `json:"seconds"`
	Exit    int     `json:"exit,omitempty"`
	// Stubborn processes outlast SIGTERM.
	Stubborn bool `json:"stubborn,omitempty"`
	// Step runs a task on each node for that many seconds. The script waits for it, unless it is to Leave it behind.
	Step  float64 `json:"step,omitempty"`
	Leave bool    `json:"leave,omitempty"`
	// MPI has the tasks meet as one world. Stray has the script leave a process behind, in a session of its own.
	MPI   bool `json:"mpi,omitempty"`
	Stray bool `json:"stray,omitempty"`
	// Library has them do so in a real MPI program, built with it.
	Library string `json:"library,omitempty"`
	// Follow has the script exit as its step did, if that fails.
	Follow bool `json:"follow,omitempty"`
	// Again, if set, takes the place of Seconds and Step in a restart.
	Again float64 `json:"again,omitempty"`
	// Chained has the script ask for its requeue at the end of its first run.
	Chained bool `json:"chained,omitempty"`
	// Talks has the script exchange TalkLines with the other piece's, at the first one's port.
	Talks bool `json:"talks,omitempty"`
}

// Workflow reports whether the job has several pieces.
func (a *Ask) Workflow() bool { return len(a.Pieces) > 1 }

// Group names the scheduler that takes the job.
func (a *Ask) Group() string {
	if a.Workflow() {
		return Parent
	}
	return a.Pieces[0].Cluster
}

// Clusters lists those on which the pieces may run, each once.
func (a *Ask) Clusters() (names []string) {
	for _, piece := range a.Pieces {
		for _, name := range []string{piece.Cluster, piece.Or} {
			if name != "" && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// Seen is what an answer said of one job.
type Seen struct {
	ID    uint64 `json:"id"`
	Name  string `json:"name"`
	State string `json:"state,omitempty"`
	Array uint64 `json:"array,omitempty"`
	// T is the promised start.
	T float64 `json:"t,omitempty"`
	// InDoubt says that its scheduler holds it, since it may have completed.
	InDoubt bool `json:"in_doubt,omitempty"`
	*Detail
}

// Detail is what is read of a job once all is over.
type Detail struct {
	Index       int     `json:"index"`
	Attempts    int     `json:"attempts"`
	FalseStarts int     `json:"false_starts,omitempty"`
	Exit        int     `json:"exit"`
	Reason      string  `json:"reason"`
	Submitted   float64 `json:"submitted"`
	Ended       float64 `json:"ended"`
	NodeSeconds float64 `json:"node_seconds"`
	History     []Event `json:"history"`
	// Nodes and Started are those of its first piece's last run, on a site with slices.
	Nodes   []string `json:"nodes,omitempty"`
	Started float64  `json:"started,omitempty"`
}

// An Event is an entry of a job's history. T is set in a promise or a move.
type Event struct {
	At   float64 `json:"at"`
	Text string  `json:"text"`
	T    float64 `json:"t,omitempty"`
}
