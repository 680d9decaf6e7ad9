package hosting_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
)

// checkGranted checks that some orders to the child have nothing but what the offer grants.
func (r *rig) checkGranted(orders []*wire.ToChild, ownJobs ...uint64) {
	r.Helper()
	for _, order := range orders {
		_ = protorange.Range(order.ProtoReflect(), func(path protopath.Values) error {
			m, ok := path.Index(-1).Value.Interface().(protoreflect.Message)
			if !ok {
				return nil
			}
			granted := true
			switch m := m.Interface().(type) {
			case *wire.Part:
				granted = m.User == "guest1" && m.Account == "guests" && m.Priority <= 0 && !m.Evicts && !m.Booked && core.Time(m.Submitted).Sub(r.now).Abs() < time.Hour
			case *wire.Task:
				granted = m.User == "guest1" && m.Account == "guests" && m.Gid == nil && (m.PrepareLimit > 0 || m.Script.GetPrepare() == "")
			case *tuttiv1.Script:
				granted = m.Guest && m.Gid == nil && m.Limits == nil
			case *tuttiv1.Piece:
				granted = m.Cluster == "petrel" && m.Account+m.Partition+m.Qos == ""
			case *wire.Ask:
				granted = !m.Firm
			case *wire.Rank:
				granted = m.Priority <= 0
			case *wire.JobNews:
				granted = m.String() == (&wire.JobNews{Last: m.Last, Progress: m.Progress}).String() // The host's own parent says how far its ids have come.
			}
			for _, own := range ownJobs {
				about, ok := m.Interface().(interface{ GetJob() uint64 })
				granted = granted && (!ok || about.GetJob() != own)
			}
			if !granted {
				r.Fatalf("the child was sent %v", order)
			}
			return nil
		})
	}
}

func TestAGuestGetsOnlyWhatTheOfferGrants(t *testing.T) {
	r := newRig(t, 100)
	r.toChild = nil
	p := part(5000, 2)
	p.Account, p.Priority, p.Booked, p.Submitted = "rich", 1000, true, 1
	p.Pieces[0].Cluster, p.Pieces[0].Account, p.Pieces[0].Qos = "other", "rich", "high"
	script := &tuttiv1.Script{Text: "true", Gid: new(uint32(0)), Prepare: "id"}
	if !r.ask(p).Turn || !r.hold(p, &wire.Task{User: "root", Account: "rich", Gid: new(uint32(0)), Script: script}) {
		t.Fatalf("no hold: %v", r.toHome)
	}
	r.order(&wire.ToChild{Body: &wire.ToChild_Rank{Rank: &wire.Rank{Job: 5000, Priority: 9}}})
	r.checkGranted(r.toChild)

	for _, user := range []string{"guest1", "olga", "root", ""} {
		p := part(6000, 1)
		if p.User = user; !r.ask(p).Refused {
			t.Errorf("%q was not refused", user)
		}
	}
}

func TestAHoldNeedsAQuoteWhoseTurnHasCome(t *testing.T) {
	r := newRig(t, 100)
	r.fill(2)
	r.fill(4) // It waits, and a guest that outlasts the first job would delay it.
	p := part(5000, 2)
	p.Limit = int64(2 * time.Hour)
	if r.hold(p, &wire.Task{}) {
		t.Error("a part that was never asked about is held")
	}
	if r.ask(p); r.hold(p, &wire.Task{}) {
		t.Error("a guest has passed a job of higher rank")
	}
	short := part(6000, 1)
	if !r.ask(short).Turn || r.hold(part(6000, 2), &wire.Task{}) || !r.hold(short, &wire.Task{}) {
		t.Error("a quote must allow the part that it was for, and no larger one")
	}
}

func TestTheQuotaCountsUnfinishedGuests(t *testing.T) {
	r := newRig(t, 5)
	if r.ask(part(1000, 4)).Refused || r.ask(part(2000, 1)).Refused {
		t.Fatal("refused within the quota")
	}
	if q := r.ask(part(3000, 1)); !q.Refused || !strings.Contains(q.Reason, "quota of 5") {
		t.Fatalf("past the quota: %v", q)
	}
	r.order(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 1000}}})
	if q := r.ask(part(3000, 4)); q.Refused {
		t.Fatalf("after a withdrawal: %v", q)
	}
}

func TestAHomeLearnsNothingOfOtherJobs(t *testing.T) {
	r := newRig(t, 100)
	own := r.fill(4)
	spec := &tuttiv1.JobSpec{Name: "secret", User: "olga", Limit: 3600, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 2}, {Cluster: "petrel", Nodes: 2}}}
	workflow := r.call(r.parent, &tuttiv1.SubmitRequest{Spec: spec}).(*tuttiv1.SubmitResponse).Job.Id
	r.ask(part(workflow+1000, 4))
	r.order(&wire.ToChild{Body: &wire.ToChild_AskEstimates{AskEstimates: &wire.AskEstimates{Id: 1, Jobs: []uint64{own, workflow, workflow + 1000}}}})
	r.wait(time.Minute)
	for _, news := range r.toHome {
		for _, secret := range []string{"secret", "olga", fmt.Sprint(":", own, " "), fmt.Sprint(":", workflow, " "), fmt.Sprint(":", workflow, "}")} {
			if strings.Contains(news.String(), secret) {
				t.Errorf("%s is in %v", secret, news)
			}
		}
	}
}

