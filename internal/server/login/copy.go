package login

import (
	"crypto/subtle"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/staging"
	"tutti/internal/scripts/watchdog"
)

// copies has the latest order of each transfer, by its token. The login node has no credential, so its calls show that token instead.
type copies struct {
	mu     sync.Mutex
	orders map[string]ordered
}

type ordered struct {
	order *wire.CopyOrder
	at    time.Time
}

// Copy implements bridge.Machine. The folder of submission is on the bridge's side of the login.
// It returns nil while the login node is out of reach.
func (m *Machine) Copy(order *wire.CopyOrder) *wire.CopyReport {
	if order.Home {
		return m.Local.Copy(order)
	} else if order.Owner != m.Owner {
		return &wire.CopyReport{Token: order.Token, Far: true, Finished: true, Trouble: "the account on that cluster's login node is another user's"}
	}
	m.copies.mu.Lock()
	if m.copies.orders == nil {
		m.copies.orders = map[string]ordered{}
	}
	maps.DeleteFunc(m.copies.orders, func(_ string, o ordered) bool { return time.Since(o.at) > core.CopyLease })
	m.copies.orders[order.Token] = ordered{order, time.Now()}
	m.copies.mu.Unlock()
	said, err := m.call(copyMethod, order.Owner, order)
	report := &wire.CopyReport{}
	if err != nil || proto.Unmarshal(said.Message, report) != nil {
		return nil // The order is repeated.
	}
	report.Token, report.Far = order.Token, true
	return report
}

// Expects reports whether a call is one that the login node has lately been told to make.
func (m *Machine) Expects(passage *wire.Passage) bool {
	m.copies.mu.Lock()
	defer m.copies.mu.Unlock()
	for _, o := range m.copies.orders {
		for i := 0; i < staging.Connections && time.Since(o.at) <= core.CopyLease; i++ {
			if want := watchdog.CopyPassage(o.order, i); subtle.ConstantTimeCompare([]byte(want.Token), []byte(passage.Token)) == 1 {
				return proto.Equal(want, passage)
			}
		}
	}
	return false
}

// copy is the login node's side.
func (s *server) copy(message []byte) answer {
	order := &wire.CopyOrder{}
	if err := proto.Unmarshal(message, order); err != nil {
		return answer{Trouble: err.Error()}
	}
	order.Owner = s.account.Name
	report, _ := proto.Marshal(s.host.Copy(order)) // Its text is valid.
	return answer{Message: report}
}
