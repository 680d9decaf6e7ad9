package jobspec

import (
	"slices"
	"strings"
)

// These begin the reasons of the drains that Tutti makes itself.
const (
	LaunchFailed = "it cannot launch jobs: "
	PrologFailed = "its prolog failed: "
	EpilogFailed = "its epilog failed: "
	HealthFailed = "its health check failed: "
	FellSilent   = "it fell silent, and "
)

// SeeTheLog takes the place of such a program's words in what is said of a job, which any user can read.
const SeeTheLog = "an admin can find its output in the agent's log"

// PrologsFailed begins the reason of a job that is held for the nodes which it has taken out.
const PrologsFailed = "its prolog failed on "

// StageInterrupted begins the reason of one that is held because nodes keep failing in its stage-in.
const StageInterrupted = "its prepare command was cut short "

// Lingering is why a job does not start again yet.
const Lingering = "an epilog or a prepare command of its last attempt may still be running"

// HoldsJob reports whether a start that was given up for good, for this reason, leaves its job held and not failed.
func HoldsJob(reason string) bool {
	return strings.HasPrefix(reason, PrologsFailed) || strings.HasPrefix(reason, StageInterrupted)
}

var unfitReasons = []string{LaunchFailed, PrologFailed, EpilogFailed, HealthFailed, FellSilent}

// IsUnfit reports whether a drain with this reason ends by itself, once its machine has mended.
func IsUnfit(reason string) bool {
	return slices.ContainsFunc(unfitReasons, func(start string) bool { return strings.HasPrefix(reason, start) })
}

// WithoutProgramsWords cuts a text where it begins to quote a prolog, an epilog or a health check.
func WithoutProgramsWords(text string) string {
	for _, start := range []string{PrologFailed, EpilogFailed, HealthFailed} {
		if before, _, quotes := strings.Cut(text, start); quotes {
			open := max(0, strings.Count(before, "(")-strings.Count(before, ")"))
			text = before + strings.TrimSuffix(start, ": ") + strings.Repeat(")", open)
		}
	}
	return text
}
