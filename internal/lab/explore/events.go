package explore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/scheduling/jobspec"
)

// eventSeeds is a bit of the seed. With it, each scheduler's events are read as they happen.
const eventSeeds = 1 << 59

// untrimmed is how many entries a history can have, and surely have lost none.
const untrimmed = 30

// An eventReader resumes from its last position, whichever replica leads.
type eventReader struct {
	position string
	events   []*tuttiv1.JobEvent
	refusal  error
	stopped  bool
}

func (e *eventReader) take(page *tuttiv1.EventsResponse) {
	e.position, e.events = page.Position, append(e.events, page.Events...)
}

// followEvents returns a reader for each group.
func (r *run) followEvents() (readers []*eventReader) {
	d := dice{rand.New(rand.NewPCG(r.seed, 59))}
	for group := range r.site.Groups() {
		e := &eventReader{}
		var read func()
		read = func() {
			r.sim.Call(group, "reader", &tuttiv1.EventsRequest{After: e.position}, func(page proto.Message, err error) {
				switch {
				case e.stopped:
					return
				case connect.CodeOf(err) == connect.CodeOutOfRange:
					e.refusal = err
					return
				case err == nil:
					e.take(page.(*tuttiv1.EventsResponse))
				}
				r.sim.At(r.sim.Now()+pick(d, 0.02, 0.3, 0.3, 2), read)
			})
		}
		if readers = append(readers, e); r.seed&eventSeeds != 0 {
			r.sim.At(r.sim.Now(), read)
		}
	}
	return readers
}

func (r *run) readRest(group int, e *eventReader) error {
	for e.stopped = true; e.refusal == nil; {
		page, err := sim.Ask[*tuttiv1.EventsResponse](r.sim, group, &tuttiv1.EventsRequest{After: e.position})
		if e.refusal = err; err == nil {
			if e.take(page); !page.More {
				break
			}
		}
	}
	return e.refusal
}

// checkEvents holds what was read through the faults against what an idle site has kept, and that against its finished jobs' histories.
func (r *run) checkEvents(readers []*eventReader, finished map[uint64]*tuttiv1.Summary) error {
	byJob := map[uint64][]string{}
	for group, e := range readers {
		err := r.readRest(group, e)
		for i := 1; i < len(e.events); i++ {
			if e.events[i].Number != e.events[i-1].Number+1 {
				return fmt.Errorf("the event %v follows %v", e.events[i], e.events[i-1])
			}
		}
		if r.site.Policy.Keep != 0 && (err == nil || strings.Contains(err.Error(), "too old")) {
			continue
		} else if err != nil {
			return fmt.Errorf("reading events: %w", err)
		}
		if whole := (&eventReader{}); r.seed&eventSeeds != 0 &&
			(r.readRest(group, whole) != nil || !slices.EqualFunc(e.events, whole.events, func(a, b *tuttiv1.JobEvent) bool { return proto.Equal(a, b) })) {
			return fmt.Errorf("a reader of %s got the events %v, but it has kept %v", r.site.GroupName(group), e.events, whole.events)
		}
		for _, event := range e.events {
			byJob[event.Id] = append(byJob[event.Id], event.Event)
		}
	}
	if r.site.Policy.Keep != 0 {
		return nil
	}
	for id := range finished { // Their order is set below.
		byJob[id] = slices.Clip(byJob[id])
	}
	for _, id := range slices.Sorted(maps.Keys(byJob)) {
		got, err := sim.Ask[*tuttiv1.GetResponse](r.sim, core.GroupOf(id), &tuttiv1.GetRequest{Id: id, SkipEstimates: true})
		if err != nil {
			return fmt.Errorf("job %d has the events %v: %w", id, byJob[id], err)
		} else if !agrees(byJob[id], got.Job) {
			return fmt.Errorf("job %d has the events %v, but the history %v", id, byJob[id], got.Job.History)
		}
	}
	return nil
}

// agrees reports whether a finished job's events are those of its history.
func agrees(events []string, job *tuttiv1.Job) bool {
	if len(job.History) == 0 {
		return len(events) == 0 // It is a partner's guest.
	}
	var want []string
	for _, entry := range job.History[:len(job.History)-1] {
		switch word, _, _ := strings.Cut(strings.NewReplacer(":", " ", ",", " ").Replace(entry.Text), " "); word {
		case "submitted", "promised", "moved", "requeued", "held":
			want = append(want, word)
		case "started":
			if !strings.HasPrefix(entry.Text, "started its script again") { // That is within one attempt.
				want = append(want, word)
			}
		}
	}
	last := len(events) - 1
	if last < 1 || events[last] != jobspec.Word(job.Summary.State) {
		return false
	}
	events = events[:last]
	switch n := len(want) - 1; {
	case slices.Equal(events, want):
		return true
	case job.Summary.State != tuttiv1.State_STATE_COMPLETED && want[n] == "started" && slices.Equal(events, want[:n]):
		return true // It was ended before its start was heard of.
	case len(job.History) > untrimmed || slices.Contains(events, "requeued") && rewritten(job):
		for _, event := range events {
			if len(want) > 0 && want[0] == event {
				want = want[1:]
			}
		}
		return len(want) == 0
	}
	return false
}

// rewritten reports whether a cluster may have ended a job as if its last attempt had never been requeued.
func rewritten(job *tuttiv1.Job) bool {
	return strings.Contains(job.Summary.Reason, jobspec.HeardLate) || strings.HasPrefix(job.Summary.Reason, "settled by ") || job.Spec.NoRequeue
}
