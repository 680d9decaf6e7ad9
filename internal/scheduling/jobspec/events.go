package jobspec

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
)

// The words of events, beside those of the final states.
const (
	EventSubmitted = "submitted"
	EventPromised  = "promised"
	EventMoved     = "moved"
	EventStarted   = "started"
	EventRequeued  = "requeued"
	EventHeld      = "held"
)

// EventLabel names an event's job as its owner knows it, such as "17001_4 (sweep)".
func EventLabel(event *tuttiv1.JobEvent) string {
	label := fmt.Sprint(event.Id)
	if event.ArrayId != 0 && event.ArrayId != event.Id {
		label = fmt.Sprint(event.ArrayId, "_", event.ArrayIndex)
	}
	if event.Name != "" {
		label += " (" + event.Name + ")"
	}
	return label
}

// IsHold reports whether a note for a job's history says that it has been held.
func IsHold(note string) bool { return strings.HasPrefix(note, EventHeld) }

// StartPatience is how long the event of a cancel waits for word of a start that may have crossed it.
const StartPatience = 3 * time.Second

// IsStart reports whether an event of a job's history is an attempt's start.
func IsStart(event *tuttiv1.Event) bool { return strings.HasPrefix(event.Text, "started on ") }

// HasRun reports whether any of a job's attempts is known to have started.
func HasRun(job *tuttiv1.Job) bool { return slices.ContainsFunc(job.History, IsStart) }

// IsRequeue reports whether an event ends an attempt that was not the last.
func IsRequeue(event *tuttiv1.Event) bool { return strings.HasPrefix(event.Text, "requeued: ") }

// latestEvents is how many of a history's last events stay, whatever they are.
const latestEvents = 8

// Trim returns a history of at most so many events, and leaves the given one as it is. The oldest after some
// that are kept make way, but those that begin and end a run go last, since accounts are made from them.
func Trim(history []*tuttiv1.Event, kept, most int) []*tuttiv1.Event {
	for len(history) > most {
		spare := kept + spareEvent(history[kept:len(history)-latestEvents])
		history = slices.Concat(history[:spare], history[spare+1:])
	}
	return history
}

// spareEvent finds the first that neither begins nor ends a run, or else returns 0.
func spareEvent(events []*tuttiv1.Event) int {
	running := false
	for i, event := range events {
		if !IsStart(event) && (!running || !IsRequeue(event)) {
			return i
		}
		running = IsStart(event)
	}
	return 0
}
