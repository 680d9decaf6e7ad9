package login

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"tutti/internal/scripts/step"
	"tutti/internal/server/slurmcli"
)

const (
	// The pause before another try doubles from firstPause to longestPause. After a refusal it goes on to refusedPause,
	// since a centre may ban those who fail often.
	firstPause, longestPause, refusedPause = 4 * time.Second, time.Minute, 15 * time.Minute
	// After usualRefusals in a row, which take two hours, it doubles again. After mostRefusals only a shared connection ends it.
	usualRefusals, mostRefusals = 16, 24
	// requestPatience is how long an answer may take, beyond any time that the request itself allows.
	requestPatience = 30 * time.Second
	// largestAnswer bounds what a login node can make the bridge read.
	largestAnswer = 256 << 20
	dialPatience  = 5 * time.Second
)

// A Link is a bridge's connection to its login node, and its slurmcli.Login. It connects only when it is used, so of a
// bridge's replicas only the leader goes on trying a login that fails.
type Link struct {
	ctx    context.Context
	bridge Bridge
	log    *slog.Logger
	// pause is the next to follow a failure. Only the latest connection's goroutine uses it, and refusals.
	pause time.Duration
	// refusals counts those since a login that worked.
	refusals int

	mu sync.Mutex
	// latest is the connection that is up, is being made, or has last failed. It is nil if the next use is to make one.
	latest *connection
}

// A connection is one try. Its other fields may be read once made is closed.
type connection struct {
	made    chan struct{}
	session *yamux.Session
	account slurmcli.Account
	failure error
	// refused is set if the failure was a server's turning the login down.
	refused bool
	pacer   *pacer
}

// NewLink returns one that lasts as long as ctx.
func NewLink(ctx context.Context, bridge Bridge, log *slog.Logger) *Link {
	return &Link{ctx: ctx, bridge: bridge, log: log, pause: firstPause}
}

// current waits for a try that has begun, and fails at once in the pause after one.
func (l *Link) current() (*connection, error) {
	l.mu.Lock()
	if l.latest == nil {
		l.latest = &connection{made: make(chan struct{})}
		go l.follow(l.latest)
	}
	c := l.latest
	l.mu.Unlock()
	<-c.made
	return c, c.failure
}

// follow sees a connection through. One that drops is tried again unasked, since pilots may be calling.
func (l *Link) follow(c *connection) {
	began := time.Now()
	if l.use(c); c.failure == nil && time.Since(began) > longestPause {
		l.pause = firstPause
	} else {
		l.rest(c.refused)
	}
	l.mu.Lock()
	l.latest = nil
	l.mu.Unlock()
	if c.failure == nil && l.ctx.Err() == nil {
		_, _ = l.current() // The next use is told of a failure.
	}
}

// rest follows a failure. A long one ends as soon as the user opens a shared connection, which costs no login to look for.
func (l *Link) rest(refused bool) {
	pause := l.pause
	if l.pause = min(2*l.pause, longestPause); refused {
		pause = max(pause, pauseAfter(l.refusals))
	}
	endless := refused && l.refusals >= mostRefusals
	shared := func() bool { return refused && sshCommand(l.ctx, l.bridge.Settings.Login, "-O", "check").Run() == nil }
	for until, was := time.Now().Add(pause), shared(); (endless || time.Now().Before(until)) && l.ctx.Err() == nil; {
		is := shared()
		if is && !was {
			return
		}
		was = is
		time.Sleep(firstPause)
	}
}

// pauseAfter returns the one that follows so many refusals in a row.
func pauseAfter(refusals int) time.Duration {
	refusals = min(refusals, mostRefusals)
	return min(firstPause<<(refusals-1), refusedPause) << max(0, refusals-usualRefusals)
}

// connected reports whether there is a connection, and makes none.
func (l *Link) connected() bool {
	l.mu.Lock()
	c := l.latest
	l.mu.Unlock()
	if c == nil {
		return false
	}
	<-c.made
	return c.failure == nil && !c.session.IsClosed()
}

