package child

import (
	"errors"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

func (r *rig) lacking() (nodes int32) {
	for _, m := range r.heard {
		if m.GetLacks() != nil {
			nodes = 0
		}
		for _, lack := range m.GetLacks().GetLacks() {
			nodes += lack.Nodes
		}
	}
	return nodes
}

func TestAReservationOutlivesEditsOfItsKindOfNode(t *testing.T) {
	r := rigOf(t, siteOf("", "", "x", "x"))
	reserve := &wire.Reserve{Number: 1, Reservations: []*wire.Reserved{{
		Name: "v", User: "u", Granted: true, Begins: []int64{at(0)}, Beyond: at(9000), Length: int64(time.Hour),
		Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 2, Features: []string{"x"}}},
	}}}
	for i, c := range []struct {
		kinds []string
		lacks int32
	}{
		{[]string{"", "", "x", "x"}, 0},
		{[]string{"", "xy", "x", "-"}, 0},
		{[]string{"", "y", "-", "-"}, 2},
		{[]string{"", "y", "xz", "x"}, 0},
	} {
		r.edit(c.kinds...)
		r.tell(&wire.ToChild{Body: &wire.ToChild_Reserve{Reserve: reserve}})
		r.until(100 * float64(i+1))
		if got := r.lacking(); got != c.lacks {
			t.Errorf("with %q it lacks %d nodes, want %d", c.kinds, got, c.lacks)
		}
		r.want(r.submit(spec("u", 1, 10, 10)), "running", 100*float64(i+1))
	}
}

// That is so after a restore from a backup which is older than the reservation.
func TestKnownAClusterThatHearsOfAReservationLateGivesItTheNewerNodes(t *testing.T) {
	r := rigOf(t, siteOf("x", "x", "x", "x"))
	r.edit("x", "x", "", "")
	r.reserveNodes(2)
	r.until(100)
	part := r.partOf(1000, "u", 1, time.Minute)
	part.Reservation, part.Pieces[0].Features = "v", []string{"x"}
	var err error
	if q := r.quote(part); !q.Turn {
		err = errors.New("on an idle cluster, " + q.Reason)
	}
	knownbug.Expect(t, "T11-7", err)
}
