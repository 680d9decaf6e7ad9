package hosting_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
)

// A pair is two rigs, each of which is the other's partner.
type pair struct {
	home, host *rig
	// garble returns what the home gets for a message of the host's.
	garble func(*wire.ToPartner) []*wire.ToPartner
}

func newPair(t *testing.T) *pair {
	p := &pair{newRig(t, 100), newRig(t, 100), func(m *wire.ToPartner) []*wire.ToPartner { return []*wire.ToPartner{m} }}
	p.reconnect()
	p.wait(time.Second)
	return p
}

func (p *pair) reconnect() {
	for _, r := range []*rig{p.home, p.host} {
		r.parent.Disconnected(homePeer)
		r.wait(0)
		r.abroad = nil
		r.parent.Connected(homePeer)
	}
}

func (p *pair) wait(d time.Duration) {
	const step = 50 * time.Millisecond
	for range d / step {
		p.home.wait(step)
		p.host.wait(step)
		orders, news := p.home.abroad, p.host.abroad
		p.home.abroad, p.host.abroad = nil, nil
		for _, m := range orders {
			p.host.send(m.GetToPartner())
		}
		for _, m := range news {
			for _, garbled := range p.garble(proto.CloneOf(m.GetToPartner())) {
				p.home.send(garbled)
			}
		}
	}
}

func TestAPartnerThatIsAwayHoldsUpNoListing(t *testing.T) {
	p := newPair(t)
	for _, cluster := range []string{"petrel", "home/petrel"} {
		spec := &tuttiv1.JobSpec{User: "ana", Limit: 600, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 1}, {Cluster: cluster, Nodes: 1}}}
		coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: spec})
	}
	p.wait(10 * time.Second)
	p.home.parent.Disconnected(homePeer)
	jobs := p.home.call(p.home.parent, &tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs
	if len(jobs) != 2 || jobs[0].State != tuttiv1.State_STATE_RUNNING || jobs[1].State != tuttiv1.State_STATE_UNKNOWN {
		t.Errorf("the listing has %v", jobs)
	}
}

func TestAScriptWithTheHomesVariablesIsNotSharedWithAPartner(t *testing.T) {
	p := newPair(t)
	piece := &tuttiv1.Piece{Cluster: "petrel", Nodes: 1, Script: &tuttiv1.Script{Text: "true", Env: []string{"SECRET=1"}}, Or: []*tuttiv1.Piece{{Cluster: "home/petrel", Nodes: 1}}}
	answer := coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{User: "ana", Limit: 60, Pieces: []*tuttiv1.Piece{piece}}})
	if p.wait(time.Second); !strings.Contains(fmt.Sprint(answer.Err), "a script of its own") {
		t.Errorf("the answer is %v", answer)
	}
}

func TestEndingAPartnershipEndsAnArraysLaterTasksToo(t *testing.T) {
	p := newPair(t)
	spec := &tuttiv1.JobSpec{User: "ana", Limit: 600, Array: &tuttiv1.Array{Indices: "1-50", Throttle: 2}, Pieces: []*tuttiv1.Piece{{Cluster: "home/petrel", Nodes: 1}}}
	coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: spec})
	p.wait(5 * time.Second)
	coretest.Call(p.home.parent, "admin", &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_End{End: true}})
	p.wait(30 * time.Second)
	for _, r := range []*rig{p.home, p.host} {
		if jobs := r.call(r.parent, &tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs; len(jobs) != 0 {
			t.Errorf("%d jobs are left, such as %v", len(jobs), jobs[0])
		}
	}
}

func TestAHomeAsksLessOftenOfAHostThatRefusesOrEndsEveryHold(t *testing.T) {
	for _, refuses := range []bool{true, false} {
		p := newPair(t)
		p.garble = func(m *wire.ToPartner) []*wire.ToPartner {
			switch news := m.GetNews().GetNews(); {
			case news.GetHeld() != nil:
				news.GetHeld().Ok = !refuses
			case news.GetReport() != nil && refuses:
				return nil
			case news.GetReport() != nil:
				news.GetReport().Reason = "no"
			}
			return []*wire.ToPartner{m}
		}
		spec := &tuttiv1.JobSpec{User: "ana", Limit: 20, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 1}, {Cluster: "home/petrel", Nodes: 1}}}
		coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: spec})
		p.wait(2 * time.Minute)
		p.home.toChild = nil
		p.wait(time.Minute)
		if holds := slices.DeleteFunc(p.home.toChild, func(m *wire.ToChild) bool { return m.GetHold() == nil }); len(holds) == 0 || len(holds) > 45 {
			t.Errorf("if refusing is %v, its own cluster is asked for %d holds in the third minute", refuses, len(holds))
		}
	}
}

