package parent

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

func TestASignalIsRefusedOnlyIfTheAttemptBeganInAnOlderFormat(t *testing.T) {
	for _, older := range []bool{false, true} {
		r, key, row := started(t), core.NumberKey(progressTable, first), &rows.ParentProgress{}
		if value, err := proto.Marshal(r.env.Rows[key]); err != nil || proto.Unmarshal(value, row) != nil {
			t.Fatal(value, err)
		}
		if older {
			row.Signals = nil
		}
		r.env.Put(key, row)
		r.failOver()
		r.open(1, running(1, time.Minute))
		r.open(2, running(2, time.Minute))
		request := &tuttiv1.SignalRequest{Id: first, Signal: &tuttiv1.Signal{Number: int32(syscall.SIGUSR1)}}
		err := r.call(r.live[first].spec.User, request).Err
		if refused := err != nil && strings.Contains(err.Error(), "before the site was upgraded"); refused != older || !older && err != nil {
			t.Errorf("with older = %v, the answer is %v", older, err)
		}
	}
}

func TestASignalBetweenGoAndTheStartIsRefused(t *testing.T) {
	r := going(t)
	request := &tuttiv1.SignalRequest{Id: first, Signal: &tuttiv1.Signal{Number: int32(syscall.SIGUSR1)}}
	if err := r.call("ann", request).Err; err == nil || !strings.Contains(err.Error(), "is not running") {
		t.Errorf("the answer is %v", err)
	}
}

func TestNoSignalIsTakenThatAClusterWhichIsAwayWouldMiss(t *testing.T) {
	r := started(t)
	r.cut(b)
	for i := range int32(4200) {
		r.call("ann", &tuttiv1.SignalRequest{Id: first, Signal: &tuttiv1.Signal{Number: 18 + i%2}})
		r.drain()
	}
	sent := r.live[first].row.Signals
	if kept := len(jobspec.SignalsAfter(sent, 0)); kept == 0 || kept != int(sent.Count) {
		t.Errorf("%d were taken, and %d are kept", sent.Count, kept)
	}
}

func TestASignalFollowsThoseThatAPieceHadAfterTheBackup(t *testing.T) {
	r := started(t)
	report := running(b, 0)
	report.Pieces[0].Signals = 3
	r.report(b, report)
	r.drain()
	r.call("ann", &tuttiv1.SignalRequest{Id: first, Signal: &tuttiv1.Signal{Number: 10}})
	sent := r.drain()
	for piece, had := range []uint32{0, 3} {
		if signals := jobspec.SignalsOf(sent[piece].Message.GetToChild().GetSignal(), int32(piece)); len(jobspec.SignalsAfter(signals, had)) != 1 {
			t.Errorf("piece %d has had %d, and is sent %v", piece, had, signals)
		}
	}
}
