package tunnel

import (
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A script that still holds a connection is reset if that breaks, as over any TCP. One that has let go can be told nothing.
// So from then on its bytes are owed, until the far end's receipt says that they are in the reader's socket.

// backlog is how many unread bytes may hide a script's close, which waits behind them.
const backlog = 64 << 10

// A Record is what is kept of a script outside the process that has its tunnels, which may die.
type Record interface {
	// Owe says whether a far piece has yet to confirm bytes that the script has let go of.
	Owe(far int32, owed bool)
	// Lose says that it never will confirm some.
	Lose(far int32)
	// Counted says that the script has ended, and that nothing more can come to be owed.
	Counted()
	// Stopped reports whether the script has been told to stop, as opposed to ending by itself.
	Stopped() bool
}

// debts keeps a Record up to date.
type debts struct {
	record Record

	mu   sync.Mutex
	open map[*debt]bool
	// owed counts those that are, for each far piece.
	owed map[int32]int
	// ended is set once the script has.
	ended bool
}

// A debt is what a script writes to one connection.
type debt struct {
	*debts
	far  int32
	conn *net.TCPConn
	// left is set once the script is known to have let go, and due while it may have.
	left, due bool
}

func (all *debts) add(far int32, conn *net.TCPConn) *debt {
	all.mu.Lock()
	defer all.mu.Unlock()
	d := &debt{debts: all, far: far, conn: conn}
	all.open[d] = true
	d.review()
	return d
}

// reviewAll finds the connections that the script has let go of while nothing was reading them.
func (all *debts) reviewAll() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for d := range all.open {
		d.review()
	}
}

// count follows the script's end, once all of its connections have been added.
func (all *debts) count() {
	all.mu.Lock()
	all.ended = true
	all.mu.Unlock()
	all.reviewAll()
	all.record.Counted()
}

func (d *debt) review() { d.setDue(d.open[d] && (d.left || d.ended || !isHeld(d.conn))) }

func (d *debt) setDue(due bool) {
	if due == d.due {
		return
	}
	before := d.owed[d.far]
	if d.due = due; due {
		d.owed[d.far]++
	} else {
		d.owed[d.far]--
	}
	if before == 0 || d.owed[d.far] == 0 {
		d.record.Owe(d.far, due)
	}
}

// letGo says that the script has written its last.
func (d *debt) letGo() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.left = true
	d.review()
}

// reset breaks the connection. If the script holds it, it now knows, and nothing is owed.
func (d *debt) reset() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.review(); !d.due {
		delete(d.open, d)
	}
	reset(d.conn)
}

// refuse is for a connection of which nothing has been read.
func (d *debt) refuse() {
	empty := unread(d.conn) == 0
	d.reset()
	d.settle(empty)
}

// settle counts only the first time.
func (d *debt) settle(delivered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.open[d] && !delivered {
		d.record.Lose(d.far)
	}
	delete(d.open, d)
	d.review()
}

// isHeld reports whether the script surely has not closed its end.
func isHeld(conn *net.TCPConn) bool {
	switch infoOf(conn).State {
	case unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_FIN_WAIT1, unix.BPF_TCP_FIN_WAIT2:
		return unread(conn) < backlog
	}
	return false
}

// unread counts the bytes that have come from the script, and wait in the kernel.
func unread(conn syscall.Conn) (n int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) }) // Either fails only if it is closed.
	}
	return n
}

func infoOf(conn syscall.Conn) (info unix.TCPInfo) {
	if raw, err := conn.SyscallConn(); err == nil {
		info = tcpInfo(raw)
	}
	return info
}
