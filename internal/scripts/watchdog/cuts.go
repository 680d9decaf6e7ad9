package watchdog

import (
	"cmp"
	"net"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A piece's script may fail because it was cut off from another piece. So its watchdog tries their machines as it
// starts, and again if it fails. One that never answered may rightly have no route, and does not count.

// noPort is one at which nothing can listen, so a try at it disturbs no program.
const noPort = "0"

// findPartners follows the launch.
func (w *watchdog) findPartners() {
	if standsBy(w.order) || jobenv.StagesIn(w.order) || !jobenv.HasPartnerScripts(w.order) {
		return
	}
	var others []int32
	for piece := range int32(len(w.order.Setting.GetMeeting().GetLeads())) {
		if piece != w.order.Task.Piece && !slices.Contains(farPieces(w.order), piece) {
			others = append(others, piece)
		}
	}
	go func() {
		reached, _ := w.tryPartners(others)
		w.events <- func() { w.partners = reached }
	}()
}

// tryPartners sorts some pieces by whether the machines that their scripts now have answer.
func (w *watchdog) tryPartners(pieces []int32) (reached, cutOff []int32) {
	var places []*wire.Place
	for _, roster := range rostersIn(w.folder, placesFile, w.memory) {
		places = jobspec.MergePlaces(places, roster.Places...)
	}
	addresses := make([]string, len(pieces))
	for i, piece := range pieces {
		lead := w.order.Setting.Meeting.Leads[piece]
		if at := slices.IndexFunc(places, func(place *wire.Place) bool { return place.Piece == piece }); at >= 0 {
			lead = cmp.Or(places[at].Lead, lead)
		}
		addresses[i] = net.JoinHostPort(lead, noPort)
	}
	for i, answers := range step.Answering(addresses) {
		if answers {
			reached = append(reached, pieces[i])
		} else {
			cutOff = append(cutOff, pieces[i])
		}
	}
	return reached, cutOff
}
