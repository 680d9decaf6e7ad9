package batchjob

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/scripts/watchdog"
)

// A flight is the real pilot.Env.
type flight struct {
	core.Env // Its Send is never called.
	pilot    *pilot.Pilot
	phone    *phone
	ticket   *wire.PilotTicket
	scripts  *guardedScripts // nil if the piece has no script
	// profile is the owner's, once that has been run.
	profile *watchdog.Profile
	// profileKeeper is the input of keepProfile, which stays open.
	profileKeeper io.Closer
	dir           string
	// shell is the process of the batch script.
	shell int
	// deafUntil is when a SIGTERM next counts. One can come twice, from Slurm and from the batch script.
	deafUntil core.Time
	// deliversUntil is set once a script that may have tunnels has completed.
	deliversUntil core.Time
	// incarnation is the pilot's, and ended is set once its share has.
	incarnation uint64
	ended       bool
	// left, unless it is nil, will have what removes the receipt in the script's working folder.
	left chan func()
	// events carries work for the loop from other goroutines.
	events chan func()
}

// fly runs the pilot whose ticket is on standard input.
func fly(dir string) (int, error) {
	// A signal for the whole job goes to the batch script's group, and some would kill the pilot. The shell passes them on.
	_ = syscall.Setpgid(0, 0) // It fails only for the leader of a session.
	ticket := &wire.PilotTicket{}
	data, err := io.ReadAll(base64.NewDecoder(base64.StdEncoding, os.Stdin))
	if err == nil {
		err = proto.Unmarshal(data, ticket)
	}
	f := &flight{ticket: ticket, dir: dir, shell: os.Getppid(), events: make(chan func(), 64)}
	if err == nil {
		f.phone, err = newPhone(ticket)
	}
	if err != nil {
		return pilot.ExitLost, fmt.Errorf("the ticket is damaged: %w", err)
	}
	forgetLent()
	if os.Getenv(reservationName) == "" {
		_ = os.Setenv(pilotName, ticket.Name) // The name has no NUL.
	}
	forgetSudo()
	node := ownNode()
	folder, err := lockFolder(dir)
	if err != nil {
		return pilot.ExitNoFolder, err
	}
	defer folder.Close()
	err = f.prepare(dir)
	if f.scripts != nil {
		f.scripts.UseBoards(f.boards)
		defer f.removeFromFolder()
		defer f.deliverLastWords()
		f.pilot = pilot.New(f, ticket, node, f.scripts)
	} else {
		f.pilot = pilot.New(f, ticket, node, nil)
	}
	if err != nil {
		f.pilot.Fail(err.Error())
	}
	if ticket.TakesProfile {
		go f.takeProfile()
	}
	go f.phone.run(
		func() { f.post(f.pilot.Recall) },
		func(orders *wire.PilotOrders) { f.post(func() { f.obey(orders) }) })
	return f.run(), nil
}

// takeOver gives all that orders name to an account whose name is not the one that Tutti knows its owner by.
func takeOver(orders *wire.PilotOrders, account string) {
	for _, order := range []*wire.StartShare{orders.Start, orders.Stage} {
		if task := order.GetTask(); task != nil {
			task.User = account
		}
	}
	for _, visit := range orders.Visits {
		visit.Owner = account
	}
}

func (f *flight) obey(orders *wire.PilotOrders) {
	if f.pilot.Unpack(orders); f.ticket.Account != "" {
		takeOver(orders, f.ticket.Account)
	}
	f.giveProfile(orders.Start)
	f.giveProfile(orders.Stage)
	if f.pilot.Obey(orders); orders.Dismissed {
		f.stopDelivering()
	}
}

// prepare says what keeps the pilot from its gate.
func (f *flight) prepare(dir string) (err error) {
	if f.ticket.HasScript {
		f.scripts, err = openScripts(dir, f.ticket, f.post, func(why string) { f.pilot.Fail(why) })
	}
	return err
}

