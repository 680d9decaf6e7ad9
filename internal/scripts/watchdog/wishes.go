package watchdog

import (
	"net"
	"os"
	"path/filepath"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

// hearWish takes a request to be requeued from one of the job's processes.
func (w *watchdog) hearWish(conn *net.UnixConn) {
	// Slurm's tasks are the owner's like the watchdog itself, but are not below it.
	if caller, err := step.PeerOf(conn); err != nil || !isOurs(caller) && int(caller.Uid) != os.Geteuid() {
		return
	}
	step.ServeWish(conn, func(wish wire.Wish, carried bool) (string, bool) {
		noted, signalled := make(chan string, 1), w.signaller.sent().Count > 0
		w.events <- func() {
			if carried {
				w.carried = max(w.carried, wish)
			}
			noted <- w.noteWish(wish, signalled)
		}
		refusal := <-noted
		return refusal, refusal != "" || w.awaitCarrying(wish)
	})
}

// awaitCarrying reports whether a wish has become safe from the loss of this machine. One on
// which only tasks run must first pass it on, if the job could go on without the machine.
func (w *watchdog) awaitCarrying(wish wire.Wish) bool {
	if !standsBy(w.order) || !jobspec.Outlives(w.order.Task.OnNodeLoss) {
		return true
	}
	safe := make(chan bool, 1)
	for deadline := Now().Add(step.WishPatience); Now() < deadline; time.Sleep(killRetry) {
		w.events <- func() { safe <- w.carried >= wish || w.state.Killed }
		if <-safe {
			return true
		}
	}
	return false
}

func (w *watchdog) noteWish(wish wire.Wish, signalled bool) (refusal string) {
	if refusal := w.rules.RefuseWish(signalled); refusal != "" {
		return refusal
	}
	if wish > w.state.Wish {
		if _, err := openSocket(step.Wished(filepath.Base(w.recorder.spec.Scratch), wish), func(*net.UnixConn) {}); err != nil {
			return "the job's watchdog cannot take the request: " + err.Error()
		}
	}
	w.rules.Wish(wish)
	return ""
}

// wishPause is how often a supervisor looks for a wish.
const wishPause = time.Second

// relayWishes tells a step's caller, for the script's own watchdog, what the job asks for on this machine. The job may
// go on without the machine before any scheduler hears it. The function that it returns ends this, with a last look.
func (s *supervisor) relayWishes(mark string) func() {
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		var told wire.Wish
		for more, looks := true, time.Tick(wishPause); more; {
			select {
			case <-looks:
			case <-stop:
				more = false
			}
			if wish := step.MostWished(mark); wish > told {
				told = wish
				s.link.Send(&wire.FromTasks{Body: &wire.FromTasks_Wish{Wish: wish}})
			}
		}
	}()
	return func() {
		close(stop)
		<-stopped
	}
}
