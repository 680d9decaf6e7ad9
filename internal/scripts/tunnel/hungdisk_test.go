package tunnel

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

// A hungRecord is on a disk that answers only once the test is over.
type hungRecord struct {
	record
	over <-chan struct{}
}

func (r *hungRecord) Owe(far int32, owed bool) {
	r.record.Owe(far, owed)
	<-r.over
}

func TestKnownAHungDiskStallsATunnel(t *testing.T) {
	t.Parallel()
	reader := listen(t)
	p, disk := newPair(t, reader.Addr().String(), false, earliness), &hungRecord{over: t.Context().Done()}
	p.near.debts.mu.Lock()
	p.near.debts.record = disk
	p.near.debts.mu.Unlock()
	p.send(1).Close()
	p.await("the write that hangs", disk.owed.Load)
	p.send(2)
	wrong := errors.New("a later connection's bytes have not come")
	for _ = reader.SetDeadline(time.Now().Add(3 * time.Second)); wrong != nil; {
		conn, err := reader.Accept()
		if err != nil {
			break
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Second)) // It is open.
		if n, _ := conn.Read(make([]byte, 2)); n == 2 {
			wrong = nil
		}
	}
	knownbug.Expect(t, "T76-6: a hung disk stalls tunnels", wrong)
}
