package scenarios

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// bookingStage has clusters of 8 nodes. Bea's account may book 40 node-hours, and Nick's none.
func bookingStage(t *testing.T, options sim.Options) *stage { return bookingStageOf(t, 8, options) }

func bookingStageOf(t *testing.T, nodes int, options sim.Options) *stage {
	return bookingStageWith(t, nodes, "10s", options)
}

func bookingStageWith(t *testing.T, nodes int, horizon string, options sim.Options) *stage {
	t.Parallel()
	text := "name = 'stage'\n[policy]\nhorizon = '" + horizon + "'\n" +
		"[[account]]\nname = 'beam'\nusers = ['bea', 'bo']\nbooking_node_hours = 40\n[[account]]\nname = 'plain'\nusers = ['nick']\n"
	for _, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 2\n[[cluster.nodes]]\nnames = '%[1]s[1-%[2]d]'\n"+
			"cpus = 1\nmemory = '1G'\n", name, nodes)
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, options)
}

func booking(id, user string, start, runtime float64, pieces ...trace.Piece) *trace.Line {
	line := job(id, user, runtime, pieces...)
	line.Begin, line.Book = &start, true
	return line
}

func (s *stage) wantRefused(line *trace.Line, code connect.Code, words string) {
	s.t.Helper()
	_, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: line.Spec(s.Zero())})
	if connect.CodeOf(err) != code || !strings.Contains(fmt.Sprint(err), words) {
		s.t.Errorf("%s was answered with %v, want %v and %q", line.ID, err, code, words)
	}
}

func TestABookingDaysAheadIsPromisedAtOnceAndKept(t *testing.T) {
	const start = 50 * hour
	s := bookingStage(t, sim.Options{})
	s.stream("a", 10*minute, 3*hour, 60*hour)
	s.stream("b", 10*minute, 3*hour, 60*hour)
	s.send(hour, booking("both", "bea", start, hour, on("a", 8), on("b", 8)))
	s.send(hour, booking("alone", "bo", start+5*hour, hour, on("a", 8)))
	urgent := job("urgent", "uma", 2*hour, on("a", 8))
	urgent.Priority = 9
	s.send(start-hour, urgent)
	unbooked := job("unbooked", "bea", hour, on("b", 1), on("c", 1))
	unbooked.Begin, unbooked.FixedStart = new(start+9*hour), true
	s.send(hour, unbooked)
	r := s.finish(100 * hour)
	if both, other := r.submit("both"), r.submit("unbooked"); both.Answer != record.Promised || other.Answer != record.Waiting {
		t.Errorf("the booking was answered %q, and a plain begin time %q", both.Answer, other.Answer)
	}
	r.wantStart("both", start-0.1, start+1)
	r.wantStart("alone", start+5*hour-0.1, start+5*hour+1)
	r.wantUndisturbed("both", "alone", "urgent")
	r.wantAppointmentsKept()
}

func TestABookingIsRefusedWithTheReason(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	s.send(0, job("long", "lee", 10*hour, on("c", 8)))
	s.send(0, booking("first", "bea", 24*hour, 2*hour, on("a", 8), on("b", 8)))
	s.RunUntil(10)
	s.wantRefused(booking("no right", "nick", hour, 60, on("a", 1)), connect.CodePermissionDenied, "booking_node_hours")
	s.wantRefused(booking("no account", "ned", hour, 60, on("a", 1)), connect.CodePermissionDenied, "needs an account")
	s.wantRefused(booking("past", "bea", 1, 60, on("a", 1)), connect.CodeInvalidArgument, "has passed")
	s.wantRefused(booking("distant", "bea", 367*24*hour, 60, on("a", 1)), connect.CodeInvalidArgument, "next 366 days")
	s.wantRefused(booking("too much", "bo", 48*hour, hour, on("a", 8)), connect.CodeFailedPrecondition, "allowance of 40")
	s.wantRefused(booking("clash", "bo", 25*hour, 60, on("c", 1), on("b", 1)), connect.CodeFailedPrecondition, "b has too few nodes")
	for range 2 { // The second is a retry with the same key.
		s.wantRefused(booking("busy", "bo", hour, 60, on("a", 1), on("c", 1)), connect.CodeFailedPrecondition, "c has too few nodes")
	}
	s.wantRefused(booking("early", "bo", hour, 60, on("c", 1)), connect.CodeFailedPrecondition, "the first room is about 9h1m later")
	unbooked := booking("first", "bea", 24*hour, 2*hour, on("a", 8), on("b", 8)).Spec(s.Zero())
	unbooked.Book = false
	if _, err := sim.Ask[*tuttiv1.SubmitResponse](s.Sim, core.ParentGroup, &tuttiv1.SubmitRequest{Spec: unbooked}); err == nil {
		t.Error("a booking's key was taken for a job that is no booking")
	}
	if _, err := sim.Ask[*tuttiv1.UpdateResponse](s.Sim, core.ParentGroup, &tuttiv1.UpdateRequest{Id: s.Number("first"), Held: new(true)}); err == nil {
		t.Error("a booking was held")
	}
	// A cancel gives back the allowance and the nodes.
	s.send(20, &trace.Line{Cancel: "first"})
	s.send(30, booking("second", "bo", 24*hour, 2*hour, on("a", 8), on("b", 8)))
	s.RunUntil(40)
	if start := s.shownStart("second", tuttiv1.State_STATE_PROMISED); start != 24*hour {
		t.Errorf("it was promised %.3f", start)
	}
}

