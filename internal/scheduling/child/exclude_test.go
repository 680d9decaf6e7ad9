package child

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func excluding(list string, nodes int32) *tuttiv1.JobSpec {
	s := spec("ann", nodes, 100, 100)
	s.Pieces[0].Exclude = list
	return s
}

func (r *rig) wantNamed(id uint64, nodes string) {
	r.Helper()
	if got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary; strings.Join(got.Nodes, "") != nodes {
		r.Fatalf("want %q, got %v", nodes, got)
	}
}

func TestAJobTakesAnotherKindOfNodeInPlaceOfThoseThatItExcludes(t *testing.T) {
	r := newRig(t)
	id := r.submit(excluding("a[02-03]", 12))
	rest := r.submit(spec("ann", 2, 100, 100))
	r.until(1)
	r.wantNamed(id, "a[01,04-14]")
	r.wantNamed(rest, "a[02-03]")
	r.until(200)
	if got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary.NodeSeconds; got != 1200 {
		t.Errorf("it was charged %g node-seconds", got)
	}
}

func TestAJobThatExcludesNodesKeepsItsPlaceThroughAFailoverAndADrain(t *testing.T) {
	r := newRig(t)
	r.submit(spec("ann", 1, 50, 50))
	id := r.submit(excluding("a16", 15))
	lower := r.submit(spec("ann", 2, 500, 500))
	r.until(5)
	r.lead(r.site)
	r.until(10)
	call[*tuttiv1.DrainResponse](r, &tuttiv1.DrainRequest{Nodes: "a16"})
	r.until(49)
	r.wantNamed(id, "")
	r.until(51)
	r.wantNamed(id, "a[01-15]")
	r.wantNamed(lower, "")
}

func TestExclusionsThatCannotBeKeptAreRefused(t *testing.T) {
	workflow := excluding("a01", 1)
	workflow.Pieces = append(workflow.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: 1})
	for want, s := range map[string]*tuttiv1.JobSpec{
		"no such node": excluding("a1", 1), "all but 14": excluding("a[01-02]", 15), "over the limit": excluding("a[1-2000]", 1), "by count": workflow,
	} {
		if err := jobspec.Check(newRig(t).site, 1, s, "ann", true); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
