package step

import (
	"testing"

	"tutti/internal/contract/wire"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestAPiecesHubCountsItsOwnArrivalBeforeItsPartnersHearOfIt(t *testing.T) {
	d := &driver{Job: &Job{}, codes: make([]int, 2), hub: &hub{ranks: make([]member, 2), barriers: map[string]*barrier{}}}
	told, counted := 0, 0
	partner := writerFunc(func(data []byte) (int, error) {
		told, counted = told+1, len(d.hub.barriers)
		return len(data), nil
	})
	d.partners = &partners{ranks: &taskSet{}, links: []*Link{NewLink(nil, partner)}}
	arrival := &wire.WireUp{Body: &wire.WireUp_Barrier_{Barrier: &wire.WireUp_Barrier{Arrived: 1}}}
	d.hear(&taskSet{}, &wire.FromTasks{Body: &wire.FromTasks_WireUp{WireUp: arrival}})
	if told != 1 || counted != 1 {
		t.Errorf("the partner was told %d times, when the hub had counted %d arrivals", told, counted)
	}
}
