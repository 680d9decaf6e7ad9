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
// each scheduler remembers how far its neighbours' had come. One that is behind says so, and uses none of those ids again.
const (
	markTable = 'M'
	// markEvery bounds how much of a loss can go unnoticed, and lossShown is how long one is warned of.
	markEvery = 10 * time.Second
	lossShown = units.Day
)

func markKey(group int) core.Key { return core.NumberKey(markTable, uint64(group)) }

func (l *Lobby) markOf(group int) *rows.LobbyMark {
	mark := &rows.LobbyMark{}
	l.env.Get(markKey(group), mark)
	return mark
}

// tellLastSoon follows a new id.
func (l *Lobby) tellLastSoon() {
	if l.marking.Pending() || l.env.Faultless() {
		return
	}
	l.timers.Set(&l.marking, l.env.Now().Add(markEvery), func() {
		for group := range l.site.Groups() {
			if group != l.group && group == l.toward(group) {
				l.host.Tell(group, &wire.JobNews{Last: l.host.LastID()})
			}
		}
	})
}

// compareMarks opens a session.
func (l *Lobby) compareMarks(neighbour int) {
	if last, heard := l.host.LastID(), l.markOf(neighbour).Last; (last >= core.MaxGroups || heard != 0) && !l.env.Faultless() {
		l.host.Tell(neighbour, &wire.JobNews{Last: last, Heard: heard})
	}
}

func (l *Lobby) hearMarks(neighbour int, news *wire.JobNews) {
	if news.Last >= core.MaxGroups && news.Last > l.markOf(neighbour).Last {
		l.env.Put(markKey(neighbour), &rows.LobbyMark{Last: news.Last})
	}
	if last, now := l.host.LastID(), l.env.Now(); news.Heard > last {
		l.env.Put(markKey(l.group), &rows.LobbyMark{Last: news.Heard, After: last, Noticed: int64(now)})
		l.WentBack()
		l.host.SkipTo(max(news.Heard/core.MaxGroups, jobspec.NumberAt(now)))
	}
}

// Warnings tells of such a loss.
func (l *Lobby) Warnings() []string {
	mark := l.markOf(l.group)
	if mark.Last == 0 || l.env.Now() > core.Time(mark.Noticed).Add(lossShown) {
		return nil
	}
	return []string{fmt.Sprintf("%s: it has lost its jobs from %d to at least %d, and earlier ones may run again", jobspec.WentBack, mark.After+core.MaxGroups, mark.Last)}
}
