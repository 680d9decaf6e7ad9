package lobby

import (
	"connectrpc.com/connect/v2"

	"tutti/internal/scheduling/jobspec"
)

// MaxBarred is by how many an owner's refused keys may outrun their jobs under one leader. Each is saved for
// good, even on a disk that is nearly full, and so many take a few megabytes.
const MaxBarred = 20_000

// barredKeys has, for each owner, the keys that this leader has saved as refused, less one for each job since. None is zero.
type barredKeys map[string]int

func (b barredKeys) forgive(owner string) {
	if b[owner] > 1 {
		b[owner]--
	} else {
		delete(b, owner)
	}
}

// bar sees to it that no try which has been sent so far makes a job behind this one's back, and reports whether it could.
func (l *Lobby) bar(s *jobspec.Submission) bool {
	switch owner := s.Spec.User; {
	case !s.MayBeARepeat():
		return true
	case s.WasRefused():
	case l.barred[owner] == MaxBarred:
		return false
	default:
		l.barred[owner]++
	}
	s.Refuse(l.env)
	return true
}

// cede is bar for a try that is bound for another scheduler. That is to make a job, so it counts only while the disk is full.
func (l *Lobby) cede(s *jobspec.Submission, full bool) bool {
	if full || !s.MayBeARepeat() {
		return l.bar(s)
	}
	s.Refuse(l.env)
	return true
}

// turnAway returns the answer to a try for which there is no room now. It is a refusal only if that is final.
func (l *Lobby) turnAway(s *jobspec.Submission, why error) error {
	if l.bar(s) {
		return why
	}
	return unbarred(why.Error())
}

func unbarred(why string) error {
	return connect.Errorf(connect.CodeUnavailable, "too many of the owner's keys have been refused to note this one, so repeat it later (%s)", why)
}