// Each outage drops the holds, and meanwhile jobs come that would run past the booked start.
func TestABookedStartOutlastsAnOutage(t *testing.T) {
	const start = 300.0
	parentDown, partnerCut := fault(trace.Kill, parent, trace.AllReplicas, 200), fault(trace.Isolate, "b", trace.WholeCluster, 200)
	for name, faults := range map[string]map[float64]trace.Line{
		"parent":                    {10: *parentDown},
		"partner":                   {10: *partnerCut},
		"parent and child's leader": {10: *parentDown, 60: *fault(trace.Kill, "a", trace.Leader, 20)},
		"parent and whole child":    {10: *parentDown, 20: *fault(trace.Kill, "a", trace.AllReplicas, 60)},
		"partner and both leaders":  {10: *partnerCut, 60: *fault(trace.Kill, "a", trace.Leader, 20), 80: *fault(trace.Kill, parent, trace.Leader, 20)},
	} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{Full: true})
			s.send(1, booking("booked", "bea", start, 20, on("a", 8), on("b", 8)))
			for at, line := range faults {
				s.send(at, &line)
			}
			for i := range 24 {
				s.send(5+10*float64(i), job(fmt.Sprint("long-", i), "lee", 300, on("a", 1)))
			}
			urgent := job("urgent", "uma", 300, on("a", 1))
			urgent.Priority = 9
			s.send(120, urgent)
			s.send(130, job("short", "sam", 30, on("a", 2)))
			s.RunUntil(start + 1)
			if attempt := s.get("booked").Attempt; attempt < 2 {
				t.Errorf("it is in attempt %d, so it never lost its holds", attempt)
			}
			r := s.finish(start + 40)
			r.wantStart("booked", start-0.1, start+1)
			r.wantStart("short", 130, 135)
			r.wantUndisturbed("booked")
		})
	}
}

func TestABookingThatMissesItsStartFailsAndFreesItsNodes(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(1, booking("booked", "bea", 80, 20, on("a", 8), on("b", 8)))
	s.send(10, fault(trace.Kill, parent, trace.AllReplicas, 100))
	s.send(50, job("long", "lee", 300, on("a", 8)))
	s.RunUntil(130)
	if got := s.get("booked").Summary; got.State != tuttiv1.State_STATE_FAILED || !strings.Contains(got.Reason, "missed its booked start") {
		t.Errorf("it is %v", got)
	}
	r := s.finish(140)
	r.wantStart("long", 80, 86)
	r.wantNoHolds()
}

func TestABookingCancelledInAnOutageFreesItsNodes(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(1, booking("booked", "bea", 200, 20, on("a", 8), on("b", 8)))
	s.send(10, fault(trace.Isolate, "b", trace.WholeCluster, 80))
	s.send(5, job("on a", "lee", 300, on("a", 8)))
	s.send(5, job("on b", "lee", 300, on("b", 8)))
	s.send(60, &trace.Line{Cancel: "booked"})
	r := s.finish(120)
	r.wantStart("on a", 60, 62)
	r.wantStart("on b", 90, 100)
}

