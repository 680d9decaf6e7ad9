package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/text/suggest"
)

// Tutti cannot know why a script failed. Its owner can say which failures deserve another run, and what a service's exit means.

const (
	// UsualRetries is how often a job with retry_on is tried again, unless its owner says.
	UsualRetries = 3
	mostRetries  = 100
	lastExitCode = 255
)

// FailedInACut is the detail of a failure that may be the script's own, or the network's.
const FailedInACut = "its script failed while its nodes were cut off from each other"

// HasFailed reports whether a run came to a failure by itself, even if a cut or a fault of a node puts that in doubt.
func HasFailed(run *wire.RunStatus) bool {
	return run.GetOutcome() == wire.Outcome_OUTCOME_FAILED && !run.Released || run.GetFailedInDoubt()
}

// RetriesOf returns how often a job may be tried again for its retry_on.
func RetriesOf(spec *tuttiv1.JobSpec) int32 { return cmp.Or(spec.Retries, UsualRetries) }

// FailedAfter is the detail of a script on Slurm that may have failed by itself, or for what befell a node before.
func FailedAfter(exitCode int32, what string) string {
	return fmt.Sprintf("it exited with %d after %s", exitCode, what)
}

// ParseExitCodes reads codes and ranges, as in "75,128-255" or "[1, 75]".
func ParseExitCodes(text string) (codes []int32, _ error) {
	for word := range strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune("[], ", r) }) {
		from, to, ranged := strings.Cut(word, "-")
		if !ranged {
			to = from
		}
		first, firstErr := strconv.ParseUint(from, 10, 8)
		last, lastErr := strconv.ParseUint(to, 10, 8)
		if firstErr != nil || lastErr != nil || first == 0 || last < first {
			return nil, fmt.Errorf("%.40q is not an exit code from 1 to %d, or a range such as 1-%[2]d", word, lastExitCode)
		}
		for code := first; code <= last; code++ {
			codes = append(codes, int32(code))
		}
		slices.Sort(codes)
		codes = slices.Compact(codes)
	}
	return codes, nil
}

// DescribeRetries puts a checked job's retry_on into words, or returns "".
func DescribeRetries(spec *tuttiv1.JobSpec) string {
	codes, words := slices.Compact(slices.Sorted(slices.Values(spec.GetRetryOn()))), []string(nil)
	for len(codes) > 0 {
		n := 1
		for n < len(codes) && codes[n] == codes[n-1]+1 {
			n++
		}
		word := fmt.Sprint(codes[0])
		if n > 1 {
			word += fmt.Sprint("-", codes[n-1])
		}
		codes, words = codes[n:], append(words, word)
	}
	if words == nil {
		return ""
	}
	return fmt.Sprintf("on exit code %s, at most %d", strings.Join(words, ","), RetriesOf(spec))
}

func checkRetries(spec *tuttiv1.JobSpec) error {
	switch {
	case len(spec.RetryOn) == 0 && spec.Retries != 0:
		return errors.New("retries needs retry_on, with the exit codes that deserve another run")
	case len(spec.RetryOn) == 0:
		return nil
	case len(spec.RetryOn) > lastExitCode || slices.Min(spec.RetryOn) < 1 || slices.Max(spec.RetryOn) > lastExitCode:
		return fmt.Errorf("retry_on takes exit codes from 1 to %d, each once", lastExitCode)
	case spec.Retries < 0 || spec.Retries > mostRetries:
		return fmt.Errorf("retries must be from 1 to %d, not %d", mostRetries, spec.Retries)
	case spec.NoRequeue:
		return errors.New("retry_on runs a job again, which no_requeue forbids")
	case spec.Book:
		return errors.New("a booking cannot be requeued, so it takes no retry_on")
	}
	return nil
}

// serviceExitWords is indexed by a ServiceExit.
var serviceExitWords = []string{"", "fail", "ignore"}

// ParseServiceExit reads "fail" or "ignore".
func ParseServiceExit(word string) (tuttiv1.ServiceExit, error) {
	if i := slices.Index(serviceExitWords, word); i > 0 {
		return tuttiv1.ServiceExit(i), nil
	}
	return 0, fmt.Errorf("give fail or ignore, not %.40q%s", word, suggest.Hint(word, serviceExitWords[1:]))
}

// ServiceExitWord is the inverse of ParseServiceExit for a checked value. It is empty for one that is not set.
func ServiceExitWord(onExit tuttiv1.ServiceExit) string { return serviceExitWords[onExit] }

func checkServiceExit(piece *tuttiv1.Piece) error {
	switch onExit := piece.ServiceExit; {
	case onExit < 0 || int(onExit) >= len(serviceExitWords):
		return fmt.Errorf("service_exit has the unknown value %d", onExit)
	case onExit != tuttiv1.ServiceExit_SERVICE_EXIT_UNSPECIFIED && !piece.Service:
		return errors.New("service_exit is only for a service")
	}
	return nil
}
