package hosting_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/hosting"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/parent"
)

const (
	waiting   = tuttiv1.State_STATE_WAITING
	running   = tuttiv1.State_STATE_RUNNING
	completed = tuttiv1.State_STATE_COMPLETED
	failed    = tuttiv1.State_STATE_FAILED
	cancelled = tuttiv1.State_STATE_CANCELLED
	// firstGuest is the id that a host gives to its first.
	firstGuest = 1000
)

func here(nodes int32) *tuttiv1.Piece  { return &tuttiv1.Piece{Cluster: "petrel", Nodes: nodes} }
func there(nodes int32) *tuttiv1.Piece { return &tuttiv1.Piece{Cluster: "home/petrel", Nodes: nodes} }

func either(first, second *tuttiv1.Piece) *tuttiv1.Piece {
	first.Or = []*tuttiv1.Piece{second}
	return first
}

func workflow(seconds float64, pieces ...*tuttiv1.Piece) *tuttiv1.JobSpec {
	return &tuttiv1.JobSpec{User: "ana", Limit: 600, Runtime: &seconds, Pieces: pieces}
}

func (p *pair) submit(spec *tuttiv1.JobSpec) uint64 {
	answer := coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: spec})
	if p.wait(8 * time.Second); !answer.Done || answer.Err != nil {
		p.home.Fatalf("the submission got %v", answer.Err)
	}
	return answer.Response.(*tuttiv1.SubmitResponse).Job.Id
}

func (r *rig) want(id uint64, state tuttiv1.State) *tuttiv1.Job {
	r.Helper()
	job := r.call(r.parent, &tuttiv1.GetRequest{Id: id}).(*tuttiv1.GetResponse).Job
	if job.Summary.State != state {
		r.Fatalf("want %v, got %v", state, job)
	}
	return job
}

func (r *rig) partner() *tuttiv1.Partner {
	return r.call(r.parent, &tuttiv1.PartnersRequest{}).(*tuttiv1.PartnersResponse).Partners[0]
}

func (r *rig) offer(offer *tuttiv1.Offer) {
	r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}})
}

func offerOf(nodeHours float64, clusters ...string) *tuttiv1.Offer {
	return &tuttiv1.Offer{Clusters: append(clusters, "petrel"), NodeHours: nodeHours, Users: []*tuttiv1.Offer_User{{Theirs: "ana", Ours: "guest1"}}}
}

func (r *rig) end() {
	r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_End{End: true}})
}

// newLeader restarts the parent, with a site file.
func (r *rig) newLeader(text string) {
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		r.Fatal(err)
	}
	r.child.Disconnected(parentPeer)
	r.parent = parent.New(r.machines[0].env, s)
	r.machines[0].StateMachine = r.parent
	r.machines[0].env.Restart(r.T, r.parent)
	r.parent.Connected(childPeer)
	r.child.Connected(parentPeer)
	r.wait(0)
}

// tell has the child seem to report the end of the first guest's attempt.
func (r *rig) tell(report *wire.Report) {
	report.Job, report.Attempt, report.Revision, report.Phase = firstGuest, 1, 1, wire.Phase_PHASE_ENDED
	r.parent.Receive(childPeer, &wire.Message{Body: &wire.Message_ToParent{ToParent: &wire.ToParent{Body: &wire.ToParent_Report{Report: report}}}})
	r.order(&wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: 5000, Attempt: 1}}})
	r.order(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 5000, Final: true}}})
}

func TestAnEditOfTheHostsSiteFileDisturbsNoGuest(t *testing.T) {
	for _, edit := range []string{"[[account]]\nname = 'visitors'\nusers = ['guest1']", "[policy]\nmax_limit = '5m'\nmax_grace = '5s'"} {
		p := newPair(t)
		p.host.offer(offerOf(100))
		var ids []uint64
		for range 3 {
			spec := workflow(40, there(4))
			spec.Grace = new(30.0)
			ids = append(ids, p.submit(spec))
		}
		p.host.newLeader(siteFile + edit)
		p.reconnect()
		p.wait(3 * time.Minute)
		for _, id := range ids {
			p.home.want(id, completed)
		}
	}
}

