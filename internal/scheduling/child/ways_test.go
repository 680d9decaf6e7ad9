package child

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// The parent asks about a job's ways in order of preference, and takes one that is put off to have no room.
func TestAPassThatCannotAnswerEveryDryAskAnswersTheFirst(t *testing.T) {
	const asks = 12_000
	r := newRig(t)
	r.until(1)
	r.heard = nil
	for id := range uint64(asks) {
		ask := &wire.Ask{Id: 1 + id, Part: r.partOf(0, "ann", 1, time.Minute), Dry: true}
		r.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: &wire.ToChild{Body: &wire.ToChild_Ask{Ask: ask}}}})
	}
	r.settle()
	var turns, last uint64
	for _, m := range r.heard {
		if q := m.GetQuote(); q.GetTurn() {
			turns, last = turns+1, max(last, q.Id)
		}
	}
	if turns == 0 || turns == asks || last != turns {
		t.Errorf("%d asks had their turn, and the last of those was number %d", turns, last)
	}
}

func TestAnAlternativeLeavesTheNudgeToAPreferredWayThatWasJustPutOff(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 3000, 1.5))
	r.submit(spec("u", 8, 3000, 3000))
	r.until(1)
	own := r.partOf(1000, "u", 1, time.Minute)
	if q := r.quote(own); q.Turn {
		t.Fatalf("quote = %v", q)
	}
	other := proto.CloneOf(own)
	other.Job, other.CandidateOf, other.Way, other.Pieces[0].Nodes = 5, own.Job, 1, 2
	r.tell(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: other}}})
	r.until(2.5)
	var nudges []uint64
	for _, m := range r.heard {
		if nudge := m.GetNudge(); nudge != nil {
			nudges = append(nudges, nudge.Job)
		}
	}
	if len(nudges) == 0 || nudges[0] != own.Job {
		t.Errorf("the nudges were for %v", nudges)
	}
}
