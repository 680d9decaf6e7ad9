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
func (g *registry) admitPassage(call *core.Call, passage *wire.Passage) error {
	hail := passage.Hail
	if hail == nil {
		g.env.Reply(call, &tuttiv1.VisitResponse{}, nil)
		return nil
	}
	// Digests are compared, so that the time it takes says nothing of the word.
	if w := g.live[hail.Job]; w != nil && hail.Word != "" && sha256.Sum256([]byte(hail.Word)) == sha256.Sum256([]byte(w.row.Rendezvous)) {
		for _, pt := range w.parts {
			if !slices.Contains(pt.pieces, int(hail.To)) {
				continue
			}
			status := w.runs()[hail.To]
			run := jobspec.PieceRun(0, status)
			if !hail.Again && hasEnded(status) && (status.Outcome == wire.Outcome_OUTCOME_COMPLETED || status.Dismissed != 0) {
				g.env.Reply(call, run, nil)
				return nil
			}
			visit := &wire.Visit{
				Job: w.id, Piece: hail.To, Cluster: pt.link.cluster.Name, Owner: w.asked.User, Token: passage.Token, Abroad: true, Hail: hail,
			}
			if err := jobspec.Direct(visit, g.site.Cluster(visit.Cluster), run, false); err != nil {
				return err
			}
			return g.passVisit(call, visit)
		}
	}
	return connect.NewError(connect.CodeNotFound, "no such piece is running")
}

// sites returns those of the attempt's meeting.
func (w *workflow) sites() (firsts []int32) {
	if !jobspec.Crosses(w.asked.Pieces) {
		return nil
	}
	names := make([]string, len(w.asked.Pieces))
	for _, pt := range w.parts {
		for _, piece := range pt.pieces {
			if pt.link.remote() {
				names[piece], _, _ = strings.Cut(pt.link.cluster.Name, "/")
			}
		}
	}
	for _, name := range names {
		firsts = append(firsts, int32(slices.Index(names, name)))
	}
	return firsts
}

func (p served) Archived(id uint64) *tuttiv1.Job { return p.stored(id) }
