package cli

import (
	"crypto/rand"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestAFullQuotaAfterACommandWithNoAnswerIsUnknown(t *testing.T) {
	var code atomic.Uint32
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("TUTTI_CREDENTIAL", apitest.StartWithLeaders(t, func(call apitest.Call) (proto.Message, error) {
		if request, ok := call.Request.(*tuttiv1.SubmitRequest); ok && request.Recall {
			return nil, connect.NewError(connect.CodeNotFound, "none")
		}
		return nil, connect.NewError(connect.Code(code.Load()), "no")
	}).Credential)
	for _, step := range []struct {
		answer connect.Code
		flags  string
		want   int
	}{
		{connect.CodeFailedPrecondition, "--key a", exitFailure}, {connect.CodeInternal, "--key a --timeout 3s", exitUnknown},
		{connect.CodeFailedPrecondition, "--key a", exitUnknown}, {connect.CodeFailedPrecondition, "--key b", exitFailure},
		// Only a command with no answer prints such a key, and it may have had another home folder.
		{connect.CodeFailedPrecondition, "--key " + rand.Text(), exitUnknown},
	} {
		code.Store(uint32(step.answer))
		if output, got := runUserVerb("submit -M basalt -t 1h " + step.flags); got != step.want {
			t.Errorf("%+v exited %d: %s", step, got, output)
		}
	}
}

func TestACommandsOriginIsWhatWasTyped(t *testing.T) {
	var origin atomic.Uint64
	t.Setenv("TUTTI_CREDENTIAL", apitest.StartWithLeaders(t, func(call apitest.Call) (proto.Message, error) {
		if request, ok := call.Request.(*tuttiv1.SubmitRequest); ok {
			origin.Store(request.Origin)
			return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1001}}, nil
		}
		return &tuttiv1.StatusResponse{}, nil
	}).Credential)
	of := func(flags, script string) uint64 {
		if code := Main(strings.Fields("submit -M basalt -t 1h --begin +2h - "+flags), strings.NewReader(script), io.Discard, io.Discard); code != 0 {
			t.Fatalf("%s exited %d", flags, code)
		}
		return origin.Load()
	}
	first := of("", "run")
	if again := of("--key k -q --comment again --timeout 1m", "run"); first == 0 || again != first {
		t.Errorf("the origin went from %d to %d", first, again)
	}
	seen := map[uint64]string{first: "nothing", of("", "other"): "the script"}
	for _, flags := range []string{"--begin +3h", "-t 2h", "-N 2", "-a 1-2", "--env A=1", "--env A=2", "--hold", "-o x", "argument"} {
		if other := of(flags, "run"); seen[other] != "" {
			t.Errorf("%s has the origin of %s", flags, seen[other])
		} else {
			seen[other] = flags
		}
	}
	if t.Setenv("TUTTI_CASE", "2"); seen[of("", "run")] != "" || len(seen) != 11 {
		t.Error("the environment or the script does not count")
	}
}

type slowReader struct {
	io.Reader
	until time.Time
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(r.until))
	return r.Reader.Read(buffer)
}

func TestASlowStandardInputIsNoOutage(t *testing.T) {
	t.Setenv("TUTTI_CREDENTIAL", apitest.StartWithLeaders(t, func(call apitest.Call) (proto.Message, error) {
		if _, ok := call.Request.(*tuttiv1.SubmitRequest); ok {
			return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1001}}, nil
		}
		return &tuttiv1.StatusResponse{MaxLimit: 3600}, nil
	}).Credential)
	var out strings.Builder
	stdin := slowReader{strings.NewReader("run"), time.Now().Add(5 * time.Second)}
	if code := Main(strings.Fields("submit -M basalt --timeout 4s -"), stdin, &out, &out); code != 0 {
		t.Errorf("exited %d: %s", code, &out)
	}
}

func TestSubmitFailsWithAJobThatHasFailedWithoutStarting(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	for start, want := range map[float64]int{0: exitJobFailed, 1e9: 0} {
		t.Setenv("TUTTI_CREDENTIAL", apitest.StartWithLeaders(t, func(apitest.Call) (proto.Message, error) {
			return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1001, State: tuttiv1.State_STATE_FAILED, Start: start}}, nil
		}).Credential)
		for _, flags := range []string{"", "--quiet", "--json"} {
			if output, got := runUserVerb("submit -M basalt -t 1h " + flags); got != want || !strings.Contains(output, "1001") {
				t.Errorf("with a start of %v, %q exited %d: %s", start, flags, got, output)
			}
		}
	}
}
