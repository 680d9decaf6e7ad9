package parent

import "tutti/internal/contract/wire"

// A deep survey has every waiting part of a cluster, and all clusters may send one at once. A batch
// takes surveySlice of their parts, and more only to keep under mostInbound.
const (
	surveySlice = 128
	mostInbound = 1 << 17
)

// inbound has the surveys that have come and have not been read, oldest first. They are of
// snapshots, and so were never in order with a child's other messages.
type inbound struct {
	line  []unread
	count int
}

type unread struct {
	link  *link
	parts []*wire.Openings
}

func (in *inbound) add(l *link, parts []*wire.Openings) {
	if len(parts) > 0 {
		in.line, in.count = append(in.line, unread{l, parts}), in.count+len(parts)
	}
}

// take gives read one batch's parts.
func (in *inbound) take(read func(*link, []*wire.Openings)) {
	for left := max(surveySlice, in.count-mostInbound); left > 0 && in.count > 0; {
		first := &in.line[0]
		n := min(left, len(first.parts))
		read(first.link, first.parts[:n])
		first.parts, in.count, left = first.parts[n:], in.count-n, left-n
		if len(first.parts) == 0 {
			in.line[0], in.line = unread{}, in.line[1:]
		}
	}
}
