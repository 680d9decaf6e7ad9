package watchdog

import (
	"cmp"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/step"
)

// recordPatience is how long the news of an end waits for the watchdog to save it and clear up.
const recordPatience = time.Second

// A handle is one watchdog, as its agent sees it.
type handle struct {
	scripts *Scripts
	folder  folder
	spec    *rows.WatchdogSpec

	telling   chan struct{} // closed once the latest order is handed in
	leaving   chan struct{} // closed once the latest file is written
	ended     chan struct{} // closed once the watchdog is gone, or has told of the end
	concluded chan struct{} // closed once its end has been posted
	givenUp   atomic.Bool   // set by an order to stop for anything but a completion

	// The scripts' lock guards the state that was last posted, unless that was the end, and the last sign of life.
	posted *wire.ShareState
	sign   core.Time

	ownVitals atomic.Pointer[os.File]

	reading sync.Mutex
	heard   *rows.WatchdogReport // the last that was read from the watchdog's memory

	mu      sync.Mutex
	request watch.Request
	asked   chan struct{} // holds a token when request has changed
}

func (s *Scripts) newHandle(f folder, spec *rows.WatchdogSpec) *handle {
	w := &handle{scripts: s, folder: f, spec: spec, asked: make(chan struct{}, 1), ended: make(chan struct{}), concluded: make(chan struct{})}
	s.handles[spec.Order.Share] = w
	return w
}

// start hands the endpoint and the claim to a port, which may each be nil, to a new watchdog.
func (w *handle) start(endpoint, claim *os.File) {
	if err := w.spawn(endpoint, claim); err != nil {
		state := watch.Setback("the agent could not start a watchdog: " + err.Error())
		state.Share, state.Phase, state.Ended = w.spec.Order.Share, wire.ShareState_PHASE_ENDED, int64(Now())
		close(w.ended)
		w.scripts.blameMachine(state)
		w.scripts.postEnd(w, state)
		return
	}
	w.follow()
}

// failure describes a script that cannot be started as its owner has asked, with a shell's exit code for that.
func failure(detail string) *wire.ShareState {
	return &wire.ShareState{Outcome: wire.Outcome_OUTCOME_FAILED, ExitCode: 127, Misfired: true, Detail: strings.ToValidUTF8(detail, "?")}
}

// makeFolder gives up on a disk that hangs, once the share could no longer start.
func (w *handle) makeFolder() error {
	made := make(chan error, 1)
	go func() {
		err := w.scripts.Occupied()
		if err == nil {
			err = w.folder.create(w.spec)
		}
		made <- err
	}()
	select {
	case err := <-made:
		return err
	case <-time.After(max(0, core.Time(w.spec.Order.Window.Closes).Sub(Now())) + stalledAfter):
	}
	select {
	case err := <-made: // It was the agent that was held up.
		return err
	case <-time.After(lastWordPatience):
	}
	go func() {
		if <-made == nil {
			_ = w.folder.remove() // The next agent would take it for that of a script that may have begun.
		}
	}()
	return errors.New("making its record took too long")
}

func (w *handle) spawn(endpoint, claim *os.File) error {
	defer endpoint.Close()
	defer claim.Close()
	if err := w.makeFolder(); err != nil {
		return err
	}
	// The watchdog inherits its end of the bell, so there is no moment at which
	// it exists and a restarted agent could take it for gone.
	bell, err := os.OpenFile(w.folder.path(bellPipe), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer bell.Close()
	cmd := step.Self("watchdog", string(w.folder))
	cmd.Env = []string{oneThread}
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{bell, endpoint, claim}, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	go cmd.Wait() //nolint:errcheck // This only reaps it. Its report says how it went.
	return nil
}

func (w *handle) ask(more watch.Request) {
	w.mu.Lock()
	w.request = w.request.With(more)
	w.mu.Unlock()
	nudge(w.asked)
}

// tell hands an order to the watchdog's memory, after those before it, and wakes the watchdog. So no disk can hold it up.
func (w *handle) tell(order *wire.ToAgent) {
	w.inTurn(&w.telling, func() bool {
		w.reading.Lock()
		report := w.heard
		w.reading.Unlock()
		if report == nil {
			report = w.read()
		}
		if handIn(report, order) != nil {
			return false
		}
		nudge(w.asked)
		return true
	})
}

// leave writes a roster in a file too, for the processes that lack that memory. Later orders wait for this only briefly.
func (w *handle) leave(name string, roster *wire.Roster) {
	w.inTurn(&w.leaving, func() bool { return w.folder.write(name, roster, false) == nil })
	written := w.leaving
	w.inTurn(&w.telling, func() bool {
		select {
		case <-written:
		case <-time.After(longestNap):
		}
		return true
	})
	w.tell(&wire.ToAgent{Body: &wire.ToAgent_Roster{Roster: roster}})
}

// inTurn repeats a try, once the last in a line is over, until it succeeds or the watchdog is gone.
func (w *handle) inTurn(last *chan struct{}, try func() bool) {
	before, done := *last, make(chan struct{})
	*last = done
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		for !try() {
			select {
			case <-w.ended:
				return
			case <-time.After(killRetry):
			}
		}
	}()
}

