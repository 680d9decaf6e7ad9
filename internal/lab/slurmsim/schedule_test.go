package slurmsim

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

// zero is on the hour, so that backfill's rounding is easy to follow.
const zero = core.Time(1_800_000_000 * time.Second)

type rig struct {
	*Cluster
	time *Time
}

func writeConf(t *testing.T, text string) *site.Slurm {
	t.Helper()
	path := filepath.Join(t.TempDir(), "slurm.conf")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return &site.Slurm{Conf: path}
}

func newRig(t *testing.T, nodes int, lines ...string) rig {
	t.Helper()
	conf, err := ReadConf(writeConf(t, fmt.Sprintf("NodeName=n[1-%d]\nPartitionName=p Nodes=ALL Default=YES\n%s", nodes, strings.Join(lines, "\n"))))
	if err != nil {
		t.Fatal(err)
	}
	clock := NewTime(zero)
	return rig{New(Config{Name: "n", Conf: conf, Clock: clock, NeverCrashes: true}), clock}
}

// run queues a job that takes its whole limit.
func (r rig) run(user string, nodes int, limit time.Duration) uint64 {
	return r.Run(user, nodes, limit, Sleep(r.time, limit, false))
}

func (r rig) planned() int {
	return len(slices.DeleteFunc(slices.Clone(r.queue), func(j *job) bool { return j.Nodes == nil }))
}

func TestOnlyBackfillPassesAJobThatWaitsAndOnlyIfItDelaysNothing(t *testing.T) {
	r := newRig(t, 4)
	r.run("ann", 2, time.Hour)
	r.nextPass = zero.Add(time.Minute)
	wide, long, short := r.run("ann", 4, time.Hour), r.run("ann", 1, 2*time.Hour), r.run("ann", 1, 30*time.Minute)
	if r.time.Pass(50 * time.Second); r.byID(short).State != bridge.Queued {
		t.Error("the main scheduler passed a job that waits")
	}
	r.time.Pass(20 * time.Second)
	if got := r.byID(short).State; got != bridge.Running {
		t.Errorf("the short job is %v", got)
	}
	if w, l := r.byID(wide), r.byID(long); w.Start != r.jobs[0].End || l.Start != zero.Add(2*time.Hour) {
		t.Errorf("the plans are for %v and %v", w.Start.Sub(zero), l.Start.Sub(zero))
	}
}

func TestBackfillTakesEndsThatAreFarOffInBatches(t *testing.T) {
	r := newRig(t, 4)
	for _, minutes := range []time.Duration{10, 70, 71, 300} {
		r.run("ann", 1, minutes*time.Minute)
	}
	pair := r.run("ann", 2, time.Hour)
	// Two nodes are free after 70 minutes, but the next end is in the same batch.
	if r.time.Pass(40 * time.Second); r.byID(pair).Start != r.jobs[2].End {
		t.Errorf("it is planned for %v", r.byID(pair).Start.Sub(zero))
	}
}

func TestBackfillStopsAtItsDepthItsTableAndItsWindow(t *testing.T) {
	for parameters, want := range map[string]int{
		"bf_max_job_test=40,bf_node_space_size=1000": 40,
		"bf_node_space_size=20":                      19,
		"bf_window=100":                              9,
	} {
		r := newRig(t, 2, "SchedulerParameters="+parameters)
		for range 100 {
			r.run("ann", 1+len(r.queue)%2, 11*time.Minute)
		}
		if r.time.Pass(40 * time.Second); r.planned() != want {
			t.Errorf("with %s, %d jobs have plans, and not %d", parameters, r.planned(), want)
		}
	}
}

func TestAChangeOfAReservationCutsALongPassShortEvenWithBfContinue(t *testing.T) {
	depth := func(parameters string, meddle func(rig)) int {
		r := newRig(t, 6000, "SchedulerParameters=bf_node_space_size=2000,"+parameters)
		for range 1000 {
			r.run("ann", 100, time.Hour)
		}
		for range 120 {
			r.time.Pass(time.Second)
			meddle(r)
		}
		return r.Stats.Depth / r.Stats.Passes
	}
	submit := func(r rig) { r.run("bob", 6000, time.Hour) }
	reserve := func(r rig) {
		far := r.now().Add(time.Duration(1000+len(r.reservations)) * time.Hour)
		if err := r.Reserve(bridge.Reservation{Label: fmt.Sprint(far), Names: "n1", From: far, Until: far.Add(time.Minute)}, "ann"); err != nil {
			t.Fatal(err)
		}
		r.deadline = core.Never - core.Time(time.Hour)
	}
	if quiet, continued := depth("", func(rig) {}), depth("bf_continue", submit); quiet != 500 || continued != 500 {
		t.Errorf("whole passes tried %d and %d jobs", quiet, continued)
	}
	if submitted, reserved := depth("", submit), depth("bf_continue", reserve); submitted > 400 || reserved != submitted {
		t.Errorf("passes that were cut short tried %d and %d jobs", submitted, reserved)
	}
}

