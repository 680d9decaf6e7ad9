// Package trace reads and writes the workloads that `tutti sim` and `tutti bench`
// play: jobs, cancels, queries and faults, one JSON object on each line.
package trace

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/units"
)

// Kind is what a line does.
type Kind int

// The kinds of line.
const (
	KindNone Kind = iota
	KindJob
	KindCancel
	KindStatus
	KindQueue
	KindUpdate
	KindUpkeep
	KindProlog
	KindReserve
	KindNodeDown
	KindNodeSick
	KindFault
	KindStop
)

// The process faults.
const (
	Kill     = "kill"
	Pause    = "pause"
	Isolate  = "isolate"
	Wipe     = "wipe"
	Rollback = "rollback"
	Skew     = "skew"
)

// Kills reports whether a fault ends the processes that it strikes.
func Kills(fault string) bool {
	return fault == Kill || fault == Wipe || fault == Rollback || fault == Die
}

// The processes of its target that a fault strikes.
const (
	Leader       = "leader"
	Follower     = "follower"
	AllReplicas  = "all"
	OneAgent     = "agent"
	WholeCluster = "cluster"
)

// Parent is the target that names the parent's group.
const Parent = site.ParentName

// Faults and Whos list the values of a fault line's keys.
var (
	Faults = []string{Kill, Pause, Isolate, Wipe, Rollback, Skew}
	Whos   = []string{Leader, Follower, AllReplicas, OneAgent, WholeCluster}
)

// A Line is one event. Times are seconds from the trace's zero.
type Line struct {
	At float64 `json:"at"`

	ID       string   `json:"id,omitempty"`
	User     string   `json:"user,omitempty"`
	Account  string   `json:"account,omitempty"`
	Priority int32    `json:"priority,omitempty"`
	Begin    *float64 `json:"begin,omitempty"`
	Limit    float64  `json:"limit,omitempty"`
	Runtime  *float64 `json:"runtime,omitempty"`
	Exit     int32    `json:"exit,omitempty"`
	// FixedStart keeps a workflow's promised start from moving earlier.
	FixedStart bool `json:"fixed_start,omitempty"`
	// Book asks for a firm start at Begin.
	Book      bool    `json:"book,omitempty"`
	Pieces    []Piece `json:"pieces,omitempty"`
	NoRequeue bool    `json:"no_requeue,omitempty"`
	// RetryOn and Retries are as in the API.
	RetryOn []int32 `json:"retry_on,omitempty"`
	Retries int32   `json:"retries,omitempty"`
	// Grace is used in full by a job that is told to stop.
	Grace       *float64 `json:"grace,omitempty"`
	Urgent      bool     `json:"urgent,omitempty"`
	Preemptible bool     `json:"preemptible,omitempty"`
	Deadline    *float64 `json:"deadline,omitempty"`
	Reservation string   `json:"reservation,omitempty"`
	// Home is the facility that the job is submitted to, if it is not that of its first piece.
	Home string `json:"home,omitempty"`
	Gates

	Cancel string `json:"cancel,omitempty"`
	Status string `json:"status,omitempty"`
	Queue  string `json:"queue,omitempty"`
	Update string `json:"update,omitempty"`
	// Settle is "completed" or "failed", in an update that ends a job which is in doubt.
	Settle string `json:"settle,omitempty"`
	// Rerun goes with a release, as in the API.
	Rerun bool `json:"rerun,omitempty"`
	// Requeue is an update's only change, and so is Limit.
	Requeue bool `json:"requeue,omitempty"`
	// NewAfter is another, which gives the job the line's dependencies in place of its own.
	NewAfter bool `json:"new_after,omitempty"`
	// Task narrows a cancel, status or update to one task of an array.
	Task *int `json:"task,omitempty"`
	// Piece narrows a cancel to one piece of a running workflow.
	Piece *int `json:"piece,omitempty"`

	Upkeep
	Prologs
	Reserving

	NodeDown string `json:"node_down,omitempty"`
	NodeSick string `json:"node_sick,omitempty"`
	// How is one of Sicknesses for sick nodes. For failed ones it is one of Silences, and strikes their agents
	// with all their nodes. Without it, the agents live and report the failure at once.
	How string `json:"how,omitempty"`
	// Forever takes the place of a node failure's For.
	Forever bool `json:"forever,omitempty"`

	Fault  string  `json:"fault,omitempty"`
	Target string  `json:"target,omitempty"`
	Who    string  `json:"who,omitempty"`
	For    float64 `json:"for,omitempty"`
	By     float64 `json:"by,omitempty"`

	Stop bool `json:"stop,omitempty"`

	// Whole is set by [Trace.Uncoupled] on a line that stands for piece number
	// Part of that workflow.
	Whole *Line `json:"-"`
	Part  int   `json:"-"`
}

