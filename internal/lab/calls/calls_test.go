package calls

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestEveryCallHasALoad(t *testing.T) {
	t.Parallel()
	methods := tuttiv1.File_tutti_v1_api_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		if name := string(methods.Get(i).Name()); !slices.ContainsFunc(Loads, func(l Load) bool { return l.Call == name }) {
			t.Errorf("%s has none: add one to Loads", name)
		}
	}
}

// Each input has many more jobs than a batch may take steps, each of which is a row or a message.
var small = Size{Scale: 2, Queued: 2000, Tasks: 8000, Arrays: 2, Reservations: 32}

const mostSteps = 6000

// simulated stands in for the gateway too, which serves some calls itself or as others.
type simulated struct{ *sim.Sim }

func (s simulated) Now() float64 { return s.Zero().Seconds() + s.Sim.Now() }

func (s simulated) Sleep(seconds float64) { s.RunUntil(s.Sim.Now() + seconds) }

func (s simulated) Call(group int, user string, request proto.Message) (response proto.Message, err error) {
	done := false
	s.send(group, user, request, func(r proto.Message, e error) { response, err, done = r, e, true })
	for !done && s.Err() == nil {
		s.Sleep(0.01)
	}
	return response, err
}

func (s simulated) send(group int, user string, request proto.Message, done func(proto.Message, error)) {
	switch r := request.(type) {
	case *tuttiv1.RouteRequest, *tuttiv1.RetryRequest:
		done(nil, nil)
	case *tuttiv1.SubmitBatchRequest:
		response, left := &tuttiv1.SubmitBatchResponse{}, len(r.Specs)
		for _, spec := range r.Specs {
			result := &tuttiv1.SubmitBatchResponse_Result{}
			response.Results = append(response.Results, result)
			s.send(group, user, &tuttiv1.SubmitRequest{Spec: spec}, func(answer proto.Message, err error) {
				submitted, _ := answer.(*tuttiv1.SubmitResponse)
				result.Job, result.Error = submitted.GetJob(), fmt.Sprint(err)
				if left--; left == 0 {
					done(response, nil)
				}
			})
		}
	default:
		s.At(s.Sim.Now(), func() { s.Sim.Call(group, user, proto.CloneOf(request), done) })
	}
}

func TestNoCallTakesALongBatchOrCostsAnotherUserAStart(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("calls.toml", []byte(small.SiteFile()))
	if err != nil {
		t.Fatal(err)
	}
	for _, load := range Loads {
		t.Run(load.Name(), func(t *testing.T) {
			t.Parallel()
			site, err := sim.New(config, &trace.Trace{}, sim.Options{Full: true})
			if err != nil {
				t.Fatal(err)
			}
			defer site.Close()
			site.Start()
			playSimulated(t, simulated{site}, config, load)
		})
	}
}

func playSimulated(t *testing.T, s simulated, config *site.Site, load Load) {
	stage := &Stage{Size: small, Driver: s}
	if err := stage.Fill(); err != nil {
		t.Fatal(err)
	}
	next, err := stage.Prepare(load)
	if err != nil {
		t.Fatal(err)
	}
	var promised []*tuttiv1.Summary
	for i := range 8 {
		response, _ := stage.call(parent, Bystander, &tuttiv1.SubmitRequest{Spec: BystandersJob(s.Now() + 3 + float64(i)/2)}).(*tuttiv1.SubmitResponse)
		promised = append(promised, response.GetJob())
	}
	s.Sleep(2)
	s.LongestBatch()
	for agent := range min(load.DeadAgents, len(config.Group(basalt).Agents)/4) {
		s.Inject(&trace.Line{NodeDown: fmt.Sprintf("basalt-idle[%d-%d]", nodesPerAgent*agent+1, nodesPerAgent*(agent+1)), How: trace.Kill, For: 60})
	}
	for round := range 2 {
		for turn := range min(load.AtOnce, 2) {
			if request := next(round*min(load.AtOnce, 2) + turn); request != nil {
				if want := tuttiv1.File_tutti_v1_api_proto.Services().Get(0).Methods().ByName(protoreflect.Name(load.Call)).Input(); request.ProtoReflect().Descriptor() != want {
					t.Fatalf("it sends a %s", proto.MessageName(request))
				}
				s.send(load.Group, load.User, request, func(proto.Message, error) {})
			}
		}
		s.Sleep(2)
		if round == 0 {
			s.Inject(&trace.Line{Fault: trace.Kill, Target: config.GroupName(load.Group), Who: trace.Leader, For: 60})
		}
	}
	s.Sleep(core.StartWindow.Seconds())
	steps := s.LongestBatch()
	for _, promise := range promised {
		response, _ := stage.call(parent, Bystander, &tuttiv1.GetRequest{Id: promise.GetId()}).(*tuttiv1.GetResponse)
		if job := response.GetJob(); job.GetAttempt() != 1 || job.Summary.State != tuttiv1.State_STATE_COMPLETED || job.Summary.Start > promise.Start+1 {
			t.Errorf("%v has become %v: %v", promise, job, stage.err)
		}
	}
	if s.Err() != nil {
		t.Error(s.Err())
	}
	var tooLong error
	if steps > mostSteps {
		tooLong = fmt.Errorf("one batch took %d steps", steps)
	}
	if load.Call == "Drain" || load.Call == "Maintain" { // Each gives up all its promises at once.
		knownbug.Expect(t, "Q47", tooLong)
	} else if tooLong != nil {
		t.Error(tooLong)
	}
}