// Each seed has a long queue, and outages in any order and overlap that end before the first booked start.
func TestBookedStartsOutlastOutagesUnderLoad(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s, dice := bookingStage(t, sim.Options{Full: true}), rand.New(rand.NewPCG(seed, 0))
			s.send(1, booking("wide", "bea", 200, 10, on("a", 8), on("b", 5)))
			s.send(1, booking("narrow", "bo", 205, 10, on("b", 3), on("c", 4)))
			for i := range 150 {
				line := job(fmt.Sprint("load-", i), fmt.Sprint("sam", i%5), 1+300*dice.Float64()*dice.Float64(), on(groups[1+i%3], 1+dice.Int32N(4)))
				if i%4 == 0 {
					line.Pieces = append(line.Pieces, on(groups[1+(i+1)%3], 1+dice.Int32N(4)))
				}
				line.Priority = dice.Int32N(12) / 5
				s.send(2+190*dice.Float64(), line)
			}
			for range 5 {
				kind, who := []string{trace.Kill, trace.Pause, trace.Isolate}[dice.IntN(3)], []string{trace.Leader, trace.AllReplicas}[dice.IntN(2)]
				s.send(5+100*dice.Float64(), fault(kind, groups[dice.IntN(4)], who, 1+70*dice.Float64()))
			}
			r := s.finish(230)
			r.wantStart("wide", 199.9, 201)
			r.wantStart("narrow", 204.9, 206)
			r.wantUndisturbed("wide", "narrow")
		})
	}
}

// The wide booking's spare is one of the two nodes that the narrow one needs again after the outage.
func TestASpareDoesNotCostABookingItsStart(t *testing.T) {
	s := bookingStageOf(t, 10, sim.Options{Full: true})
	s.send(1, booking("narrow", "bo", 100, 10, on("a", 2), on("c", 1)))
	s.send(2, booking("wide", "bea", 100, 10, on("a", 8), on("b", 1)))
	s.send(10, fault(trace.Isolate, "c", trace.WholeCluster, 50))
	r := s.finish(130)
	r.wantStart("narrow", 99.9, 101)
	r.wantUndisturbed("wide", "narrow")
}

func TestABookingIsPromisedAtOnceBehindALongQueue(t *testing.T) {
	const start = 30 * hour
	s := bookingStage(t, sim.Options{})
	for i := range 3000 {
		line := job(fmt.Sprint("queued-", i), fmt.Sprint("sam", i%7), hour+float64(i), on("a", int32(1+i%5)))
		if i < 10 {
			line.Priority = 5
		}
		s.send(0, line)
	}
	s.send(10, booking("booked", "bea", start, hour, on("a", 8), on("b", 1)))
	r := s.finish(start + 2*hour)
	if submit := r.submit("booked"); submit.Answer != record.Promised || submit.Replied > 10.1 {
		t.Errorf("it was answered %q at %.3f", submit.Answer, submit.Replied)
	}
	r.wantStart("booked", start-0.1, start+1)
}

