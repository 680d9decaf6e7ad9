package step

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
)

const (
	// CutFelt is for how long after a cut a script may still fail because of it.
	CutFelt = Endurance
	// WatchGap comes between two rounds of tries, each of which is of watchWidth addresses at the most.
	WatchGap   = time.Second
	watchWidth = 3
	// missesInACut is how many tries in a row must fail for that to be remembered. Fewer can be chance.
	missesInACut = 3
)

// Routes remembers how other machines have answered. One that never has may rightly have no route. The zero value will do.
type Routes struct {
	mu      sync.Mutex
	to      map[string]route
	watched []string
}

type route struct {
	// resolved is the address at which it has answered, if it has. That spares the name servers.
	resolved string
	// misses counts the tries that have failed since, and missed is when those last made a cut, or zero.
	misses int
	missed core.Time
}

func (r route) failing() bool { return r.misses > 0 || MayBeFelt(r.missed) }

func (r *Routes) route(address string) route {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.to[address]
}

// Answered reports whether an address ever has.
func (r *Routes) Answered(address string) bool { return r.route(address).resolved != "" }

// Missed reports whether it has lately failed to.
func (r *Routes) Missed(address string) bool { return r.route(address).failing() }

// MayBeFelt reports whether a cut at some time, which is zero if there was none, could make a script fail now.
func MayBeFelt(cut core.Time) bool { return cut != 0 && Now().Sub(cut) < CutFelt }

// Check tries some addresses, and has those watched from now on. It reports whether any is, or has lately been, cut off.
func (r *Routes) Check(addresses []string) bool {
	r.mu.Lock()
	r.watched = addresses
	r.mu.Unlock()
	r.try(addresses)
	return r.Cut()
}

// Cut is like Check for the same addresses, with no new tries.
func (r *Routes) Cut() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.watched, func(address string) bool { return r.to[address].resolved != "" && r.to[address].failing() })
}

// Watch goes on trying until ctx ends. Each round has the first address, so nodes that put their next one first see any split at once.
func (r *Routes) Watch(ctx context.Context) {
	for turn := 0; ctx.Err() == nil; time.Sleep(WatchGap) {
		r.mu.Lock()
		round := r.watched
		r.mu.Unlock()
		if len(round) > watchWidth {
			rest := round[1:]
			for round = round[:1:1]; len(round) < watchWidth; turn++ {
				round = append(round, rest[turn%len(rest)])
			}
		}
		go r.try(round) // A route that has never existed must not slow the others' tries.
	}
}

// try leaves it to the kernel to give up on an address, so a pause of this process is not taken for a cut.
func (r *Routes) try(addresses []string) {
	dialer := net.Dialer{Timeout: probePatience, KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { setOption(fd, unix.TCP_USER_TIMEOUT, secondTry.Milliseconds()) })
	}}
	var tries sync.WaitGroup
	for _, address := range addresses {
		tries.Go(func() {
			began := time.Now()
			conn, err := dialer.Dial("tcp", cmp.Or(r.route(address).resolved, address))
			r.mu.Lock()
			defer r.mu.Unlock()
			known := r.to[address]
			switch refusal, _ := errors.AsType[*net.OpError](err); {
			case err == nil:
				known.resolved, known.misses = conn.RemoteAddr().String(), 0
				_ = conn.(*net.TCPConn).SetLinger(0) // Otherwise its port is only kept for a minute.
				conn.Close()
			case errors.Is(err, syscall.ECONNREFUSED):
				known.resolved, known.misses = refusal.Addr.String(), 0
			case cutOff(err, 0):
				if known.misses++; known.misses >= missesInACut {
					known.missed = Now()
				} else {
					time.AfterFunc(time.Until(began.Add(WatchGap)), func() { r.try([]string{address}) })
				}
			}
			if r.to == nil {
				r.to = map[string]route{}
			}
			r.to[address] = known
		})
	}
	tries.Wait()
}
