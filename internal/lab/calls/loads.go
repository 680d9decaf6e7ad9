package calls

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
)

// A Load is one call, made again and again by one user.
type Load struct {
	// Call is the API's name for it. Input tells apart the loads of one call.
	Call, Input string
	Group       int
	User        string
	// AtOnce is how many are in progress.
	AtOnce int
	// DeadAgents is how many of basalt's first agents die as it begins.
	DeadAgents int

	prepare func(*Stage) requests
}

type requests = func(turn int) proto.Message

// Name has no spaces.
func (l Load) Name() string {
	if l.Input == "" {
		return l.Call
	}
	return l.Call + "/" + l.Input
}

// The most calls of each kind that are served for one user at once.
const (
	changesAtOnce  = 1024
	eventsAtOnce   = 128
	plansAtOnce    = 16
	listingsAtOnce = 32
)

// Loads has at least one for each call.
var Loads = []Load{
	{"Status", "", basalt, Heavy, changesAtOnce, 0, always(&tuttiv1.StatusRequest{})},
	{"Status", "dead-rack", basalt, Heavy, 1, 40, func(s *Stage) requests { s.running(); return always(&tuttiv1.StatusRequest{})(s) }},
	{"Get", "", basalt, Heavy, changesAtOnce, 0, getQueued},
	{"Get", "array", basalt, Heavy, changesAtOnce, 0, func(s *Stage) requests { return always(&tuttiv1.GetRequest{Id: s.running()})(s) }},
	{"List", "", basalt, Heavy, listingsAtOnce, 0, always(&tuttiv1.ListRequest{})},
	{"List", "workflows", parent, Heavy, listingsAtOnce, 0, func(s *Stage) requests { s.waitingWorkflows(false); return always(&tuttiv1.ListRequest{})(s) }},
	{"Details", "", basalt, Heavy, plansAtOnce, 0, details},
	{"Share", "", basalt, Heavy, plansAtOnce, 0, always(&tuttiv1.ShareRequest{})},
	{"Nodes", "", basalt, Heavy, changesAtOnce, 0, always(&tuttiv1.NodesRequest{})},
	{"Partners", "", parent, Heavy, changesAtOnce, 0, always(&tuttiv1.PartnersRequest{})},
	{"Plan", "", parent, Heavy, plansAtOnce, 0, planAlternatives},
	{"Route", "", basalt, Heavy, plansAtOnce, 0, func(s *Stage) requests {
		return always(&tuttiv1.RouteRequest{Spec: withScript(s.waiting("basalt"))})(s)
	}},
	{"Visit", "", basalt, Heavy, changesAtOnce, 0, func(s *Stage) requests { return always(&tuttiv1.VisitRequest{Id: s.running() + core.MaxGroups})(s) }},
	{"History", "", basalt, Heavy, plansAtOnce, 0, afterMany(&tuttiv1.HistoryRequest{})},
	{"Usage", "", basalt, Heavy, plansAtOnce, 0, afterMany(&tuttiv1.UsageRequest{})},
	{"Events", "", basalt, Heavy, eventsAtOnce, 0, always(&tuttiv1.EventsRequest{})},
	{"Follow", "", basalt, Heavy, changesAtOnce, 0, always(&tuttiv1.EventsRequest{})},
	{"Submit", "", basalt, Heavy, changesAtOnce, 0, submitting(func(s *Stage) *tuttiv1.JobSpec { return s.waiting("basalt") })},
	{"Submit", "workflows", parent, Heavy, changesAtOnce, 0, submitting(func(s *Stage) *tuttiv1.JobSpec { return s.waiting("basalt", "corvid") })},
	{"Submit", "scripts", basalt, Heavy, plansAtOnce, 0, submitting(func(s *Stage) *tuttiv1.JobSpec { return withScript(s.waiting("basalt")) })},
	{"Submit", "arrays", basalt, Heavy, plansAtOnce, 0, submitting(func(s *Stage) *tuttiv1.JobSpec { return arrayOf(s.Tasks, s.waiting("basalt")) })},
	{"Submit", "ensemble", parent, Heavy, 1, 0, ensemble},
	{"Submit", "urgent", parent, Heavy, 1, 0, urgent},
	{"SubmitBatch", "", basalt, Heavy, 4, 0, batchesOfKeys},
	{"Retry", "", basalt, Heavy, 4, 0, retryArrays},
	{"Cancel", "", basalt, Heavy, plansAtOnce, 0, cancelArrays},
	{"Update", "", basalt, Heavy, plansAtOnce, 0, updateArrays},
	{"Update", "requeue", basalt, Heavy, 1, 0, func(s *Stage) requests {
		return once(&tuttiv1.UpdateRequest{Id: s.running(), Requeue: true, Key: newKey()})
	}},
	{"Change", "cancel", basalt, Heavy, 1, 0, changeArrays(&tuttiv1.ChangeRequest{Cancel: true})},
	{"Change", "hold", basalt, Heavy, 1, 0, changeArrays(&tuttiv1.ChangeRequest{Held: new(true)})},
	{"Change", "release", basalt, Heavy, 1, 0, changeArrays(&tuttiv1.ChangeRequest{Held: new(false)})},
	{"Change", "limit", basalt, Heavy, 1, 0, changeArrays(&tuttiv1.ChangeRequest{Limit: new(47.0 * hour)})},
	{"Change", "ids", basalt, Heavy, 1, 0, cancelByIDs},
	{"Change", "workflows", parent, Heavy, 1, 0, cancelWorkflows},
	{"Signal", "", basalt, Heavy, 4, 0, signalArray},
	{"Drain", "", basalt, Admin, 1, 0, drain},
	{"Maintain", "", corvid, Admin, 1, 0, window},
	{"Reserve", "", parent, Heavy, 1, 0, reserve},
}

