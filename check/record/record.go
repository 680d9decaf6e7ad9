// Package record defines the files through which the check's parts meet: what
// clients saw, what scripts saw, and which faults were made.
//
// Every time is in seconds on a machine's boot-time clock, which no one can set.
package record

// The files of a run's folder.
const (
	HeadFile     = "run.json"
	CallsFile    = "calls.jsonl"
	RestoredFile = "restored.jsonl"
	StartsFile   = "starts.jsonl"
	TargetsFile  = "targets.jsonl"
	FaultsFile   = "faults.jsonl"
	OffsetsFile  = "offsets.json"
	NotesFolder  = "notes"
)

// A Record is all that is known of one run, on the clients' clock.
type Record struct {
	Layout
	Calls  []Call
	Notes  []Note
	Faults []Fault
	// Natives are the notes of jobs that were given to Slurm itself.
	Natives []Note
	// Chores and Sicknesses are those of a site with the admin's programs.
	Chores     []Chore
	Sicknesses []Sickness
	// Restored is what followed a restore, if there was one. That is its first call.
	Restored *Record
	// DrainedBySlurm has the nodes that slurmctld's log says it drained, for a job id that it gave out twice.
	DrainedBySlurm []string
}

// A Head names the clients' clock.
type Head struct {
	Clock string `json:"clock"`
	// Epoch is the Unix time at which that clock read zero.
	Epoch float64 `json:"epoch"`
	Layout
}

// A Target asks whoever makes faults to fail the machine of a long job's node.
type Target struct {
	At   float64 `json:"at"`
	Kind string  `json:"kind"`
	Node string  `json:"node"`
	// Seconds is 0 if it is never to return.
	Seconds float64 `json:"seconds"`
	// Spare has all the job's nodes, which no other fault should strike.
	Spare []string `json:"spare"`
}

// A Start tells whoever aims faults that a workflow is promised a start.
type Start struct {
	At       float64  `json:"at"`
	Job      uint64   `json:"job"`
	Clusters []string `json:"clusters"`
	// Duet is set if both pieces need GPUs, and the second would run long without the first.
	Duet bool `json:"duet,omitempty"`
}

// A Note is what one script, or one task of its step, wrote down about itself.
type Note struct {
	Clock      string   `json:"clock"`
	Job        uint64   `json:"job"`
	Attempt    int      `json:"attempt"`
	Piece      int      `json:"piece"`
	Index      int      `json:"index"`
	Task       bool     `json:"task,omitempty"`
	Native     bool     `json:"native,omitempty"`
	Rank       int      `json:"rank,omitempty"`
	Nodes      []string `json:"nodes"`
	Rendezvous string   `json:"rendezvous,omitempty"`
	Port       int      `json:"port,omitempty"`
	Leads      []string `json:"leads,omitempty"`
	// RestartCount is SLURM_RESTART_COUNT, and Output the size that standard output had at the start.
	RestartCount string `json:"restart_count,omitempty"`
	Output       int64  `json:"output,omitempty"`
	// Devices is CUDA_VISIBLE_DEVICES, and SecondGroup the nodes that a hetjob's script is told of for its group 1.
	Devices     string   `json:"devices,omitempty"`
	SecondGroup []string `json:"second_group,omitempty"`
	// Launch is TUTTI_START. In a note's file it is a Unix time.
	Launch float64 `json:"launch"`
	Start  float64 `json:"start"`
	Progress
}

// Progress is the part of a note that later lines of its file add.
type Progress struct {
	// Last is the last sign of life.
	Last float64 `json:"last,omitempty"`
	// Stood is how long it has gone without running, in gaps of over 3 s.
	Stood float64 `json:"stood,omitempty"`
	// Term is when SIGTERM came.
	Term float64 `json:"term,omitempty"`
	// World is set once a task has met the others of its step.
	World *World `json:"world,omitempty"`
	// Step is the exit code of the script's step, if it returned.
	Step *int `json:"step,omitempty"`
	// Exit is set if the process came to its own end, and was not stopped.
	Exit *int `json:"exit,omitempty"`
	// Asking is set as the script asks for its requeue, and Asked once that has been taken.
	Asking bool `json:"asking,omitempty"`
	Asked  bool `json:"asked,omitempty"`
	// Talk is set once its talk with the other piece is over.
	Talk *Talk `json:"talk,omitempty"`
}

// A World is a task's place among those that it met.
type World struct {
	Rank int `json:"rank"`
	Size int `json:"size"`
}

// A Fault is one thing that was done to the site. docs/checking.md lists the kinds.
type Fault struct {
	Kind  string  `json:"kind"`
	Clock string  `json:"clock,omitempty"`
	From  float64 `json:"from"`
	To    float64 `json:"to"`
	// Lag is the longest that doing or undoing it may have taken. Zero means 2 s.
	Lag       float64  `json:"lag,omitempty"`
	Procs     []string `json:"procs,omitempty"`
	Others    []string `json:"others,omitempty"`
	OneWay    bool     `json:"one_way,omitempty"`
	Seconds   float64  `json:"seconds,omitempty"`
	NotesLost bool     `json:"notes_lost,omitempty"`
	Note      string   `json:"note,omitempty"`
}

// Forever is the end of a fault that is never undone.
const Forever = 1e12

// The kinds of fault.
const (
	Kill     = "kill"
	Stop     = "stop"
	Pause    = "pause"
	Freeze   = "freeze"
	Power    = "power"
	Die      = "die"
	Wipe     = "wipe"
	Rollback = "rollback"
	Destroy  = "destroy"
	Watchdog = "watchdog"
	Cut      = "cut"
	Clock    = "clock"
	Delay    = "delay"
	Slow     = "slow"
	Grow     = "grow"
	Remove   = "remove"
)

var kinds = []string{Kill, Stop, Pause, Freeze, Power, Die, Wipe, Rollback, Destroy, Watchdog, Cut, Clock, Delay, Slow, Grow, Remove}
