package audit

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxExamples is how many violations a verdict describes.
const maxExamples = 5

// A Report is the outcome of an audit.
type Report struct {
	// Promises holds promises 1 to 5, in order.
	Promises [5]Verdict `json:"promises"`
	// Recovery is about what node failures and outages cost.
	Recovery     Verdict      `json:"recovery"`
	Appointments Appointments `json:"appointments"`
	// Scripts is set if the record has the processes of simulated machines.
	Scripts []Verdict `json:"scripts,omitempty"`
}

// A Verdict is what the record shows about one promise.
type Verdict struct {
	Name string `json:"name"`
	// Checked counts what was examined, and Detail says what that was.
	Checked    int      `json:"checked"`
	Detail     string   `json:"detail"`
	Violations int      `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
	// Unchecked says what the record holds too little to check.
	Unchecked []string `json:"unchecked,omitempty"`
}

// Appointments counts promised starts that came due or were given up. Aborting
// every workflow would keep promise 1, but would show here.
type Appointments struct {
	Kept   int `json:"kept"`
	Broken int `json:"broken"`
	// Each broken one is counted once below, by its likeliest cause.
	ByFault       int `json:"by_fault"`
	ByNodeFailure int `json:"by_node_failure"`
	ByUpkeep      int `json:"by_upkeep"`
	ByPriority    int `json:"by_priority"`
	// Unjudged ones may be due to priority, which the record does not give.
	Unjudged    int `json:"unjudged"`
	Unexplained int `json:"unexplained"`
	// Examples describes broken appointments, unexplained ones first.
	Examples []string `json:"examples,omitempty"`
}

// OK reports whether no violation was found.
func (v *Verdict) OK() bool { return v.Violations == 0 }

// OK reports whether appointments were kept as well as the record's faults allow.
func (a *Appointments) OK() bool { return a.Unexplained == 0 }

// OK reports whether the record passes.
func (r *Report) OK() bool { return r.Err() == nil }

// Err returns nil if the record passes, or else names its first violation.
func (r *Report) Err() error {
	for i, v := range r.Promises {
		if !v.OK() {
			return fmt.Errorf("promise %d is broken: %s", i+1, v.Examples[0])
		}
	}
	for _, v := range r.Scripts {
		if !v.OK() {
			return fmt.Errorf("the rule %q is broken: %s", v.Name, v.Examples[0])
		}
	}
	if !r.Recovery.OK() {
		return fmt.Errorf("a failure cost too much: %s", r.Recovery.Examples[0])
	}
	if !r.Appointments.OK() {
		return fmt.Errorf("an appointment was broken without cause: %s", r.Appointments.Examples[0])
	}
	return nil
}

// Print writes the report for a terminal.
func (r *Report) Print(w io.Writer) { fmt.Fprint(w, r) }

func (r *Report) String() string {
	var b strings.Builder
	list := func(prefix string, lines []string) {
		for _, line := range lines {
			fmt.Fprintf(&b, "    %s%s\n", prefix, line)
		}
	}
	verdict := func(label string, v Verdict) {
		word := "kept"
		if !v.OK() {
			word = "BROKEN"
		} else if v.Checked == 0 {
			word = "untested"
		}
		fmt.Fprintf(&b, "%-9s  %-18s %-8s  violations: %d  (%s)\n", label, v.Name, word, v.Violations, v.Detail)
		list("", v.Examples)
		list("not checked: ", v.Unchecked)
	}
	for i, v := range r.Promises {
		verdict(fmt.Sprint("promise ", i+1), v)
	}
	if r.Recovery.Checked+r.Recovery.Violations > 0 {
		verdict("recovery", r.Recovery)
	}
	for _, v := range r.Scripts {
		verdict("scripts", v)
	}
	a := &r.Appointments
	fmt.Fprintf(&b, "appointments: %d kept, %d broken", a.Kept, a.Broken)
	if a.Broken > 0 {
		fmt.Fprintf(&b, " (%d near a fault, %d by node failure, %d by a drain or window, %d by priority, %d not judged, %d unexplained)",
			a.ByFault, a.ByNodeFailure, a.ByUpkeep, a.ByPriority, a.Unjudged, a.Unexplained)
	}
	b.WriteByte('\n')
	list("", a.Examples[:min(a.Unexplained, len(a.Examples))])
	return b.String()
}

func (v *Verdict) violate(format string, args ...any) {
	v.Violations++
	if len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// blame notes a violation that concerns one job.
func (v *Verdict) blame(j *job, format string, args ...any) {
	v.violate("%q "+format, append([]any{j.id}, args...)...)
}

func (v *Verdict) skip(what string) {
	if !slices.Contains(v.Unchecked, what) {
		v.Unchecked = append(v.Unchecked, what)
	}
}

// A moment prints as a time in the record.
type moment float64

func (m moment) String() string {
	if float64(m) == never {
		return "never"
	}
	return fmt.Sprintf("%.3f", float64(m))
}
