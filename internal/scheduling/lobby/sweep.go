package lobby

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
)

// Passes wait while the queue shows only some of a sweep. So the next that would have them wait
// does so itself for as long again, within these bounds.
const (
	leastSweepRest = 50 * time.Millisecond
	mostSweepRest  = time.Second
)

// A sweep is a change to many jobs. It is saved whole and done a slice in each batch,
// and the next leader goes on with it. Its jobs stay until it ends or lapses.
type sweep struct {
	*rows.Sweep
	number uint64
	// saved counts its rows: none, or its own and then one for each slice.
	saved uint64
	// done counts the ids that have had their turn, and refused has some of those.
	done    int
	refused []uint64
	// early has the ids and tasks that have been changed before their turns.
	early map[uint64]bool

	stage stage
	// unseen is set if it changes its jobs while they are aside, and torn while the queue shows only some of it.
	begun, unseen, torn bool
	// looked counts the ids that its first stage has dealt with, and place the tasks of the next.
	looked, place int
	aside         []uint64
	// busy has the arrays whose chores come before its next slice.
	busy []*array

	// calls wait until it has done all that its step allows.
	calls []*core.Call
	lapse timers.Timer
	// deniedBy has the groups that have said that they had no second round of the cancel with this mark.
	deniedBy []int
	marked   []byte
}

// sweeps are those that are not complete.
type sweeps struct {
	// all is in order of number.
	all []*sweep
	// line has those that have slices to do. Passes have waited for one since tornAt.
	line   []*sweep
	tornAt core.Time
	rest   timers.Timer
	// slicing is set during a slice that passes may see. A small sweep has only one, and does not join the line.
	slicing bool
	// parent is pending while the parent is midway through a change.
	parent timers.Timer
	// proposals has, by job, the changes of dependencies that are about to be made.
	proposals map[uint64]proposal
}

// next returns the sweep that may do a slice, or nil. Two that could name the same job never go on together.
func (ss *sweeps) next() *sweep {
	if i := slices.IndexFunc(ss.line, (*sweep).isTorn); i >= 0 {
		return ss.line[i]
	}
	begun := slices.DeleteFunc(slices.Clone(ss.line), func(s *sweep) bool { return !s.begun })
	var adminWaits bool
	for _, s := range ss.line {
		meets := func(other *sweep) bool { return s.Admin || other.Admin || s.User == other.User }
		if (s.begun || !adminWaits && !slices.ContainsFunc(begun, meets)) && (!s.tears() || !ss.rest.Pending()) {
			return s
		}
		if !s.begun && !slices.ContainsFunc(begun, func(other *sweep) bool { return other.User == s.User }) {
			adminWaits, begun = adminWaits || s.Admin, append(begun, s)
		}
	}
	return nil
}

func (s *sweep) isTorn() bool { return s.torn }

// toTheBack lets the other users in a line have their turns first.
func toTheBack[T any](line []T, user string, userOf func(T) string) []T {
	var ahead, behind []T
	for _, item := range line {
		if userOf(item) == user {
			behind = append(behind, item)
		} else {
			ahead = append(ahead, item)
		}
	}
	return append(ahead, behind...)
}

func (ss *sweeps) add(s *sweep) {
	if n := len(ss.all); n > 0 {
		s.number = ss.all[n-1].number + 1
	}
	ss.all = append(ss.all, s)
}

func (s *sweep) key(row uint64) core.Key { return core.NumberKey(sweepTable, s.number, row) }

func (ss *sweeps) load(key core.Key, value []byte) error {
	if s := (&sweep{Sweep: &rows.Sweep{}, number: key.Number(), saved: 1}); key == s.key(0) {
		ss.all = append(ss.all, s)
		return proto.Unmarshal(value, s.Sweep)
	}
	s, slice := ss.all[len(ss.all)-1], &rows.Swept{}
	err := proto.Unmarshal(value, slice)
	s.saved, s.done = s.saved+1, s.done+int(slice.Count)
	s.note(slice)
	return err
}

func (s *sweep) note(slice *rows.Swept) {
	s.refused = append(s.refused, slice.Refused...)
	if s.early == nil && len(slice.Early) > 0 {
		s.early = map[uint64]bool{}
	}
	for _, id := range slice.Early {
		s.early[id] = true
	}
}

func (l *Lobby) saveSlice(s *sweep, slice *rows.Swept) {
	if s.note(slice); s.saved > 0 {
		l.env.Put(s.key(s.saved), slice)
		s.saved++
	}
}

func (l *Lobby) saveSweep(s *sweep) {
	s.saved = max(s.saved, 1)
	l.env.Put(s.key(0), s.Sweep)
}

// resumeSweeps is for a new leader.
func (l *Lobby) resumeSweeps() {
	for _, s := range l.sweeps.all {
		switch {
		case s.deferred():
			l.awaitSecondRound(s, jobspec.PreparedLife)
		case s.lapsed():
			l.awaitSecondRound(s, lapsedLife)
		default:
			l.lineUpSweep(s)
			for _, a := range l.chores.line {
				if s.begun && s.names(a.row.Id, l.outlineOf(a).User) {
					s.busy = append(s.busy, a)
				}
			}
		}
	}
	l.sweeps.tornAt = l.env.Now()
	l.workSoon()
}