func always(request proto.Message) func(*Stage) requests {
	return func(*Stage) requests { return func(int) proto.Message { return request } }
}

func once(request proto.Message) requests {
	return forEach([]proto.Message{request}, func(m proto.Message) proto.Message { return m })
}

func forEach[T any](list []T, request func(T) proto.Message) requests {
	return func(turn int) proto.Message {
		if turn >= len(list) {
			return nil
		}
		return request(list[turn])
	}
}

func getQueued(s *Stage) requests {
	return func(turn int) proto.Message { return &tuttiv1.GetRequest{Id: s.queued[turn*7919%len(s.queued)]} }
}

func details(s *Stage) requests {
	return always(&tuttiv1.DetailsRequest{Ids: s.queued[:min(len(s.queued), endpoint.MaxListedIDs)]})(s)
}

// afterMany gives the history some arrays first.
func afterMany(request proto.Message) func(*Stage) requests {
	return func(s *Stage) requests {
		s.cancelledArrays()
		return always(request)(s)
	}
}

func (s *Stage) cancelledArrays() []uint64 {
	ids := s.waitingArrays(max(1, s.Arrays/10), true)
	s.call(basalt, Heavy, &tuttiv1.ChangeRequest{Ids: ids, Cancel: true, Key: newKey()})
	return ids
}

// planAlternatives asks about a workflow with 64 combinations.
func planAlternatives(s *Stage) requests {
	spec := s.waiting(slices.Repeat([]string{"basalt"}, 6)...)
	for i, piece := range spec.Pieces {
		piece.Nodes = max(1, piece.Nodes>>(i+1))
		piece.Or = []*tuttiv1.Piece{{Cluster: "corvid", Nodes: piece.Nodes, Features: piece.Features}}
	}
	return always(&tuttiv1.PlanRequest{Spec: spec})(s)
}

func submitting(spec func(*Stage) *tuttiv1.JobSpec) func(*Stage) requests {
	return func(s *Stage) requests {
		like := spec(s)
		return func(int) proto.Message {
			request := &tuttiv1.SubmitRequest{Spec: proto.CloneOf(like), Sought: true}
			request.Spec.Key = newKey()
			return request
		}
	}
}

// ensemble has as many workflows start as there are nodes for, and as many again wait.
func ensemble(s *Stage) requests {
	return once(&tuttiv1.SubmitRequest{Spec: arrayOf(s.Tasks, job(Heavy, Heavy, 1, hour, "basalt", "corvid"))})
}

func urgent(s *Stage) requests {
	s.running()
	spec := arrayOf(s.Tasks/6, job(Heavy, Heavy, 1, hour, "basalt"))
	spec.Urgent = true
	return once(&tuttiv1.SubmitRequest{Spec: spec})
}

