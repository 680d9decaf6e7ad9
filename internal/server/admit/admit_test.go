package admit

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/core"
)

// A rig is a queue whose requests are named for their users.
type rig struct {
	*Queue
	shed  []string
	woken bool
}

func newRig(limits Limits) *rig {
	r := &rig{}
	limits.Patience = time.Minute
	r.Queue = New(limits, func() { r.woken = true })
	return r
}

func (r *rig) add(ctx context.Context, user string, size int) {
	calls := make([]*core.Call, size)
	for i := range calls {
		calls[i] = &core.Call{User: user}
	}
	r.Add(&Request{Context: ctx, User: user, Calls: calls, Shed: func() { r.shed = append(r.shed, user) }})
}

func (r *rig) expect(t *testing.T, limit int, want string) {
	t.Helper()
	var got strings.Builder
	for _, call := range r.Take(nil, limit) {
		got.WriteString(call.User)
	}
	if got.String() != want {
		t.Fatalf("took %q, want %q", got.String(), want)
	}
}

func TestUsersTakeTurns(t *testing.T) {
	r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 100})
	r.add(t.Context(), "a", 6)
	r.add(t.Context(), "b", 1)
	r.add(t.Context(), "c", 2)
	r.woken = false
	r.expect(t, 4, "abca")
	if !r.woken {
		t.Error("calls were left, and nobody was woken")
	}
	r.expect(t, 100, "caaaa")
}

func TestSlowCallsDoNotShutOthersOut(t *testing.T) {
	r := newRig(Limits{Running: 4, PerUser: 3, Floor: 1, Waiting: 100})
	r.add(t.Context(), "a", 9)
	r.expect(t, 100, "aaa")
	r.add(t.Context(), "b", 9)
	r.expect(t, 100, "b")
	r.add(t.Context(), "c", 2)
	r.expect(t, 100, "c")
	r.woken = false
	r.Release("c")
	if !r.woken {
		t.Error("a release woke nobody")
	}
	r.expect(t, 100, "c")
}

func TestSlowReaderHoldsUpOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Limits{Running: 1, PerUser: 1, Waiting: 100})
		r.add(t.Context(), "a", 9)
		r.expect(t, 100, "a")
		sent := r.Hold("a", time.Second)
		r.add(t.Context(), "b", 1)
		r.expect(t, 100, "")
		time.Sleep(2 * time.Second)
		r.expect(t, 100, "b")
		r.Hold("b", time.Second)()
		r.expect(t, 100, "")
		sent()
		r.add(t.Context(), "b", 1)
		r.expect(t, 100, "a")
	})
}

func TestBusiestUserIsShedFirst(t *testing.T) {
	r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 6})
	for _, user := range "aaaaabcda" {
		r.add(t.Context(), string(user), 1)
	}
	if !slices.Equal(r.shed, []string{"a", "a", "a"}) {
		t.Errorf("shed %v", r.shed)
	}
	r.expect(t, 100, "abcdaa")
}

func TestLongLineIsShedAtOnce(t *testing.T) {
	r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 100, Line: 2})
	for _, user := range "aaab" {
		r.add(t.Context(), string(user), 1)
	}
	if !slices.Equal(r.shed, []string{"a"}) {
		t.Errorf("shed %v", r.shed)
	}
	r.expect(t, 100, "aba")
}

func TestBegunRequestIsNeverShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 5})
		r.add(t.Context(), "a", 5)
		r.expect(t, 1, "a")
		r.add(t.Context(), "b", 2)
		r.add(t.Context(), "c", 1)
		time.Sleep(2 * time.Minute)
		r.expect(t, 100, "aaaa")
		if !slices.Equal(r.shed, []string{"b", "c"}) {
			t.Errorf("shed %v, want b for lack of room and c for its wait", r.shed)
		}
	})
}

func TestAbandonedRequestIsDropped(t *testing.T) {
	r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 100})
	ctx, cancel := context.WithCancel(t.Context())
	r.add(ctx, "a", 3)
	r.add(t.Context(), "a", 1)
	r.expect(t, 1, "a")
	cancel()
	r.expect(t, 100, "a")
}

