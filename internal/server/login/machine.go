package login

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
)

// The methods of a [Machine] that the login node carries out.
const lacksMethod, standInMethod, findReceiptMethod, copyMethod = "Lacks", "StandIn", "FindReceipt", "Copy"

// A Machine is a bridge.Machine that has the login node's files, and not those of the bridge's own machine.
type Machine struct {
	Link *Link
	// Owner is the one of Tutti's users whose account it is.
	Owner string
	// Local does what needs no files.
	Local *watchdog.Host

	// copies has the transfers that the login node has been told of.
	copies copies
}

// call does nothing for another user.
func (m *Machine) call(method, user string, message proto.Message) (answer, error) {
	if user != m.Owner {
		return answer{}, fmt.Errorf("the account on %s is not %s's", m.Link.name(), user)
	}
	data, _ := proto.Marshal(message) // It came in a message.
	return m.Link.ask(request{Method: method, Message: data}, 0)
}

// Lacks implements bridge.Machine.
func (m *Machine) Lacks(visit *wire.Visit) bool {
	said, _ := m.call(lacksMethod, visit.Owner, visit) // StandIn then says what is wrong.
	return said.Yes
}

// StandIn implements bridge.Machine.
func (m *Machine) StandIn(visit *wire.Visit) {
	if visit.Hail != nil {
		m.Local.StandIn(visit)
		return
	}
	go func() {
		if _, err := m.call(standInMethod, visit.Owner, visit); err != nil {
			m.Local.Refuse(visit, err)
		}
	}()
}

// FindReceipt implements bridge.Machine. It waits for the login node, since a look that fails holds the workflow.
// It leaves logging in to the leader's scans, since this replica may cease to lead meanwhile.
func (m *Machine) FindReceipt(blank *wire.Receipt) *wire.Receipt {
	said, err := m.call(findReceiptMethod, m.Owner, blank)
	for err != nil && m.Link.ctx.Err() == nil {
		if time.Sleep(firstPause); m.Link.connected() {
			said, err = m.call(findReceiptMethod, m.Owner, blank)
		}
	}
	if found := (&wire.Receipt{}); proto.Unmarshal(said.Message, found) == nil {
		return found
	}
	return &wire.Receipt{}
}

// newHost returns one that calls the bridge as a pilot does.
func (s *server) newHost(bridge *Bridge) (*watchdog.Host, error) {
	config, err := pki.PilotTLS(bridge.Authority, bridge.Group)
	return &watchdog.Host{Boards: func(passage *wire.Passage) (ways []tether.Dialer) {
		for replica := range bridge.Addresses {
			ways = append(ways, tether.Saying(&wire.PilotCall{Passage: passage}, func(ctx context.Context) (net.Conn, error) {
				stream, err := s.dial(ctx, replica)
				if err != nil {
					return nil, err
				}
				conn := tls.Client(stream, config)
				return conn, conn.HandshakeContext(ctx)
			}))
		}
		return ways
	}}, err
}

// actAsMachine is the login node's side.
func (s *server) actAsMachine(r request) (said answer) {
	if r.Method == copyMethod {
		return s.copy(r.Message)
	} else if blank := (&wire.Receipt{}); r.Method == findReceiptMethod && proto.Unmarshal(r.Message, blank) == nil && blank.Task != nil {
		blank.Task.User = s.account.Name
		said.Message, _ = proto.Marshal(s.host.FindReceipt(blank)) // It came in a message.
	} else if visit := (&wire.Visit{}); proto.Unmarshal(r.Message, visit) == nil {
		if visit.Owner = s.account.Name; r.Method == standInMethod {
			s.host.StandIn(visit)
		} else {
			said.Yes = s.host.Lacks(visit)
		}
	}
	return said
}
