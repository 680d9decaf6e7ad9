package bridge

import (
	"errors"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// Slurm is one cluster's scheduler, as a bridge uses it. Its methods block, so they are
// called only as background work. One that fails may still have taken effect.
//
// What a bridge makes has a label, which stays its own for good. Everything else in
// Slurm has none, and no method can touch it.
type Slurm interface {
	// Scan gives each known job its label, whatever its owner has renamed it to. It covers the
	// bridge's partition, and any others that are named.
	Scan(known map[JobID]string, partitions ...string) (*Scan, error)
	// AnyNodeOut reports whether a node of any partition is down or drained.
	AnyNodeOut() (bool, error)
	// Reserve makes a reservation that only user may use.
	Reserve(r Reservation, user string) error
	// Narrow leaves a reservation only the nodes of a host list.
	Narrow(label, names string) error
	Unreserve(label string) error
	// Submit returns a [Refusal] if asking again would be no use.
	Submit(s Submission) error
	// Cancel and Prolong take a job as a scan had it, and leave any other that now has its number.
	Cancel(j *Job) error
	// Prolong moves the end of a running job, either way, and gives it [Job.LimitFor] that end. A limit
	// that is rounded down is rounded up on Slurm's side as it runs out, with no help from the bridge.
	Prolong(j *Job, end core.Time) error
	// KeepAlive has Slurm's side remove all that the bridge has made, unless it is called
	// again by the given time. Scans show that as a job with the label [Pulse]. Where root may have no job,
	// it needs one for a moment that is like the sponsor, unless that is zero.
	KeepAlive(until core.Time, sponsor Submission) error
}

// Pulse labels the job that KeepAlive keeps.
const Pulse = "pulse"

// ErrTooManyJobs is in the error of a Submit that may be for a limit on the number of its owner's jobs.
var ErrTooManyJobs = errors.New("its owner is at a limit")

// ErrNoReaper is in the error of a KeepAlive if nothing on Slurm's side would act on it.
var ErrNoReaper = errors.New("the controller runs no reaper")

// ErrVetoed is in the error of a Submit that Slurm has refused, if nothing says whether that will last.
var ErrVetoed = errors.New("Slurm refuses its job") //nolint:staticcheck // It is a name.

// A Refusal is Slurm's reason for never taking a job.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func isRefusal(err error) bool {
	_, is := errors.AsType[Refusal](err)
	return is
}

// A Scan is what Slurm says of itself. Nodes are given by their places in Nodes, and
// those outside its partitions are left out. It never changes.
type Scan struct {
	Settings
	Classes      []site.Class
	Nodes        []Node
	Jobs         []Job
	Reservations []Reservation
	// OthersPilots has the jobs with nodes that are named like another bridge's. Each has only its number, label, state and submit time.
	OthersPilots []Job
	// Others has the settings of the partitions that were named. With those, Members has the partitions of
	// each class, in which "" is the bridge's own.
	Others  map[string]Settings
	Members [][]string
	// Leaves has each QOS's, by its name. It is nil if Slurm has no database, and empty until that has answered.
	Leaves map[string]Leave
	// Islands, if there are any, are sets of nodes that no switch joins. No job spans two, and one on a node of none has only that.
	Islands [][]int32
	// Partial is set while Slurm has yet to be asked about some nodes that it hides.
	Partial bool
	// LongestGrace is the most that any job's Grace can be.
	LongestGrace time.Duration
	// Unreaped has [ErrNoReaper] if no reaper has signed the pulse, well after that was made.
	Unreaped error
	// Warnings name the states that the bridge does not know, and say what it does about them.
	Warnings []string
}

// A Leave says which of a partition's bounds a QOS's jobs may pass.
type Leave struct{ MaxLimit, MinNodes, MaxNodes bool }

