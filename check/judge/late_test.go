package judge

import (
	"testing"

	"tutti/check/record"
)

// stayOn has the users wait for the workflow's start, which was fixed 19 s ahead.
func (f *forge) stayOn() {
	call := f.call(record.Await, 106, "")
	call.ID, call.From, f.ask("flow").Fixed = flow, 110, true
}

var lateForgeries = []forgery{{backlogged, (*forge).stayOn}}

func TestTheUsersStayOnOnlyForAFixedStartBehindABacklog(t *testing.T) {
	onlyIf(t, backlogged, func(f *forge) { f.stayOn(); f.ask("plain").Limit = 900 }, map[string]func(*forge){
		"it could move":       func(f *forge) { f.ask("flow").Fixed = false },
		"the work had ended":  func(f *forge) { f.end(plain).Ended = 90 },
		"the work was held":   func(f *forge) { f.ask("plain").Held = true },
		"the work was lower":  func(f *forge) { f.ask("flow").Priority = 1 },
		"the work came later": func(f *forge) { f.end(plain).Submitted = 92 },
	})
}