// partings are the ways in which a home may lose the use of its host.
var partings = map[string]func(*pair){
	"the home ends it": func(p *pair) { p.home.end() },
	"and then has a new leader": func(p *pair) {
		p.home.end()
		p.wait(15 * time.Second)
		p.garble = func(*wire.ToPartner) []*wire.ToPartner { return nil }
		p.home.newLeader(siteFile)
	},
	"the host ends it":       func(p *pair) { p.host.end() },
	"the offer is withdrawn": func(p *pair) { p.host.offer(&tuttiv1.Offer{}) },
}

func TestAPartingSparesWhatCanDoWithoutThePartner(t *testing.T) {
	for how, part := range partings {
		t.Run(how, func(t *testing.T) {
			p := newPair(t)
			atHome, abroad := p.submit(workflow(90, either(here(4), there(4)))), p.submit(workflow(500, either(there(4), here(4))))
			queued, stuck := p.submit(workflow(1, either(there(4), here(4)))), p.submit(workflow(1, there(4)))
			spec := workflow(1, either(there(1), here(1)), here(1))
			spec.Begin = p.home.now.Add(100 * time.Second).Seconds()
			coupled := p.submit(spec)
			part(p)
			p.wait(3 * time.Minute)
			if job := p.home.want(atHome, completed); job.Attempt != 1 {
				t.Errorf("the job at home has the history %v", job.History)
			}
			p.home.want(queued, completed)
			p.home.want(coupled, completed)
			p.home.want(abroad, cancelled)
			p.home.want(stuck, cancelled)
		})
	}
}

func TestAPartingSparesAWorkflowWhoseGuestHasCompleted(t *testing.T) {
	for how, part := range partings {
		t.Run(how, func(t *testing.T) {
			p := newPair(t)
			p.host.runtime = time.Second
			id := p.submit(workflow(60, here(1), there(1)))
			if guest := p.host.want(firstGuest, running); guest.Runs[0].Ended == 0 || p.host.partner().NodeHours != 0 {
				t.Errorf("the guest is %v, and its site %v", guest, p.host.partner())
			}
			part(p)
			if p.wait(20 * time.Second); how == "the host ends it" {
				p.garble = func(*wire.ToPartner) []*wire.ToPartner { return nil }
				p.home.newLeader(siteFile)
			}
			p.home.want(id, running)
			if jobs := p.home.call(p.home.parent, &tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs; jobs[0].State != running {
				t.Errorf("the listing has %v", jobs)
			}
			p.wait(time.Minute)
			p.home.want(id, completed)
		})
	}
}

func TestAStaleGuestsDismissalStopsNothingAtHome(t *testing.T) {
	p := newPair(t)
	p.host.fill(4)
	p.submit(workflow(20, here(2), here(2)))
	id := p.submit(workflow(90, either(there(4), here(4))))
	p.home.parent.Disconnected(homePeer)
	p.host.parent.Disconnected(homePeer)
	p.wait(time.Minute)
	p.home.want(id, running)
	p.host.offer(&tuttiv1.Offer{})
	p.reconnect()
	p.wait(2 * time.Minute)
	if p.home.want(id, completed); p.host.partner().Guests != 0 {
		t.Errorf("the host is left with %v", p.host.partner())
	}
}

func TestACancelledGuestFailsNoOtherForTheQuota(t *testing.T) {
	for _, cut := range []bool{false, true} {
		p := newPair(t)
		p.host.offer(offerOf(1))
		spec := workflow(1, here(1), there(1))
		spec.Begin, spec.Array = p.home.now.Add(20*time.Second).Seconds(), &tuttiv1.Array{Indices: "1-3", Throttle: 1}
		array := p.submit(spec)
		if cut {
			p.home.parent.Disconnected(homePeer)
		}
		p.home.call(p.home.parent, &tuttiv1.CancelRequest{Id: array + 1000})
		if cut {
			p.reconnect()
		}
		p.wait(time.Minute)
		p.home.want(array+2000, completed)
		p.home.want(array+3000, completed)
	}
}

func TestAHeldGuestKeepsItsIDAndWaitsForRoomInTheQuota(t *testing.T) {
	p := newPair(t)
	p.host.offer(offerOf(1))
	id := p.submit(workflow(30, there(1)))
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Requeue: true, Held: new(true)})
	p.wait(10 * time.Second)
	p.host.newLeader(siteFile)
	p.reconnect()
	other := p.submit(workflow(30, there(1)))
	p.host.want(firstGuest, waiting)
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	p.wait(2 * time.Minute)
	p.home.want(other, completed)
	if job := p.home.want(id, completed); job.Runs[0].HostJob != firstGuest {
		t.Errorf("its second run is %v", job.Runs)
	}
	p.host.want(firstGuest, completed)
}

