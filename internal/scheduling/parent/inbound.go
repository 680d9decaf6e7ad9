package parent

import "tutti/internal/contract/wire"

// All clusters may send a survey at once. A batch takes surveySlice of their parts for each message that waits, up to mostSlices.
// Each child waits to hear that its last has been read, which bounds the rest.
const (
	surveySlice = 128
	mostSlices  = 16
)

// inbound has the surveys that have come and have not been read, oldest first. They are of
// snapshots, and so were never in order with a child's other messages.
type inbound struct{ line []unread }

type unread struct {
	link            *link
	session, number uint64
	parts           []*wire.Openings
}

func (in *inbound) add(l *link, m *wire.Survey) {
	if len(m.Parts) > 0 || m.Number != 0 { // A host may have taken out every part, as its guests'.
		in.line = append(in.line, unread{l, l.session, m.Number, m.Parts})
	}
}

func (in *inbound) empty() bool { return len(in.line) == 0 }

// take gives read one batch's parts.
func (in *inbound) take(read func(*link, []*wire.Openings)) {
	for left := surveySlice * min(len(in.line), mostSlices); left > 0 && !in.empty(); {
		first := &in.line[0]
		n := min(left, len(first.parts))
		read(first.link, first.parts[:n])
		if first.parts, left = first.parts[n:], left-n; len(first.parts) > 0 {
			return
		}
		if first.session == first.link.session {
			first.link.aims.read = first.number
		}
		in.line[0], in.line = unread{}, in.line[1:]
	}
}
