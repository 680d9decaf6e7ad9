//go:build browser

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"tutti/api/tuttiv1"
)

// choose opens a job, and waits for its panel to have some texts.
func (p *tab) choose(id uint64, texts ...string) {
	p.Helper()
	eval[bool](p, fmt.Sprintf(`location.hash = "#%d", true`, id))
	p.awaitText("#job-title", fmt.Sprint(id))
	for _, text := range texts {
		p.awaitText("#job-body", text)
	}
}

func TestPageGivesAPartnerALaneWithOnlyThisSitesPieces(t *testing.T) {
	t.Parallel()
	const petrel = 2
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 7*time.Minute)
	join(home, coast, 0)
	coast.offer(home)
	coast.submit(plain("theirs", 1, "petrel"))
	id := home.submit(plain("abroad", 2, "ash", "coast/petrel")).Id
	home.promise(plain("later", 1, "ash", "coast/petrel"), 4*time.Minute)
	p := home.openPage()
	p.awaitText("#lane-names", "coast/petrelpartner, 4 nodes")
	p.awaitBoxes(petrel, 0, "coupled 2-4")
	p.awaitBoxes(petrel, 10*time.Minute, "promised 1-2, coupled 2-4")
	p.awaitText("#schedulers", "coastpartner, connected")
	p.choose(id, " there")

	coast.kill(parent, "all")
	p.awaitText("#lane-names", "coast/petrelunreachable")
	p.awaitText("#schedulers", "coastpartner, unreachable")
	p.awaitText(fmt.Sprint("#job-", id), "unknown")
	home.run(0, "partner", "end", "coast")
	home.eventually("the lane to go", func() bool { return p.text("#lane-names b") == "ash" })
}

func TestPageShowsReservationsSlicesCapsAndUrgency(t *testing.T) {
	s := newSiteFrom(t, slicedInto(2)+`
[policy.users]
dee = { max_nodes = 1 }
[[account]]
name = "beamline"
booking_node_hours = 9000
urgent_node_hours = 9`)
	pieces := small(4, 0, "ash").Pieces
	night := &tuttiv1.Reservation{Name: "night", Account: "beamline", Pieces: pieces, Begin: float64(time.Now().Unix() + 200), Length: 1200, Period: 3600, Times: 2}
	must(s.client.Reserve(s.ctx, &tuttiv1.ReserveRequest{Change: &tuttiv1.ReserveRequest_Add{Add: night}}))(s)
	pieces[0].Nodes = 1
	tenant := s.submit(&tuttiv1.JobSpec{Name: "scan", Account: "beamline", Reservation: "night", Limit: 600, Pieces: pieces}).Id
	sliced := &tuttiv1.JobSpec{Name: "small", User: "dee", Limit: 9000, Deadline: float64(time.Now().Unix() + 86400), Pieces: pieces}
	first, capped := s.submit(sliced).Id, s.submit(sliced).Id
	meek, urgent := plain("meek", 4, "birch"), plain("storm", 4, "birch")
	meek.Preemptible, meek.Grace, urgent.Urgent, urgent.Account = true, new(0.0), true, "beamline"
	victim := s.await(s.submit(meek).Id, "a start", inState(tuttiv1.State_STATE_RUNNING)).Summary.Id
	storm := s.submit(urgent).Id

	p := s.openPage()
	p.awaitText("#lane-names", "1 of 8 busyall are slices")
	p.awaitBoxes(ash, 5*time.Minute, "running 0-1, reservation 4-7, promised 7-8")
	p.awaitBoxes(ash, 40*time.Minute, "running 0-1")
	p.awaitBoxes(ash, 70*time.Minute, "running 0-1, reservation 4-8")
	for id, marks := range map[uint64]string{tenant: "in night", capped: "capped|deadline", victim: "preemptible", storm: "urgent"} {
		p.awaitText(fmt.Sprintf("#job-%d .mark", id), marks)
	}
	p.choose(first, "-slice", "Deadline")
	p.choose(victim, "preempted")
	p.search("capped" + kb.Enter)
	p.awaitText("#job-title", fmt.Sprint(capped))
}

func TestPageShowsPhasesNeedsAndSickNodes(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, `health_interval = "1s"`, map[string]string{
		"prolog": "[ $SLURM_CLUSTER_NAME = ash ] || " + awaitFile("prepared"),
		"health": `[ ! -e sick.$SLURMD_NODENAME ] || { echo "no scratch"; exit 1; }`,
	})
	spec := plain("served", 1, "ash", "birch")
	db, model := spec.Pieces[0], spec.Pieces[1]
	db.Name, db.Service, db.ReadyAfter = "db", true, 500
	model.Name, model.Needs = "model", []string{"db"}
	id := s.submit(spec).Id
	p := s.openPage()
	p.awaitText("#rows", "ash: prepared; birch: running prologs")
	p.choose(id, "db · 1 node", "service", "needs db")
	s.touch("prepared")
	p.awaitText("#job dl", "its script waits for db")
	p.awaitText("#rows", "waits for db")
	s.touch("sick.ash4")
	p.awaitText("#schedulers", "ash4: its health check failed: no scratch")
	p.awaitText("#lane-names", "1 drained")
}

func TestPageShowsAReplacedNodeAndAnEndInDoubt(t *testing.T) {
	s := newSiteFrom(t, smallSite+"[policy]\nnode_timeout = \"5s\"\n")
	lasting, once := plain("lasting", 1, "ash"), plain("once", 4, "birch")
	lasting.Pieces[0].OnNodeLoss, once.NoRequeue, once.Limit = tuttiv1.NodeLoss_NODE_LOSS_REPLACE, true, 10
	// It could start on either agent's nodes, and must be on the one that is killed.
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash[3-4]"}))
	replaced := s.await(s.submit(lasting).Id, "a start", inState(tuttiv1.State_STATE_RUNNING)).Summary.Id
	check(t, s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash[3-4]", Resume: true}))
	doubted := s.await(s.submit(once).Id, "a start", inState(tuttiv1.State_STATE_RUNNING)).Summary.Id
	s.kill(birch, "agent")
	s.kill(ash, "agent")
	p := s.openPage()
	s.eventually("the agent to be missed", func() bool {
		return s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "ash[1-2]", Dead: true}) == nil
	})
	p.choose(replaced, "on node loss: replace", "replaced ash1 with")
	p.awaitText(fmt.Sprintf("#job-%d .mark", doubted), "held")
	p.choose(doubted, "no requeue", "settle")
}

func TestPageShowsAnInteractiveJobUntilItExpires(t *testing.T) {
	s := newSiteFrom(t, smallSite+"[policy]\nkeep = \"1s\"\n")
	alloc := newShell(t).command("alloc", "--dir", string(s.Folder), "-M", "ash", "-t", "5m", "--name", "debugging", "--", "sh", "-c", awaitFile(s.work+"/done"))
	check(t, alloc.Start())
	p := s.openPage()
	p.awaitText("#rows .badge", "running")
	p.search("debugging" + kb.Enter)
	p.awaitText("#job .mark", "interactive")
	s.touch("done")
	check(t, alloc.Wait())
	p.awaitText("#job-body", "has expired: it ended as completed")
}
