package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
)

// finishedDays bounds a search by name, which reads every job of its period.
const finishedDays = 30

// serveFinished gives the id of the job that finished last, among those that fit the search.
// A task stands for its array, unless a state is sought, which the array need not share.
func (s *Server) serveFinished(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeoutCause(r.Context(), listingTimeout, errSilent)
	defer cancel()
	query, from := r.URL.Query(), time.Now().AddDate(0, 0, -finishedDays)
	search, user := client.Search{Name: query.Get("name"), Since: float64(from.Unix()), ByRecorded: true}, query.Get("user")
	if user == s.client.User() { // Any other may have been typed in another case.
		search.User = user
	}
	var last *tuttiv1.Summary
	err := s.client.HistoryPages(ctx, search, func(page *tuttiv1.HistoryResponse) error {
		for _, job := range page.Jobs {
			if job.Ended >= last.GetEnded() && fits(job, query) {
				last = job
			}
		}
		return nil
	})
	sought := "exactly that name"
	if search.Name == "" {
		sought = "all that is sought"
	} else if query.Has("state") || query.Has("account") || query.Has("workflows") {
		sought += ", and the rest of that search"
	}
	switch {
	case err != nil:
		http.Error(w, "The search failed: "+err.Error()+".", http.StatusBadGateway)
	case last == nil && user != "":
		http.Error(w, fmt.Sprintf("In the last %d days, no job of %s's has had %s. Other users' were not searched.", finishedDays, user, sought), http.StatusNotFound)
	case last == nil:
		http.Error(w, fmt.Sprintf("The last %d days' history has no job with %s.", finishedDays, sought), http.StatusNotFound)
	case query.Has("state"):
		reply(w, jobspec.Label(last))
	default:
		reply(w, fmt.Sprint(cmp.Or(last.ArrayId, last.Id)))
	}
}

// fits applies a search's fields as the page does to the queue: every one must match, in any case.
func fits(job *tuttiv1.Summary, query url.Values) bool {
	for field, has := range map[string]string{"user": job.User, "account": job.Account, "state": jobspec.Word(job.State)} {
		if slices.ContainsFunc(query[field], func(wanted string) bool { return !strings.EqualFold(wanted, has) }) {
			return false
		}
	}
	return !query.Has("workflows") || len(jobspec.Sizes(job.Where)) > 1
}