// A Piece is nodes on one cluster. Each amount is a least value per node.
type Piece struct {
	Cluster  string   `json:"cluster"`
	Nodes    int32    `json:"nodes"`
	CPUs     int32    `json:"cpus,omitempty"`
	Memory   Size     `json:"memory,omitempty"`
	GPUs     int32    `json:"gpus,omitempty"`
	GPUType  string   `json:"gpu_type,omitempty"`
	Storage  Size     `json:"storage,omitempty"`
	Features []string `json:"features,omitempty"`
	// MaxNodes makes a range of Nodes, and Limit replaces the job's.
	MaxNodes int32   `json:"max_nodes,omitempty"`
	Limit    float64 `json:"limit,omitempty"`
	// These are as in the API.
	Exclusive  bool     `json:"exclusive,omitempty"`
	Exclude    string   `json:"exclude,omitempty"`
	Name       string   `json:"name,omitempty"`
	Service    bool     `json:"service,omitempty"`
	Needs      []string `json:"needs,omitempty"`
	ReadyAfter float64  `json:"ready_after,omitempty"`
	ReadyLimit float64  `json:"ready_limit,omitempty"`
	// PrepareLimit gives it a simulated stage-in, which takes half as long.
	PrepareLimit float64 `json:"prepare_limit,omitempty"`
	// OnNodeLoss is Requeue, Replace or Continue.
	OnNodeLoss string `json:"on_node_loss,omitempty"`
	// ServiceExit is "fail" or "ignore".
	ServiceExit string `json:"service_exit,omitempty"`
	// Or has pieces of which any one may run in this one's place.
	Or []Piece `json:"or,omitempty"`
}

// Options returns the piece, without its alternatives, and then those. Each has the piece's limit unless it has its own.
func (p Piece) Options() []Piece {
	options := append([]Piece{p}, p.Or...)
	for i := range options {
		options[i].Or, options[i].Limit = nil, cmp.Or(options[i].Limit, p.Limit)
		options[i].OnNodeLoss = cmp.Or(options[i].OnNodeLoss, p.OnNodeLoss)
	}
	return options
}

// HasChoice reports whether any piece has alternatives or a range.
func HasChoice(pieces []Piece) bool {
	return slices.ContainsFunc(pieces, func(p Piece) bool { return len(p.Or) > 0 || p.MaxNodes > p.Nodes })
}

// ForParent reports whether a job with these pieces is the parent's.
func ForParent(pieces []Piece) bool { return len(pieces) > 1 || HasChoice(pieces) }

// Size is bytes. A file gives it as text such as "512G", or as a number of bytes.
type Size int64

// MarshalJSON writes the size with a unit.
func (s Size) MarshalJSON() ([]byte, error) { return json.Marshal(units.FormatSize(int64(s))) }

// UnmarshalJSON reads either form.
func (s *Size) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, (*int64)(s)) == nil {
		return nil
	} else if json.Unmarshal(data, &text) != nil {
		return fmt.Errorf(`%.40q is not a size: write it as "512G"`, data)
	}
	size, err := units.ParseSize(text)
	*s = Size(size)
	return err
}

// Kind returns what the line does.
func (l *Line) Kind() Kind {
	kind, _ := l.kinds()
	return kind
}

// kinds returns one of the kinds that the line has keys for, and their count.
func (l *Line) kinds() (kind Kind, count int) {
	for k, has := range [...]bool{
		KindJob: l.Pieces != nil, KindCancel: l.Cancel != "", KindStatus: l.Status != "", KindQueue: l.Queue != "",
		KindUpdate: l.Update != "", KindUpkeep: l.Hosts() != "", KindNodeDown: l.NodeDown != "", KindNodeSick: l.NodeSick != "",
		KindProlog: l.Prolog != "", KindReserve: l.Reserve != "", KindFault: l.Fault != "", KindStop: l.Stop,
	} {
		if has {
			kind, count = Kind(k), count+1
		}
	}
	return kind, count
}

