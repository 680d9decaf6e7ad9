package bridge

import (
	"bytes"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Go must reach every pilot within the window, over any link. So no answer has more than briefSize of a task. A larger one
// goes ahead, a stretch at a time, and its pilot is not at its gate until it has all of that.

const (
	// briefSize takes a quarter of a second at 1 Mbit/s.
	briefSize = 32 << 10
	// briefPatience is how long a stretch may be on its way. Sending it again with each call would choke a slow link.
	briefPatience = 4 * time.Second
)

// A brief is a piece's task. Only one that goes ahead is encoded.
type brief struct {
	task            *wire.Task
	encoded, digest []byte
	// The stretch from the offset sent is not sent again until resend.
	sent   int64
	resend core.Time
}

// setTask names the task that the pilot is to have.
func (p *piece) setTask(task *wire.Task) {
	if p.brief.task == task {
		return
	}
	if p.brief = (brief{task: task}); proto.Size(task) > briefSize {
		p.brief.encoded, _ = proto.MarshalOptions{Deterministic: true}.Marshal(task) // It came in a message.
		sum := sha256.Sum256(p.brief.encoded)
		p.brief.digest = sum[:]
	}
}

// briefed returns how much of its task the pilot has, and whether it lacks any that must go ahead.
func (p *piece) briefed() (has int64, lacks bool) {
	if h := p.hold; p.index < len(h.row.Tasks) {
		p.setTask(p.task())
	}
	if got := p.latest.GetBriefed(); bytes.Equal(got.GetDigest(), p.brief.digest) {
		has = max(0, got.GetOffset())
	}
	return has, has < int64(len(p.brief.encoded))
}

func (p *piece) lacksTask() bool {
	_, lacks := p.briefed()
	return lacks
}

// passBrief answers a waiting call with the next stretch, if one is due.
func (p *piece) passBrief() {
	b, now := &p.brief, p.hold.env.Now()
	if has, lacks := p.briefed(); lacks && p.waiting != nil && (has != b.sent || now >= b.resend) {
		b.sent, b.resend = has, now.Add(briefPatience)
		p.answer(&wire.PilotOrders{Brief: &wire.Brief{Digest: b.digest, Offset: has, Data: b.encoded[has:min(has+briefSize, int64(len(b.encoded)))]}})
	}
}

// answerWithTask gives the share in some orders its task, or names the one that the pilot has.
func (p *piece) answerWithTask(orders *wire.PilotOrders, share *wire.StartShare) {
	if has, lacks := p.briefed(); has > 0 && !lacks {
		orders.Brief = &wire.Brief{Digest: p.brief.digest}
	} else {
		share.Task = p.task()
	}
	p.answer(orders)
}