func TestABookingWaitsForNodesThatAreOutOfService(t *testing.T) {
	for name, out := range map[string]func(*stage){
		"failed": func(s *stage) { s.send(10, nodeDown("a[1-3]", 100)) },
		"failed in an outage": func(s *stage) {
			s.send(10, fault(trace.Kill, parent, trace.AllReplicas, 60))
			s.send(50, nodeDown("a[1-3]", 60))
		},
		"drained": func(s *stage) {
			s.send(10, &trace.Line{Upkeep: trace.Upkeep{Drain: "a[1-3]"}})
			s.send(110, &trace.Line{Upkeep: trace.Upkeep{Resume: "a[1-3]"}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := bookingStage(t, sim.Options{Full: true})
			s.send(1, booking("booked", "bea", 150, 20, on("a", 8), on("b", 8)))
			out(s)
			for i := range 14 {
				s.send(5+10*float64(i), job(fmt.Sprint("long-", i), "lee", 300, on(groups[1+i%2], 1)))
			}
			r := s.finish(180)
			r.wantStart("booked", 149.9, 151)
			r.wantUndisturbed("booked")
		})
	}
}

// The start is decided on b's word, but b never saves its hold.
func TestABookingThatAClusterNeverSavedIsRefused(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.RunUntil(2)
	s.On(sim.Hold, func(sim.Sighting) { s.loseFollowers(2) })
	s.send(3, booking("booked", "bea", 200, 20, on("a", 8), on("b", 8)))
	s.send(3.05, fault(trace.Kill, "b", trace.AllReplicas, 60))
	s.send(4, job("long", "lee", 300, on("a", 8)))
	r := s.finish(100)
	if submit := r.submit("booked"); !strings.Contains(submit.Error, "not booked") || submit.Replied > 8.5 {
		t.Errorf("it was answered %q (%s) at %.3f", submit.Answer, submit.Error, submit.Replied)
	}
	r.wantStart("long", 8, 9)
}

func TestABookingOutlastsAnElectionAndIsRefusedAtOnceInAnOutage(t *testing.T) {
	s := bookingStage(t, sim.Options{Full: true})
	s.send(2, fault(trace.Kill, "a", trace.Leader, 5))
	s.send(2.05, booking("early", "bea", 200, 20, on("a", 1)))
	s.send(10, fault(trace.Isolate, "b", trace.WholeCluster, 60))
	s.send(20, booking("late", "bea", 200, 20, on("b", 1)))
	r := s.finish(30)
	if early, late := r.submit("early"), r.submit("late"); early.Answer != record.Promised || late.Answer != record.Refused || late.Replied > 20.1 {
		t.Errorf("got %q, and %q at %.3f", early.Answer, late.Answer, late.Replied)
	}
}

// Both bookings hold nodes with GPUs, since the others are busy. A drain then leaves one of those, and a plain one comes free.
// The workflow on a5 is in nobody's way, and the other plain node is reserved for a job that ranks ahead of it.
func TestABookingThatLostItsHoldGetsNodesThatAnotherCanSpare(t *testing.T) {
	t.Parallel()
	text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 40\n"
	nodes := func(names, more string) string {
		return "[[cluster.nodes]]\nnames = '" + names + "'\ncpus = 1\nmemory = '1G'\n" + more + "\n"
	}
	text += "[[cluster]]\nname = 'a'\nnodes_per_agent = 1\n" + nodes("a[1-2]", "features = ['plain']") + nodes("a[3-4]", "gpus = 1") +
		nodes("a5", "features = ['big']") + "[[cluster]]\nname = 'b'\n" + nodes("b1", "")
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	with := func(feature string) trace.Piece {
		return trace.Piece{Cluster: "a", Nodes: 1, Features: []string{feature}}
	}
	s := stageOf(t, config, sim.Options{})
	s.send(0, job("used", "bob", 1, on("a", 1)))
	s.send(2, job("busy", "zed", 20*hour, with("plain")))
	s.send(2, job("short", "zed", 630, with("plain")))
	s.send(2, job("big", "zed", 630, with("big")))
	s.send(3, booking("any", "bea", 600, 10*hour, on("a", 1)))
	s.send(4, booking("gpu", "bea", 600, 10*hour, trace.Piece{Cluster: "a", Nodes: 1, GPUs: 1}))
	s.send(5, from(700, job("high", "ann", 600, with("plain"))))
	s.send(6, from(650, job("low", "bob", 8*hour, on("a", 1), on("b", 1))))
	s.send(10, draining("a4"))
	s.wantAt(19, "gpu", waiting)
	s.send(20, &trace.Line{Cancel: "busy"})
	s.wantAt(30, "gpu", tuttiv1.State_STATE_PROMISED)
	for _, id := range []string{"any", "gpu", "high", "low"} {
		s.wantAt(710, id, running)
	}
	s.finish(11*hour).wantUndisturbed("any", "gpu")
}

func TestABookingIsAcceptedBehindALongQueue(t *testing.T) {
	s := bookingStage(t, sim.Options{})
	queue := ranked(2, job("queue", "nick", 60, on("a", 1)))
	queue.Tasks = 15_000
	s.send(0, queue)
	s.send(5, booking("free", "bea", 30*day, 600, on("a", 8)))
	s.wantAt(10, "free", tuttiv1.State_STATE_PROMISED)
	s.wantRefused(booking("taken", "bea", 30*hour, 600, on("a", 8)), connect.CodeFailedPrecondition, "too few nodes")
}

func stageOfKinds(t *testing.T) *stage {
	t.Parallel()
	text := "name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea']\nbooking_node_hours = 60\n[[cluster]]\nname = 'a'\n"
	for _, kind := range []string{"'a[1-4]'\nfeatures = ['bulk']", "'a5'\nfeatures = ['fast']", "'a6'\ngpus = 1"} {
		text += "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\nnames = " + kind + "\n"
	}
	config, err := site.Parse("stage.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{})
}

func TestABookingOfOneKindOfNodeIsPlannedAndAcceptedBehindAQueue(t *testing.T) {
	s := stageOfKinds(t)
	queue := ranked(2, job("queue", "nick", 60, on("a", 1)))
	queue.Tasks = 300
	s.send(0, queue)
	s.RunUntil(9)
	gpu := booking("gpu", "bea", 30*day, hour, trace.Piece{Cluster: "a", Nodes: 1, GPUs: 1})
	if plan := ask[*tuttiv1.PlanResponse](s, parent, &tuttiv1.PlanRequest{Spec: gpu.Spec(s.Zero())}); !plan.Promisable {
		t.Errorf("its plan is %v", plan)
	}
	s.send(10, gpu)
	s.wantAt(20, "gpu", tuttiv1.State_STATE_PROMISED)
}

// A window divides the nodes anew, at each moment from the booking's ask to its hold.
func TestABookingBehindALongQueueBearsANewWindow(t *testing.T) {
	s := stageOfKinds(t)
	queue := ranked(2, job("queue", "nick", 60, on("a", 1)))
	queue.Tasks = 15_000
	s.send(0, queue)
	for i := range 20 {
		at, id := float64(10+i), fmt.Sprint("b", i)
		s.send(at, booking(id, "bea", float64(30+i)*day, 600, on("a", 5)))
		s.RunUntil(at + float64(i)*0.0001)
		from := s.Zero().Seconds() + 100*day
		window := &tuttiv1.Window{Name: "w", Nodes: "a1", From: from, Until: from + hour}
		ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: window})
		s.wantAt(at+0.5, id, tuttiv1.State_STATE_PROMISED)
		ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: window, Remove: true})
	}
}

