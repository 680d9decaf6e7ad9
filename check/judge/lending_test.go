package judge

import (
	"testing"

	"tutti/check/record"
)

// lend makes the reservation. The plain job has all of the nodes with GPUs, and the workflow waits 28 s in the reservation for its grace.
func (f *forge) lend() {
	f.call(record.Reserve, 50, record.Lent).Until = 900
	f.note(plain).Nodes = record.NodesOf(record.Lender)[36:]
	f.ask("plain").Preemptible, f.ask("plain").Grace, f.ask("flow").Reservation = true, 23, record.Lent
}

var lendingForgeries = []forgery{
	{onlyBorrowers, func(f *forge) { f.lend(); f.ask("plain").Preemptible = false }},
	{getsBack, func(f *forge) { f.lend(); f.ask("plain").Grace-- }},
}

func TestAReservationMayLendItsNodes(t *testing.T) {
	onlyIf(t, onlyBorrowers, (*forge).lend, nil)
	onlyIf(t, getsBack, (*forge).lend, nil)
}
