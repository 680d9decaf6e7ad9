package relay

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const (
	// Blocks are visited only at multiples of tick, so that a leader wakes seldom.
	tick = 50 * time.Millisecond
	// Every homingEvery beats, agents that have gone to other relays are asked by their block's
	// usual one. Halfway between, those without a session are looked for by another.
	homingEvery = 8
	// keptBeats is how many of a block's beats can still be answered.
	keptBeats = 8
	// dropsPerBatch keeps the loss of a whole cluster from holding up the leader's loop.
	dropsPerBatch = 1024
)

// A block is the hub's view of one.
type block struct {
	site.Block
	// home is the relay that it usually goes through.
	home int
	// answered is the last relay that answered the latest beat, unless home did, or zero.
	answered int
	// heard is when anything last came from one of its relays, or else when the hub began.
	heard core.Time
	// beats holds the latest, at count modulo its length.
	beats  [keptBeats]beat
	count  int
	nextAt core.Time

	timer   timers.Timer
	onVisit func()
}

type beat struct {
	nonce uint64
	at    core.Time
	// timed is the relay whose first answer shows the lag, or zero after that.
	timed int
}

func (b *block) latest() *beat { return &b.beats[b.count%keptBeats] }

// stranded reports whether all of a block's relays are silent, so that only the direct way is left.
// Behind a link that is merely too slow they are still heard, however late.
func (b *block) stranded(now core.Time) bool { return now.Sub(b.heard) >= Timeout }

// wake gives a block beats from now on.
func (h *Hub) wake(b *block) {
	if !b.timer.Pending() {
		h.visits.Set(&b.timer, h.Network.Mono(), b.onVisit)
	}
}

// visit sends a block its next beat, or repeats the last to those who have not answered.
func (h *Hub) visit(b *block) {
	now := h.Network.Mono()
	if h.Behind() {
		h.visits.Set(&b.timer, now.Add(time.Millisecond), b.onVisit)
		return
	}
	h.dropSilent(b, now)
	unanswered := true
	if now >= b.nextAt {
		h.beat(b, now)
	} else {
		unanswered = h.repeat(b, now)
	}
	next := b.nextAt
	if unanswered {
		next = min(next, h.onTick(now.Add(h.Patience())))
	}
	h.visits.Set(&b.timer, next, b.onVisit)
}

// onTick rounds a time up.
func (h *Hub) onTick(t core.Time) core.Time {
	return h.begun.Add((t.Sub(h.begun) + tick - 1).Truncate(tick))
}

func (h *Hub) dropSilent(b *block, now core.Time) {
	for number := b.First; number <= b.Last; number++ {
		if a := &h.agents[number]; a.standing == present && now.Sub(a.proof) >= Timeout {
			h.dropped++
			h.Sessions.Drop(h.addr(number).Peer)
		}
	}
}

func (h *Hub) beat(b *block, now core.Time) {
	moved := b.count > 0 && b.answered != b.home
	if moved && b.IsRelay(b.answered) {
		b.home = b.answered
	} else if moved {
		b.home = after(b.Relays, b.home, 1)
	}
	b.count, b.answered = b.count+1, 0
	*b.latest() = beat{nonce: h.Network.Random(), at: now, timed: b.home}
	h.load.sentBeat(now)
	b.nextAt = h.onTick(now.Add(beatPeriod - tick + 1))
	if b.count == 1 {
		// All blocks have their first at once, and the later ones in turn.
		b.nextAt = h.onTick(now.Add(beatPeriod/4 + time.Duration(b.Index)*tick%beatPeriod))
	}

	homing, seeker := moved || b.count%homingEvery == 0, b.home
	if b.count%homingEvery == homingEvery/2 {
		seeker = after(b.Relays, b.home, 1+b.count/homingEvery%2)
	}
	asked := make([][]uint32, len(b.Relays))
	asked[slices.Index(b.Relays, b.home)] = make([]uint32, 0, b.Last-b.First+1)
	for number := b.First; number <= b.Last; number++ {
		via := int(h.agents[number].via)
		if h.agents[number].standing != present {
			via = seeker
		} else if homing && !b.stranded(now) {
			via = b.home
		}
		if i := slices.Index(b.Relays, via); i >= 0 {
			asked[i] = append(asked[i], uint32(number))
		} else {
			h.ask(b, number, nil)
		}
	}
	for i, relay := range b.Relays {
		if len(asked[i]) > 0 || relay == b.home {
			h.ask(b, relay, asked[i])
		}
	}
}

