package hosting_test

import (
	"cmp"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/parent"
)

const siteFile = `name = "coast"
[[account]]
name = "guests"
[[account]]
name = "rich"
[[cluster]]
name = "petrel"
nodes_per_agent = 4
[[cluster.nodes]]
names = "petrel[1-4]"
cpus = 4
memory = "8G"
`

var (
	homePeer              = core.PartnerPeer(1)
	parentPeer, childPeer = core.Peer{}, core.Peer{Group: 1}
	agentPeer             = core.Peer{Group: 1, Agent: 1}
)

// A rig is a host's real parent, child and agent. The test is the home, whose user ana may use petrel as guest1.
type rig struct {
	*testing.T
	site          *site.Site
	now           core.Time
	parent, child core.Scheduler
	machines      []machine
	opening       uint64
	// toChild and toHome have all that the parent has sent to those.
	toChild []*wire.ToChild
	toHome  []*wire.News
	// overhead is put in the child's quotes, as if its nodes had prologs.
	overhead time.Duration
	// runtime, unless it is zero, is put in the tasks that the child is sent.
	runtime time.Duration
	// recounted, if it is set, changes each of the child's inventories.
	recounted func(*wire.Inventory)
	// abroad has what it has sent to the partner, until a test takes that.
	abroad []*wire.Message
}

type machine struct {
	core.StateMachine
	peer core.Peer
	env  *coretest.Env
}

func newRig(t *testing.T, nodeHours float64) *rig { return rigOf(t, siteFile, nodeHours) }

func rigOf(t *testing.T, text string, nodeHours float64) *rig {
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, site: s, now: core.Time(1_800_000_000 * time.Second)}
	envs := []*coretest.Env{coretest.NewEnv(r.now), coretest.NewEnv(r.now), coretest.NewEnv(r.now)}
	r.parent, r.child = parent.New(envs[0], s), child.New(envs[1], s, 1)
	r.machines = []machine{{r.parent, parentPeer, envs[0]}, {r.child, childPeer, envs[1]}, {agent.New(envs[2], s.Group(1), 1, nil), agentPeer, envs[2]}}
	r.parent.Start()
	r.child.Start()
	for i, m := range r.machines[1:] {
		r.machines[i].Connected(m.peer)
		m.Connected(r.machines[i].peer)
	}
	r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Add{Add: &tuttiv1.PartnerCard{Authority: []byte("home")}}})
	r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Offer{Offer: &tuttiv1.Offer{
		Clusters: []string{"petrel"}, Account: "guests", NodeHours: nodeHours, Users: []*tuttiv1.Offer_User{{Theirs: "ana", Ours: "guest1"}},
	}}})
	r.parent.Connected(homePeer)
	r.send(&wire.ToPartner{Body: &wire.ToPartner_AskTime{AskTime: &wire.AskTime{Asked: 1}}})
	r.wait(30 * time.Second)
	return r
}

func (r *rig) call(s core.Scheduler, request proto.Message) proto.Message {
	r.Helper()
	answer := coretest.Call(s, "admin", request)
	for tries := 0; !answer.Done && tries < 100; tries++ {
		r.wait(100 * time.Millisecond)
	}
	if r.wait(0); !answer.Done || answer.Err != nil {
		r.Fatalf("%v: %v", request, answer.Err)
	}
	return answer.Response
}

func (r *rig) send(m *wire.ToPartner) {
	r.parent.Receive(homePeer, &wire.Message{Body: &wire.Message_ToPartner{ToPartner: m}})
}

// post sends an order, which the host takes once time runs.
func (r *rig) post(order *wire.ToChild) {
	r.send(&wire.ToPartner{Body: &wire.ToPartner_Order{Order: &wire.Order{Cluster: "petrel", Opening: r.opening, Order: order}}})
}

// order returns the news that follows an order within a moment.
func (r *rig) order(order *wire.ToChild) (news []*wire.ToParent) {
	before := len(r.toHome)
	r.post(order)
	r.wait(50 * time.Millisecond)
	for _, m := range r.toHome[before:] {
		news = append(news, m.GetNews())
	}
	return news
}

func (r *rig) wait(d time.Duration) {
	for until := r.now.Add(d); ; {
		due, quiet := core.Never, true
		for _, m := range r.machines {
			m.env.Time = r.now
			m.env.HeardAt = map[core.Peer]core.Time{homePeer: r.now, parentPeer: r.now, childPeer: r.now, agentPeer: r.now}
		}
		for _, m := range r.machines {
			due = min(due, m.env.Settle(m))
			for _, sent := range m.env.Drain() {
				quiet = false
				r.deliver(m.peer, sent)
			}
		}
		if quiet && r.now == until {
			return
		} else if quiet {
			r.now = min(due, until)
		}
	}
}

func (r *rig) deliver(from core.Peer, sent coretest.Sent) {
	if quote := sent.Message.GetToParent().GetQuote(); quote != nil {
		quote.Overhead = int64(r.overhead)
	}
	for _, task := range sent.Message.GetToChild().GetHold().GetTasks() {
		task.Runtime = cmp.Or(int64(r.runtime), task.Runtime)
	}
	if inventory := sent.Message.GetToParent().GetInventory(); inventory != nil && r.recounted != nil {
		r.recounted(inventory)
	}
	if sent.To == homePeer {
		r.abroad = append(r.abroad, sent.Message)
	}
	if news := sent.Message.GetToPartner().GetNews(); news != nil {
		r.toHome, r.opening = append(r.toHome, news), news.Opening
	} else if order := sent.Message.GetToChild(); order != nil {
		r.toChild = append(r.toChild, order)
	}
	for _, m := range r.machines {
		if m.peer == sent.To {
			m.Receive(from, sent.Message)
		}
	}
}

func part(job uint64, nodes int32) *wire.Part {
	return &wire.Part{Job: job, User: "ana", Limit: int64(time.Minute), Pieces: []*tuttiv1.Piece{{Nodes: nodes}}}
}

func askFor(p *wire.Part) *wire.ToChild {
	return &wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Id: p.Job, Part: p}}}
}

func (r *rig) ask(p *wire.Part) *wire.Quote {
	r.Helper()
	for _, m := range r.order(askFor(p)) {
		if m.GetQuote() != nil {
			return m.GetQuote()
		}
	}
	r.Fatalf("no quote came, after %v", r.toChild)
	return nil
}

func (r *rig) holdFor(p *wire.Part, task *wire.Task) *wire.ToChild {
	task.Limit, task.Runtime = p.Limit, p.Limit/2
	return &wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: p, Attempt: 1, Revision: 1, Start: int64(r.now.Add(5 * time.Second)), Tasks: []*wire.Task{task}}}}
}

func (r *rig) hold(p *wire.Part, task *wire.Task) bool {
	for _, m := range r.order(r.holdFor(p, task)) {
		if m.GetHeld().GetOk() {
			return true
		}
	}
	return false
}

// fill has one of the site's own users take some nodes for an hour.
func (r *rig) fill(nodes int32) uint64 {
	spec := &tuttiv1.JobSpec{Name: "secret", User: "olga", Priority: 1, Limit: 3600, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: nodes}}}
	id := r.call(r.child, &tuttiv1.SubmitRequest{Spec: spec}).(*tuttiv1.SubmitResponse).Job.Id
	r.wait(time.Second)
	return id
}
