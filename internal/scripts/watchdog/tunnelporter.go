package watchdog

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
	"tutti/internal/scripts/tunnel"
)

const (
	// desertion is how long a porter of tunnels goes on with neither an agent nor a watchdog.
	desertion = 3 * time.Second
	// porterPause comes between one porter's death and the next one's start.
	porterPause = 100 * time.Millisecond
)

// A porterNote is what an agent tells a porter of tunnels: that a far piece calls, or how the script has ended.
type porterNote struct {
	Visit *wire.Visit
	End   *wire.ShareState
}

// A tunnelPorter is such a porter, as its agent sees it.
type tunnelPorter struct {
	host  *Host
	order *wire.StartShare
	load  load
	notes chan porterNote
	// left is closed when the agent lets go of its scripts, and done once the porter has gone after the script's end.
	left  <-chan struct{}
	done  chan struct{}
	state *wire.ShareState
}

func (p *tunnelPorter) Answer(visit *wire.Visit) {
	select {
	case p.notes <- porterNote{Visit: visit}:
	case <-time.After(tether.FirstPatience): // The far piece calls again.
	}
}

func (p *tunnelPorter) Follow(state *wire.ShareState) { p.state = state }

func (p *tunnelPorter) Close() {
	select {
	case p.notes <- porterNote{End: &wire.ShareState{Phase: p.state.GetPhase(), Outcome: p.state.GetOutcome(), Killed: p.state.GetKilled()}}:
	case <-p.left:
	}
	select {
	case <-p.done:
	case <-p.left:
	}
}

// keep sees to it that the script has a porter until its end. Ports is nil for an adopted script, which should have one.
func (p *tunnelPorter) keep(ports farPorts) {
	defer func() {
		select {
		case <-p.left:
		default:
			close(p.done)
		}
	}()
	for ; ; ports = nil {
		conn, err := step.DialPorter(p.load.Mark)
		// One that came after the script's end would know nothing of its last connections.
		if err != nil && (ports != nil || p.load.Folder.report(p.order.Share).State.Phase != wire.ShareState_PHASE_ENDED) {
			if ports == nil {
				debtRecord{p.load.Folder}.writeOff(farPieces(p.order))
				_, ports = withFarPorts(p.order)
			}
			conn, err = p.start(ports)
		}
		if err == nil && p.brief(conn) {
			return
		}
		select {
		case <-p.left:
			return
		case note := <-p.notes:
			if note.End != nil {
				return
			}
		case <-time.After(porterPause):
		}
	}
}

func (p *tunnelPorter) start(ports farPorts) (*net.UnixConn, error) {
	defer ports.close()
	listener, err := net.ListenUnix("unix", step.PorterOf(p.load.Mark))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	own, err := listener.File()
	defer own.Close() //nolint:staticcheck // A nil file may be closed.
	l, files := p.load, []*os.File{own}
	for piece, r := range ports {
		file, failed := r.listener.File()
		defer file.Close() //nolint:gocritic,staticcheck // All stay open until the start.
		l.Far, files, err = append(l.Far, piece), append(files, file, r.claim), cmp.Or(err, failed)
	}
	if err == nil {
		l.Order, err = proto.Marshal(p.order)
	}
	if err != nil {
		return nil, err
	}
	cmd, err := p.host.startPorter(l, files...)
	if err != nil {
		return nil, err
	}
	go cmd.Wait() //nolint:errcheck // Its connection tells of its end.
	return step.DialPorter(p.load.Mark)
}

// brief passes notes on. It reports whether they are over, rather than the porter gone.
func (p *tunnelPorter) brief(conn net.Conn) (over bool) {
	defer conn.Close()
	gone := make(chan struct{})
	go func() {
		defer close(gone)
		_, _ = io.Copy(io.Discard, conn) // Any end is the porter's.
	}()
	for {
		select {
		case <-gone:
			return over
		case <-p.left:
			return true
		case note := <-p.notes:
			_ = json.NewEncoder(conn).Encode(note) // It fails only if the porter is gone.
			over = over || note.End != nil
		}
	}
}

// carryTunnels is the porter's side.
func carryTunnels(l load, boards tunnel.Boards) error {
	order := &wire.StartShare{}
	own, err := inheritListener(inherited)
	if err := cmp.Or(err, proto.Unmarshal(l.Order, order)); err != nil {
		return err
	}
	ports := farPorts{}
	for i, piece := range l.Far {
		listener, err := inheritListener(inherited + 1 + 2*i)
		if err != nil {
			return err
		}
		ports[piece] = &reservation{listener: listener.(*net.TCPListener), claim: os.NewFile(uintptr(inherited+2+2*i), "claim")}
	}
	end, ended := ports.lead(order, boards, l.Folder), make(chan *wire.ShareState, 1)
	var agents atomic.Int32
	go func() {
		for ; ; time.Sleep(killRetry) {
			if conn, err := own.(*net.UnixListener).AcceptUnix(); err == nil {
				go hearAgent(conn, &agents, end, ended)
			} else if errors.Is(err, net.ErrClosed) {
				return
			}
		}
	}()
	go func() {
		for alone := time.Duration(0); alone < desertion; time.Sleep(time.Second) {
			if alone += time.Second; agents.Load() > 0 || !step.Gone(l.Mark) {
				alone = 0
			}
		}
		ended <- l.Folder.report(order.Share).State
	}()
	end.Follow(<-ended)
	end.Close()
	return own.Close()
}

func hearAgent(conn *net.UnixConn, agents *atomic.Int32, end ownEnd, ended chan<- *wire.ShareState) {
	defer conn.Close()
	if caller, err := step.PeerOf(conn); err != nil || int(caller.Uid) != os.Geteuid() {
		return
	}
	agents.Add(1)
	defer agents.Add(-1)
	for notes, note := json.NewDecoder(conn), (porterNote{}); notes.Decode(&note) == nil; note = (porterNote{}) {
		if note.End != nil {
			ended <- note.End // The connection stays open for as long as there is something to carry.
		} else {
			go end.Answer(note.Visit)
		}
	}
}

func inheritListener(fd int) (net.Listener, error) {
	file := os.NewFile(uintptr(fd), "listener")
	defer file.Close()
	return net.FileListener(file)
}
