package batchjob

import (
	"encoding/base64"
	"os"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// Slurm takes srun's streams away from a node that it gives up, and from all of them if the pilot dies. So a guard that cannot
// hear its pilot calls the bridge itself, to learn whether the piece is over and to say that its node is empty.

// bridgeName is the variable that tells a guard how to call the bridge.
const bridgeName = "TUTTI_BRIDGE"

const (
	// The guards of one job call in turn, callSpacing apart, since a wide one has thousands.
	callSpacing = 2 * time.Millisecond
	// reportTime is how long a guard goes on saying that its node is empty, to a bridge that does not yet know of the job's end.
	reportTime = 8 * time.Second
)

// bridgeVariable is for the guards' step alone, whose variables only the owner and root can read.
func bridgeVariable(ticket *wire.PilotTicket) string {
	data, _ := proto.Marshal(&wire.PilotTicket{ // It came in a message.
		Token: ticket.Token, Addresses: ticket.Addresses, Authority: ticket.Authority, Group: ticket.Group,
		AddressFile: ticket.AddressFile, Name: ticket.Name, Keeper: ticket.Keeper,
	})
	return bridgeName + "=" + base64.StdEncoding.EncodeToString(data)
}

func guardsTicket() *wire.PilotTicket {
	ticket := &wire.PilotTicket{}
	data, _ := base64.StdEncoding.DecodeString(os.Getenv(bridgeName)) // Its pilot wrote it.
	_ = proto.Unmarshal(data, ticket)                                 // As above.
	return ticket
}

// callBridge puts one call to every replica, and returns the leader's answer, or nil.
func callBridge(call *wire.PilotCall) *wire.PilotOrders {
	ticket := guardsTicket()
	answers := make(chan *wire.PilotOrders, len(ticket.Addresses))
	for replica := range ticket.Addresses {
		go func() { answers <- callOnce(ticket, replica, proto.CloneOf(call)) }()
	}
	for range ticket.Addresses {
		if orders := <-answers; orders != nil {
			return orders
		}
	}
	return nil
}

// bridgeCalls makes a guard's calls, one at a time.
type bridgeCalls struct {
	node, token string
	// Each call waits for the guard's turn, and the next is due a round of turns after the answer.
	turn, round time.Duration
	due         core.Time
	// answers has nil for a call that had none.
	answers chan *wire.PilotOrders
}

func newBridgeCalls(node string) *bridgeCalls {
	place, _ := strconv.Atoi(os.Getenv("SLURM_NODEID")) // Slurm sets both.
	nodes, _ := strconv.Atoi(os.Getenv("SLURM_NNODES"))
	turn := time.Duration(place) * callSpacing
	return &bridgeCalls{
		node: node, token: guardsTicket().Token, answers: make(chan *wire.PilotOrders, 1),
		turn: turn, round: max(pilot.CallPeriod, time.Duration(nodes)*callSpacing) - turn,
	}
}

func (b *bridgeCalls) call(swept bool) *wire.PilotOrders {
	time.Sleep(b.turn)
	return callBridge(&wire.PilotCall{Token: b.token, Guard: b.node, Swept: swept})
}

// ask begins a call if one is due. Heard must follow its answer.
func (b *bridgeCalls) ask() {
	if watchdog.Now() >= b.due {
		b.due = core.Never
		go func() { b.answers <- b.call(false) }()
	}
}

func (b *bridgeCalls) heard() { b.due = watchdog.Now().Add(b.round) }

// reportEmpty gives up if the bridge is out of reach, which then has only Slurm's word and the fence.
// The word counts once the job can begin no more steps, so it looks again before each try.
func (b *bridgeCalls) reportEmpty(t *tasks) {
	for until := watchdog.Now().Add(reportTime); ; {
		if orders := b.call(true); orders == nil || orders.Dismissed || watchdog.Now() >= until {
			return
		}
		if time.Sleep(b.round); !t.isEmpty() {
			return
		}
	}
}
