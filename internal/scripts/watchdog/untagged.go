package watchdog

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/agent"
)

// A process can shed every mark, as one does under sudo. While its watchdog lives it is still below that.
// So a watchdog with no control group keeps a list of such processes, for the agent that finds it dead.
const (
	untaggedFile = "untagged"
	// The rest between two looks is listRest times as long as one takes, within these bounds.
	shortestRest, longestRest, listRest = time.Second, 15 * time.Second, 100
)

// listUntagged keeps that list for as long as the watchdog lives.
func listUntagged(f folder, spec *rows.WatchdogSpec) {
	for standsBy(spec.Order) && Now() < agent.Opening(spec.Order) { // Nothing of its owner's runs before that.
		time.Sleep(min(longestRest, agent.Opening(spec.Order).Sub(Now())))
	}
	var saved []byte
	for rest := shortestRest; ; {
		time.Sleep(rest)
		var list []byte
		began := Now()
		for _, p := range glimpse() {
			if !p.dead() && !hasTag(p.pid, spec) {
				list = fmt.Appendln(list, p.pid, p.start)
			}
		}
		rest = min(max(shortestRest, listRest*Now().Sub(began)), longestRest)
		// Those that have ended do no harm in it, so an empty one need not be written.
		if len(list) > 0 && !bytes.Equal(list, saved) && f.write(untaggedFile, wrapperspb.Bytes(list), false) == nil {
			saved = list
		}
	}
}

// untagged returns the list, which means something only until the machine restarts.
func (f folder) untagged() map[identity]bool {
	list, found := &wrapperspb.BytesValue{}, map[identity]bool{}
	_ = f.read(untaggedFile, list) // There is seldom one.
	for line := range strings.Lines(string(list.Value)) {
		var p identity
		if _, err := fmt.Sscan(line, &p.pid, &p.start); err == nil {
			found[p] = true
		}
	}
	return found
}

// isOrBelowOneOf reports whether a process or one above it is in a set. It then joins the set, since
// it may outlive the one above.
func isOrBelowOneOf(p stat, set map[identity]bool) bool {
	var err error
	for above := p; len(set) > 0 && err == nil && above.pid > 1; above, err = statOf(above.parent) {
		if set[above.identity()] {
			set[p.identity()] = true
			return true
		}
	}
	return false
}
