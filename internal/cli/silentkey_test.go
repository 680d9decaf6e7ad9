package cli

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/apitest"
)

// The job fits only corvid at first. Then basalt gets GPUs, and corvid falls silent.
func TestAKeyIsFoundOnASilentClusterThatOnceAloneHadRoom(t *testing.T) {
	const corvid = 2
	var later atomic.Bool
	var made [corvid + 1]atomic.Int32
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("TUTTI_CREDENTIAL", apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		request, submits := call.Request.(*tuttiv1.SubmitRequest)
		switch {
		case later.Load() && call.Group == corvid:
			return nil, connect.NewError(connect.CodeUnavailable, "no quorum")
		case submits && request.Recall:
			return nil, connect.NewError(connect.CodeNotFound, "no job")
		case submits:
			made[call.Group].Store(1)
			return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: uint64(1000 + call.Group)}}, nil
		}
		nodes := &tuttiv1.Piece{Cpus: 1}
		if later.Load() || call.Group == corvid {
			nodes.Gpus = 1
		}
		return &tuttiv1.StatusResponse{MaxLimit: 3600, Classes: []*tuttiv1.NodeClass{{Nodes: 1, Attributes: nodes}}}, nil
	}).Credential)
	submit := func() int {
		return Main(strings.Fields("submit --key k -"), strings.NewReader("#!/bin/sh\n#SBATCH -M basalt,corvid -G 1 -t 1\n"), io.Discard, io.Discard)
	}
	if code := submit(); code != 0 {
		t.Fatalf("the first command exited %d", code)
	}
	later.Store(true)
	var wrong error
	if code := submit(); made[0].Load()+made[1].Load()+made[corvid].Load() > 1 {
		wrong = fmt.Errorf("the repeat made a second job, and exited %d", code)
	}
	knownbug.Expect(t, "a key can make a second job while a listed cluster is silent", wrong)
}
