package slurm

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

func TestSacctGuessesNoCPUsThatWereNotSaved(t *testing.T) {
	old := ended(1001, tuttiv1.State_STATE_COMPLETED, noon)
	old.Cpus = nil
	newRig(t, old).prints("sacct -nP -j 1001 -o AllocCPUS,NCPUS,CPUTime,CPUTimeRAW,AllocTRES", "||||gres/gpu=8,mem=4G,node=2")
}

func TestSacctWarnsOfRunsThatAHistoryHasLost(t *testing.T) {
	r := newRig(t, ended(1001, tuttiv1.State_STATE_COMPLETED, noon))
	r.intercept(func(request proto.Message) proto.Message {
		switch request.(type) {
		case *tuttiv1.DetailsRequest:
			return &tuttiv1.DetailsResponse{Jobs: []*tuttiv1.Details{{Id: 1001, Attempt: 5, FalseStarts: 1}}}
		case *tuttiv1.GetRequest:
			history := []*tuttiv1.Event{{At: noon - 90, Text: "started on n0003"}, {At: noon - 80, Text: "requeued: lost", Cpus: []int64{7}}}
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{History: history}}
		}
		return nil
	})
	if printed, said, _ := r.run("sacct -nPD -j 1001 -o AllocCPUS"); printed != "7\n192\n" || !strings.Contains(said, "lacks 2 earlier runs") {
		t.Errorf("it printed %q, and said %q", printed, said)
	}
}
