package hosting

import (
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/jobspec"
)

// FromChild takes what a cluster says of guests, and returns what is left for the parent, or nil.
func (h *Host) FromChild(group int, m *wire.ToParent) *wire.ToParent {
	c := &h.children[group-1]
	switch body := m.GetBody().(type) {
	case *wire.ToParent_Inventory:
		return h.inventory(c, body.Inventory)
	case *wire.ToParent_Traits:
		c.traits = body.Traits
		for _, l := range c.links {
			l.tell(m)
		}
		return m
	case *wire.ToParent_JobNews:
		if body.JobNews.Fenced != nil {
			c.fenced = false
			h.FollowFence(group)
		}
	}
	if len(c.links) == 0 {
		return m
	}
	switch news := crossing.Body(m).(type) {
	case *wire.Survey:
		return h.survey(c, news)
	case *wire.Quote:
		return c.answer(m, news.Id, news)
	case *wire.Estimates:
		return c.answer(m, news.Id, news.Quotes...)
	case interface{ GetJob() uint64 }:
		if g := h.guestOn(c, news.GetJob()); g != nil {
			g.hear(m)
			return nil
		}
	}
	return m
}

func (h *Host) guestOn(c *child, id uint64) *guest {
	if g := h.byID[owner(id)]; g != nil && g.child == c {
		return g
	}
	return nil
}

func (h *Host) inventory(c *child, m *wire.Inventory) *wire.ToParent {
	if m.Answers != 0 {
		for _, l := range c.links {
			if l.state == recounting && l.opening == m.Answers {
				l.takeStock(m)
			}
		}
		return nil
	}
	c.up, c.fenced = true, m.Fenced
	rest := slices.DeleteFunc(slices.Clone(m.Reports), func(report *wire.Report) bool { return h.guestOn(c, report.Job) != nil })
	for _, l := range c.links {
		l.takeStock(m)
		l.forgetIfEnded()
	}
	return &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{Reports: rest, RestoredAlone: m.RestoredAlone, Marks: m.Marks, Fenced: m.Fenced}}}
}

// hear takes a message about the guest alone.
func (g *guest) hear(m *wire.ToParent) {
	send := g.env.Send
	if held := m.GetHeld(); held != nil {
		send = g.env.Advise
		if a := g.attempts[held.Attempt]; !held.Ok && a != nil && a.tentative == held.Revision {
			g.dropTentative(held.Attempt)
		}
	} else if report := m.GetReport(); report != nil {
		g.follow(report)
	}
	g.carry(send, g.forHome(m))
	g.keepOut()
	g.forgetIfGone()
	g.closeIfOver()
}

// keepOut withdraws a guest that the child has queued again by itself, if nobody is there to want it.
func (g *guest) keepOut() {
	if g.lapsed() || g.row.Dismissed != "" {
		g.dequeue()
	}
}

// answer passes quotes on to the home that asked, if one did.
func (c *child) answer(m *wire.ToParent, id uint64, quotes ...*wire.Quote) *wire.ToParent {
	if id&questionMark == 0 {
		return m
	}
	i := slices.IndexFunc(c.links, func(l *link) bool { return l.questionID(id) == id })
	if i < 0 {
		return nil
	}
	l := c.links[i]
	for _, quote := range quotes {
		if g := l.guestOf(quote.Job); g != nil && quote.Turn {
			if w := g.ways[quote.Job]; w != nil && w.asked == id {
				w.quote, w.expires = quote, l.env.Now().Add(quoteLife)
			}
		}
	}
	m, id = l.forHome(m), id&(1<<homeIDBits-1)
	if quote := m.GetQuote(); quote != nil {
		quote.Id, quote.Reason = id, l.discreet(quote)
	} else {
		m.GetEstimates().Id = id
		for _, quote := range m.GetEstimates().Quotes {
			quote.Id, quote.Reason = 0, l.discreet(quote)
		}
	}
	l.carry(l.env.Advise, m)
	return nil
}

// discreet returns a quote's reason in words that say nothing of other jobs. A refusal is about the part alone.
func (l *link) discreet(quote *wire.Quote) string {
	switch {
	case quote.Refused && l.cluster.Slurm != nil:
		return l.slurmsRefusal(quote.Reason)
	case quote.Refused || quote.Reason == "":
		return quote.Reason
	case quote.Estimate == 0:
		return "it cannot say when there will be room"
	}
	return "its nodes are not free sooner"
}

// whyGivenUp does the same for a report's, which may have a prolog's words, or name a maintenance window.
func whyGivenUp(reason string) string {
	if strings.HasPrefix(reason, jobspec.StageInterrupted) {
		return jobspec.StageInterrupted + "too often"
	}
	if strings.HasPrefix(reason, jobspec.PrologsFailed) {
		return jobspec.PrologsFailed + "many nodes, and passed on none: its site's admin can say why"
	}
	if strings.HasPrefix(reason, jobspec.StageFailed) {
		return jobspec.WithoutProgramsWords(reason)
	}
	return "its site could not keep its nodes for the start"
}

// veil does the same for a run, which may have been stopped for another job, have found one on its node, or have lost a node to an admin's program.
func veil(run *wire.RunStatus) {
	texts := []*string{&run.Detail}
	for _, event := range run.Changes.GetLatest() {
		texts = append(texts, &event.Text)
	}
	if loss := run.Changes.GetLoss(); loss != nil {
		texts = append(texts, &loss.Detail)
	}
	for _, text := range texts {
		*text = jobspec.WithoutProgramsWords(*text)
		before, after, _ := strings.Cut(*text, "job ")
		if rest := strings.TrimLeft(after, "0123456789"); rest != after && !namesOwnJob(before) {
			*text = before + "another job" + rest
		}
	}
}

// survey gives each home its own guests' openings.
func (h *Host) survey(c *child, m *wire.Survey) *wire.ToParent {
	var told []*guest
	if len(m.Front) > 0 {
		c.front = m.Front
	}
	for _, l := range c.links {
		own := &wire.Survey{Front: l.newFront()}
		for _, o := range m.Parts {
			if g := l.guestOf(o.Job); g != nil {
				if w := g.ways[o.Job]; w != nil && !o.Held {
					w.tier = o.Tier
				}
				own.Parts, told = append(own.Parts, o), append(told, g)
			}
		}
		if len(own.Parts)+len(own.Front) > 0 {
			l.tell(&wire.ToParent{Body: &wire.ToParent_Survey{Survey: own}})
		}
	}
	m = &wire.Survey{
		Parts: slices.DeleteFunc(slices.Clone(m.Parts), func(o *wire.Openings) bool { return h.guestOn(c, o.Job) != nil }),
		Front: frontOf(m.Front, func(job uint64) bool { return h.guestOn(c, job) == nil }), Heard: m.Heard, Number: m.Number,
	}
	for _, g := range told {
		g.keepOut()
	}
	return &wire.ToParent{Body: &wire.ToParent_Survey{Survey: m}}
}
