package slurm

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/pki"
	"tutti/internal/lab/apitest"
)

func TestScontrolUpdatesATimeLimit(t *testing.T) {
	r, limits := newRig(t), make(chan float64, 10)
	t.Setenv(pki.CredentialEnv, apitest.StartWithLeaders(t, func(call apitest.Call) (proto.Message, error) {
		switch request := call.Request.(type) {
		case *tuttiv1.GetRequest:
			spec := &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Cluster: "basalt"}}}
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: &tuttiv1.Summary{Limit: 3600}, Spec: spec}}, nil
		case *tuttiv1.UpdateRequest:
			limits <- request.GetLimit()
			return &tuttiv1.UpdateResponse{}, nil
		}
		return r.answer(call)
	}).Credential)
	for words, want := range map[string]float64{
		"JobId=1001 TimeLimit=2:00:00": 7200, "timelimit=90 job=1001": 5400, "jobid=1001 Time=1-0": 86400,
		"JobId=1001 TimeLimit=+30": 5400, "JobId=1001 TimeLimit-=10": 3000, "JobId=1001 TimeLimit=UNLIMITED": 7 * 86400,
	} {
		r.prints("scontrol update " + words)
		if len(limits) != 1 || <-limits != want {
			t.Fatalf("%s did not ask once for %g s", words, want)
		}
	}
	r.fails("scontrol update JobId=1001 TimeLimit=soon", 1, "Invalid TimeLimit")
	r.fails("scontrol update JobId=1001 TimeLimit=", 1, "Invalid TimeLimit")
	r.fails("scontrol update JobId=1001 TimeLimit=5 NumNodes=2", 1, "NumNodes")
	r.fails("scontrol update JobId=1001", 1, "TimeLimit=")
	r.fails("scontrol update TimeLimit=5", 1, "Invalid job id")
	if len(limits) > 0 {
		t.Error("a refused command changed a limit")
	}
}
