package transfers

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A rig is a queue in virtual time.
type rig struct {
	core.SchedulerEnv
	*Queue
	now    core.Time
	drawn  uint64
	rows   map[core.Key]proto.Message
	timers timers.Queue
	// far has the latest order for each transfer's far end.
	far map[uint64]*wire.CopyOrder
}

func (r *rig) Now() core.Time                      { return r.now }
func (r *rig) Random() uint64                      { r.drawn++; return r.drawn }
func (r *rig) Put(key core.Key, row proto.Message) { r.rows[key] = row }

func (r *rig) Get(key core.Key, row proto.Message) bool {
	if r.rows[key] != nil {
		proto.Merge(row, r.rows[key])
	}
	return r.rows[key] != nil
}

func newRig() *rig {
	r := &rig{now: 1, rows: map[core.Key]proto.Message{}, far: map[uint64]*wire.CopyOrder{}}
	r.Queue = New(r, &r.timers, func(_ string, order *wire.CopyOrder) (bool, error) {
		if !order.Home {
			r.far[order.Id] = order
		}
		return true, nil
	})
	return r
}

func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); r.timers.Next() <= end || r.now < end; r.timers.Run(r.now) {
		r.now = max(r.now, min(r.timers.Next(), end))
	}
}

func (r *rig) add(user string, results bool, dir, path string) *Transfer {
	t := &Transfer{
		ID: r.Random(), User: user, Results: results, Paths: []string{path}, Submitted: r.now, Changed: func() {},
		Home: End{"ash", &tuttiv1.Script{Dir: "/home"}}, Far: End{"coast/petrel", &tuttiv1.Script{Dir: dir}},
	}
	r.Add(t)
	r.pass(0)
	return t
}

func (r *rig) complete(t *Transfer) {
	r.Hear("ash", &wire.CopyReport{Token: r.far[t.ID].Token, Finished: true})
	r.pass(time.Second)
}

func running(all []*Transfer) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(t *Transfer) bool { return !t.Running() }))
}

func TestOneOfAnEnsembleGoesFirstAndTheRestAreToldWhere(t *testing.T) {
	r := newRig()
	for _, campaign := range []string{"old", "new"} {
		var all []*Transfer
		for i := range 20 {
			all = append(all, r.add("ann", false, fmt.Sprint(campaign, i), "data"))
		}
		other := r.add("ann", false, "other", "notes")
		if running(all) != 1 || !other.Running() {
			t.Fatalf("%d members run at first, and the other transfer: %v", running(all), other.Running())
		}
		r.complete(other)
		if r.complete(all[0]); running(all) != mostOfUser || r.far[all[1].ID].Earlier[0] != campaign+"0" {
			t.Fatalf("%d run after the first, with %v", running(all), r.far[all[1].ID])
		}
		for _, member := range all[1:] {
			r.complete(member)
		}
	}
}

func TestUsersTakeTurns(t *testing.T) {
	r := newRig()
	var all []*Transfer
	for i := range 100 {
		all = append(all, r.add(fmt.Sprint("user", i/25), false, "dir", fmt.Sprint(i)))
	}
	late := r.add("late", false, "dir", "data")
	if running(all) != mostOnRoute || late.Running() {
		t.Fatalf("%d run, and the last: %v", running(all), late.Running())
	}
	for _, user := range []int{0, 25, 50, 75, 1} {
		r.complete(all[user])
	}
	if !late.Running() {
		t.Error("a user waits for more than one turn of each other")
	}
}

func TestResultsForOnePathComeOneAfterAnother(t *testing.T) {
	r := newRig()
	first, within, apart := r.add("ann", true, "a", "results"), r.add("ann", true, "a", "results/x"), r.add("ann", true, "a", "results2")
	if !first.Running() || within.Running() || !apart.Running() {
		t.Fatal(first.Running(), within.Running(), apart.Running())
	}
	r.Drop(first)
	if r.pass(0); !within.Running() || !r.far[first.ID].Stop {
		t.Fatal(within.Running(), r.far[first.ID])
	}
}

func TestOnlyResultsThatDoNotMoveAreGivenUp(t *testing.T) {
	r := newRig()
	inputs, stuck, behind, slow := r.add("ann", false, "a", "x"), r.add("ann", true, "a", "x"), r.add("ann", true, "a", "x"), r.add("bob", true, "a", "x")
	for minute := range int64(Patience/time.Minute + 1) {
		if stuck.Report != nil && minute < int64(Patience/time.Minute) {
			t.Fatalf("after %d minutes: %v", minute, stuck.Report)
		}
		r.Hear("ash", &wire.CopyReport{Token: r.far[slow.ID].Token, Connected: true, Bytes: 99, Done: minute})
		r.pass(time.Minute)
	}
	if !inputs.Running() || !slow.Running() || !strings.Contains(stuck.Report.GetTrouble(), "30 minutes") || behind.Report.GetTrouble() == "" {
		t.Error(inputs.Running(), slow.Running(), stuck.Report, behind.Report)
	}
}

func TestAHostCanRefuseATransferButNotCompleteIt(t *testing.T) {
	r := newRig()
	results := r.add("ann", true, "a", "x")
	token := r.far[results.ID].Token
	r.Hear("coast/petrel", &wire.CopyReport{Token: token, Finished: true})
	r.Hear("hill/tern", &wire.CopyReport{Token: token, Finished: true, Trouble: "no"})
	if r.Hear("ash", &wire.CopyReport{Token: "an earlier leader's", Finished: true}); !results.Running() {
		t.Fatal(results.Report)
	}
	if r.Hear("coast/petrel", &wire.CopyReport{Token: token, Finished: true, Trouble: "no"}); results.Report.GetTrouble() != "no" {
		t.Fatal(results.Report)
	}
}
