package jobspec

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// MeetingAt returns a copy of a meeting, with the leads and ports of some places.
func MeetingAt(meeting *wire.Meeting, places []*wire.Place) *wire.Meeting {
	meeting = proto.CloneOf(meeting)
	for _, place := range places {
		if int(place.Piece) < len(meeting.Leads) {
			meeting.Leads[place.Piece] = place.Lead
		}
		if int(place.Piece) < len(meeting.Ports) {
			meeting.Ports[place.Piece] = place.Port
		}
	}
	return meeting
}