func (f *flight) run() int {
	ending := make(chan os.Signal, 1)
	signal.Notify(ending, syscall.SIGTERM)
	// Users send these to their whole job, and mean them for the script.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT)
	for {
		if f.orphaned() && f.scripts != nil && f.scripts.stopped == 0 {
			f.scripts.ended = true
			f.terminate()
		}
		if f.orphaned() && f.scripts != nil && f.scripts.stopped != 0 {
			f.scripts.hurry()
		}
		due := f.pilot.Advance()
		if code, done := f.pilot.Done(); done && f.Now() >= f.deliversUntil {
			if !f.orphaned() {
				_ = syscall.Kill(f.shell, syscall.SIGCONT) // A shell that its owner has stopped would never end the job.
			}
			return int(code)
		}
		select {
		case event := <-f.events:
			event()
		case <-ending:
			f.stopDelivering()
			f.terminate()
		case <-time.After(due.Sub(watchdog.Now())):
		}
	}
}

// terminate heeds SIGTERM. If Slurm says that the job runs on, it was the owner's, and is for the script.
// A machine that shuts down signals the watchdog too, which then blames the node.
func (f *flight) terminate() {
	switch {
	case f.scripts == nil || f.scripts.order == nil:
		f.pilot.Terminate()
	case watchdog.Now() >= f.deafUntil:
		f.deafUntil = core.Never
		f.scripts.heed(func(job standing) {
			if f.deafUntil = watchdog.Now().Add(toldTime); job.isEnding() {
				f.scripts.explained = f.scripts.explained || job.preempted && f.scripts.stopped == 0
				f.pilot.Terminate()
			} else if !f.orphaned() {
				go watchdog.SignalScripts(f.dir, syscall.SIGTERM)
			}
		})
	}
}

// orphaned reports whether the batch script has died. Slurm then ends the job, but may no longer find the pilot to tell it so.
func (f *flight) orphaned() bool { return os.Getppid() != f.shell }

func (f *flight) post(event func()) { f.events <- event }

func (f *flight) Now() core.Time { return watchdog.Now() }

func (f *flight) Witnessing() bool { return false }

func (f *flight) Random() uint64 {
	var bits [8]byte
	_, _ = rand.Read(bits[:]) // It never fails.
	return binary.BigEndian.Uint64(bits[:])
}

func (f *flight) Call(call *wire.PilotCall) {
	f.incarnation, f.ended = call.Incarnation, call.Share.GetPhase() == wire.ShareState_PHASE_ENDED
	call.Share = f.withUndelivered(call.Share)
	call.Delivering = f.Now() < f.deliversUntil
	f.phone.call(call)
}

func (f *flight) File(receipt *wire.PilotReceipt) {
	receipt.Share = f.withUndelivered(receipt.Share)
	f.leaveInFolder(receipt)
	go func() {
		result := fileReceipt(f.ticket, receipt)
		f.post(func() { f.pilot.Filed(result) })
	}()
}

func (f *flight) Enquire() {
	asked := watchdog.Now()
	askSlurm(f.ticket, f.post, func(job standing) {
		if job.nodes != nil {
			f.pilot.Affirm(asked)
		}
	})
}

func (f *flight) Findings() *wire.Findings {
	if f.scripts == nil {
		return nil
	}
	return f.scripts.findings()
}

// Ready lets the guards' lease run out once the pilot has given its gate up, though it may stay to leave a receipt. That ends any stage-in.
func (f *flight) Ready() bool {
	return f.scripts == nil || f.scripts.order != nil || !f.ended && f.scripts.guards.stayReady() && (f.profile != nil || !f.ticket.TakesProfile)
}

func (f *flight) Missing() (string, core.Time) {
	if f.scripts == nil {
		return "", 0
	}
	return f.scripts.roll.missing()
}

func (f *flight) Swept() bool { return f.scripts == nil || f.scripts.guards.allSwept() }
