package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
)

// onSlurm returns a site whose clusters a and b keep Slurms with the nodes n1 to n4, and a trace for it.
func onSlurm(t *testing.T, lines string) (*site.Site, *trace.Trace, sim.Options) {
	t.Helper()
	folder := t.TempDir()
	conf, path := filepath.Join(folder, "slurm.conf"), filepath.Join(folder, "trace.jsonl")
	for name, text := range map[string]string{conf: "NodeName=n[1-3]\nNodeName=n4 Gres=gpu:1\nPartitionName=p Nodes=ALL Default=YES MaxTime=60\n", path: lines} {
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	s, err := site.Parse("site.toml", fmt.Appendf(nil, "name = 'x'\n[[cluster]]\nname = 'a'\n[cluster.slurm]\nconf = %q\n[[cluster]]\nname = 'b'\n[cluster.slurm]\nconf = %[1]q\n", conf))
	if err != nil {
		t.Fatal(err)
	}
	slurms, err := slurmsim.ReadSite(s)
	if err != nil {
		t.Fatal(err)
	}
	played, err := trace.Load(path, slurms.WithNodes)
	if err != nil {
		t.Fatal(err)
	}
	return s, played, sim.Options{Seed: 1, SlurmSite: slurms}
}

const slurmTrace = `{"at":-1,"id":"first","user":"ann","limit":600,"runtime":100,"pieces":[{"cluster":"a","nodes":4}]}
{"at":1,"id":"gpu","user":"bob","limit":60,"runtime":600,"pieces":[{"cluster":"b","nodes":1,"gpus":1}]}
{"at":2,"id":"long","user":"bob","limit":7200,"runtime":1,"pieces":[{"cluster":"b","nodes":1}]}
{"at":3,"id":"later","user":"bob","limit":60,"runtime":1,"begin":900,"pieces":[{"cluster":"b","nodes":1}]}
{"at":10,"id":"w","user":"cyd","limit":300,"runtime":30,"pieces":[{"cluster":"a","nodes":2},{"cluster":"b","nodes":3}]}
{"at":20,"cancel":"later"}
{"at":200,"id":"struck","user":"ann","limit":600,"runtime":50,"exit":3,"pieces":[{"cluster":"b","nodes":4}]}
{"at":220,"status":"struck"}
{"at":230,"node_down":"b-n2","for":20}
{"at":480,"stop":true}
`

func TestATraceIsPlayedOnClustersThatKeepTheirOwnSlurm(t *testing.T) {
	t.Parallel()
	s, played, options := onSlurm(t, slurmTrace)
	play := func(played *trace.Trace, full bool) *record.Record {
		options.Full = full
		r, err := sim.Play(s, played, options)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	uncoupled := play(played.Uncoupled(), false)
	for _, full := range []bool{false, true} {
		r := play(played, full)
		var got []string
		for _, run := range r.Runs {
			got = append(got, fmt.Sprint(run.ID, " ", run.Count, " ", run.Outcome))
			if run.ID == "gpu" && run.Nodes != "b-n4" {
				t.Errorf("the job that needs a GPU is on %s", run.Nodes)
			}
		}
		slices.Sort(got)
		if text := strings.Join(got, ", "); text != "first 4 completed, gpu 1 timeout, struck 4 failed, struck 4 node_failure, w 2 completed, w 3 completed" {
			t.Errorf("the runs are %s", text)
		}
		summary := report.Summarize(r, uncoupled)
		if err := summary.Audit.Err(); err != nil || summary.Answers[record.Refused] != 1 || summary.States[record.Cancelled] != 1 {
			t.Errorf("the answers are %v, and the states %v: %v", summary.Answers, summary.States, err)
		}
		// Its piece on a could start once the first job has ended. Agreeing on that takes two saves of Slurm's.
		if wait := summary.Waits[0]; wait.Uncoupled.Mean < 90 || wait.Uncoupled.Mean > 95 || wait.Wait.Mean < wait.Uncoupled.Mean+6 || wait.Wait.Mean > wait.Uncoupled.Mean+40 {
			t.Errorf("the workflow waited %v, and its pieces alone %v", wait.Wait.Mean, wait.Uncoupled.Mean)
		}
		if a := summary.Slurms[0]; a.Calls < 1 || a.AtGate == 0 || a.ReservationChanges == 0 || uncoupled.Site.Clusters[0].Slurm.Calls != 0 {
			t.Errorf("a's Slurm has the figures %+v", a)
		}
		if !reflect.DeepEqual(r, play(played, full)) {
			t.Error("one seed gave two records")
		}
	}
}

func TestWhatASimulatedSlurmLacksIsRefused(t *testing.T) {
	job := `{"at":0,"id":"j","user":"ann","limit":60,"runtime":1,"pieces":[{"cluster":"a","nodes":1}]`
	for _, lines := range []string{job + `,"tasks":5}`, job + "}\n" + `{"at":1,"update":"j","held":true}`, `{"at":1,"node_sick":"n1","how":"launch","for":1}`} {
		_, played, options := onSlurm(t, lines+"\n"+`{"at":9,"stop":true}`)
		if sim.CheckSlurmLines(options.SlurmSite.WithNodes, played) == nil {
			t.Errorf("it takes %s", lines)
		}
	}
}
