package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-yamux/v5"
	"golang.org/x/sys/unix"
)

const (
	// mostDropped is how much a script that is no service may write to a reader that has gone, and read nothing. Kernels would take as much.
	mostDropped = 8 << 20
	// stopTakes is how long after its SIGTERM a script's record may take to show that.
	stopTakes = time.Second
)

// A connection is one of a session's, between two scripts.
type connection struct {
	session *session
	stream  *yamux.Stream
	// These are the far end's notes.
	lastByte, receipt noted

	confirming sync.Once
	confirmed  atomic.Bool
	// progress counts the times that the script has taken some of it.
	progress atomic.Int64
}

func (c *connection) say(kind noteKind, good bool) {
	c.session.notes.say(note{kind, c.stream.StreamID(), good})
}

// confirm gives the far end its receipt, unless it has one.
func (c *connection) confirm(good bool) {
	c.confirming.Do(func() {
		c.confirmed.Store(true)
		c.say(receipt, good)
	})
}

// refuse ends one that has not reached the script.
func (c *connection) refuse() {
	c.confirm(false)
	_ = c.stream.Reset() // It fails only if the session has.
	c.session.remove(c)
}

func (c *connection) advance() {
	c.progress.Add(1)
	c.session.progress.Add(1)
}

// join copies both ways, and settles the script's debt. An end of one way is passed on as that,
// and a failure as a reset, so that no reader takes a part for the whole.
func (e *End) join(c *connection, d *debt, arrived io.Reader) {
	defer c.session.remove(c)
	_ = d.conn.SetLinger(0) // If this process dies, that too is a reset.
	script := &socket{conn: d.conn}
	received, done := context.WithCancel(e.running)
	defer done()
	go func() {
		defer done()
		c.handOver(received, script, d, arrived)
	}()
	var confirmation sync.WaitGroup
	defer confirmation.Wait()
	confirmation.Go(func() {
		<-received.Done()
		// A write to a script that has closed its socket would have the kernel drop what that has yet to send.
		_ = d.conn.SetWriteDeadline(time.Now()) // It fails only if it is closed.
		if !c.confirmed.Load() {                // To close too soon is the script's own affair, unless it was made to.
			sleep(e.running, stopTakes)
			c.confirm(!e.debts.record.Stopped())
		}
	})
	context.AfterFunc(c.receipt, func() {
		if c.receipt.isGood() {
			d.settle(true)
			_ = c.stream.SetWriteDeadline(time.Now()) // Nobody reads any more. It cannot fail.
		} else if e.running.Err() != nil && script.spoke.Load() {
			d.settle(false)
		}
	})
	err := pump(c.stream, script)
	if _, own := errors.AsType[*net.OpError](err); own || err == nil || errors.Is(err, syscall.ECONNRESET) {
		d.letGo()
		c.say(lastByte, err == nil)
		_ = c.stream.CloseWrite() // It fails only if the session has.
		if err != nil {
			done()
		}
	} else {
		go e.dropAnswers(c, d)
	}
	if !script.spoke.Load() {
		d.settle(true)
	}
	<-received.Done()
	_ = c.stream.Reset()     // The far end keeps what came before the stream's end.
	_ = d.conn.SetLinger(-1) // It fails if it has been reset.
	d.conn.Close()
	d.settle(!script.spoke.Load() || c.receipt.isGood())
}

// handOver gives the script what the stream brings. A reset by the far script comes after its bytes, as a close does.
func (c *connection) handOver(ctx context.Context, script *socket, d *debt, arrived io.Reader) {
	err := pump(taker{script, c}, arrived)
	if _, deaf := errors.AsType[*net.OpError](err); deaf || ctx.Err() != nil {
		return // What the script wrote before it left is still to be read.
	} else if err != nil {
		d.reset()
		c.confirm(false)
		return
	}
	var fin uint32
	clean := c.lastByte.isGood()
	if clean {
		fin, _ = 1, d.conn.CloseWrite() // Reading fails too.
	}
	// Until the kernel has passed them on, a reset would drop the bytes.
	for since, last := time.Now(), infoOf(d.conn); last.Notsent_bytes > fin; {
		if last.State == unix.BPF_TCP_CLOSE || !rest(ctx, since) {
			return
		}
		info := infoOf(d.conn)
		if info.Notsent_bytes < last.Notsent_bytes {
			since = time.Now()
			c.advance()
		}
		last = info
	}
	if ctx.Err() != nil {
		return // The socket may be closed, and then shows nothing.
	}
	if c.confirm(true); !clean {
		d.reset()
	}
}

// A taker shows a script's progress.
type taker struct {
	script     *socket
	connection *connection
}

func (t taker) Write(data []byte) (int, error) {
	defer t.connection.advance()
	return t.script.Write(data)
}

// dropAnswers takes what a script writes once nobody is left to read that. Stuck in a write, it would never read the rest of the
// stream. If it goes on writing and reads nothing, only a reset can tell it, and the rest is lost. A service is given longer.
func (e *End) dropAnswers(c *connection, d *debt) {
	var since time.Time
	for buffer, seen, dropped := make([]byte, 64<<10), int64(-1), 0; ; {
		n, err := d.conn.Read(buffer)
		if err != nil {
			return
		}
		if progress := c.progress.Load(); progress != seen {
			since, seen, dropped = time.Now(), progress, 0
		}
		if dropped += n; dropped > mostDropped && !e.service || time.Since(since) > e.patience {
			c.confirm(false)
			d.reset()
			return
		}
	}
}