func TestAHeldGuestEndsThoughItsWorkflowWasCancelledInACut(t *testing.T) {
	p := newPair(t)
	id := p.submit(workflow(30, there(1)))
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Requeue: true, Held: new(true)})
	p.wait(10 * time.Second)
	p.home.parent.Disconnected(homePeer)
	p.home.call(p.home.parent, &tuttiv1.CancelRequest{Id: id})
	p.reconnect()
	p.wait(5 * time.Second)
	p.host.want(firstGuest, cancelled)
}

func TestAGuestsVerdictIsThatOfWhatFailed(t *testing.T) {
	for _, report := range []*wire.Report{
		{Fatal: true, Reason: jobspec.StageFailed + " on petrel1", StageIns: []*wire.RunStatus{{Nodes: "petrel1", NodeSeconds: new(1.0)}}},
		{Pieces: []*wire.RunStatus{{Ended: 1e9, Outcome: wire.Outcome_OUTCOME_FAILED}}},
		{Pieces: []*wire.RunStatus{
			{Started: 1, Ended: 1e9, Outcome: wire.Outcome_OUTCOME_FAILED, Released: true}, {Piece: 1, Started: 1, Ended: 1e9, Outcome: wire.Outcome_OUTCOME_FAILED},
		}},
	} {
		r := newRig(t, 100)
		r.commit(part(5000, 1), 1)
		r.tell(report)
		if r.want(firstGuest, failed); !strings.Contains(fmt.Sprint(r.toHome), report.Reason) {
			t.Errorf("the home was told %v", r.toHome)
		}
	}
}

func TestAGuestThatItsClusterHasForgottenIsStillCharged(t *testing.T) {
	r := newRig(t, 100)
	r.start(part(5000, 2), 1)
	r.wait(15 * time.Second)
	r.parent.Disconnected(childPeer)
	r.machines = r.machines[:1]
	r.wait(time.Minute)
	r.parent.Connected(childPeer)
	r.parent.Receive(childPeer, &wire.Message{Body: &wire.Message_ToParent{ToParent: &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{}}}}})
	r.wait(0)
	r.order(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 5000, Final: true}}})
	if used := r.want(firstGuest, cancelled).Summary.NodeSeconds; used < 30 || used > 36 {
		t.Errorf("it is charged %g node-seconds", used)
	}
}

func TestAGuestIsChargedIfItsHostCancelsItAfterItsHomeHasGone(t *testing.T) {
	r := newRig(t, 100)
	r.start(part(5000, 2), 2)
	r.parent.Disconnected(homePeer)
	r.wait(time.Minute)
	r.call(r.parent, &tuttiv1.CancelRequest{Id: firstGuest})
	if jobs := r.call(r.parent, &tuttiv1.HistoryRequest{}).(*tuttiv1.HistoryResponse).Jobs; len(jobs) != 1 || jobs[0].NodeSeconds == 0 {
		t.Errorf("the history has %v", jobs)
	}
}

