// Package staging copies a piece's stage_in and stage_out. Each end is a process with the rights of the files' owner.
//
// The sender lists its files. The receiver asks for them in blocks, and gives the hash of each block that it may have
// already. The sender sends those that differ, over several connections. So a try needs no memory of an earlier one,
// and waits for a few round trips however many files there are. A ledger in the piece's folder says which versions have crossed.
//
// The invariants:
//  1. A file gets its name only once each of its blocks has matched the sender's hash, and all are on disk.
//  2. Nothing is read or written outside the named paths, whatever the other end says.
//  3. Only one try at a time can write to a partial file. It passes to another once it is closed, or as a copy.
//  4. A try names a file only if the sender was still at that try after the partial file was made. So any later try finds
//     that partial file, and removes it. A receiver that wakes from a pause then has nothing to name.
//  5. No entry gets its name unless the sender has confirmed, after that, that it is still the listed version.
//  6. A file is replaced only if its bytes have crossed before, or it is at home and as the job's baseline has it. See judge.go.
//  7. Nothing is written to a named path that both ends share.
//  8. What a result replaces is kept for as long as that result may be another job's unfinished file. See writers.go.
//  9. Once a job's inputs have been reported, no try at them changes anything. See delivered.go.
//  10. Whatever is left out is a trouble, unless it has been removed, or another job is still writing it.
package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tutti/internal/contract/wire"
)

const (
	// Connections is how many a try needs: one for the list and the reports, and the rest for blocks.
	Connections = 1 + 8
	// MostEntries bounds the files, folders and links of one transfer, and mostNameBytes their names. Both ends have the list in memory.
	MostEntries   = 1_000_000
	mostNameBytes = 256 << 20
	blockSize     = 256 << 10
	// Each end speaks once in beat, and gives the try up after hearing nothing for silence.
	beat    = 500 * time.Millisecond
	silence = 10 * time.Second
	// A receiver that has not run for longestPause gives the try up too.
	longestPause = 3 * time.Second
)

// An End is one side of a transfer.
type End struct {
	Order *wire.CopyOrder
	// Dir is the absolute path of its folder. If Trouble is set there is none, and the other end is told why.
	Dir     string
	Trouble error
	// NoOwner says that the trouble is a failed look-up of the files' owner.
	NoOwner bool
	// Umask has the permissions that no file gets here.
	Umask fs.FileMode
	// Progress is called now and then, while the other end is heard.
	Progress func(*wire.CopyReport)
}

// A try lasts until the transfer is finished, or one of its connections fails.
type try struct {
	End
	control *conn
	data    []*conn
	// over ends with the first outcome.
	over    context.Context
	end     context.CancelCauseFunc
	workers sync.WaitGroup
	// heard holds the other end's questions, or its answers.
	heard chan *wire.CopyFrame
	// shared marks the named paths that are the same at both ends.
	shared    []bool
	oneFolder bool
	// ledger is nil at home, and if both ends are one folder.
	ledger   *ledger
	troubles troubles

	bytes, done, steps, othersSteps atomic.Int64
	// spokeAt is when it last showed the other end that it is alive.
	spokeAt atomic.Pointer[time.Time]
}

// An outcome that is a verdict finishes the transfer. If it is this end's own, the other has yet to hear it.
type verdict struct {
	report *wire.CopyReport
	own    bool
}

func (v verdict) Error() string { return v.report.Trouble }

// A brokenError is an outcome that another try may mend. Any other error fails the transfer.
type brokenError struct{ error }

// A localError is one that another machine may not have.
type localError struct{ error }

var errGarbled = errors.New("the other end of the copy said something that makes no sense")

// Run makes one try, and closes the connections. Both ends must give theirs in the same order.
func (e End) Run(ctx context.Context, connections []net.Conn) *wire.CopyReport {
	hangUp := func() {
		for _, c := range connections {
			c.Close()
		}
	}
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	conns, err := greetAll(connections, e.Order)
	if err != nil {
		return &wire.CopyReport{}
	}
	t := &try{End: e, control: conns[0], data: conns[1:], heard: make(chan *wire.CopyFrame, 2)}
	t.over, t.end = context.WithCancelCause(context.WithoutCancel(ctx))
	t.spokeAt.Store(new(time.Now()))
	listings, deaf := make(chan *listing, 1), make(chan struct{})
	t.start(func() error {
		defer close(deaf)
		return t.listen(listings)
	})
	t.start(t.keepAlive)
	t.start(func() error {
		if err := cmp.Or(e.Trouble, e.checkFolder()); err != nil {
			return localError{err}
		} else if err := t.comparePlaces(); err != nil {
			return err
		} else if e.Order.Sends {
			return t.send()
		}
		return t.receive(listings)
	})
	<-t.over.Done()
	v := t.verdict()
	if v.own {
		// Hanging up first could reset the connection under this word.
		go t.control.send(&wire.CopyFrame{Report: v.report}) //nolint:errcheck // Another try comes to the same verdict.
		select {
		case <-deaf:
		case <-time.After(silence):
		}
	}
	hangUp()
	t.workers.Wait()
	return v.report
}

