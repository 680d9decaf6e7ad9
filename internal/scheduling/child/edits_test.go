package child

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// siteOf returns a site file in which node i+1 has the features in kinds[i], or is left out if that is "-".
func siteOf(kinds ...string) string {
	text := "name = 'rig'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 16\n"
	for i, kind := range kinds {
		if kind == "-" {
			continue
		}
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'a%02d'\ncpus = 8\nmemory = '8G'\n", i+1)
		if kind != "" {
			text += "features = ['" + strings.Join(strings.Split(kind, ""), "', '") + "']\n"
		}
	}
	return text
}

// edit leads with such a file in place of the last.
func (r *rig) edit(kinds ...string) {
	r.Helper()
	s, err := site.Parse("rig.toml", []byte(siteOf(kinds...)))
	if err == nil {
		err = s.Follow(r.site.Roster())
	}
	if err != nil {
		r.Fatal(err)
	}
	r.lead(s)
}

func kindsOf(count int, kind string, more ...string) []string {
	return append(slices.Repeat([]string{kind}, count), more...)
}

func (r *rig) tryToBook(p *wire.Part, start float64) bool {
	hold := &wire.Hold{Part: p, Attempt: 1, Revision: 1, Start: at(start)}
	for piece := range p.Pieces {
		hold.Tasks = append(hold.Tasks, &wire.Task{Piece: int32(piece), User: p.User, Limit: p.Limit, Runtime: p.Limit})
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}})
	if r.Child.book.find(p.Job, 1) == nil {
		return false
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: 1, Revision: 1}}})
	return true
}

// tryToMove moves a hold, and has it keep its old start as a fallback.
func (r *rig) tryToMove(p *wire.Part, old, start float64) {
	r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: p, Attempt: 1, Revision: 2, Start: at(start)}}})
	fallback := &wire.Fallback{Start: at(old), Until: at(start + 29)}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: 1, Revision: 2, Fallback: fallback}}})
}

func suits(class site.Class, piece *tuttiv1.Piece) bool {
	return !slices.ContainsFunc(piece.Features, func(f string) bool { return !slices.Contains(class.Features, f) })
}

// checkClaims wants every set of a hold's pieces to have enough claimed nodes that suit one of them.
func (r *rig) checkClaims() {
	r.Helper()
	lotOf := func(node int) int { return r.cluster.Nodes[node].Class }
	if r.lotOf != nil {
		lotOf = func(node int) int { return int(r.lotOf[node]) }
	}
	var parts []*wire.Part
	var takes [][]int32
	for _, h := range r.Child.book.holds {
		if h.Row.Phase == placed {
			parts, takes = append(parts, h.Row.Part), append(takes, h.Row.Committed.Take)
		}
		if h.Row.Fallback != nil {
			parts, takes = append(parts, h.Row.Part), append(takes, h.Row.Fallback.Take)
		}
	}
	for k, take := range takes {
		pieces := parts[k].Pieces
		for set := 1; set < 1<<len(pieces); set++ {
			lacking, left := int32(0), slices.Clone(take)
			for i, piece := range pieces {
				if set>>i&1 == 0 {
					continue
				}
				lacking += piece.Nodes
				for n, node := range r.cluster.Nodes {
					if lot := lotOf(n); !node.Removed && suits(r.cluster.Classes[node.Class], piece) {
						lacking, left[lot] = lacking-left[lot], 0
					}
				}
			}
			if lacking > 0 {
				r.Fatalf("the claim %v of the lots %v does not meet %v", take, r.marks, pieces)
			}
		}
	}
}

// checkStarts wants the jobs that it has not seen running before to be on nodes that suit them.
func (r *rig) checkStarts(unseen map[uint64]*tuttiv1.Piece) {
	r.Helper()
	for i, node := range r.cluster.Nodes {
		if run := r.fleet.RunOn(int32(i)); run != nil && unseen[run.ID.Job] != nil && !suits(r.cluster.Classes[node.Class], unseen[run.ID.Job]) {
			r.Fatalf("%v runs on %s, which has %v", unseen[run.ID.Job], node.Name, r.cluster.Classes[node.Class].Features)
		}
	}
	for i := range r.cluster.Nodes {
		if run := r.fleet.RunOn(int32(i)); run != nil {
			delete(unseen, run.ID.Job)
		}
	}
}

// forgetLots leaves the rows as format 4 had them.
func (r *rig) forgetLots() {
	state := r.host.Rows[CounterKey].(*rows.ChildState)
	state.Lots = nil
	if state.Absences != nil {
		state.Absences.Sizes = nil
	}
}

