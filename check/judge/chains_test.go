package judge

import (
	"testing"

	"tutti/check/record"
)

var chainForgeries = []forgery{
	{asAsked, func(f *forge) { f.Notes[2].Asked = true }},
	{ownGrace, func(f *forge) {
		partner := &f.Notes[3]
		f.ask("flow").Grace, f.ask("flow").Pieces[1].Act.Stubborn, f.ask("flow").Pieces[1].Act.Seconds = 9, true, 60
		f.Notes[2].Asked, partner.Term, partner.Exit = true, partner.Last, nil
	}},
}

func TestAStubbornScriptEndsInItsGraceOnlyIfItsOwnTimeIsUp(t *testing.T) {
	onlyIf(t, warned, func(f *forge) {
		script := f.note(plain)
		script.Attempt, script.Term, script.Exit = 2, script.Last, nil
		f.ask("plain").Pieces[0].Act = &record.Act{Stubborn: true, Seconds: 60, Again: script.Last - script.Start}
	}, map[string]func(*forge){
		"it is the first attempt": func(f *forge) { f.note(plain).Attempt = 1 },
		"it had time left":        func(f *forge) { f.ask("plain").Pieces[0].Act.Again += 2 },
	})
}