// checkFolder fails on a machine that does not see a folder that must be there. Making the folder of submission would hide the results from their owner.
func (e End) checkFolder() error {
	_, err := os.Stat(e.Dir)
	switch {
	case err != nil && e.Order.Home:
		return fmt.Errorf("the machine that copies at this site cannot see the folder of submission: %w", bare(err))
	case err != nil && e.Order.Results:
		return fmt.Errorf("the machine that copies there cannot see the piece's working folder: %w", bare(err))
	}
	return nil
}

// start runs some of the work. An error from it ends the try.
func (t *try) start(work func() error) {
	t.workers.Go(func() {
		if err := work(); err != nil {
			t.end(err)
		}
	})
}

func (t *try) verdict() verdict {
	cause, report := context.Cause(t.over), t.progress()
	if v, ok := errors.AsType[verdict](cause); ok {
		return v
	}
	_, broken := errors.AsType[brokenError](cause)
	if report.Connected = false; !broken {
		report.Finished, report.Trouble = true, strings.ToValidUTF8(cause.Error(), "?")
		sofar := t.troubles.fill(&wire.CopyReport{})
		report.Others, report.Writers = sofar.Others, sofar.Writers
		_, report.Local = errors.AsType[localError](cause)
		report.NoOwner = t.NoOwner
		report.Missing = t.Order.Results && t.Order.Sends && errors.Is(cause, fs.ErrNotExist)
	}
	return verdict{report, !broken}
}

func (t *try) progress() *wire.CopyReport {
	return &wire.CopyReport{Bytes: t.bytes.Load(), Done: t.done.Load(), Steps: t.steps.Load(), Connected: true}
}

// listen reads the first connection. It waits for nothing else, so a last word is always heard.
func (t *try) listen(listings chan<- *listing) error {
	list := &listing{}
	for {
		frame, err := t.control.receive()
		switch report := frame.GetReport(); {
		case err != nil:
			return err
		case report.GetFinished():
			return verdict{report: report}
		case frame.Places != nil, frame.Probe != nil, frame.Roll != nil:
			select {
			case t.heard <- frame:
			default:
				t.end(errGarbled)
			}
		case report != nil:
			if t.othersSteps.Store(report.Steps); t.Order.Sends {
				t.done.Store(report.Done)
			}
		case list != nil && t.over.Err() == nil:
			if list.seen = append(list.seen, frame.Seen...); len(list.seen) > mostSeen {
				t.end(errGarbled)
			} else if err := list.add(frame.Entries...); err != nil {
				t.end(err)
			} else if frame.Listed {
				listings <- list
				list = nil
			}
		}
	}
}

// await returns the other end's next question or answer.
func (t *try) await() (*wire.CopyFrame, error) {
	select {
	case frame := <-t.heard:
		return frame, nil
	case <-t.over.Done():
		return nil, t.over.Err()
	}
}

func (t *try) exchange(frame *wire.CopyFrame) (*wire.CopyFrame, error) {
	if err := t.control.send(frame); err != nil {
		return nil, err
	}
	return t.await()
}

// keepAlive reports progress both ways. A sender also speaks on its other connections, which may be idle for long.
func (t *try) keepAlive() error {
	if t.Order.Sends {
		for _, c := range t.data {
			t.start(func() error { return t.repeat(func() error { return c.send(&wire.CopyFrame{}) }) })
		}
	}
	return t.repeat(func() error {
		if err := t.checkAwake(); err != nil {
			return err
		}
		t.spokeAt.Store(new(time.Now()))
		both := t.progress()
		both.Steps += t.othersSteps.Load()
		t.Progress(both)
		return t.control.send(&wire.CopyFrame{Report: t.progress()})
	})
}

// checkAwake fails once this end has been paused for so long that another may have finished the transfer, and a script be using its files.
func (t *try) checkAwake() error {
	if time.Since(*t.spokeAt.Load()) >= longestPause && !t.Order.Sends {
		return broken(errors.New("this end was paused"))
	}
	return nil
}

func (t *try) repeat(do func() error) error {
	for ticks := time.Tick(beat); ; {
		select {
		case <-t.over.Done():
			return nil
		case <-ticks:
		}
		if err := do(); err != nil {
			return err
		}
	}
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
