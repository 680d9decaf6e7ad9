package parent

import (
	"fmt"
	"strings"

	"tutti/api/tuttiv1"
)

// A saved job has the reason of its run, and apart from that any trouble with its results. Every user can read both,
// so whatever names files is kept in its detail.

// notHome begins the part of a reason that says where results have stayed. Formats 7 and 8 saved that with the rest.
const notHome = "its results are not all home: "

// toldReason returns a saved job's reason as clients are told it.
func toldReason(s *tuttiv1.Summary) string {
	if s.Staging.GetTrouble() == "" || strings.Contains(s.Reason, notHome) {
		return s.Reason
	}
	return also(s.Reason, fmt.Sprintf("%s%s; `tutti fetch %d` tries again", notHome, s.Staging.Trouble, s.Id))
}

// forgetTrouble is for a saved job whose results have been tried again.
func forgetTrouble(job *tuttiv1.Job) {
	reason, _, _ := strings.Cut(job.Summary.Reason, notHome)
	job.Summary.Reason, job.Detail = strings.TrimSuffix(reason, "; "), ""
}

// reveal adds a saved job's detail to what it explains.
func reveal(job *tuttiv1.Job) {
	switch s := job.Summary; {
	case job.Detail == "":
	case s.Staging.GetTrouble() != "":
		s.Staging.Trouble += ": " + job.Detail
	default:
		s.Reason += ": " + job.Detail
	}
}

func also(reason, more string) string { return strings.TrimPrefix(reason+"; "+more, "; ") }