// batchesOfKeys leaves it to the scheduler to look for each key on the others.
func batchesOfKeys(s *Stage) requests {
	return func(int) proto.Message {
		request := &tuttiv1.SubmitBatchRequest{}
		for range min(s.Tasks/2, endpoint.MaxBatch) {
			spec := s.waiting("basalt")
			spec.FreshKey, request.Specs = false, append(request.Specs, spec)
		}
		return request
	}
}

func retryArrays(s *Stage) requests {
	return forEach(s.cancelledArrays(), func(id uint64) proto.Message { return &tuttiv1.RetryRequest{Id: id} })
}

func cancelArrays(s *Stage) requests {
	return forEach(s.waitingArrays(max(1, s.Arrays/3), false), func(id uint64) proto.Message { return &tuttiv1.CancelRequest{Id: id} })
}

func updateArrays(s *Stage) requests {
	ids := s.waitingArrays(max(1, s.Arrays/3), false)
	return func(turn int) proto.Message {
		return &tuttiv1.UpdateRequest{Id: ids[turn%len(ids)], Key: newKey(), Held: new(turn/len(ids)%2 == 0)}
	}
}

func changeArrays(like *tuttiv1.ChangeRequest) func(*Stage) requests {
	return func(s *Stage) requests {
		request := proto.CloneOf(like)
		request.Ids, request.Key = s.waitingArrays(s.Arrays, like.Held != nil && !*like.Held), newKey()
		return once(request)
	}
}

func cancelByIDs(s *Stage) requests {
	request := &tuttiv1.ChangeRequest{Cancel: true, Key: newKey()}
	for _, array := range s.waitingArrays(s.Arrays, false) {
		for task := range uint64(s.Tasks) {
			request.Ids = append(request.Ids, array+(task+1)*core.MaxGroups)
		}
	}
	return once(request)
}

func cancelWorkflows(s *Stage) requests {
	return once(&tuttiv1.ChangeRequest{Ids: s.waitingWorkflows(false), Cancel: true, Key: newKey()})
}

func signalArray(s *Stage) requests {
	id := s.running()
	return func(int) proto.Message {
		return &tuttiv1.SignalRequest{Id: id, Key: newKey(), Signal: &tuttiv1.Signal{Number: 10}}
	}
}

// drain takes running and promised jobs' nodes out of service, and puts them back.
func drain(s *Stage) requests {
	s.promised()
	nodes := s.clusters()[0].idleNodes()
	s.afterwards(basalt, &tuttiv1.DrainRequest{Nodes: nodes, Resume: true})
	return func(turn int) proto.Message {
		return &tuttiv1.DrainRequest{Nodes: nodes, Resume: turn%2 == 1, Reason: "load", Key: newKey()}
	}
}

// window books maintenance over thousands of promises, and takes it back.
func window(s *Stage) requests {
	s.promised()
	w := &tuttiv1.Window{Name: "load", Nodes: s.clusters()[1].idleNodes(), From: s.Now() + 10*60, Until: s.Now() + hour}
	s.afterwards(corvid, &tuttiv1.MaintainRequest{Window: w, Remove: true})
	return func(turn int) proto.Message {
		return &tuttiv1.MaintainRequest{Window: w, Remove: turn%2 == 1, Key: newKey()}
	}
}

// reserve makes many reservations without end and of mixed periods, and then adds and removes one more.
func reserve(s *Stage) requests {
	begin := s.Now() + hour
	add := func(n int) proto.Message {
		return &tuttiv1.ReserveRequest{Key: newKey(), Change: &tuttiv1.ReserveRequest_Add{Add: &tuttiv1.Reservation{
			Name: fmt.Sprint("r", n), Account: account(n), Pieces: job(Heavy, Heavy, 1, hour, "basalt").Pieces,
			Begin: begin + float64(61*n), Length: hour, Period: float64(hour * (5 + n%20)),
		}}}
	}
	remove := func(n int) proto.Message {
		return &tuttiv1.ReserveRequest{Key: newKey(), Change: &tuttiv1.ReserveRequest_Remove{Remove: fmt.Sprint("r", n)}}
	}
	for n := range s.Reservations {
		s.call(parent, Heavy, add(n))
	}
	for n := s.Reservations; n >= 0; n-- {
		s.afterwards(parent, remove(n))
	}
	return func(turn int) proto.Message {
		if turn%2 == 0 {
			return add(s.Reservations)
		}
		return remove(s.Reservations)
	}
}
