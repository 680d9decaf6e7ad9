package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// savesAtItsStop is a script that sends a line to the store when it is told to stop, and exits with 0.
const savesAtItsStop = "#!/bin/bash\ntrap 'echo hi > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE; echo > saved; exit 0' TERM\necho > began\nwhile :; do sleep 0.05; done"

// farStore does not listen, and leaves a file when it is told to stop.
const farStore = "trap 'echo > stopped; exit 0' TERM\necho $TUTTI_HOST_STORE:$TUTTI_PORT_STORE > address\nwhile :; do sleep 0.05; done"

func TestAWorkflowSaysThatAStoppedServicesLastBytesMayBeLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		needs []string
		want  tuttiv1.State
	}{
		"it needs its reader":       {[]string{"store"}, tuttiv1.State_STATE_FAILED},
		"both are stopped together": {nil, tuttiv1.State_STATE_COMPLETED},
	} {
		t.Run(name, func(t *testing.T) {
			home, coast := newPartners(t)
			spec := home.across(coast, savesAtItsStop, farStore)
			cache, store, model := spec.Pieces[0], spec.Pieces[1], home.spec(1, time.Minute, awaitFile("began")).Pieces[0]
			cache.Service, cache.Needs, cache.Limit, store.Name, store.Service = true, c.needs, 20, "store", true
			spec.Pieces = append(spec.Pieces, model)
			home.sh.shows(home.finish(home.submit(spec).Id, c.want).Summary.Reason, missesLastBytes)
			home.read("saved")
		})
	}
}

func TestAFarPieceThatAnotherNeedsIsStoppedOnlyOnceItHasThatOnesBytes(t *testing.T) {
	home, coast := newPartners(t)
	spec := home.across(coast, savesAtItsStop, farStore)
	spec.Limit, spec.Grace, spec.Pieces[0].Needs, spec.Pieces[1].Name = 3600, new(120.0), []string{"store"}, "store"
	id := home.submit(spec).Id
	home.read("began")
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	must(home.client.Cancel(home.ctx, id))(t)
	home.read("saved")
	coast.stays(2*time.Second, "the store is left running", func() bool { return !coast.exists("stopped") })
	heard := coast.listenForTheLine()
	coast.read("stopped")
	coast.eventually("the line", func() bool { return len(heard) > 0 })
	home.sh.shows(<-heard, "^3 <nil>$")
}

// The script's close waits behind its bytes, so the porter cannot see that it still has the connection, and will be told.
func TestKnownAWorkflowFailsForAConnectionWhoseResetItsScriptSaw(t *testing.T) {
	home, coast := newPartners(t)
	const sender = "#!/bin/bash\n" + "cat /dev/zero > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE\necho > reset\n"
	spec := home.across(coast, sender, farStore)
	spec.Pieces[1].Name, spec.Pieces[1].Service = "store", true
	id, release := home.submit(spec).Id, make(chan struct{})
	defer close(release)
	met := make(chan struct{}, 1)
	serveAll(t, must(net.Listen("tcp", coast.read("address")))(t), func(conn net.Conn) {
		_, _ = io.CopyN(io.Discard, conn, 1)
		met <- struct{}{}
		<-release
	})
	home.eventually("the connection", func() bool { return len(met) > 0 })
	flowed := time.Now()
	home.eventually("the tunnel to be full", func() bool {
		if !home.owes() {
			flowed = time.Now()
		}
		return time.Since(flowed) > 2*time.Second
	})
	home.signalPorters(syscall.SIGKILL)
	home.read("reset")
	var wrong error
	if job := must(home.client.Wait(home.ctx, id))(t).Summary; job.State != tuttiv1.State_STATE_COMPLETED {
		wrong = fmt.Errorf("it is %v: %s", job.State, job.Reason)
	}
	knownbug.Expect(t, "E121", wrong)
}

func TestKnownBytesAreLostInSilenceWithAPorterThatHadNotSeenTheirClose(t *testing.T) {
	home, coast := newPartners(t)
	const sender = "#!/bin/bash\necho > began\n%s echo hi > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE\necho > sent\n%s"
	spec := home.across(coast, fmt.Sprintf(sender, awaitFile("send"), awaitFile("leave")), farStore)
	spec.Pieces[1].Name, spec.Pieces[1].Service = "store", true
	id := home.submit(spec).Id
	heard := coast.listenForTheLine()
	home.read("began")
	home.eventually("a porter", func() bool { return home.porters() != nil })
	paused := home.porters()
	home.signalPorters(syscall.SIGSTOP)
	home.eventually("its pause", func() bool { return isPaused(paused[0]) })
	home.touch("send")
	home.read("sent")
	home.signalPorters(syscall.SIGKILL)
	home.eventually("a new porter", func() bool { now := home.porters(); return now != nil && now[0] != paused[0] })
	home.touch("leave")
	var wrong error
	if job := must(home.client.Wait(home.ctx, id))(t).Summary; len(heard) == 0 && !strings.Contains(job.Reason, missesLastBytes) {
		wrong = errors.New("the store had nothing, and the workflow does not say so")
	}
	knownbug.Expect(t, "E120", wrong)
}

// owes reports whether any script's record shows bytes that a far piece has yet to confirm.
func (s *site) owes() bool {
	return must(filepath.Glob(filepath.Join(string(s.Folder), "processes/*/data/*/owed-*")))(s) != nil
}

// isPaused is true once every thread has stopped.
func isPaused(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err != nil || stat.State != "T"
	})
}