func TestEveryLeaderStartsWithClaimsThatMeetTheirNeeds(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, dice := newRig(t), rand.New(rand.NewPCG(seed, 54))
			pick := func(from ...string) string { return from[dice.IntN(len(from))] }
			piece := func() *tuttiv1.Piece {
				return &tuttiv1.Piece{Cluster: "a", Nodes: 1 + dice.Int32N(8), Features: strings.Split(pick("", "", "x", "y", "xy"), "")}
			}
			stretch := func() (from, until int) {
				from = dice.IntN(16)
				return from, min(16, from+1+dice.IntN(16))
			}
			kinds, unseen, now := kindsOf(8, "x", kindsOf(8, "y")...), map[uint64]*tuttiv1.Piece{}, 0.0
			r.edit(kinds...)
			for step := range 60 {
				switch from, until := stretch(); dice.IntN(10) {
				case 0, 1:
					copy(kinds[from:until], kindsOf(16, pick("", "x", "y", "xy", "-")))
					kinds[0] = strings.Trim(kinds[0], "-")
					if dice.IntN(4) == 0 {
						kinds = append(kinds, pick("", "x", "z"))
					}
					if dice.IntN(3) == 0 {
						r.forgetLots()
					}
					r.edit(kinds...)
				case 2:
					begin := now + 300*dice.Float64()
					coretest.Call(r.Child, "admin", maintenance(pick("u", "v", "w"), fmt.Sprintf("a[%02d-%02d]", from+1, until), begin, begin+60))
				case 3:
					coretest.Call(r.Child, "admin", &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: pick("u", "v", "w")}, Remove: true})
				case 4:
					s := spec("u", 0, 30, 20)
					s.Pieces[0] = piece()
					if answer := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s}); answer.Err == nil {
						unseen[host{r.Child}.LastID()] = s.Pieces[0]
					}
				case 5, 6:
					p := r.partOf(uint64(1000*(step+1)), "w", 0, time.Minute)
					p.Pieces = []*tuttiv1.Piece{piece(), piece()}[dice.IntN(2):]
					if start := now + []float64{1, 100, 400}[dice.IntN(3)]; r.tryToBook(p, start) && dice.IntN(2) == 0 {
						r.tryToMove(p, start, now+3)
					}
				case 7:
					r.lead(r.site)
				default:
					now += []float64{0.5, 10, 60}[dice.IntN(3)]
					r.until(now)
				}
				r.settle()
				r.checkClaims()
				r.checkStarts(unseen)
			}
		})
	}
}

func TestAWindowAfterAClassIsEmptiedLeavesJobsOnNodesThatSuit(t *testing.T) {
	r := newRig(t)
	r.edit(kindsOf(12, "x", kindsOf(4, "y")...)...)
	r.maintain("rack", "a16", 5000, 6000)
	s := spec("u", 12, 10, 10)
	s.Pieces[0].Features = []string{"x"}
	r.wantOn(r.submit(s), "a[01-12]")
}

func TestAHoldKeepsItsStartWhenANodeUnderAWindowChanges(t *testing.T) {
	for _, old := range []bool{false, true} {
		r := rigOf(t, siteOf(kindsOf(12, "x", kindsOf(4, "y")...)...))
		r.maintain("rack", "a01,a13", 5000, 6000)
		p := r.partOf(1000, "w", 4, time.Minute)
		p.Pieces[0].Features = []string{"y"}
		r.book(p, 1, 100)
		if old {
			r.forgetLots()
		}
		r.edit(append([]string{"y"}, kindsOf(11, "x", kindsOf(4, "y")...)...)...)
		r.checkClaims()
		r.until(99)
		r.wantPhase(wire.Phase_PHASE_READY)
	}
}

func TestNodesThatWereOnlyChangedAreNotAbsent(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 8, 3600, 3600))
	r.edit(kindsOf(8, "", kindsOf(8, "x")...)...)
	r.submit(spec("u", 16, 3600, 3600))
	r.want(r.submit(spec("u", 1, 60, 60)), "running", 0)
}

func TestADrainedNodeStaysAbsentThroughAnEdit(t *testing.T) {
	r := rigOf(t, siteOf(kindsOf(16, "")...))
	r.drain("a01", "fan")
	r.edit(kindsOf(8, "", kindsOf(8, "x")...)...)
	r.submit(spec("u", 16, 3600, 3600))
	if id := r.submit(spec("u", 1, 60, 60)); !r.jobs.get(id).queued() {
		t.Error("a lower job took a node that the wide one keeps while a01 is absent")
	}
}

func TestAPartOfManyPiecesOnManyKindsIsQuotedInTime(t *testing.T) {
	const features, perKind = 7, 48
	text, dice := "name = 'rig'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 6144\n", rand.New(rand.NewPCG(5, 7))
	for kind := range 1 << features {
		var has []string
		for bit := range features {
			has = append(has, fmt.Sprintf("'f%d-%d'", bit, kind>>bit&1))
		}
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%dn[1-%d]'\ncpus = 1\nmemory = '1G'\nfeatures = [%s]\n", kind, perKind, strings.Join(has, ","))
	}
	r := rigOf(t, text)
	for range 300 {
		limit := float64(3600 + 60*dice.IntN(3000))
		r.submit(spec("u", 10, limit, limit))
	}
	p := r.partOf(1000, "w", 0, time.Hour)
	p.Pieces = nil
	for range 64 {
		p.Pieces = append(p.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: 72, Features: []string{fmt.Sprintf("f%d-%d", dice.IntN(features), dice.IntN(2))}})
	}
	began := time.Now()
	q := r.quote(p)
	if took := time.Since(began); !q.Turn || q.Room[0] < 64*72 || !r.tryToBook(p, float64(q.Estimate-at(0))/1e9+1) || took > 5*time.Second {
		t.Errorf("after %v the quote is %v", took, q)
	}
}