// TestEveryCallIsTakenInOrderOrShed also checks that nothing is left behind.
func TestEveryCallIsTakenInOrderOrShed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	limits := Limits{Running: 6, PerUser: 4, Floor: 1, Waiting: 12, Patience: time.Hour}
	q := New(limits, func() {})
	order, last := map[*core.Call]int{}, map[string]int{}
	var running []*core.Call
	added, settled := 0, 0
	for step := 0; step < 20000 || settled < added; step++ {
		switch action := random.IntN(3); {
		case action == 0 && step < 20000:
			r := &Request{Context: t.Context(), User: string(rune('a' + random.IntN(5)))}
			for range 1 + random.IntN(4) {
				call := &core.Call{User: r.User}
				added++
				order[call], r.Calls = added, append(r.Calls, call)
			}
			r.Shed = func() { settled += len(r.Calls) }
			q.Add(r)
		case action == 1:
			for _, call := range q.Take(nil, 1+random.IntN(5)) {
				if order[call] <= last[call.User] {
					t.Fatalf("step %d: a call of %s came out of order", step, call.User)
				}
				last[call.User], running = order[call], append(running, call)
			}
		case len(running) > 0:
			q.Release(running[0].User)
			running, settled = running[1:], settled+1
		}
		if q.waiting > limits.Waiting || len(running) > limits.Running+5*limits.Floor || step > 100000 {
			t.Fatalf("step %d: %d waiting and %d running", step, q.waiting, len(running))
		}
	}
	if settled != added || len(q.lines) != 0 || q.waiting != 0 || q.running != 0 {
		t.Errorf("%d of %d settled, and %d lines are left", settled, added, len(q.lines))
	}
}

func TestBudgetLeavesRoomForOthers(t *testing.T) {
	b := NewBudget(1000)
	claims := 0
	for b.Claim("a", 100) {
		claims++
	}
	if claims != 5 || !b.Claim("b", 100) {
		t.Fatalf("one user got %d tenths, or left no room", claims)
	}
	b.Return("b", 100)
	b.Return("a", 100)
	if !b.Claim("a", 100) {
		t.Error("returned memory was not granted again")
	}
}

func TestBurstWaitsWhileItsLineMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 100, Line: 2, Burst: 4, Brief: time.Second})
		r.Narrow()
		for _, user := range "aaaaabb" {
			r.add(t.Context(), string(user), 1)
		}
		time.Sleep(time.Second)
		r.add(t.Context(), "b", 1)
		if !slices.Equal(r.shed, []string{"a", "b"}) {
			t.Errorf("shed %v, want a for its line's length and b for its line's age", r.shed)
		}
		r.expect(t, 100, "ababaa")
	})
}

func TestAStalledLineOfCheapCallsStillTakesABurst(t *testing.T) {
	for name, learn := range map[string]func(*Queue){
		"nothing is known": func(*Queue) {},
		"they were cheap":  func(q *Queue) { q.Narrow(); q.Widen(2, time.Millisecond) },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(Limits{Running: 100, PerUser: 100, Waiting: 100, Line: 2, Burst: 4, Brief: time.Millisecond})
			learn(r.Queue)
			for range 5 {
				r.add(t.Context(), "a", 1)
				time.Sleep(time.Millisecond)
			}
			if len(r.shed) != 1 {
				t.Errorf("%s, and %d of 5 were shed", name, len(r.shed))
			}
		})
	}
}

func TestWideningEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(Limits{Running: 2, PerUser: 1, Waiting: 100})
		r.add(t.Context(), "a", 9)
		r.expect(t, 100, "a")
		r.woken = false
		if r.Widen(3, time.Second); !r.woken {
			t.Error("more room woke nobody")
		}
		r.expect(t, 100, "aa")
		time.Sleep(time.Second)
		r.Release("a")
		r.expect(t, 100, "")
	})
}