func TestFairShareAndAgeReorderTheQueueOnlyEachPeriod(t *testing.T) {
	r := newRig(t, 1, "PriorityType=priority/multifactor", "PriorityWeightFairshare=1000 PriorityWeightAge=2000 PriorityMaxAge=10:00:00")
	r.AddAccounts([]site.Account{{Name: "all", Shares: 1, Users: map[string]float64{"ann": 1, "bob": 1, "cyd": 1}}})
	r.run("ann", 1, 20*time.Hour)
	anns, bobs := r.run("ann", 1, time.Hour), r.run("bob", 1, time.Hour)
	if r.byID(anns).Priority != r.byID(bobs).Priority {
		t.Error("they differ before anything was used")
	}
	// Root is first of four users, and bob and cyd share the second place. A job gains 200 in an hour.
	r.time.Pass(time.Hour + 5*time.Minute)
	ann, bob := r.byID(anns).Priority, r.byID(bobs).Priority
	if bob-ann != 750-250 || bob < 750+200 || bob > 750+217 || r.queue[0].ID != bobs {
		t.Errorf("ann has %d, and bob %d", ann, bob)
	}
	if fresh := r.byID(r.run("bob", 1, time.Hour)).Priority; fresh != 750 {
		t.Errorf("bob's new job has %d", fresh)
	}
}

func TestAJobGetsTheLightestNodesInTheShortestStretchThatIsLongEnough(t *testing.T) {
	r := newRig(t, 10, "NodeName=heavy[1-4] Weight=5")
	free := newNodeSet(r.Nodes)
	free.add(0, 1, 2, 3, 5, 6, 8, 10, 11, 12, 13)
	for size, want := range map[int]string{1: "n9", 2: "n[6-7]", 3: "n[1-3]", 5: "n[1-4,9]", 9: "n[1-4,6-7,9],heavy[1-2]"} {
		if got := r.HostList(r.choose(free, size)); got != want {
			t.Errorf("a job of %d gets %s, and not %s", size, got, want)
		}
	}
}

func TestSlurmConfGivesThePartitionsNodesAndNamesWhatIsIgnored(t *testing.T) {
	nodes := writeConf(t, "NodeName=DEFAULT Sockets=2 CoresPerSocket=8 \\\n RealMemory=1024\nnodename=g[1-2] Gres=gpu:a100:4 Features=ib,nvlink # fast\nNodeName=c[1-9]\n")
	file := writeConf(t, "Include "+nodes.Conf+"\nNodeSet=fast Feature=nvlink\nPartitionName=other Nodes=ALL Default=YES\nPartitionName=mine Nodes=c[1-3],fast MaxTime=2:00:00\n"+
		"KillWait=10\nPriorityWeightQOS=5\nPriorityWeightTRES=0\nSchedulerParameters=defer,bf_interval=60,bf_max_job_user=5\n")
	file.Partition = "mine"
	conf, err := ReadConf(file)
	if err != nil {
		t.Fatal(err)
	}
	got := fmt.Sprint(len(conf.Nodes), conf.Classes, conf.Classes[conf.Nodes[0].Class].Count, conf.Settings.MaxLimit, conf.Settings.LeadTime, conf.MaxTime, conf.Ignored)
	if want := "5 [16 CPUs, 1G memory 16 CPUs, 1G memory, 4 a100 GPUs, ib, nvlink] 2 2h0m0s 1m10s 1m0s [bf_max_job_user priorityweightqos]"; got != want {
		t.Errorf("it read\n%s\nand not\n%s", got, want)
	}
	for text, want := range map[string]string{
		"NodeName=n1": "no partition with Default=YES", "PartitionName=p Nodes=ALL Default=YES": "no nodes", "Include slurm.conf": "without end",
		"NodeName=n1\nPartitionName=p Nodes=ALL Default=YES\nSchedulerParameters=bf_interval=-1": "bf_interval",
	} {
		if _, err := ReadConf(writeConf(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
