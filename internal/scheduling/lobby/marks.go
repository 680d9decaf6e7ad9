package lobby

import (
	"fmt"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A group whose folders have all gone back cannot tell that from them. But ids only grow, even through a restore, so
// each scheduler remembers how far its neighbours' had come, and their progress. So do a few of each cluster's agents.
// One that is behind says so, and uses none of those ids again.
const (
	markTable = 'M'
	// markEvery bounds how much of a loss can go unnoticed. A new leader lets it pass first, lest it make up what it has lost
	// before it has heard of that. LossShown is how long a loss is warned of.
	markEvery = marksPatience + 500*time.Millisecond
	lossShown = units.Day
	// A person's cancel or hold waits only for promptGap since the last, and goes at once to the first promptGroups.
	promptGap    = 10 * time.Millisecond
	promptGroups = 3
)

func markKey(group int) core.Key { return core.NumberKey(markTable, uint64(group)) }

func (l *Lobby) markOf(group int) *rows.LobbyMark {
	mark := &rows.LobbyMark{}
	l.env.Get(markKey(group), mark)
	return mark
}

// progress only grows. It passes the last job number by no more than one in each promptGap, so a restore's jump passes it too.
func (l *Lobby) progress() uint64 {
	return max(l.markOf(l.group).Progress, l.host.LastID()/core.MaxGroups)
}

// noteProgress follows whatever a job could not safely be without: its id, a hold, a cancel, or the end of an attempt.
func (l *Lobby) noteProgress() {
	if l.marking.Pending() || l.env.Faultless() {
		return
	}
	l.timers.Set(&l.marking, max(l.env.Now(), l.markedAt.Add(markEvery)), func() {
		l.markedAt = l.env.Now()
		l.mark(l.site.Groups())
	})
}

// noteDecision is that for a person's cancel or hold, of which word leaves with the answer.
func (l *Lobby) noteDecision() {
	if l.noteProgress(); l.prompting.Pending() || l.env.Faultless() {
		return
	}
	l.timers.Set(&l.prompting, max(l.env.Now(), l.promptFrom), func() {
		l.promptFrom = l.env.Now().Add(promptGap)
		l.mark(min(l.site.Groups(), 1+promptGroups))
	})
}

// mark tells of more progress, to the agents and to any neighbour among the first so many groups.
func (l *Lobby) mark(groups int) {
	mark := l.markOf(l.group)
	mark.Progress = l.progress() + 1
	l.env.Put(markKey(l.group), mark)
	for group := range groups {
		if group != l.group && group == l.toward(group) {
			l.host.Tell(group, &wire.JobNews{Last: l.host.LastID(), Progress: mark.Progress})
		}
	}
	l.tellAgents()
}

func (l *Lobby) tellAgents() {
	if l.TellAgents != nil {
		l.TellAgents(&wire.Progress{Own: l.progress(), Parents: l.markOf(core.ParentGroup).Progress})
	}
}

// HearProgress takes what an agent has kept. That shows a loss even if the parent is out of reach, or has gone back too.
// A cluster that has had no job may be new, in the place of one that a restore has dropped.
func (l *Lobby) HearProgress(kept *wire.Progress) {
	if max(kept.Own, kept.Parents) > jobspec.NumberAt(l.env.Now()) {
		return // No scheduler has come so far.
	}
	if last := l.host.LastID(); last >= core.MaxGroups {
		l.hearMarks(core.ParentGroup, &wire.JobNews{Heard: last, HeardProgress: kept.Own})
	}
	if mark := l.markOf(core.ParentGroup); kept.Parents > mark.Progress && mark.Last != 0 {
		mark.Progress = kept.Parents
		l.env.Put(markKey(core.ParentGroup), mark)
		l.compareMarks(core.ParentGroup)
	}
}

// Marks returns those with which a session opens, or nil.
func (l *Lobby) Marks(neighbour int) *wire.JobNews {
	last, heard := l.host.LastID(), l.markOf(neighbour)
	if last < core.MaxGroups && heard.Last == 0 || l.env.Faultless() {
		return nil
	}
	return &wire.JobNews{Last: last, Progress: l.progress(), Heard: heard.Last, HeardProgress: heard.Progress}
}

// IsBehind reports whether a neighbour's marks, which may be nil, show that its data has gone back. It is about to learn that too.
func (l *Lobby) IsBehind(neighbour int, marks *wire.JobNews) bool {
	known := l.markOf(neighbour)
	return marks != nil && (marks.Last < known.Last || marks.Progress < known.Progress)
}

func (l *Lobby) compareMarks(neighbour int) {
	if marks := l.Marks(neighbour); marks != nil {
		l.host.Tell(neighbour, marks)
	}
}

func (l *Lobby) hearMarks(neighbour int, news *wire.JobNews) {
	if news.Last >= core.MaxGroups {
		if known := l.markOf(neighbour); news.Last > known.Last || news.Progress > known.Progress {
			l.env.Put(markKey(neighbour), &rows.LobbyMark{Last: max(news.Last, known.Last), Progress: max(news.Progress, known.Progress)})
			l.tellAgents()
		}
	}
	if last, now := l.host.LastID(), l.env.Now(); news.Heard > last || news.HeardProgress != 0 && news.HeardProgress > l.progress() {
		l.env.Put(markKey(l.group), &rows.LobbyMark{Last: news.Heard, After: last, Noticed: int64(now)})
		l.WentBack()
		l.host.SkipTo(max(news.Heard/core.MaxGroups, news.HeardProgress, jobspec.NumberAt(now)))
	}
}

// Warnings tells of such a loss, and of notices that cannot be delivered.
func (l *Lobby) Warnings() []string { return append(l.lossWarnings(), l.outbox.warnings()...) }

func (l *Lobby) lossWarnings() []string {
	mark := l.markOf(l.group)
	switch {
	case mark.Last == 0 || l.env.Now() > core.Time(mark.Noticed).Add(lossShown):
		return nil
	case mark.Last <= mark.After:
		return []string{jobspec.WentBack + ": its jobs were held, since it has lost what became of some"}
	}
	return []string{fmt.Sprintf("%s: it has lost its jobs from %d to at least %d, and earlier ones may run again", jobspec.WentBack, mark.After+core.MaxGroups, mark.Last)}
}
