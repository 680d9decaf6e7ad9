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
	// The pause before another try doubles from firstPause to longestPause, since a centre may ban those who fail often.
	firstPause, longestPause = time.Second, time.Minute
	// requestPatience is how long an answer may take, beyond any time that the request itself allows.
	requestPatience = 30 * time.Second
	// largestAnswer bounds what a login node can make the bridge read.
	largestAnswer = 256 << 20
	dialPatience  = 5 * time.Second
)

// A Link is a bridge's connection to its login node, and its slurmcli.Login. It connects when it is first used, so a
// replica that has never led has none. From then on it connects again by itself, since pilots call through it.
type Link struct {
	ctx    context.Context
	bridge Bridge
	log    *slog.Logger
	begin  sync.Once

	mu sync.Mutex
	// latest is the connection that is up, is being made, or has last failed.
	latest *connection
}

// A connection is one try. Its other fields may be read once made is closed.
type connection struct {
	made    chan struct{}
	session *yamux.Session
	account slurmcli.Account
	failure error
}

// NewLink returns one that lasts as long as ctx.
func NewLink(ctx context.Context, bridge Bridge, log *slog.Logger) *Link {
	return &Link{ctx: ctx, bridge: bridge, log: log, latest: &connection{made: make(chan struct{})}}
}

// current waits for a try that has begun, and fails at once between tries.
func (l *Link) current() (*connection, error) {
	l.begin.Do(func() { go l.keepUp(l.latest) })
	l.mu.Lock()
	c := l.latest
	l.mu.Unlock()
	<-c.made
	return c, c.failure
}

func (l *Link) keepUp(c *connection) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		if l.use(c); c.failure == nil && time.Since(began) > longestPause {
			pause = firstPause
		}
		select {
		case <-l.ctx.Done():
			return
		case <-time.After(pause):
		}
		c = &connection{made: make(chan struct{})}
		l.mu.Lock()
		l.latest = c
		l.mu.Unlock()
	}
}

// use makes a connection, and returns when that has failed or ended.
func (l *Link) use(c *connection) {
	shell, err := startShell(l.ctx, l.bridge.Settings)
	if err == nil {
		defer shell.end()
		err = l.greet(c, shell)
	}
	if err != nil {
		c.failure = fmt.Errorf("cannot use %s: %w", l.name(), err)
		l.log.Warn("no connection to the login node", "error", c.failure)
	}
	if close(c.made); err != nil {
		return
	}
	l.log.Info("connected to the login node", "account", c.account.Name)
	for {
		stream, err := c.session.AcceptStream()
		if err != nil {
			l.log.Warn("lost the login node", "error", shell.blame(err))
			return
		}
		go l.passOn(stream)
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
func (l *Link) passOn(stream *yamux.Stream) {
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
	if err := gob.NewEncoder(stream).Encode(r); err != nil {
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
