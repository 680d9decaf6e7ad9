package watchdog

import (
	"crypto/rand"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// startUnbound starts an ordinary job's script that has yet to bind its port, and returns that.
func startUnbound(t *testing.T) (*rig, int) {
	r := newRig(t, "echo $TUTTI_PORT >>pids; exec sleep 600")
	r.order.Setting.Host, r.order.Setting.Meeting = loopback, &wire.Meeting{Rendezvous: rand.Text()}
	r.scripts.Start(r.order)
	return r, r.pids(1)[0]
}

func TestTwoScriptsOnAMachineAreNeverToldOnePort(t *testing.T) {
	r, port := startUnbound(t)
	r.scripts.Close()
	r.open()
	// With the same word, its search begins at the same port.
	r.order = proto.CloneOf(r.order)
	r.order.Share++
	r.scripts.Start(r.order)
	if r.pids(2)[1] == port {
		t.Error("both were told port", port)
	}
}

func TestAHetjobsPieceListensAtTheHostThatItsPartnersWereTold(t *testing.T) {
	const renamed = "127.0.0.2"
	r := newRig(t, "true")
	r.armAs(1)
	r.order.Task.Script.Hetjob, r.order.Setting.Host, r.order.Setting.Meeting.Leads[1] = true, renamed, renamed
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	r.wantEndpointOpen()
}
