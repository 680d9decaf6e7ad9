package judge

import "tutti/check/record"

func (f *forge) expire(at float64, name string) {
	call := f.call(record.Get, at, name)
	call.Outcome, call.Code = record.Refused, record.Expired
}

var expiryForgeries = []forgery{
	{keptInFull, func(f *forge) { f.expire(400, "plain") }},
	{keptInFull, func(f *forge) { f.Keep = true; f.expire(100+record.KeepFor, "plain") }},
	{keptInFull, func(f *forge) { f.Keep = true; f.expire(123+record.KeepFor, "array") }},
	{staysNamed, func(f *forge) {
		f.Keep, f.ask("next").After, f.end(next).Ended = true, "plain", 300
		f.expire(200, "plain")
	}},
	{expires, func(f *forge) { f.Keep = true; f.see(200, plain, record.Completed) }},
	{wholeHistory, func(f *forge) { f.Keep = true; f.call(record.All, 110+record.KeepFor, "") }},
}
