package plan

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tutti/internal/scheduling/plan/reference"
)

// A trial makes the same random changes to a pass and to the reference planner,
// and asks both the same random questions.
type trial struct {
	*testing.T
	random   *rand.Rand
	pass     *Pass
	want     *reference.Plan
	classes  int
	now      int64
	horizon  int64
	reserved []reservation
}

type reservation struct {
	from, until int64
	take        []int32
}

const classNodes = 24

func newTrial(t *testing.T, seed uint64) *trial {
	random := rand.New(rand.NewPCG(seed, 0))
	capacity := make([]int32, []int{1, 1, 2, 2, 3, 5, fewClasses + 1}[random.IntN(7)])
	for c := range capacity {
		capacity[c] = 1 + random.Int32N(classNodes)
	}
	tr := &trial{T: t, random: random, pass: &Pass{}, want: reference.New(capacity), classes: len(capacity)}
	tr.horizon = []int64{20, 300, 3000}[random.IntN(3)]
	tr.pass.Reset(NewTimeline(capacity), 0)
	return tr
}

func (tr *trial) time() int64 { return tr.now + tr.random.Int64N(tr.horizon) }

func (tr *trial) length() int64 {
	if tr.random.IntN(200) == 0 {
		return Never
	}
	return 1 + tr.random.Int64N(1+tr.horizon>>tr.random.IntN(8))
}

func randomNeeds(random *rand.Rand, classes, count int) ([]Need, []reference.Need) {
	needs, same := make([]Need, count), make([]reference.Need, count)
	for i := range needs {
		needs[i].Nodes = 1 + random.Int32N(classNodes>>random.IntN(4))
		for _, c := range random.Perm(classes)[:1+random.IntN(classes)] {
			needs[i].Classes = append(needs[i].Classes, int32(c))
		}
		same[i] = reference.Need(needs[i])
	}
	return needs, same
}

func (tr *trial) needs() ([]Need, []reference.Need) {
	return randomNeeds(tr.random, tr.classes, []int{1, 1, 1, 1, 2, 3}[tr.random.IntN(6)])
}

func (tr *trial) equal(what string, got, want any) {
	tr.Helper()
	if !reflect.DeepEqual(got, want) {
		tr.Fatalf("%s = %v, want %v", what, got, want)
	}
}

func (tr *trial) reserve(r reservation) {
	tr.pass.Reserve(r.from, r.until, r.take)
	tr.want.Reserve(r.from, r.until, r.take)
	tr.reserved = append(tr.reserved, r)
}

func (tr *trial) release() {
	if len(tr.reserved) == 0 {
		return
	}
	i := tr.random.IntN(len(tr.reserved))
	r := tr.reserved[i]
	tr.reserved = slices.Delete(tr.reserved, i, i+1)
	tr.pass.Release(r.from, r.until, r.take)
	back := make([]int32, tr.classes)
	for c, n := range r.take {
		back[c] = -n
	}
	tr.want.Reserve(r.from, r.until, back)
}

// oneClass returns counts that are n in a random class, and that class.
func (tr *trial) oneClass(n int32) ([]int32, int) {
	take, class := make([]int32, tr.classes), tr.random.IntN(tr.classes)
	take[class] = n
	return take, class
}

// change does anything but plan a job, and may leave more room than before.
func (tr *trial) change() {
	switch tr.random.IntN(8) {
	case 0:
		take, class := tr.oneClass(tr.random.Int32N(7) - 3)
		tr.pass.Resize(class, -take[class])
		tr.want.Reserve(0, Never, take)
	case 1:
		tr.now += tr.random.Int64N(tr.horizon / 10)
		tr.pass.Trim(tr.now)
	case 2:
		var base Timeline
		base.CopyFrom(&tr.pass.Timeline)
		tr.pass.Reserve(tr.time(), Never, slices.Repeat([]int32{1}, tr.classes))
		tr.pass.Borrow(&base, tr.now)
	case 3, 4:
		take, _ := tr.oneClass(tr.random.Int32N(4))
		from := max(0, tr.time()-tr.horizon/10)
		tr.reserve(reservation{from, End(from, tr.length()), take})
	default:
		tr.release()
	}
}

func (tr *trial) planJob() {
	needs, same := tr.needs()
	notBefore, notAfter, length := tr.now-1, int64(Never), tr.length()
	if tr.random.IntN(5) == 0 {
		notBefore = tr.time()
	}
	if tr.random.IntN(3) == 0 {
		notAfter = []int64{tr.now, tr.time()}[tr.random.IntN(2)]
	}
	want := tr.want.Earliest(same, max(notBefore, tr.now), length)
	if want > notAfter {
		want = Never
	}
	start, ok := tr.pass.Earliest(needs, notBefore, notAfter, length)
	tr.equal("Earliest", []any{start, ok}, []any{want, want != Never})
	start, ok = tr.pass.Find(needs, notBefore, notAfter, length)
	tr.equal("Find", []any{start, ok}, []any{want, want != Never})
	if ok && length != Never {
		take, fits := tr.pass.Take(needs, start, length, nil)
		tr.equal("Take", []any{take, fits}, []any{reference.Take(same, tr.want.Free(start, length)), true})
		tr.reserve(reservation{start, start + length, take})
	}
}