// Settings are those of Slurm's that a bridge goes by.
type Settings struct {
	// Unprivileged says that the bridge may only submit, shorten and cancel its own jobs, and should ask little. It then
	// makes no reservation and no pulse. Such a scan need not have other people's jobs and reservations.
	Unprivileged bool
	// LeadTime is how long after a job's limit the next job has surely started on its nodes, but for the
	// admin's programs. If FixedLead is set, it allows for those too.
	LeadTime  time.Duration
	FixedLead bool
	// Prologs is how many of those may run one after another before a job has all its nodes.
	Prologs int
	Epilog  bool
	// Overrun is how much of that the first job itself may take.
	Overrun time.Duration
	// Cycle is the time between backfill passes.
	Cycle time.Duration
	// MaxLimit, MinNodes and MaxNodes bound a job, unless they are zero.
	MaxLimit           time.Duration
	MinNodes, MaxNodes int
	// MaxMemory and MaxMemoryPerCPU bound what a job has of a node, in bytes, unless they are zero.
	MaxMemory, MaxMemoryPerCPU int64
	// MaxCPUs, unless it is zero, is the most that a job has of a node. So no piece can have a larger node whole.
	MaxCPUs int
	// ByArrival says that jobs rank by when they came. Otherwise a job gains
	// AgeWeight of priority, evenly over MaxAge. Slurm adds that up only each AgePeriod.
	ByArrival         bool
	AgeWeight         int64
	MaxAge, AgePeriod time.Duration
	// Obstacles say what keeps the bridge from holding nodes.
	Obstacles []string
	// Closed is the last of them, if the partition starts no job. It hinders no piece that names another.
	Closed string
}

// A Node is one of the partition's.
type Node struct {
	Name  string
	Class int
	// Down and Drained nodes take no job, for Reason.
	Down, Drained bool
	Reason        string
	// Unheard marks a Down node that Slurm has yet to ask. Every idle one is, just after the controller starts.
	Unheard bool
	// Blocked, unless it is zero, is until when a job that runs elsewhere may keep this idle node from all others.
	Blocked core.Time
}

// Out reports whether the node is out of service.
func (n Node) Out() bool { return n.Down || n.Drained }

// A JobState is where a Slurm job is in its life.
type JobState uint8

// The states are in the order in which a job has them.
const (
	// Deferred is pending for a reason other than the lack of nodes.
	Deferred JobState = iota
	Queued
	Running
	Completing
	Over
)

// A Job is one of Slurm's. Only those with labels are listed once they are over.
type Job struct {
	ID    uint64
	Label string
	// User and Name are set for a job with a label. Anyone can make up a label, but only
	// root's job is a Pulse, and that has no User.
	User, Name string
	State      JobState
	Priority   int64
	// Count is more than one for an array's pending tasks. Size is the nodes that each needs.
	Count, Size int
	Submitted   core.Time
	Limit       time.Duration
	// Eligible is since when a pending job may start.
	Eligible core.Time
	// Suspended marks a Running job whose end Slurm will reckon afresh from its limit.
	Suspended bool
	// Booting marks a Running job whose nodes Slurm has yet to make ready.
	Booting bool
	// Requeued marks one of the bridge's that Slurm has put back in its queue, as it may after a prolog that failed.
	Requeued bool
	// Preemptible, unless it is zero, is from when an urgent piece would end this Running job. Grace is how long Slurm may put that off.
	Preemptible core.Time
	Grace       time.Duration
	// Start and Nodes are backfill's plan for a pending job, if it has one.
	Start, End core.Time
	Nodes      []int32
	// Usable has, in order, the nodes that a pending job can use, if it is known that it cannot use all. Jobs that
	// ask alike share one slice. Beyond says that it may use nodes outside the partition too.
	Usable []int32
	Beyond bool
	// First is the node that runs its script, once it has one, and Address where Slurm reaches that.
	First, Address string
	// QOS is set for a job with a label.
	QOS string
	// Named is set if a pending job asks for nodes, or rules some out, by their names.
	Named bool
	// LacksLicence is set if that is what it waits for.
	LacksLicence bool
	// TooLong is set if it is one of the bridge's, and will not start with so long a limit.
	TooLong bool
	// Unfit is the same for any other bound on one job, as on its nodes.
	Unfit bool
	// Totals is set if it asks for a count over all its nodes, as of GPUs or of nodes with a feature. Only a plan shows which would do.
	Totals bool
	// Counted has those of its totals that are of nodes with one feature.
	Counted []FeatureCount
	// Reason is Slurm's word for why the job waits or ended.
	Reason string
	// Verdict is set if Slurm itself ended the job, and otherwise ExitCode is the job's.
	Verdict  wire.Outcome
	ExitCode int32
	// Likely is the verdict that a Completing job seems to be on its way to, if there is any sign.
	Likely wire.Outcome
	// Killed is set if its batch script itself died of a signal. Slurm does not say whose.
	Killed bool
	// Limits has those of Slurm's accounting that it must keep to, if it is a probe or has a plan.
	Limits []Limit
	// Signed is set on a Pulse that a reaper has seen.
	Signed bool
	// Receipt is set if the job is one that a pilot has left.
	Receipt *wire.PilotReceipt
	// Pilot has the times and the end of that pilot's job, if the reaper has copied them there.
	Pilot *Job
}