// pursue has a sweep do all that its step allows.
func (l *Lobby) pursue(s *sweep) {
	l.noteSecondRound(s)
	switch ss := &l.sweeps; {
	case slices.Contains(ss.line, s):
	case s.deferred() || s.done == len(s.Request.Ids):
		l.conclude(s)
	case l.isSmall(s):
		ss.slicing = true
		l.sweepSlice(s)
		ss.slicing = false
		l.conclude(s)
	default:
		l.lineUpSweep(s)
		l.workSoon()
	}
}

// jobsIn returns how many jobs an id stands for.
func (l *Lobby) jobsIn(id uint64) int {
	if _, live := l.host.Live(id); live {
		return 1
	}
	if a := l.find(id); a != nil {
		return int(a.row.Tasks)
	}
	return 1
}

// isSmall reports whether one slice would do all of a sweep.
func (l *Lobby) isSmall(s *sweep) bool {
	jobs := len(s.Request.Ids)
	for i := 0; i < len(s.Request.Ids) && jobs <= tasksPerSlice; i++ {
		jobs += l.jobsIn(s.Request.Ids[i]) - 1
	}
	return jobs <= tasksPerSlice
}

// sweepOn takes a sweep in line a step further.
func (l *Lobby) sweepOn(s *sweep) {
	ss, ids := &l.sweeps, len(s.Request.Ids)
	if !s.torn {
		ss.tornAt = l.env.Now()
	}
	ss.line = toTheBack(ss.line, s.User, func(s *sweep) string { return s.User })
	s.begun, s.busy = true, slices.DeleteFunc(s.busy, func(a *array) bool { return len(a.row.Chores) == 0 })
	ss.slicing = s.tears()
	defer func() { ss.slicing = false }()
	switch {
	case len(s.busy) > 0:
		l.workOn(s.busy[0])
	case s.stage == settingAside && s.looksOn():
		if l.setSomeAside(s) {
			l.countSlice()
		}
	case s.stage == settingAside:
		s.stage = changing
		l.mend(s)
	case s.done < ids:
		l.sweepSlice(s)
		l.countSlice()
		s.torn = !s.unseen && s.done > len(s.refused)
	case s.stage == changing && len(s.aside) > 0:
		s.stage = bringingBack
	case len(s.aside) > 0:
		l.bringSomeBack(s)
	default:
		ss.line = slices.DeleteFunc(ss.line, func(other *sweep) bool { return other == s })
		l.mend(s)
		l.conclude(s)
	}
}

// mend lets passes go on, since the queue shows all of a sweep.
func (l *Lobby) mend(s *sweep) {
	if ss, now := &l.sweeps, l.env.Now(); s.torn {
		s.torn = false
		l.timers.Set(&ss.rest, now.Add(min(max(now.Sub(ss.tornAt), leastSweepRest), mostSweepRest)), l.workSoon)
	}
}

// idAt returns the id whose turn comes after so many others. Tasks take their seats in order. They leave from the back,
// as dependents do, so that none is let in only to leave.
func (s *sweep) idAt(turn int) uint64 {
	if jobspec.Withdraws(s.Request) {
		turn = len(s.Request.Ids) - 1 - turn
	}
	return s.Request.Ids[turn]
}

func (l *Lobby) sweepSlice(s *sweep) {
	slice := &rows.Swept{}
	for work := 0; work < tasksPerSlice && s.done < len(s.Request.Ids); s.done++ {
		id := s.idAt(s.done)
		work, slice.Count = work+l.jobsIn(id), slice.Count+1
		if l.sweepOne(s, id) != nil {
			slice.Refused = append(slice.Refused, id)
		}
	}
	l.saveSlice(s, slice)
}

// sweepOne changes a job or an array, unless it has done so already, or says why not.
func (l *Lobby) sweepOne(s *sweep, id uint64) error {
	if s.early[id] {
		return nil
	}
	err := carryOut(l.vetOne(s, id))
	if a := l.arrays[id]; a != nil && len(a.row.Chores) > 0 {
		s.busy = append(s.busy, a)
	}
	return err
}

// conclude answers the calls of a sweep that has done all that its step allows.
func (l *Lobby) conclude(s *sweep) {
	if s.prepared() {
		l.awaitSecondRound(s, jobspec.PreparedLife)
	} else {
		l.drop(s)
	}
	if s.Request.Step == 0 && s.Receipt != nil {
		l.env.Put(core.Key(s.Receipt), &rows.Swept{Count: int32(s.done), Refused: s.refused})
	}
	for _, call := range s.calls {
		switch {
		case s.deferred():
			l.env.Reply(call, &tuttiv1.ChangeResponse{}, nil)
		case s.prepared() && l.group == core.ParentGroup:
			l.afterEchoes(func() { l.answer(s, call) })
		default:
			l.answer(s, call)
		}
	}
	s.calls = nil
}

// drop ends a sweep that is not in line.
func (l *Lobby) drop(s *sweep) {
	l.keepRows(s, 0)
	l.timers.Stop(&s.lapse)
	l.sweeps.all = slices.DeleteFunc(l.sweeps.all, func(other *sweep) bool { return other == s })
	l.host.Resume()
}

// keepRows deletes all but so many of a sweep's rows.
func (l *Lobby) keepRows(s *sweep, count uint64) {
	for ; s.saved > count; s.saved-- {
		l.env.Delete(s.key(s.saved - 1))
	}
}