func (tr *trial) ask() {
	needs, same := tr.needs()
	at, length := tr.time(), tr.length()
	free := tr.want.Free(at, length)
	tr.equal("Free", tr.pass.Free(at, End(at, length), nil), free)
	tr.equal("Fits", tr.pass.Fits(needs, at, length), reference.Spare(same, free) >= 0)
	_, ok := tr.pass.Take(needs, at, length, nil)
	tr.equal("Take's verdict", ok, reference.Spare(same, free) >= 0)
}

func (tr *trial) askBlockage() {
	needs, _ := tr.needs()
	from, until, classes := tr.time(), tr.time(), needs[0].Classes
	want := int64(Never)
	for at := from; at < until && want == Never; at++ {
		free := tr.want.Free(at, 1)
		if !slices.ContainsFunc(classes, func(class int32) bool { return free[class] > 0 }) {
			want = at
		}
	}
	tr.equal("Wall", tr.pass.Blockage(classes, from, until), want)
}

func (tr *trial) askOpenings() {
	needs, same := tr.needs()
	from, length := tr.time(), min(tr.length(), tr.horizon)
	edges := tr.pass.Openings(needs, from, Never, length, 1<<20)
	for at := from; at < from+200; at++ {
		passed, _ := slices.BinarySearch(edges, at+1)
		tr.equal("Openings", passed%2 == 1, reference.Spare(same, tr.want.Free(at, length)) >= 0)
	}
}

func (tr *trial) askRoom() {
	needs, same := tr.needs()
	notBefore, length := tr.time(), tr.length()
	notAfter := notBefore + tr.random.Int64N(200) - 5
	var want []Step
	for at := notBefore; at <= max(notAfter+1, notBefore); at++ {
		var room int32
		if spare := reference.Spare(same, tr.want.Free(at, length)); spare >= 0 && at <= notAfter {
			for power := int32(1); power <= spare; power *= 2 {
				room = power
			}
			for _, need := range needs {
				room += need.Nodes
			}
		}
		if len(want) == 0 || want[len(want)-1].Room != room {
			want = append(want, Step{at, room})
		}
	}
	tr.equal("Room", tr.pass.Room(needs, notBefore, notAfter, length), want)
}

// checkInvariants checks those that column lists, and returns the most steps that any has.
func (tr *trial) checkInvariants() (most int) {
	tr.pass.Detach()
	for _, c := range tr.pass.columns {
		var described column
		described.copyFrom(c)
		for b := range described.blocks {
			described.describe(b)
		}
		tr.equal("starts", c.starts, described.starts)
		tr.equal("bounds", c.bounds, described.bounds)
		for before, steps := (cursor{}), 1; ; steps++ {
			at, when := c.next(before)
			if when == Never {
				most = max(most, steps)
				break
			}
			if when <= c.time(before) || c.repeats(at) {
				tr.Fatalf("the step at %d is out of order, or repeats the one before", when)
			}
			before = at
		}
	}
	return most
}

func TestAgreesWithReference(t *testing.T) {
	for seed := range uint64(200) {
		t.Run("", func(t *testing.T) {
			tr := newTrial(t, seed)
			changeEvery := []int{2, 10, 100}[seed%3]
			for i := range 600 {
				if tr.random.IntN(changeEvery) == 0 {
					tr.change()
				}
				tr.planJob()
				tr.ask()
				if i%40 == 0 {
					tr.askBlockage()
					tr.askRoom()
					tr.askOpenings()
					tr.checkInvariants()
				}
			}
			for len(tr.reserved) > 0 {
				tr.release()
				tr.ask()
			}
			tr.equal("steps once all is released", tr.checkInvariants(), 1)
		})
	}
}

func TestAssignAgreesWithReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		free := make([]int32, 1+random.IntN(6))
		for c := range free {
			free[c] = random.Int32N(classNodes) - 2
		}
		needs, same := randomNeeds(random, len(free), 1+random.IntN(6))
		want := reference.Assign(same, free)
		if got, ok := Assign(needs, free); ok != (want != nil) || !reflect.DeepEqual(got, want) {
			t.Fatalf("Assign(%v, %v) = %v, %v, want %v", needs, free, got, ok, want)
		}
	}
}

func TestTimesSaturate(t *testing.T) {
	var pass Pass
	pass.Reset(NewTimeline([]int32{1}), 0)
	needs, length := []Need{{1, []int32{0}}}, int64(Never/2+1)
	for _, want := range []int64{0, length, Never} {
		start, ok := pass.Find(needs, 0, Never, length)
		if start != want || ok != (want != Never) {
			t.Fatalf("Find = %d, %v, want %d", start, ok, want)
		}
		pass.Reserve(start, End(start, length), []int32{1})
	}
	if room := pass.Room(needs, 0, Never, length); !slices.Equal(room, []Step{{0, 0}}) {
		t.Errorf("Room = %v, want none", room)
	}
}
