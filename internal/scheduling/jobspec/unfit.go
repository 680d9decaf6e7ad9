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

// PrologsFailed begins the reason of a job that is held for the nodes which it has taken out.
const PrologsFailed = "its prolog failed on "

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
