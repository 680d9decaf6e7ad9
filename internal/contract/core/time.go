package core

import (
	"math"
	"time"
)

// Time is nanoseconds on some clock. Site time counts from the Unix epoch.
type Time int64

// Never is later than any real time.
const Never Time = math.MaxInt64

// The timing of a joint start. Promise 1 rests on two sums:
// StartDeadline + MaxClockError + an arming round trip <= StartWindow, and
// LeaseStep + KillGrace + StartWindow <= 30 s.
const (
	// ArmAhead is how long before T a hold's nodes are named and armed.
	ArmAhead = 2 * time.Second
	// Slack is how long before that they must be free in the plan, for the start to be promised.
	Slack = 2 * time.Second
	// StartDeadline is how long after T an agent may still start a piece.
	StartDeadline = 4 * time.Second
	// StartWindow is how long after T a hold lasts if nothing has started.
	StartWindow = 5 * time.Second
	// MaxClockError is how far apart two groups' clocks may be for a start.
	MaxClockError = 500 * time.Millisecond
	// LeaseStep is a piece's first lease, and the most that two leases differ by.
	LeaseStep = 20 * time.Second
	// KillGrace is the usual time between SIGTERM and SIGKILL.
	KillGrace = 5 * time.Second
	// LongestGrace is the most that a site may allow. A share that is in touch has that long until its fence.
	LongestGrace = 10 * time.Minute
	// TentativeLife is how long a hold lasts without a commit.
	TentativeLife = 8 * time.Second
	// CopyPeriod is how often the order for a transfer is repeated, and CopyLease how long its ends go on without that.
	CopyPeriod = time.Second
	CopyLease  = 15 * time.Second
	// LinkLease is how long committed holds outlive their parent-child session.
	LinkLease = 25 * time.Second
)

// SilenceShown is how long a job's node may be silent before the job's state is unknown.
const SilenceShown = 5 * time.Second

// Add returns t + d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t - u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Seconds returns t as the API gives it.
func (t Time) Seconds() float64 { return time.Duration(t).Seconds() }

// TimeOf converts a time from the API.
func TimeOf(seconds float64) Time { return Time(DurationOf(seconds)) }

// DurationOf converts a duration from the API, to the nearest microsecond.
func DurationOf(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds*1e6)) * time.Microsecond
}

// HoldLength is how long a hold occupies its nodes, from ArmAhead before T.
func HoldLength(limit time.Duration) time.Duration {
	return ArmAhead + StartWindow + limit + KillGrace
}

// MoveGain is the least that makes it worth moving a start which is wait away. A child
// nudges for no less, and the parent agrees to no less.
func MoveGain(wait time.Duration) time.Duration { return max(5*time.Second, wait/10) }

// A booking asks for its start with BookingPriority. If it loses its holds it has KeptPriority,
// which is above any admin's, so that nothing takes that start.
const (
	BookingPriority = 1
	KeptPriority    = 1 << 31
)

// UrgentPriority is added to the admin priority of an urgent job.
const UrgentPriority = 1_000_000

// AimPatience is the longest that a new joint start waits for the surveys that may put it right.
const AimPatience = 2 * time.Second
