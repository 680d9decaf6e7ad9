// Package judge holds a record against Tutti's promises.
package judge

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"tutti/check/record"
)

// The manual's figures, in seconds.
const (
	window  = 5  // a piece starts this near to T, and news of an end takes this long
	arming  = 2  // a workflow counts as starting from this long before T
	doubt   = 4  // a workflow may be shown as promised for this long after T
	grace   = 5  // from SIGTERM to SIGKILL
	cleanup = 30 // to end a lone piece or a partner, or to release a hold
	// slack is how far site time may be from the clients' clock.
	slack = 0.5
	// blur is how far the machines' clocks may be from each other, once their offsets are added.
	blur = 0.1
	// beat is the time between a process's signs of life.
	beat = 0.1
	// rounding is how far two figures for one start may differ. Scripts are told it to the millisecond.
	rounding = 0.002
)

// A rule is one way of holding the record against a promise.
type rule struct{ promise, text string }

var rules []*rule

func newRule(promise, text string) *rule {
	rules = append(rules, &rule{promise, text})
	return rules[len(rules)-1]
}

// The promises, in the order of a report.
const (
	together     = "1. Together or not at all"
	exclusive    = "2. One job on a node"
	durable      = "3. Nothing lost"
	ranked       = "4. Rank order"
	truthful     = "5. True answers"
	appointments = "Appointments"
	machines     = "Silent machines"
	scripts      = "Scripts"
	restarted    = "Restarts"
	arrays       = "Arrays and dependencies"
	holds        = "Holds and no_requeue"
	upkeep       = "Drains and windows"
	limits       = "Limits"
	history      = "History and node-hours"
	slurm        = "Slurm's commands"
	steps        = "Steps and hetjobs"
	keeping      = "Revocation and restore"
	bridged      = "A cluster with its own Slurm"
)

var promises = []string{
	together, exclusive, durable, ranked, truthful, appointments, machines, scripts, restarted,
	arrays, holds, upkeep, limits, history, slurm, steps, keeping,
}

// promisesOf adds those that only some plans try.
func promisesOf(l record.Layout) []string {
	tried := map[string]bool{
		bridged: l.Mixed, prepared: l.Programs != "", expiring: l.Keep, rationing: l.Reserved, lending: l.Reserved, deadlines: l.Reserved,
		preempting: l.Urgent || l.Reserved, amending: l.Amends(), outliving: l.Survivors, sliced: l.HasSlices, attending: l.HasSlices,
	}
	maps.DeleteFunc(tried, func(_ string, is bool) bool { return !is })
	return slices.Concat(promises, slices.Sorted(maps.Keys(tried)))
}

// A Verdict counts each rule's checks, and describes its failures.
type Verdict struct {
	checks   map[*rule]int
	failures map[*rule][]string
	summary  string
	// promises are those that the site makes.
	promises []string
}

// A trial is a record, arranged for the rules.
type trial struct {
	*Verdict
	*weather
	// calls has each operation's calls, in the order in which they were sent.
	calls  map[string][]*record.Call
	all    []*record.Call
	orders map[string]*order
	byID   map[uint64]*job
	jobs   []*job

	drainedBySlurm []string
	stageIns       map[uint64][]record.Chore
	// firstChore has when each job first had a node prepared.
	firstChore    map[uint64]float64
	sicknesses    []record.Sickness
	excusedStarts int
}

func (v *Verdict) check(r *rule, ok bool, format string, args ...any) {
	if v.checks[r]++; !ok {
		v.failures[r] = append(v.failures[r], fmt.Sprintf(format, args...))
	}
}

// Judge applies every rule.
func Judge(r *record.Record) *Verdict {
	t := &trial{Verdict: &Verdict{checks: map[*rule]int{}, failures: map[*rule][]string{}}, weather: newWeather(r.Layout, r.Faults)}
	t.promises = promisesOf(r.Layout)
	t.drainedBySlurm, t.sicknesses = r.DrainedBySlurm, r.Sicknesses
	t.arrange(r)
	t.judgeChores(r)
	if r.HasSlices {
		t.judgeSlices()
	}
	t.stageIns = stageInsOf(r)
	for _, j := range t.jobs {
		if j.small() {
			continue
		}
		if j.Interactive {
			t.judgeInteractive(j)
			continue
		}
		if j.survivor() {
			t.judgeSurvivor(j)
			continue
		}
		for _, apply := range []func(*job){
			t.judgeStarts, t.judgePartners, t.judgeAttempts, t.judgeRequeues, t.judgeAppointments, t.judgeEnd, t.judgeLaunch, t.judgeVerdict, t.judgeLetDown, t.judgePreemptions,
			t.judgeRation, t.judgeScripts, t.judgeRestarts, t.judgeChain, t.judgeSteps, t.judgeHolds, t.judgeDependency, t.judgeUpkeep, t.judgeCharge, t.judgeSilence, t.judgeServices,
			t.judgeDeadline, t.judgeLending, t.judgeExtension, t.judgeDismissal, t.judgeExclusion,
		} {
			apply(j)
		}
	}
	for _, o := range t.orders {
		t.judgeSubmission(o)
		t.judgeArray(o)
	}
	for _, call := range t.all {
		t.judgeCall(call)
		t.judgeAnswer(call)
	}
	for _, apply := range []func(){t.judgeNodes, t.judgeRendezvous, t.judgeRest, t.judgeRank, t.judgeRounds, t.judgeRate, t.judgeUsage, t.judgeRevocations} {
		apply()
	}
	t.judgeSettlements()
	t.judgeLateStarts()
	t.judgeInspections()
	t.judgeNatives(r.Natives)
	if r.Restored != nil {
		t.judgeRestore(r.Restored)
	}
	aided := slices.DeleteFunc(slices.Clone(t.jobs), func(j *job) bool {
		return !t.asked(record.Release, j, j.seenInDoubt, never) && !t.asked(record.Settle, j, j.seenInDoubt, never)
	})
	t.summary = fmt.Sprintf("%d calls, %d jobs, %d scripts and tasks, %d faults. Starts lost to a fault that excuses it: %d. Doubts left to a person: %d",
		len(r.Calls), len(t.jobs), len(r.Notes), len(r.Faults), t.excusedStarts, len(aided))
	return t.Verdict
}

// Report prints the counts, and up to most failures of each rule. It reports whether every promise was checked and kept.
func (v *Verdict) Report(out io.Writer, most int) (passed bool) {
	passed = len(v.failures) == 0
	fmt.Fprintf(out, "%s\n\n", v.summary)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tCHECKS\tFAILED")
	for _, promise := range v.promises {
		checks, failed, lines := 0, 0, ""
		for _, r := range rules {
			if r.promise == promise {
				checks, failed = checks+v.checks[r], failed+len(v.failures[r])
				lines += fmt.Sprintf("    %s\t%d\t%d\n", r.text, v.checks[r], len(v.failures[r]))
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%d\n%s", promise, checks, failed, lines)
		passed = passed && checks > 0
	}
	table.Flush()
	for _, r := range rules {
		if failures := slices.Sorted(slices.Values(v.failures[r])); len(failures) > 0 {
			fmt.Fprintf(out, "\nFAILED: %s\n", r.text)
			for _, failure := range failures[:min(most, len(failures))] {
				fmt.Fprintln(out, "   ", failure)
			}
		}
	}
	return passed
}
