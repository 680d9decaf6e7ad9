package watchdog

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A script may fail because of a cut between its nodes, or from another piece, even one that has healed since.
// So those routes are watched from its start. Its tunnels watch themselves, and leave word in its folder.

const (
	// noPort is one at which nothing can listen, so a try at it disturbs no program.
	noPort = "0"
	// mostSurveyGap bounds the pause before nodes are asked again to watch their routes.
	mostSurveyGap = time.Minute
)

// routes are those from a script's own machine.
type routes struct {
	nodes, pieces step.Routes
	// leads has the addresses that each other piece's script has had, with the present one last.
	mu    sync.Mutex
	leads map[int32][]string
}

// watchRoutes begins with the launch, and so before the start. First is the share's own endpoint, if it has one.
func (w *watchdog) watchRoutes(first *wire.Endpoint) {
	if w.order.Task.Script == nil {
		return
	}
	if watch.HasOtherShares(w.order) && !watch.InSlurmJob(w.order) {
		go w.routes.nodes.Watch(context.Background())
		var surveyed *wire.Roster
		go w.followLayout(func() bool {
			roster := findRoster(w.folder, w.memory)
			for ; roster == nil && len(w.order.Setting.Cpus) > len(w.order.Nodes); roster = findRoster(w.folder, w.memory) {
				time.Sleep(killRetry)
			}
			roster = cmp.Or(roster, &wire.Roster{Endpoints: []*wire.Endpoint{{}}})
			// Other news changes the layout too, above all just as the script starts.
			if !proto.Equal(roster, surveyed) && !step.Survey(roster, first, &w.routes.nodes, step.PieceAddresses(w.order)...) {
				surveyed = nil // Some nodes may have taken this one up.
				return false
			}
			surveyed = roster
			return true
		})
	}
	if nearPieces(w.order) != nil {
		go w.routes.pieces.Watch(context.Background())
		go w.followLayout(func() bool {
			w.tryPartners()
			return true
		})
	}
}

// followLayout does something now, and after each change of the job's nodes, until it succeeds.
func (w *watchdog) followLayout(do func() bool) {
	done := -1
	for gap := step.WatchGap; ; time.Sleep(gap) {
		if stamp := stampOf(w.memory); stamp == done || do() {
			done, gap = stamp, step.WatchGap
		} else {
			gap = min(2*gap, mostSurveyGap)
		}
	}
}

// nearPieces returns the other pieces whose scripts a script may reach directly.
func nearPieces(order *wire.StartShare) (near []int32) {
	if standsBy(order) || jobspec.StagesIn(order) || !jobenv.HasPartnerScripts(order) {
		return nil
	}
	for piece := range int32(len(order.Setting.GetMeeting().GetLeads())) {
		if piece != order.Task.Piece && !slices.Contains(farPieces(order), piece) {
			near = append(near, piece)
		}
	}
	return near
}

// tryPartners returns those of them that have answered, and whose present machines have lately not.
func (w *watchdog) tryPartners() []int32 {
	r, pieces := &w.routes, nearPieces(w.order)
	r.pieces.Check(w.findLeads(pieces))
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(pieces, func(piece int32) bool {
		had := r.leads[piece]
		return !slices.ContainsFunc(had, r.pieces.Answered) || !r.pieces.Missed(had[len(had)-1])
	})
}

// reached returns the other pieces whose machines have ever answered.
func (r *routes) reached() (pieces []int32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for piece, had := range r.leads {
		if slices.ContainsFunc(had, r.pieces.Answered) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// findLeads returns the addresses of the machines that some pieces' scripts now have, and notes them.
func (w *watchdog) findLeads(pieces []int32) (addresses []string) {
	r := &w.routes
	r.mu.Lock()
	defer r.mu.Unlock()
	var places []*wire.Place
	for _, roster := range rostersIn(w.folder, placesFile, w.memory) {
		places = jobspec.MergePlaces(places, roster.Places...)
	}
	if r.leads == nil {
		r.leads = map[int32][]string{}
	}
	for _, piece := range pieces {
		lead := w.order.Setting.Meeting.Leads[piece]
		if at := slices.IndexFunc(places, func(place *wire.Place) bool { return place.Piece == piece }); at >= 0 {
			lead = cmp.Or(places[at].Lead, lead)
		}
		address := net.JoinHostPort(lead, noPort)
		addresses = append(addresses, address)
		r.leads[piece] = slices.Compact(append(r.leads[piece], address))
	}
	return addresses
}

// cutFrom returns the pieces from which a script that has failed is, or has lately been, cut off.
func (w *watchdog) cutFrom() []int32 {
	pieces := w.tryPartners()
	for _, piece := range farPieces(w.order) {
		if cut := (&wire.End{}); w.folder.read(cutFile(piece), cut) == nil && step.MayBeFelt(core.Time(cut.At)) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// cutFile says when the tunnel to a piece was last broken.
func cutFile(piece int32) string { return fmt.Sprint("cut-", piece) }

func (f folder) noteCut(piece int32) {
	_ = f.write(cutFile(piece), &wire.End{At: int64(Now())}, false) // It is written again for as long as the cut lasts.
}
