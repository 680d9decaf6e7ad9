package watchdog

import (
	"io"
	"net"
	"slices"
	"sync"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// Devices keeps a share's supervisors from having one GPU at once. The allocator gives a step's
// GPUs to the next as soon as its caller is gone, and the tasks of a killed caller live on for a while.
type devices struct {
	mu    sync.Mutex
	freed *sync.Cond
	taken map[gpu]bool
}

func openDevices(mark string) error {
	d := &devices{taken: map[gpu]bool{}}
	d.freed = sync.NewCond(&d.mu)
	_, err := openSocket(step.DevicesOf(mark), d.serve)
	return err
}

func (d *devices) serve(conn *net.UnixConn) {
	link, wanted := step.NewLink(conn, conn), &wire.Devices{}
	if caller, err := step.PeerOf(conn); err != nil || !isOurs(caller) || link.Receive(wanted) != nil {
		return
	}
	var gpus []gpu
	for _, g := range wanted.Gpus {
		gpus = append(gpus, gpu{g.Node, g.Number})
	}
	d.set(gpus, true)
	defer d.set(gpus, false)
	link.Send(&wire.Devices{})
	_, _ = io.Copy(io.Discard, conn) // However it ends, the supervisor has no task left.
}

// set frees some GPUs, or takes them once all are free.
func (d *devices) set(gpus []gpu, taken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for taken && slices.ContainsFunc(gpus, func(g gpu) bool { return d.taken[g] }) {
		d.freed.Wait()
	}
	for _, g := range gpus {
		d.taken[g] = taken
	}
	d.freed.Broadcast()
}