// The booking may have any 5 of the 6 nodes, and must leave the one that the higher job has reserved.
func TestABookingBehindALongQueueLeavesAHigherJobItsKindOfNode(t *testing.T) {
	s := stageOfKinds(t)
	s.send(0, ranked(9, from(30*day, job("high", "yan", hour, trace.Piece{Cluster: "a", Nodes: 1, Features: []string{"fast"}}))))
	queue := ranked(2, job("queue", "nick", 60, on("a", 1)))
	queue.Tasks = 15_000
	s.send(1, queue)
	s.RunUntil(9)
	before := s.get("high").Summary.Start
	s.send(10, booking("any", "bea", 30*day, 10*hour, on("a", 5)))
	s.wantAt(25, "any", tuttiv1.State_STATE_PROMISED)
	if after := s.get("high").Summary.Start; before == 0 || after != before {
		t.Errorf("the higher job's start went from %.0f to %.0f", before, after)
	}
}

func TestABookingThatFailsAsItRunsTakesNoPromisedNodes(t *testing.T) {
	s := bookingStageWith(t, 8, "1h", sim.Options{Full: true})
	failing := booking("failing", "bea", 100, 2, on("a", 8), on("b", 8))
	failing.Limit, failing.Exit = 100, 3
	s.send(0, failing)
	next := job("next", "wendy", 100, on("a", 8), on("c", 8))
	next.Begin, next.FixedStart = new(101.0), true
	s.send(1, next)
	s.wantAt(50, "next", tuttiv1.State_STATE_PROMISED)
	// The parent's verdict waits for this machine.
	s.At(101.5, func() { s.silence(trace.Isolate, "b4", 4) })
	s.wantAt(120, "failing", tuttiv1.State_STATE_FAILED)
	for _, event := range s.get("next").History {
		if strings.HasPrefix(event.Text, "gave up") {
			t.Errorf("it %s", event.Text)
		}
	}
}

func TestAPromiseThatABookingTakesAfterADrainBlamesNoAdminPriority(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("stage.toml", []byte(`name = 'stage'
account = [{name = 'beam', users = ['bea'], booking_node_hours = 40}]
cluster = [{name = 'a', nodes = [{names = 'a[1-2]', cpus = 1, memory = '1G'}]}, {name = 'b', nodes = [{names = 'b1', cpus = 1, memory = '1G'}]}]
`))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	s.send(2, job("busy", "zed", 630, on("a", 1)))
	s.send(3, booking("booked", "bea", 600, hour, on("a", 1)))
	s.send(6, from(660, job("low", "bob", hour, on("a", 1), on("b", 1))))
	s.send(10, draining("a2"))
	s.wantAt(19, "low", tuttiv1.State_STATE_PROMISED)
	s.send(20, &trace.Line{Cancel: "busy"})
	s.wantAt(30, "booked", tuttiv1.State_STATE_PROMISED)
	history := s.get("low").History
	if got := history[len(history)-1].Text; got != "gave up the start: a: a booking that had lost its own took its nodes" {
		t.Errorf("the last event is %q", got)
	}
}

func TestABookingThatAnOutageKeptFromItsStartRunsWithinItsBookedTime(t *testing.T) {
	for _, group := range []string{parent, "b"} {
		for _, once := range []bool{false, true} {
			t.Run(fmt.Sprint(group, " ", once), func(t *testing.T) {
				s := bookingStage(t, sim.Options{Full: true})
				booked := booking("booked", "bea", 30, 60, on("a", 2), on("b", 2))
				booked.NoRequeue = once
				s.send(0, booked)
				s.send(27, fault(trace.Kill, group, trace.AllReplicas, 10))
				r := s.finish(150)
				r.wantStart("booked", 37, 50)
				r.wantUndisturbed("booked")
			})
		}
	}
}
