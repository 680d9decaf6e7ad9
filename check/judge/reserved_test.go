package judge

import "tutti/check/record"

func overRation(account string) func(*forge) {
	return func(f *forge) { f.ask("next").Account, f.ask("next").Pieces[0].Nodes = account, record.Ration+1 }
}

var rationForgeries = []forgery{{inReservation, overRation(record.Reserver)}, {inCap, overRation(record.Capped)}}
