package judge

import "tutti/check/record"

// slice makes the plain job a small one, and has it and all the others run at once on some nodes.
func (f *forge) slice(nodes ...string) {
	f.HasSlices, f.ask("plain").Pieces[0].Small = true, true
	for _, call := range f.Calls {
		for _, seen := range call.Jobs {
			if call.Op == record.Final {
				seen.Nodes, seen.Started = nodes, 0
			}
		}
	}
}

var sliceForgeries = []forgery{
	{oneInSlice, func(f *forge) { f.slice("b49-slice1") }},
	{rightNodes, func(f *forge) { f.slice("a01") }},
	{trueEnd, func(f *forge) { f.slice("b49-slice1") }},
	{sideBySide, func(f *forge) { f.slice("b01") }},
	{partCharged, func(f *forge) {
		f.slice("b49-slice1")
		f.end(plain).NodeSeconds = f.ask("plain").Limit
	}},
	{wholeMachines, func(f *forge) { f.HasSlices, f.Notes[0].Nodes = true, []string{record.SlicedMachine} }},
}