func TestAWithdrawnClusterStillRefusesAfterItsHostsRestart(t *testing.T) {
	p, spec := newPair(t), workflow(1, here(1), there(1))
	spec.Held = true
	id := p.submit(spec)
	p.host.offer(&tuttiv1.Offer{})
	p.host.newLeader(siteFile)
	p.reconnect()
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	p.wait(20 * time.Second)
	p.home.want(id, failed)
}

func TestALoweredQuotaCancelsTheNewestGuestsThatWait(t *testing.T) {
	p := newPair(t)
	ids := []uint64{p.submit(workflow(60, there(4))), p.submit(workflow(1, there(1))), p.submit(workflow(1, there(1)))}
	p.host.offer(offerOf(5))
	p.wait(2 * time.Minute)
	for i, state := range []tuttiv1.State{completed, completed, cancelled} {
		p.home.want(ids[i], state)
	}
}

func TestALongerLimitIsRefusedOrWaitsButNeverFailsAGuest(t *testing.T) {
	p := newPair(t)
	p.host.offer(offerOf(5))
	p.submit(workflow(60, there(4)))
	id := p.submit(workflow(1, there(1)))
	if err := coretest.Call(p.home.parent, "admin", &tuttiv1.UpdateRequest{Id: id, Limit: new(6 * 3600.0)}).Err; !strings.Contains(fmt.Sprint(err), "quota is 5") {
		t.Errorf("a limit past the whole quota got %v", err)
	}
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Limit: new(2 * 3600.0)})
	p.wait(2 * time.Minute)
	p.home.want(id, completed)
}

func TestTheCapOnOneJobCountsAllOfTheHostsClusters(t *testing.T) {
	r := rigOf(t, siteFile+"[[cluster]]\nname = 'quail'\n[[cluster.nodes]]\nnames = 'q[1-2]'\ncpus = 1\nmemory = '1G'\n[policy.users.guest1]\nmax_job_nodes = 3", 100)
	r.offer(offerOf(100, "quail"))
	r.ask(part(5000, 2))
	quail := childPeer
	quail.Group++
	r.parent.Connected(quail)
	r.parent.Receive(quail, &wire.Message{Body: &wire.Message_ToParent{ToParent: &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{}}}}})
	r.wait(0)
	r.send(&wire.ToPartner{Body: &wire.ToPartner_Order{Order: &wire.Order{Cluster: "quail", Opening: r.opening, Order: askFor(part(5000, 2))}}})
	r.wait(time.Second)
	if !slices.ContainsFunc(r.toHome, func(m *wire.News) bool {
		return strings.Contains(m.GetNews().GetQuote().GetReason(), "(max_job_nodes), not 4")
	}) {
		t.Errorf("the home was told %v", r.toHome)
	}
}

func TestAPartnershipThatEndsInAShortCutStillEndsItsGuests(t *testing.T) {
	p := newPair(t)
	p.submit(workflow(500, there(1)))
	p.home.parent.Disconnected(homePeer)
	p.home.end()
	if p.wait(5 * time.Second); len(p.home.machines[0].env.Partners) == 0 {
		t.Fatal("the home takes no more sessions")
	}
	p.reconnect()
	p.wait(15 * time.Second)
	if p.host.want(firstGuest, cancelled); len(p.home.machines[0].env.Partners) != 0 {
		t.Error("the session outlasts the guest")
	}
}

func TestARestoreEndsAGuestsRunAtTheBackup(t *testing.T) {
	r := newRig(t, 100)
	r.start(part(5000, 2), 1)
	row := &rows.Guest{}
	r.machines[0].env.Get(core.NumberKey(hosting.Table, firstGuest), row)
	saved, _ := proto.Marshal(row)
	restored, err := hosting.Restore(saved, core.Time(row.Underway.Pieces[0].Started).Add(15*time.Second))
	if err != nil || proto.Unmarshal(restored, row) != nil || row.Underway.Pieces[0].GetNodeSeconds() != 30 {
		t.Errorf("the row is %v: %v", row, err)
	}
}