// A host that sends its news with random fields, and other news of every kind, does not crash its home, or harm a workflow that avoids it.
func TestScrambledNewsHarmsNobodyElse(t *testing.T) {
	ran := 0
	for seed := range uint64(scrambledSeeds) {
		p := newPair(t)
		here, there := &tuttiv1.Piece{Cluster: "petrel", Nodes: 1}, &tuttiv1.Piece{Cluster: "home/petrel", Nodes: 1}
		submit := func(pieces ...*tuttiv1.Piece) *coretest.Answer {
			spec := &tuttiv1.JobSpec{User: "ana", Limit: 20, Runtime: new(3.0), Pieces: pieces}
			return coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: proto.CloneOf(spec)})
		}
		own := submit(here, here)
		ranged := &tuttiv1.Piece{Cluster: "home/petrel", Nodes: 1, MaxNodes: 2}
		either := &tuttiv1.Piece{Cluster: "home/petrel", Nodes: 2, Or: []*tuttiv1.Piece{here}}
		service, needy := &tuttiv1.Piece{Cluster: "home/petrel", Nodes: 1, Name: "db", Service: true}, &tuttiv1.Piece{Cluster: "petrel", Nodes: 1, Needs: []string{"db"}}
		abroad := submit([][]*tuttiv1.Piece{{here, there}, {there}, {ranged, here, there}, {here, either}, {service, needy}}[seed%5]...)
		now := p.home.now
		s := scrambler{rand.New(rand.NewPCG(seed, 1)), []int64{0, 1, 1, 2, 3, 4, -1, 64, 1000, 2000, 2000, int64(time.Minute), int64(now), int64(now.Add(5 * time.Second)), math.MaxInt64, math.MinInt64}}
		p.garble = s.garbler([]float64{0.003, 0.02, 0.1}[seed%3])
		for range 4 {
			p.wait(5 * time.Second)
			for _, request := range []proto.Message{&tuttiv1.GetRequest{Id: 2000}, &tuttiv1.ListRequest{}, &tuttiv1.HistoryRequest{}} {
				coretest.Call(p.home.parent, "admin", request)
			}
			if s.IntN(3) == 0 {
				p.reconnect()
			}
		}
		if !own.Done || own.Err != nil || abroad.Err != nil {
			t.Fatalf("seed %d: the submissions got %v and %v", seed, own.Err, abroad.Err)
		}
		job := p.home.call(p.home.parent, &tuttiv1.GetRequest{Id: own.Response.(*tuttiv1.SubmitResponse).Job.Id}).(*tuttiv1.GetResponse).Job
		if job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Attempt != 1 {
			t.Fatalf("seed %d: a workflow that avoids the host is %v", seed, job)
		}
		for _, order := range p.host.toChild {
			if order.GetGo() != nil {
				ran++
				break
			}
		}
	}
	if ran < scrambledSeeds/4 {
		t.Errorf("a guest had go in only %d seeds", ran)
	}
}

const scrambledSeeds = 150

func (s scrambler) garbler(chance float64) func(*wire.ToPartner) []*wire.ToPartner {
	return func(m *wire.ToPartner) []*wire.ToPartner {
		garbled := []*wire.ToPartner{m}
		if terms := m.GetTerms(); terms != nil {
			s.scramble(terms.ProtoReflect(), chance, 0)
		}
		if m.GetNews().GetNews() == nil {
			return garbled
		}
		s.scramble(crossing.Body(m.GetNews().GetNews()).ProtoReflect(), chance, 0)
		for s.Float64() < 0.2+3*chance {
			again := proto.CloneOf(m)
			if s.IntN(2) == 0 {
				news := &wire.ToParent{}
				s.fillAny(news.ProtoReflect(), 2000)
				again.GetNews().Body = &wire.News_News{News: news}
			} else {
				s.scramble(crossing.Body(again.GetNews().GetNews()).ProtoReflect(), 0.1, 0)
			}
			garbled = append(garbled, again)
		}
		return garbled
	}
}

func TestAnEndedPartnershipHasNoLinkToReport(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	links := func() (clusters []string) {
		p.home.parent.(core.Measurer).Measure(func(name string, _ float64, labels ...string) {
			if name == "cluster_linked" {
				clusters = append(clusters, labels...)
			}
		})
		return clusters
	}
	if !slices.Contains(links(), "home/petrel") {
		t.Fatalf("it reports links to %v", links())
	}
	coretest.Call(p.home.parent, "admin", &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_End{End: true}})
	if p.wait(30 * time.Second); slices.Contains(links(), "home/petrel") {
		t.Errorf("after the end it reports links to %v", links())
	}
}