// repeat asks, by every way, those who should have answered. It reports whether there were any.
func (h *Hub) repeat(b *block, now core.Time) bool {
	var missing []uint32
	for number := b.First; number <= b.Last; number++ {
		switch a := &h.agents[number]; {
		case a.standing == awaited && now.Sub(max(a.since, h.begun)) >= Timeout:
			h.stand(a, absent)
		case a.standing == awaited, a.standing == present && max(a.answered, a.since) < b.latest().at:
			missing = append(missing, uint32(number))
		}
	}
	if len(missing) == 0 {
		return false
	}
	for _, relay := range b.Relays {
		if b.answered == 0 {
			h.Suspect(h.addr(relay))
		}
		h.ask(b, relay, missing)
	}
	direct := wrap(&wire.Relayed{Beat: &wire.Beat{Term: h.Term, Nonce: b.latest().nonce, Number: uint64(b.count)}})
	for _, number := range missing {
		if int(number) == int(h.agents[number].via) {
			h.Suspect(h.addr(int(number)))
		}
		if !b.IsRelay(int(number)) {
			h.Network.Send(h.addr(int(number)), direct)
		}
	}
	return true
}

func (h *Hub) ask(b *block, relay int, agents []uint32) {
	ask := &wire.Beat{Term: h.Term, Nonce: b.latest().nonce, Agents: agents, Number: uint64(b.count), Renews: b.count > 1 && h.Confirmed()}
	if ask.Renews {
		if len(agents) == 0 {
			agents = []uint32{uint32(relay)}
		}
		before := b.beats[(b.count-1)%keptBeats].at
		for _, number := range agents {
			if a := &h.agents[number]; a.standing != present || a.answered != before {
				ask.Lagging = append(ask.Lagging, number)
			}
		}
	}
	h.Network.Send(h.addr(relay), wrap(&wire.Relayed{Beat: ask}))
}

// answerCalls lets agents that have just started, or lost their way, answer at once. Under load
// they wait for their block's next beat, unless no relay would bring it.
func (h *Hub) answerCalls(b *block, via int, callers []uint32) {
	switch {
	case len(callers) == 0:
	case b.count == 0:
		h.wake(b)
	case h.Patience() < promptGreeting, b.stranded(h.Network.Mono()):
		h.ask(b, via, callers)
	}
}

func (h *Hub) hearAnswers(b *block, via int, answers *wire.Answers, carries func(uint32) bool) {
	i := slices.IndexFunc(b.beats[:], func(sent beat) bool { return sent.at != 0 && sent.nonce == answers.Nonce })
	if i < 0 || answers.Term != h.Term || len(answers.Owed) != len(answers.Agents) {
		return
	}
	sent := &b.beats[i]
	if sent.timed == via {
		sent.timed = 0
		h.load.timeBeat(h.Network.Mono().Sub(sent.at))
	}
	h.load.answeredBeat(sent.at)
	if sent == b.latest() && b.answered != b.home {
		b.answered = via
	}
	for i, number := range answers.Agents {
		if carries(number) {
			h.hearAnswer(int(number), via, sent.at, answers.InSession, answers.Owed[i])
		}
	}
}

func (h *Hub) hearAnswer(number, via int, asked core.Time, inSession bool, owed uint64) {
	switch a := &h.agents[number]; {
	case a.standing != present:
		h.enqueue(number, via)
	case asked <= a.since:
		// It may have answered before this session was open.
	case !inSession:
		h.enqueue(number, via)
	default:
		if owed <= a.received {
			a.proof = max(a.proof, asked)
		}
		if asked > a.answered && int(a.via) != via {
			a.via = int32(via)
			h.Sessions.Resend(h.addr(number).Peer)
		}
		a.answered = max(a.answered, asked)
	}
}
