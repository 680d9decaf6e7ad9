package transport

import (
	"testing"

	"tutti/internal/contract/core"
)

func TestOnlyAReplicaWhoseProcessHasEndedIsGone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, twoClusters)
	a, _ := n.start(replica(1, 1))
	n.running[replica(1, 2)].Store(a) // Something listens there, and waits for a handshake.
	var gone []core.Addr
	a.Gone = func(peer core.Addr) { gone = append(gone, peer) }
	a.knock(&link{peer: replica(1, 2)})
	// A busy machine may not drop the call in time.
	for tries := 0; len(gone) == 0 && tries < 200; tries++ {
		a.knock(&link{peer: replica(1, 3)})
	}
	if len(gone) != 1 || gone[0] != replica(1, 3) {
		t.Errorf("%v are gone", gone)
	}
}
