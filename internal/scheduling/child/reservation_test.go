package child

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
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

func TestAReservationKeepsItsKindOfNodeThroughAnUpgradeOrARestoreWithAnEdit(t *testing.T) {
	for _, upgrade := range []bool{false, true} {
		r := rigOf(t, siteOf("x", "x", "x", "x"))
		reserved := &wire.Reserved{
			Name: "v", User: "u", Granted: true, Begins: []int64{at(0)}, Length: int64(time.Hour), Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 2}},
		}
		counted := int32(1)
		if upgrade {
			r.host.Put(reservationKey(0), &rows.ChildReservation{Spec: proto.CloneOf(reserved), Takes: []*rows.ChildReservation_Take{{Nodes: []int32{2}}}})
			r.settle()
			counted = 2
		}
		r.edit("x", "x", "", "")
		reserved.Classes = counted
		r.tell(&wire.ToChild{Body: &wire.ToChild_Reserve{Reserve: &wire.Reserve{Number: 1, Reservations: []*wire.Reserved{reserved}}}})
		r.until(100)
		if told := slices.ContainsFunc(r.heard, func(m *wire.ToParent) bool { return m.GetLacks().GetClasses()["v"] == 1 }); told != upgrade {
			t.Errorf("the parent had counted %d classes, and whether it was corrected is %v", counted, told)
		}
		part := r.partOf(1000, "u", 1, time.Minute)
		part.Reservation, part.Pieces[0].Features = "v", []string{"x"}
		if q := r.quote(part); !q.Turn {
			t.Errorf("with upgrade %v, on an idle cluster, %s", upgrade, q.Reason)
		}
	}
}
