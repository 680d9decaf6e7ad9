package judge

var chainForgeries = []forgery{
	{asAsked, func(f *forge) { f.Notes[2].Asked = true }},
	{ownGrace, func(f *forge) {
		partner := &f.Notes[3]
		f.ask("flow").Grace, f.ask("flow").Pieces[1].Act.Stubborn, f.ask("flow").Pieces[1].Act.Seconds = 9, true, 60
		f.Notes[2].Asked, partner.Term, partner.Exit = true, partner.Last, nil
	}},
}
