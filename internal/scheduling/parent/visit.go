package parent

import (
	"crypto/sha256"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// passVisit sends on one that the gateway has checked.
func (g *registry) passVisit(call *core.Call, visit *wire.Visit) error {
	cluster := g.clusterNamed(visit.Cluster)
	if cluster == nil {
		return connect.Errorf(connect.CodeFailedPrecondition, "this site no longer has a way to %s", visit.Cluster)
	}
	l := g.link(cluster.Group)
	if !l.open {
		return connect.NewError(connect.CodeUnavailable, l.outOfReach())
	}
	g.send(l, &wire.ToChild{Body: &wire.ToChild_Visit{Visit: visit}})
	g.env.Reply(call, &tuttiv1.VisitResponse{}, nil)
	return nil
}

// admitPassage lets a call wait at this leader's board. If it is a piece's, the piece that it wants is asked to come.
// A new call for one that has ended, while the rest may go on, is answered with its run instead, since its machine may be gone.
func (p *Parent) admitPassage(call *core.Call, passage *wire.Passage) error {
	hail := passage.Hail
	if hail == nil {
		p.env.Reply(call, &tuttiv1.VisitResponse{}, nil)
		return nil
	}
	cluster, owner, run, gone := p.hailed(hail)
	switch {
	case run == nil:
		return connect.NewError(connect.CodeNotFound, "no such piece is running")
	case gone && !hail.Again:
		p.env.Reply(call, run, nil)
		return nil
	}
	visit := &wire.Visit{Job: hail.Job, Piece: hail.To, Cluster: cluster, Owner: owner, Token: passage.Token, Abroad: true, Hail: hail}
	if err := jobspec.Direct(visit, p.site.Cluster(cluster), run, false); err != nil {
		return err
	}
	return p.passVisit(call, visit)
}

// hailed returns the piece that a call wants, if the call has its attempt's word. A workflow that is cancelled
// counts until it has gone, since its pieces may be saving their work to each other.
func (p *Parent) hailed(hail *wire.Hail) (cluster, owner string, run *tuttiv1.PieceRun, gone bool) {
	// Digests are compared, so that the time it takes says nothing of the word.
	has := func(word string) bool {
		return word != "" && sha256.Sum256([]byte(hail.Word)) == sha256.Sum256([]byte(word))
	}
	if w := p.live[hail.Job]; w != nil && has(w.row.Rendezvous) {
		for _, pt := range w.parts {
			if slices.Contains(pt.pieces, int(hail.To)) {
				status := w.runs()[hail.To]
				gone = hasEnded(status) && (status.Outcome == wire.Outcome_OUTCOME_COMPLETED || status.Dismissed != 0)
				return pt.link.cluster.Name, w.asked.User, jobspec.PieceRun(0, status), gone
			}
		}
	} else if d := p.running.dying[hail.Job]; has(d.GetRendezvous()) {
		if job := p.stored(hail.Job); hail.To >= 0 && int(hail.To) < len(job.GetRuns()) {
			return job.Spec.Pieces[hail.To].Cluster, d.User, job.Runs[hail.To], false
		}
	}
	return "", "", nil, false
}

// sites returns those of the attempt's meeting.
func (w *workflow) sites() (firsts []int32) {
	if !jobspec.Crosses(w.asked.Pieces) && !slices.ContainsFunc(w.parts, func(pt *part) bool { return pt.link.cluster.OverSSH() }) {
		return nil
	}
	names := make([]string, len(w.asked.Pieces))
	for _, pt := range w.parts {
		for _, piece := range pt.pieces {
			if pt.link.remote() {
				names[piece], _, _ = strings.Cut(pt.link.cluster.Name, "/")
			} else if pt.link.cluster.OverSSH() {
				names[piece] = "/" + pt.link.cluster.Name
			}
		}
	}
	for _, name := range names {
		firsts = append(firsts, int32(slices.Index(names, name)))
	}
	return firsts
}

func (p served) Archived(id uint64) *tuttiv1.Job { return p.stored(id) }