// A Limit keeps a job from starting. One that is a least amount has negative figures.
type Limit struct {
	// Name says whose it is too, so equal names mean the same limit.
	Name       string
	Most, Used float64
	// Shared is set if it bounds a sum over jobs, and Spent if they give nothing back as they end.
	Shared, Spent bool
	// EndsJobs is set if Slurm ends a job that has by itself used so much since it got its nodes.
	EndsJobs bool
	// Need returns what a job takes of it, on some nodes of a class.
	Need func(class int, nodes int32, limit time.Duration) float64
}

// A JobID tells a job from any that gets its number after a crash of Slurm.
type JobID struct {
	Number    uint64
	User      string
	Submitted core.Time
}

// A jobKey tells one of the bridge's jobs from any that another user has named like it.
type jobKey struct{ label, user string }

func (j *Job) key() jobKey { return jobKey{j.Label, j.User} }

func (s Submission) key() jobKey { return jobKey{s.Label, s.User} }

// A Reservation keeps nodes from other jobs over [From, Until).
type Reservation struct {
	Label       string
	From, Until core.Time
	Nodes       []int32
	// Pause is set on the last that is listed of one which repeats for ever. Its nodes are never again free for longer.
	Pause time.Duration
	// Every is set on the last cycle that is listed of such a one. Each of those comes again after so long, for ever.
	Every time.Duration
	// Zone is that of the calendar by which it repeats.
	Zone *time.Location
	// Names is a host list. It takes the place of Nodes in a reservation that is to be made.
	Names string
	// Overlap lets it be made beside another. Slurm then checks it only against running jobs.
	Overlap bool
	// OverJobs lets it be made on the nodes of running jobs, which run on.
	OverJobs bool
}

// A Submission is a job for Slurm to take as its owner's.
type Submission struct {
	Label         string
	User, Account string
	// Partition and QOS are "" for the defaults.
	Partition, QOS string
	// Group is the one to run in, if the owner belongs to it.
	Group *uint32
	// Comment is the workflow's name.
	Comment    string
	Size, GPUs int32
	Limit      time.Duration
	// Memory is the bytes that the piece has asked for on each node.
	Memory int64
	// MinLimit, unless it is zero, is the least to which Slurm may cut the limit, to start the job sooner.
	MinLimit time.Duration
	// A pilot has a ticket and a host list, and a reservation's label unless it waits in the queue like any job.
	// A job with no ticket never starts, and is only there to show its priority.
	Ticket      *wire.PilotTicket
	Reservation string
	Names       string
	// Where Names has more nodes than it needs, Slurm chooses. Excluded then has the rest of the reservation's, or of the partition's.
	Spares   int32
	Excluded string
}