// follow passes requests down and news up, until the script has ended or the
// agent closes. A watchdog whose pipes cannot be opened is dealt with as gone.
func (w *handle) follow() {
	defer w.conclude()
	bell, err := os.OpenFile(w.folder.path(bellPipe), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer bell.Close()
	requests, err := os.OpenFile(w.folder.path(requestsPipe), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer requests.Close()

	go func() {
		defer bell.Close()
		for {
			select {
			case <-w.asked:
				w.mu.Lock()
				latest := w.request
				w.mu.Unlock()
				_ = writeRequest(requests, latest, w.spec.Order) // It fails only once the watchdog is gone.
			case <-w.ended:
				return
			case <-w.scripts.closed:
				return
			}
		}
	}()
	rings := make([]byte, 512)
	await := func(d time.Duration) error {
		_ = bell.SetReadDeadline(time.Now().Add(d)) // It fails only once the agent has closed, and so does the read.
		_, err := bell.Read(rings)
		return err
	}
	for w.passOn() {
		for err = await(longestNap); errors.Is(err, os.ErrDeadlineExceeded); {
			next := w.noteLife(nil)
			w.sightScript()
			w.freezeInItsStead()
			err = await(next)
		}
		if err != nil {
			return
		}
	}
	for err == nil {
		err = await(recordPatience)
	}
}

// passOn posts the watchdog's report, and reports whether it did. An end is
// left for conclude, which also clears up.
func (w *handle) passOn() bool {
	report := w.read()
	if report.State.Phase == wire.ShareState_PHASE_ENDED {
		return false
	}
	if report.Calling {
		watch.Foretell(report.State)
	}
	w.noteLife(report.State)
	return true
}

// latest returns the watchdog's last word, which may not have been saved.
func (w *handle) latest() *rows.WatchdogReport {
	saved := w.folder.report(w.spec.Order.Share)
	if saved.State.Phase == wire.ShareState_PHASE_ENDED || w.spec.Boot != w.scripts.boot {
		return saved
	}
	w.reading.Lock()
	defer w.reading.Unlock()
	if shown := latestAfter(cmp.Or(w.heard, saved)); shown != nil {
		w.heard = shown
		return proto.CloneOf(shown)
	}
	// The watchdog may just have saved its end and gone.
	saved = w.folder.report(w.spec.Order.Share)
	if w.heard != nil && saved.State.Phase != wire.ShareState_PHASE_ENDED && w.heard.State.Phase >= saved.State.Phase && w.heard.State.Stopped >= saved.State.Stopped {
		return proto.CloneOf(w.heard)
	}
	return saved
}

func (w *handle) read() *rows.WatchdogReport {
	report := w.latest()
	if w.spec.Boot != w.scripts.boot {
		watch.Reboot(report.State, w.folder.lastHeartbeat(), Now())
		report.Pid = 0
	}
	return report
}

// died reports whether a watchdog that an earlier agent started is known to be gone.
func (w *handle) died() bool {
	report := w.read()
	p, err := statOf(int(report.Pid))
	return w.spec.Boot != w.scripts.boot || report.Pid != 0 && (err != nil || p.dead() || p.start != report.PidStart)
}

// conclude posts the end of a script, which is a failure of its node if the watchdog went without a word of it.
func (w *handle) conclude() {
	close(w.ended)
	defer close(w.concluded)
	defer func() { w.ownVitals.Load().Close() }()
	if w.scripts.isClosed() {
		return
	}
	report := w.read()
	state := report.State
	w.callRollFor(report)
	if state.Phase != wire.ShareState_PHASE_ENDED {
		died := cmp.Or(w.lastSign(), Now().Add(-heartbeatEvery))
		killOrphans(w.folder, w.spec, report)
		endLogins(w.spec.Order, report.PidStart, func() bool { return false })
		state.Unfit = w.scripts.doubtEmpty(w.spec, report)
		removeScratch(w.spec)
		if w.spec.Boot == w.scripts.boot {
			watch.SetEnd(state, w.diedAt())
		} else {
			died = core.Time(state.Ended)
		}
		watch.Infer(state, died)
		_ = w.folder.write(reportFile, report, false) // If it is lost, the next agent concludes the same.
	}
	if stop := (&wire.ShareState{}); state.Outcome != wire.Outcome_OUTCOME_COMPLETED && w.folder.read(stoppedFile, stop) == nil &&
		(state.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE || state.Outcome == stop.Outcome) {
		state.Outcome, state.Detail, state.Killed, state.Downed = wire.Outcome_OUTCOME_NODE_FAILURE, jobspec.StoppedWithAgent, false, stop.Downed
	}
	w.scripts.blameMachine(state)
	w.scripts.postEnd(w, state)
}
