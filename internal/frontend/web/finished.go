package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

// finishedDays bounds a search by name, which reads every job of its period.
const finishedDays = 30

// serveFinished gives the id of the job with a name that finished last, or of its array.
func (s *Server) serveFinished(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeoutCause(r.Context(), listingTimeout, errSilent)
	defer cancel()
	query, from := r.URL.Query(), time.Now().AddDate(0, 0, -finishedDays)
	search := client.Search{Name: query.Get("name"), User: query.Get("user"), Since: float64(from.Unix()), ByRecorded: true}
	var last *tuttiv1.Summary
	err := s.client.HistoryPages(ctx, search, func(page *tuttiv1.HistoryResponse) error {
		for _, job := range page.Jobs {
			if job.Ended >= last.GetEnded() {
				last = job
			}
		}
		return nil
	})
	switch {
	case err != nil:
		http.Error(w, "The search failed: "+err.Error()+".", http.StatusBadGateway)
	case last == nil && search.User != "":
		http.Error(w, fmt.Sprintf("In the last %d days, no job of %s's has had exactly that name. Other users' were not searched.", finishedDays, search.User), http.StatusNotFound)
	case last == nil:
		http.Error(w, fmt.Sprintf("The last %d days' history has no job with exactly that name.", finishedDays), http.StatusNotFound)
	default:
		reply(w, fmt.Sprint(cmp.Or(last.ArrayId, last.Id)))
	}
}
