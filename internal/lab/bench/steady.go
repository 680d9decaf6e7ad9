package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// mostElections is how many a group may hold in a run without faults. A slow disk can cause one, and a split vote another.
const mostElections = 2

// terms returns each group's term, or 0 for one that does not answer.
func (p *player) terms(ctx context.Context) []uint64 {
	ctx, cancel := context.WithTimeout(ctx, queryWait)
	defer cancel()
	terms := make([]uint64, p.site.Groups())
	for group := range terms {
		status, _ := p.client().Status(ctx, p.site.GroupName(group)) // the queries show a group that does not answer
		terms[group] = status.GetTerm()
	}
	return terms
}

// checkLeaders takes the terms from before and after a run in which no process was struck.
func (p *player) checkLeaders(before, after []uint64) (err error) {
	for group := range before {
		if before[group] != 0 && after[group] > before[group]+mostElections {
			err = errors.Join(err, fmt.Errorf("%s held %d elections, though no fault was injected", p.site.GroupName(group), after[group]-before[group]))
		}
	}
	return err
}

// CheckAnswers fails if a site left requests unanswered, or did not know a job's state, though
// no process was struck. The promises allow that, but a sound site does not do it.
func CheckAnswers(r *record.Record) error {
	if slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return f.Fault != "" || f.How != "" }) {
		return nil
	}
	var causes []string
	note := func(unanswered bool, cause string) {
		if unanswered {
			causes = append(causes, cause)
		}
	}
	for _, q := range r.Queries {
		note(q.Answer == record.Refused && q.WasSent(), q.Error)
		note(q.State == record.Unknown, "the state of "+q.ID+" was not known")
	}
	for _, s := range r.Submits {
		note(s.Answer == record.Unknown, s.Error)
	}
	for _, c := range r.Cancels {
		note(c.Answer == record.Unknown, c.Error)
	}
	for _, u := range r.Updates {
		note(u.Answer == record.Unknown, u.Error)
	}
	if causes == nil {
		return nil
	}
	return fmt.Errorf("%d requests got no answer, though no fault was injected. The first: %s", len(causes), causes[0])
}
