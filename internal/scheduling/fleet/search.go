package fleet

import (
	"maps"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// Before a lost script's job runs again, there is a search for its receipt. It begins once the script has stopped, and has three results:
//  1. A machine finds the receipt.
//  2. There is none: a machine has read the script's folder, or that is on its machine's own disk, and all that can be asked lack it.
//  3. Nobody can tell, for mostLookPatience. The job is then held, and the search goes on.
const (
	// lookers are asked at first, and two more for each that lacks the folder, up to mostLookers.
	lookers     = 5
	mostLookers = 1024
	// lookPatience is how long an answer of none waits for the others, if it may be about another folder of the same name.
	lookPatience     = 3 * time.Second
	mostLookPatience = 30 * time.Second
	mostLookGap      = 5 * time.Minute
	// longestSearch ends one for a script whose own machine is back, and has nothing more to say.
	longestSearch = time.Hour
)

// A search is not saved. A new leader begins it again.
type search struct {
	began core.Time
	// wanted reports whether it still has a use. Then follows each result.
	wanted func() bool
	then   func()
	// asked has the agents that have yet to answer, each with the start of its session.
	asked map[*peer]core.Time
	// lacking has those that lack the folder, and failed those that could not tell. Those are asked again last.
	lacking, failed map[*peer]bool
	// turn counts the agents that have been considered.
	turn           int
	none, timedOut bool
	timer          timers.Timer
}

// beginSearch replaces any search that the share has.
func (f *Fleet) beginSearch(s *share, wanted func() bool, then func()) {
	f.dropSearch(s)
	s.search = &search{
		began: f.env.Now(), wanted: wanted, then: then,
		asked: map[*peer]core.Time{}, lacking: map[*peer]bool{}, failed: map[*peer]bool{},
	}
	f.widenSearch(s, lookers)
	f.timers.Set(&s.search.timer, f.env.Now().Add(leastLookGap), func() { f.reviewSearch(s) })
}

func (f *Fleet) dropSearch(s *share) {
	if s.search != nil {
		f.timers.Stop(&s.search.timer)
		s.search = nil
	}
}

// searchGoesOn drops a search that has no more use.
func (f *Fleet) searchGoesOn(s *share) bool {
	if f.shareNamed(int32(s.agent.number), s.row.Id) != s {
		f.dropSearch(s)
	} else if !s.search.wanted() {
		f.dropSearch(s)
		f.reviewSoon(s.run)
	}
	return s.search != nil
}

// looker returns the agent whose turn it is. The share's own and its neighbours are the likeliest to have its
// mounts, and to share its faults. So every other turn goes to an agent further off.
func (f *Fleet) looker(s *share, turn int) *peer {
	count, step := len(f.agents), turn/2
	offset := (step + 1) / 2 * (step%2*2 - 1)
	if turn%2 == 1 {
		const goldenRatio = 0x9e3779b9 // Its multiples spread evenly, however few they are.
		offset = int(uint64(uint32(step+1)*goldenRatio) * uint64(count) >> 32)
	}
	return &f.agents[(s.agent.number-1+offset+count)%count]
}

// widenSearch asks more agents, and reports whether there were so many.
func (f *Fleet) widenSearch(s *share, more int) bool {
	q := s.search
	for ; more > 0 && f.hearing.inReach > 0 && q.turn < 2*len(f.agents) && len(q.asked)+len(q.lacking)+len(q.failed) < mostLookers; q.turn++ {
		p := f.looker(s, q.turn)
		if _, asked := q.asked[p]; p.state == present && !asked && !q.lacking[p] && !q.failed[p] {
			q.asked[p], more = p.welcomedAt, more-1
			f.askForReceipt(p, s)
		}
	}
	return more == 0
}

// reviewSearch asks one more agent, since those that were asked may hang. It holds the job when that is due.
func (f *Fleet) reviewSearch(s *share) {
	if !f.searchGoesOn(s) {
		return
	}
	q, now := s.search, f.env.Now()
	maps.DeleteFunc(q.asked, func(p *peer, session core.Time) bool { return p.state != present || p.welcomedAt != session })
	if q.turn = 0; !f.widenSearch(s, 1) && (len(q.failed) > 0 || q.timedOut) {
		if clear(q.failed); q.timedOut && s.run.row.Folder.GetShared() {
			clear(q.lacking) // A mount may have come back.
		}
		q.turn = 0
		f.widenSearch(s, mostLookers)
	}
	waited, gap := now.Sub(q.began), leastLookGap
	if q.timedOut && f.hearing.inReach > 0 {
		gap = min(waited/lookers, mostLookGap)
	}
	f.timers.Set(&q.timer, now.Add(gap), func() { f.reviewSearch(s) })
	switch {
	case f.ruledOut(s):
		f.endSearch(s)
	case waited >= mostLookPatience && !q.timedOut:
		q.timedOut = true
		f.noteReceiptUnknown(s.run, true)
		q.then()
		f.reviewSoon(s.run)
	case waited >= longestSearch && s.lacked():
		f.dropSearch(s)
		q.then()
	}
}

// weighLook takes the answer to a look that was part of the search.
func (f *Fleet) weighLook(s *share, from *peer, finding wire.Finding) {
	if !f.searchGoesOn(s) {
		return
	}
	q := s.search
	delete(q.asked, from)
	switch finding {
	case wire.Finding_FINDING_NONE:
		q.none = true
	case wire.Finding_FINDING_NO_FOLDER:
		q.lacking[from] = true
		f.widenSearch(s, 2)
	default:
		q.failed[from] = true
	}
	if finding == wire.Finding_FINDING_FOUND || f.ruledOut(s) {
		f.endSearch(s)
	}
}

// ruledOut reports whether the answers show that no machine in touch can read a receipt.
func (f *Fleet) ruledOut(s *share) bool {
	q, now := s.search, f.env.Now()
	switch {
	case q.none:
		return s.run.row.Folder != nil || len(q.asked) == 0 || now.Sub(q.began) >= lookPatience
	case len(q.asked)+len(q.failed) > 0 || len(q.lacking) == 0 || s.run.row.Folder.GetShared():
		return false
	}
	// After an outage, the machines that have the folder may not be the first to return.
	allBack := f.hearing.inReach == len(f.agents) || f.Settled() && now >= max(f.hearing.heardBy, f.welcomedAt.Add(reconnect))
	q.turn = 0
	return len(q.lacking) >= mostLookers || !f.widenSearch(s, 1) && allBack
}

func (f *Fleet) endSearch(s *share) {
	then := s.search.then
	f.dropSearch(s)
	f.noteReceiptUnknown(s.run, false)
	then()
	f.reviewSoon(s.run)
}

// noteReceiptUnknown changes the verdict at the run's next review.
func (f *Fleet) noteReceiptUnknown(r *Run, unknown bool) {
	if r.row.ReceiptUnknown != unknown {
		r.row.ReceiptUnknown = unknown
		f.save(r)
		f.reviewSoon(r)
	}
}
