package staging

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

// The ledger hears of a version twice. Before it gets its name, so that no try takes it for another writer's. And once
// that name is on the disk, so that a result counts as home only when it is.

// An arrival is an entry that has its name, or is about to. Modified is its time in the working folder.
type arrival struct {
	call     *wire.CopyFrame_Roll_Call
	modified int64
}

func (f *incoming) arrival() arrival {
	return arrival{&wire.CopyFrame_Roll_Call{Entry: f.index, Sum: slices.Clone(f.sum[:]), Beside: f.action == beside}, f.modified}
}

// record writes some arrivals in the ledger, if this end has that.
func (t *try) record(list *listing, trees []*tree, all []arrival, arrived bool) error {
	if t.ledger == nil {
		return nil
	}
	var versions []*version
	for _, a := range all {
		e := list.entries[a.call.Entry]
		versions = append(versions, &version{Name: []byte(trees[e.Path].path(e)), Size: e.Size, Modified: a.modified, Sum: a.call.Sum, Arrived: arrived, Beside: a.call.Beside})
	}
	return t.ledger.add(versions)
}

func (r *receiver) roll(roll *wire.CopyFrame_Roll, all []arrival) (*wire.CopyFrame_Roll, error) {
	for _, a := range all {
		roll.Calls = append(roll.Calls, a.call)
	}
	answer, err := r.exchange(&wire.CopyFrame{Roll: roll})
	if err == nil && answer.Roll == nil {
		err = errGarbled
	}
	return answer.GetRoll(), err
}

// callRoll returns those of some files that have changed at the sender.
func (r *receiver) callRoll(ready []*incoming) (changed map[uint32]bool, _ error) {
	var all, written []arrival
	for _, f := range ready {
		if all = append(all, f.arrival()); f.sealed {
			written = append(written, all[len(all)-1])
		}
	}
	if err := r.record(r.list, r.trees, written, false); err != nil {
		return nil, err
	}
	answer, err := r.roll(&wire.CopyFrame_Roll{}, all)
	changed = map[uint32]bool{}
	for _, call := range answer.GetCalls() {
		changed[call.Entry] = true
	}
	return changed, err
}

// tellArrivals follows the last file, and takes the sender's troubles.
func (r *receiver) tellArrivals() error {
	all := r.arrivals
	if !r.Order.Results {
		if err := r.closeInputs(); err != nil {
			return err
		}
		all = nil
	}
	for ; len(all) > callsInFrame; all = all[callsInFrame:] {
		if _, err := r.roll(&wire.CopyFrame_Roll{Arrived: true}, all[:callsInFrame]); err != nil {
			return err
		}
	}
	answer, err := r.roll(&wire.CopyFrame_Roll{Arrived: true, Last: true, Complete: !r.incomplete.Load()}, all)
	r.troubles.merge(answer.GetTroubles())
	sofar := r.troubles.fill(&wire.CopyReport{})
	if err != nil || r.Order.Results || r.ledger == nil || sofar.Trouble != "" {
		return err
	} else if err := r.openBaseline(); err != nil || sofar.Changed != "" {
		return err
	}
	return r.ledger.markDelivered()
}

func (r *receiver) closeInputs() error {
	err := r.record(r.list, r.trees, r.arrivals, true)
	if err == nil && r.ledger != nil {
		r.ledger.compact()
	}
	return err
}

func (s *sender) answerRolls() error {
	for {
		frame, err := s.await()
		if err != nil {
			return err
		} else if frame.Roll == nil {
			return errGarbled
		}
		answer, err := s.answer(frame.Roll)
		if err == nil {
			err = s.control.send(&wire.CopyFrame{Roll: answer})
		}
		if err != nil {
			return err
		}
	}
}

func (s *sender) answer(roll *wire.CopyFrame_Roll) (*wire.CopyFrame_Roll, error) {
	var looking errgroup.Group
	looking.SetLimit(hashers)
	if slices.ContainsFunc(roll.Calls, func(call *wire.CopyFrame_Roll_Call) bool {
		return int(call.Entry) >= len(s.list.entries) || len(call.Sum) != len(hash{})
	}) {
		return nil, errGarbled
	}
	changed := make([]bool, len(roll.Calls))
	for i := 0; i < len(roll.Calls) && !roll.Arrived; i++ {
		looking.Go(func() error {
			changed[i] = !s.confirm(roll.Calls[i])
			return nil
		})
	}
	_ = looking.Wait() // They return none.
	answer := &wire.CopyFrame_Roll{}
	var all []arrival
	for i, call := range roll.Calls {
		if e := s.list.entries[call.Entry]; changed[i] {
			s.leaveChanged(e)
			answer.Calls = append(answer.Calls, call)
		} else {
			all = append(all, arrival{call, e.Modified})
		}
	}
	err := s.record(s.list, s.trees, all, roll.Arrived)
	if !roll.Last {
		return answer, err
	}
	if answer.Troubles = s.troubles.fill(&wire.CopyReport{}); s.ledger != nil {
		if s.ledger.compact(); roll.Complete && !s.incomplete.Load() {
			s.ledger.closeBaseline()
		}
	}
	return answer, err
}

// confirm reports whether an entry is still what the receiver has of it. Where its times cannot say, its bytes do.
func (s *sender) confirm(call *wire.CopyFrame_Roll_Call) bool {
	e := s.list.entries[call.Entry]
	from := s.trees[e.Path]
	info, err := from.root.Lstat(from.name(e))
	if err != nil || isVersion(info, e) {
		return err == nil
	}
	if !s.mayBeAsListed(info, e) {
		return false
	}
	sum, err := s.sumOf(from, from.name(e), e)
	return err == nil && string(sum[:]) == string(call.Sum)
}