// Subject returns the id of the job that a cancel, status or update line is about.
func (l *Line) Subject() string { return l.Cancel + l.Status + l.Update }

// Cancelling returns the request of a cancel line, for the job with a number.
func (l *Line) Cancelling(number uint64) *tuttiv1.CancelRequest {
	request := &tuttiv1.CancelRequest{Id: number}
	if l.Piece != nil {
		request.Piece = new(int32(*l.Piece))
	}
	return request
}

// NodeSeconds returns the work of one of a job line's pieces.
func (l *Line) NodeSeconds(p Piece) float64 {
	return float64(max(1, l.Tasks)) * float64(p.Nodes) * min(*l.Runtime, cmp.Or(p.Limit, l.Limit))
}

// Due returns the line's time on a clock on which the trace's zero is zero.
func (l *Line) Due(zero core.Time) core.Time { return zero.Add(core.DurationOf(l.At)) }

// Spec returns the submission for a job line, with the id as its key and name.
// Zero is the trace's zero on the site clock.
func (l *Line) Spec(zero core.Time) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{
		Key: l.ID, Name: l.ID, User: l.User, Account: l.Account, Priority: l.Priority,
		Limit: l.Limit, Runtime: l.Runtime, ExitCode: l.Exit, FixedStart: l.FixedStart, Book: l.Book,
		Held: l.StartsHeld(), KeepWaiting: l.KeepWaiting, NoRequeue: l.NoRequeue, Grace: l.Grace, Urgent: l.Urgent, Preemptible: l.Preemptible,
		RetryOn: l.RetryOn, Retries: l.Retries,
	}
	if l.Tasks > 0 {
		spec.Array = &tuttiv1.Array{Indices: fmt.Sprint("0-", l.Tasks-1), Throttle: l.Throttle}
	}
	if spec.Reservation = l.Reservation; l.Deadline != nil {
		spec.Deadline = zero.Seconds() + *l.Deadline
	}
	if l.Begin != nil {
		spec.Begin = zero.Seconds() + *l.Begin
	}
	for _, p := range l.Pieces {
		spec.Pieces = append(spec.Pieces, p.Spec())
	}
	return spec
}

// serviceExits is indexed by the API's numbers.
var serviceExits = []string{"", "fail", "ignore"}

// Spec returns the piece as the API takes it.
func (p Piece) Spec() *tuttiv1.Piece {
	piece := &tuttiv1.Piece{
		Cluster: p.Cluster, Nodes: p.Nodes, MaxNodes: p.MaxNodes, Limit: p.Limit, Cpus: p.CPUs, Memory: int64(p.Memory),
		Gpus: p.GPUs, GpuType: p.GPUType, OnNodeLoss: nodeLossOf(p.OnNodeLoss), Storage: int64(p.Storage), PrepareLimit: p.PrepareLimit, Features: p.Features,
		Exclusive: p.Exclusive, Exclude: p.Exclude, Name: p.Name, Service: p.Service, Needs: p.Needs, ReadyAfter: p.ReadyAfter, ReadyLimit: p.ReadyLimit,
	}
	if p.ServiceExit != "" {
		piece.ServiceExit = tuttiv1.ServiceExit(slices.Index(serviceExits, p.ServiceExit))
	}
	for _, other := range p.Or {
		piece.Or = append(piece.Or, other.Spec())
	}
	return piece
}

// PieceOf is the inverse of Spec.
func PieceOf(p *tuttiv1.Piece) Piece {
	piece := Piece{
		Cluster: p.Cluster, Nodes: p.Nodes, MaxNodes: p.MaxNodes, Limit: p.Limit, CPUs: p.Cpus, Memory: Size(p.Memory),
		GPUs: p.Gpus, GPUType: p.GpuType, OnNodeLoss: nodeLosses[p.OnNodeLoss], Storage: Size(p.Storage), PrepareLimit: p.PrepareLimit, Features: p.Features,
		Exclusive: p.Exclusive, Exclude: p.Exclude, Name: p.Name, Service: p.Service, Needs: p.Needs, ReadyAfter: p.ReadyAfter, ReadyLimit: p.ReadyLimit,
		ServiceExit: serviceExits[p.ServiceExit],
	}
	for _, other := range p.Or {
		piece.Or = append(piece.Or, PieceOf(other))
	}
	return piece
}