// use makes a connection, and returns when that has failed or ended.
func (l *Link) use(c *connection) {
	shell, err := startShell(l.ctx, l.bridge.Settings)
	if err == nil {
		defer shell.end()
		if err = l.greet(c, shell); err != nil {
			shell.end()
			c.refused = shell.wasRefused()
		}
	}
	if c.refused {
		if l.refusals++; l.refusals >= mostRefusals {
			err = fmt.Errorf("%w; after %d refusals Tutti tries again only once you open a shared connection, or restart the site", err, l.refusals)
		}
	}
	if err != nil {
		c.failure = fmt.Errorf("cannot use %s: %w", l.name(), err)
		l.log.Warn("no connection to the login node", "error", c.failure)
	}
	if close(c.made); err != nil {
		return
	}
	l.refusals = 0
	l.log.Info("connected to the login node", "account", c.account.Name)
	for {
		stream, err := c.session.AcceptStream()
		if err != nil {
			l.log.Warn("lost the login node", "error", shell.blame(err))
			return
		}
		go l.passOn(c.pacer.pace(stream))
	}
}

func (l *Link) name() string {
	if ssh := l.bridge.Settings.Login.SSH; ssh != "" {
		return "the login node " + ssh
	}
	return "this login node"
}

func (l *Link) greet(c *connection, shell *shell) error {
	if err := shell.runProgram(); err != nil {
		return shell.blame(err)
	}
	c.session, _ = yamux.Client(shell, sessionConfig(), nil) // The configuration is sound.
	c.pacer = newPacer(c.session)
	said, err := c.ask(request{Hello: &l.bridge}, 0)
	switch {
	case err != nil:
		return shell.blame(err)
	case said.Trouble != "":
		return errors.New(printable(said.Trouble))
	}
	c.account = said.Account
	return nil
}

// passOn joins a pilot's call to the replica that its first byte names.
func (l *Link) passOn(stream net.Conn) {
	defer stream.Close()
	var replica [1]byte
	if _, err := io.ReadFull(stream, replica[:]); err != nil || int(replica[0]) >= len(l.bridge.Addresses) {
		return
	}
	if conn, err := net.DialTimeout("tcp", l.bridge.Addresses[replica[0]], dialPatience); err == nil {
		step.Splice(stream, stream, conn)
	}
}

func (c *connection) ask(r request, allowed time.Duration) (said answer, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), allowed+requestPatience)
	defer cancel()
	stream, err := c.session.OpenStream(ctx)
	if err != nil {
		return said, err
	}
	defer stream.Close()
	_ = stream.SetDeadline(time.Now().Add(allowed + requestPatience)) // It cannot fail.
	if err := gob.NewEncoder(c.pacer.pace(stream)).Encode(r); err != nil {
		return said, err
	}
	err = gob.NewDecoder(io.LimitReader(stream, largestAnswer)).Decode(&said)
	return said, err
}

func (l *Link) ask(r request, allowed time.Duration) (answer, error) {
	c, err := l.current()
	if err != nil {
		return answer{}, err
	}
	said, err := c.ask(r, allowed)
	if err != nil {
		err = fmt.Errorf("the connection to %s has dropped", l.name())
	} else if said.Trouble != "" {
		err = fmt.Errorf("on %s: %s", l.name(), printable(said.Trouble))
	}
	return said, err
}

// Account implements slurmcli.Login.
func (l *Link) Account() (*slurmcli.Account, error) {
	c, err := l.current()
	return &c.account, err
}

// Run implements slurmcli.Login.
func (l *Link) Run(cmd slurmcli.Command) (slurmcli.Result, error) {
	said, err := l.ask(request{Command: &cmd}, cmd.Timeout)
	return said.Result, err
}

// Receipts implements slurmcli.Login.
func (l *Link) Receipts() (map[string]string, error) {
	said, err := l.ask(request{Receipts: true}, 0)
	return said.Receipts, err
}

// RemoveReceipt implements slurmcli.Login.
func (l *Link) RemoveReceipt(name string) error {
	_, err := l.ask(request{Remove: name}, 0)
	return err
}
