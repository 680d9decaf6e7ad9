package judge

import (
	"testing"

	"tutti/check/record"
)

// attend makes the plain job an interactive one.
func (f *forge) attend() *record.Call {
	f.ask("plain").Interactive = true
	return f.call(record.Attend, 80, "plain")
}

var interactiveForgeries = []forgery{
	{attended, func(f *forge) { f.attend().Exit = 1 }},
	{attended, func(f *forge) { f.attend(); f.note(plain).Exit = nil }},
	{attended, func(f *forge) { f.submit("lost", 9001, "a").Interactive = true }},
	{freed, func(f *forge) { f.attend(); f.end(plain).Ended = 108 }},
	{forsaken, func(f *forge) { f.attend().From = 101 }},
	{forsaken, func(f *forge) { f.attend().From, f.end(plain).State, f.end(plain).Ended = 101, record.Failed, 144 }},
}

func TestAnHonestInteractiveJobPasses(t *testing.T) {
	onlyIf(t, attended, func(f *forge) { f.attend() }, nil)
	onlyIf(t, freed, func(f *forge) { f.attend() }, nil)
	onlyIf(t, forsaken, func(f *forge) { f.attend().From, f.end(plain).State = 101, record.Failed }, nil)
}