func TestAFloodIsTakenAtABoundedRate(t *testing.T) {
	r := newRig(t, 1e9)
	r.toChild = nil
	for job := range uint64(20_000) {
		r.post(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: part(1000*(job+1), 1)}}})
	}
	if r.wait(time.Second); len(r.toChild) > 1100 {
		t.Errorf("the child got %d orders in a second", len(r.toChild))
	}
	r.wait(time.Minute)
	if guests := r.call(r.parent, &tuttiv1.PartnersRequest{}).(*tuttiv1.PartnersResponse).Partners[0].Guests; guests != 10_000 {
		t.Errorf("it has %d guests", guests)
	}
}

// A scrambler changes fields of orders at random.
type scrambler struct {
	*rand.Rand
	numbers []int64
}

func (s scrambler) scramble(m protoreflect.Message, chance float64, depth int) {
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.IsMap() || depth > 4:
		case field.IsList():
			for n := 0; field.Message() != nil && n < m.Get(field).List().Len(); n++ {
				s.scramble(m.Get(field).List().Get(n).Message(), chance, depth+1)
			}
			for s.Float64() < chance {
				list := m.Mutable(field).List()
				list.Append(s.value(field, list.NewElement(), chance, depth))
			}
		case field.Message() != nil && m.Has(field):
			s.scramble(m.Get(field).Message(), chance, depth+1)
		case s.Float64() < chance:
			m.Set(field, s.value(field, m.NewField(field), chance, depth))
		}
	}
}

func (s scrambler) value(field protoreflect.FieldDescriptor, zero protoreflect.Value, chance float64, depth int) protoreflect.Value {
	n := s.numbers[s.IntN(len(s.numbers))]
	if field.Message() != nil {
		s.scramble(zero.Message(), chance, depth+1)
		return zero
	}
	for _, v := range []any{true, n, int32(n), uint32(n), uint64(n), float64(n), protoreflect.EnumNumber(n), []string{"ana", "root", "\x00\n", "../x"}[s.IntN(4)]} {
		if fmt.Sprintf("%T", v) == fmt.Sprintf("%T", zero.Interface()) {
			return protoreflect.ValueOf(v)
		}
	}
	return zero
}

// A home that sends a workflow's orders with random fields, and others of every kind, crashes nothing and harms no other job.
func TestScrambledOrdersHarmNobodyElse(t *testing.T) {
	ran := 0
	for seed := range uint64(300) {
		r := newRig(t, 100)
		own := r.fill(1)
		r.toChild = nil
		s := scrambler{rand.New(rand.NewPCG(seed, 0)), []int64{0, 1, 1, 2, 3, -1, 64, 4936, 5000, 5000, int64(own), int64(time.Minute), int64(r.now), int64(r.now.Add(time.Minute)), math.MaxInt64, math.MinInt64}}
		chance, p := []float64{0.005, 0.03, 0.1}[seed%3], part(5000, 2)
		for i, order := range []*wire.ToChild{
			{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: p}}}, askFor(p), r.holdFor(p, &wire.Task{}),
			{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 5000, Attempt: 1, Revision: 1}}},
			{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 5000, Attempt: 1, Revision: 1, Meeting: &wire.Meeting{}}}},
			{Body: &wire.ToChild_Extend{Extend: &wire.Extend{Job: 5000, Attempt: 1, Lease: int64(time.Minute)}}},
			{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 5000, Attempt: 1}}},
			{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: 5000, Attempt: 1}}},
		} {
			if i == 4 || i == 5 {
				r.wait(4 * time.Second)
			}
			order = proto.CloneOf(order)
			s.scramble(crossing.Body(order).ProtoReflect(), chance, 0)
			r.order(order)
			for s.IntN(3) != 0 {
				r.order(s.anyOrder())
			}
		}
		r.parent.Disconnected(homePeer)
		r.wait(3 * time.Minute)
		r.checkGranted(r.toChild, own)
		status := r.call(r.child, &tuttiv1.StatusRequest{}).(*tuttiv1.StatusResponse)
		if status.Running != 1 || status.Held != 0 || status.Classes[0].Busy != 1 {
			t.Fatalf("seed %d: three minutes after the home was lost, the cluster has %v", seed, status)
		}
		if strings.Contains(fmt.Sprint(r.toHome), "started:") {
			ran++
		}
	}
	if ran < 20 {
		t.Errorf("a guest ran in only %d seeds", ran)
	}
}

func (s scrambler) anyOrder() *wire.ToChild {
	order := &wire.ToChild{}
	s.fillAny(order.ProtoReflect(), 5000)
	return order
}

// fillAny gives a message a body of any kind, which is most often about a job's first attempt.
func (s scrambler) fillAny(m protoreflect.Message, id uint64) {
	kinds := m.Descriptor().Fields()
	body := m.Mutable(kinds.Get(s.IntN(kinds.Len()))).Message()
	s.scramble(body, 0.4, 0)
	if job, attempt := body.Descriptor().Fields().ByName("job"), body.Descriptor().Fields().ByName("attempt"); job != nil && s.IntN(4) != 0 {
		body.Set(job, protoreflect.ValueOfUint64(id))
		if attempt != nil {
			body.Set(attempt, protoreflect.ValueOfUint32(1))
		}
	}
}
