package jobspec

import (
	"cmp"
	"errors"
	"math"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// checkUrgency refuses a job that could not be urgent, or preemptible, as it asks.
func checkUrgency(s *site.Site, spec *tuttiv1.JobSpec) error {
	switch {
	case !spec.Urgent && !spec.Preemptible:
		return nil
	case spec.Urgent && spec.Preemptible:
		return errors.New("a job cannot be both urgent and preemptible")
	case spec.Book:
		return errors.New("a booking has its nodes at its begin time and keeps them, so it cannot be urgent or preemptible")
	case spec.Preemptible && spec.NoRequeue:
		return errors.New("a preemptible job is requeued when it is stopped, so it cannot have no_requeue")
	}
	for piece := range EveryOption(spec.Pieces) {
		if c := s.Cluster(piece.Cluster); c != nil && c.Slurm != nil {
			if err := checkUrgencyOnSlurm(c, spec, piece); err != nil {
				return err
			}
		}
	}
	return nil
}

// MayBeUrgent refuses a checked urgent job unless its account, which has so many node-seconds of its right in use, may add it.
func MayBeUrgent(s *site.Site, spec *tuttiv1.JobSpec, inUse float64) error {
	const hour = 3600
	account, more := s.Account(spec.Account), MostNodeSeconds(spec)
	if spec.Array != nil {
		indices, _ := Indices(spec.Array.Indices) // It has been checked.
		more *= float64(len(indices))
	}
	switch {
	case account == nil:
		return denied("an urgent job needs an account to which an admin has given urgent_node_hours, and this job has none")
	case account.UrgentNodeHours == 0:
		return denied("the account %q may not submit urgent jobs: an admin has given it no urgent_node_hours", account.Name)
	case inUse+more > account.UrgentNodeHours*hour:
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the account %q has %.6g urgent node-hours in use, and %.6g more would pass its right of %.9g (urgent_node_hours); nothing was submitted",
			account.Name, inUse/hour, more/hour, account.UrgentNodeHours)
	}
	return nil
}

// MostNodeSeconds returns what a job, or one task of an array, uses if each piece and its stage-in run to their limits, as its largest option.
func MostNodeSeconds(spec *tuttiv1.JobSpec) (seconds float64) {
	for i := range spec.Pieces {
		var most float64
		for option := range EveryOption(spec.Pieces[i : i+1]) {
			most = max(most, float64(max(option.Nodes, option.MaxNodes))*(cmp.Or(option.Limit, LimitOf(spec, spec.Pieces[i]))+cmp.Or(option.PrepareLimit, spec.Pieces[i].PrepareLimit)))
		}
		seconds += most
	}
	return seconds
}

// AsUrgent returns a copy of an urgent job with the priority that this gives it, and any other spec itself.
func AsUrgent(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	if spec.Urgent {
		spec = proto.CloneOf(spec)
		spec.Priority = UrgentPriority(spec.Priority)
	}
	return spec
}

// UrgentPriority returns that of an urgent job to which an admin has given some priority.
func UrgentPriority(given int32) int32 {
	return int32(min(math.MaxInt32, int64(given)+core.UrgentPriority))
}
