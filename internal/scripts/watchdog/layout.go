package watchdog

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

const (
	// rosterPoll is how often a step that is early looks for the roster.
	rosterPoll = 2 * time.Millisecond
	// watchPoll is how often a change is looked for, while some process of the script waits for one.
	watchPoll = 100 * time.Millisecond
)

// A layout is where a script's nodes and partners were at one time. It never changes.
type layout struct {
	*wire.Layout
	// slots has a number for each of the roster's nodes, which that node keeps in every later layout.
	slots []int32
	// stamp tells apart the agent's words that it was made from.
	stamp int
}

// layout returns the latest, once all of the script's nodes are ready.
func (a *allocator) layout() *layout {
	a.reading.Lock()
	defer a.reading.Unlock()
	if stamp := stampOf(a.memory); a.latest == nil || stamp != a.latest.stamp {
		a.latest = &layout{Layout: a.awaitLayout(), stamp: stamp}
		for _, name := range jobenv.NodeNames(a.latest.Roster.GetNodes()) {
			if _, known := a.slots[name]; !known {
				a.slots[name] = int32(len(a.slots))
			}
			a.latest.slots = append(a.latest.slots, a.slots[name])
		}
	}
	return a.latest
}

// stampOf changes with the roster and the places.
func stampOf(m *memory) int {
	m.orders()
	return int(m.rostersRead.Load())
}

func (a *allocator) awaitLayout() *wire.Layout {
	order := proto.CloneOf(a.order)
	order.Task.Script = &tuttiv1.Script{Hetjob: order.Task.Script.Hetjob}
	setting := order.Setting
	if setting.BatchEnv != nil {
		return &wire.Layout{Refusal: "on a Slurm cluster only Slurm starts tasks: use srun", Order: order, Places: a.places(setting.Nodes)}
	}
	roster := findRoster(a.folder, a.memory)
	for ; roster == nil && len(setting.Cpus) > len(order.Nodes); roster = findRoster(a.folder, a.memory) {
		time.Sleep(rosterPoll)
	}
	if roster == nil {
		roster = &wire.Roster{
			Nodes: setting.Nodes, Cpus: setting.Cpus, NodeGpus: setting.NodeGpus, Endpoint: make([]int32, len(order.Nodes)), Endpoints: []*wire.Endpoint{{}},
		}
	}
	return &wire.Layout{Order: order, Roster: roster, Version: step.Version, Places: a.places(roster.Nodes)}
}

// places returns all that the agent has told of the job's pieces. Until it has, the script's own has some nodes.
func (a *allocator) places(nodes string) []*wire.Place {
	piece := a.order.Task.Piece
	places := []*wire.Place{{Piece: piece, Nodes: nodes, Lead: a.order.Setting.Host}}
	for _, roster := range rostersIn(a.folder, placesFile, a.memory) {
		places = jobspec.MergePlaces(places, roster.Places...)
	}
	places[slices.IndexFunc(places, func(place *wire.Place) bool { return place.Piece == piece })].Port = int32(jobenv.Port(a.order, int(piece)))
	for _, place := range places {
		if meeting := a.order.Setting.Meeting; slices.Contains(farPieces(a.order), place.Piece) {
			place.Lead, place.Port = meeting.Leads[place.Piece], meeting.Ports[place.Piece]
		}
	}
	return places
}

// findRoster returns the latest, or nil until all of the script's nodes are ready. One from before a swap is of no use.
func findRoster(f folder, m *memory) (latest *wire.Roster) {
	swapped := &wire.Roster{}
	_ = f.read(swapFile, swapped) // There is seldom one.
	for _, roster := range rostersIn(f, rosterFile, m) {
		if len(roster.Endpoints) > 0 && roster.Version >= latest.GetVersion() && roster.Swaps >= swapped.Swaps {
			latest = roster
		}
	}
	return latest
}

// rostersIn returns the one in a file, and then all that the agent has handed in.
func rostersIn(f folder, name string, m *memory) (all []*wire.Roster) {
	if roster := (&wire.Roster{}); f.read(name, roster) == nil {
		all = append(all, roster)
	}
	return append(all, m.rosters()...)
}

// watch sends each layout after one, until the caller has gone.
func (a *allocator) watch(link *step.Link, sent *layout) {
	gone := make(chan struct{})
	go func() {
		_ = link.Receive(&wire.Claim{}) // It has no more to say, so this is the connection's end.
		close(gone)
	}()
	for {
		select {
		case <-gone:
			return
		case <-time.After(watchPoll):
		}
		if latest := a.layout(); latest != sent {
			sent = latest
			link.Send(sent.Layout)
		}
	}
}
