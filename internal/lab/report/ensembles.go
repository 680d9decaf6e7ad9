package report

import (
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// An ensemble lasts while one user submits ensembleSize workflows in every
// ensembleSeconds. The window is short, so that it barely outlasts the burst.
const ensembleSize, ensembleSeconds = 100, 0.4

type ensemble struct {
	user        string
	from, until float64
	pieces      []trace.Piece
}

func (e ensemble) covers(due float64) bool { return e.from <= due && due <= e.until }

func (r *run) inEnsemble(s *record.Submit) bool {
	return len(s.Pieces) > 1 && slices.ContainsFunc(r.ensembles, func(e ensemble) bool { return e.user == s.User && e.covers(s.Due) })
}

func ensemblesOf(submits []record.Submit) (found []ensemble) {
	dues, open := map[string][]float64{}, map[string]int{}
	for _, s := range submits {
		if len(s.Pieces) < 2 || s.Due < 0 {
			continue
		}
		dues[s.User] = append(dues[s.User], s.Due)
		own := dues[s.User]
		if len(own) < ensembleSize || s.Due-own[len(own)-ensembleSize] > ensembleSeconds {
			continue
		}
		from := own[len(own)-ensembleSize]
		if i, ok := open[s.User]; ok && found[i].until >= from {
			found[i].until = s.Due
		} else {
			open[s.User], found = len(found), append(found, ensemble{s.User, from, s.Due, s.Pieces})
		}
	}
	return found
}
