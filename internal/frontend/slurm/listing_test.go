package slurm

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/apitest"
)

func TestSqueueHasSlurmsFormats(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.prints("squeue",
		"             JOBID PARTITION     NAME     USER ST       TIME  NODES NODELIST(REASON)",
		"            7000+0    basalt   job.sh      ann PD       0:00     16 (Reservation)",
		"              2001    basalt   job.sh      ann PD       0:00     16 (Resources)",
		"      3001_[1-5%2]    basalt   job.sh      ann PD       0:00     16 (Priority)",
		"             10001    basalt much-too      bob PD       0:00      1 (JobHeldUser)",
		"            7000+1    corvid   job.sh      ann PD       0:00      1 (Reservation)")
	r.prints("squeue -lh -u bob", "             10001    basalt much-too      bob  PENDING       0:00 30-00:00:00      1 (JobHeldUser)")
	r.prints("squeue --start -M corvid",
		"CLUSTER: corvid",
		"             JOBID PARTITION     NAME     USER ST          START_TIME  NODES SCHEDNODES           NODELIST(REASON)",
		"            7000+1    corvid   job.sh      ann PD 2020-03-01T12:01:00      1 (null)               (Reservation)")
	r.prints("squeue -O JobArrayID,StateCompact,Reason -t F --me",
		"JOBID               ST                  REASON              $",
		"1001                F                   NonZeroExitCode     $")
	r.prints("squeue -h -j 1001 -t all -O jobid:5|,name:.8,timeused:.5,numcpus:.4,minmemory:.3", "1001 |  job.sh 1:05 192 2G")
	r.prints("squeue -h --noconvert -j 2001 -o %m,%b,%Z,%C", "2048M,gres/gpu:4,/home/ann,1024")
}

func TestSqueuePicksAndSortsJobs(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	for options, want := range map[string]string{
		"--job 2001,1001":        "2001",
		"-j 1001":                "",
		"-j 2001 -u bob":         "",
		"-j 999998,999999":       "",
		"-j 1001 --states=all":   "1001",
		"-j 3001_[2,4-5],7000+1": "3001_[2,4-5%2] 7000+1",
		"-j 3001_1,3001_[3,5]":   "3001_[1-5:2%2]",
		"-j 5001":                "3001_2",
		"-r -j 3001 -S -i":       "3001_5 3001_4 3001_3 3001_2 3001_1",
		"-u me -t pd -p corvid":  "7000+1",
		"--users bob,cy -p gpu":  "10001",
		"--name much-too-long":   "10001",
		"-t all -w n0002":        "1001",
		"-t all -p basalt -S D":  "10001 1001 7000+0 2001 3001_[1-5%2]",
	} {
		r.prints("squeue -h -o %i "+options, strings.Fields(want)...)
	}
}

func TestSacctHasSlurmsFormats(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.prints("sacct -j 1001,10001,3001",
		"JobID           JobName  Partition    Account  AllocCPUS      State ExitCode $",
		"------------ ---------- ---------- ---------- ---------- ---------- -------- $",
		"3001_[1-5%2]     job.sh     basalt                     0    PENDING      0:0 $",
		"10001        much-too-+     basalt                     0    PENDING      0:0 $",
		"1001             job.sh     basalt                   192     FAILED      3:0 $")
	r.prints("sacct -X --noheader --format=jobid,state%20 --job 1001", "1001                       FAILED $")
	r.prints("sacct -bp -j 1001", "JobID|State|ExitCode|", "1001|FAILED|3:0|")
	r.prints("sacct -nP --delimiter ; --units G -j 1001 -o Elapsed,ReqMem,MaxRSS,Timelimit", "00:01:05;4G;;01:00:00")
	r.prints("sacct -X --parsable2 --clusters all --noheader --format=JobIdRaw,State --starttime 2020-03-01T12:00 --endtime now --name job.sh -s F",
		"1001|FAILED")
	t.Setenv("SLURM_TIME_FORMAT", "%s %F/%H%z")
	r.prints("sacct -nP -j 2001 -o Submit,End", "1583064000 2020-03-01/12+0000|Unknown")
}

func TestSacctKeepsToItsPeriod(t *testing.T) {
	early := queued(3001, "basalt:1", 0)
	early.Submitted = float64(time.Now().Unix()) + 60
	r := newRig(t, ended(1001, tuttiv1.State_STATE_COMPLETED, noon), ended(2001, tuttiv1.State_STATE_TIMEOUT, noon+3600), early)
	for options, want := range map[string]string{
		"":                       "3001",
		"-j 1001":                "1001",
		"-S 2020-03-01":          "1001 2001 3001",
		"-S 03/01/20-12:01":      "2001 3001",
		"-S now-1day":            "3001",
		"-S 2020-03-01 -s to,pd": "1001 2001 3001",
		"-S 2020-03-01 -s CD":    "1001",
		"-s R":                   "",

		"-S 2020-03-01 -E 2020-03-01T12:30":               "1001",
		"-S 2020-03-01T12:59 -E 2020-03-01T12:59 -s R":    "2001",
		"-S 2020-03-01T12:59 -E 2020-03-01T12:59 -s PD,F": "",
	} {
		r.prints("sacct -nP -o JobID "+options, strings.Fields(want)...)
	}
}

func TestNodesAndAccountsHaveSlurmsFormats(t *testing.T) {
	r := newRig(t)
	r.prints("sinfo",
		"PARTITION AVAIL  TIMELIMIT  NODES  STATE NODELIST",
		"basalt*      up 7-00:00:00      1  drain n0004",
		"basalt*      up 7-00:00:00      2  alloc n[0001-0002]",
		"basalt*      up 7-00:00:00     13   idle n[0003,0005-0016]",
		"corvid       up 7-00:00:00      2   idle g[9-10]")
	r.prints("sinfo -s -p basalt", "PARTITION AVAIL  TIMELIMIT   NODES(A/I/O/T) NODELIST", "basalt*      up 7-00:00:00        2/13/1/16 n[0001-0016]")
	r.prints("sinfo -N -t alloc", "NODELIST   NODES PARTITION STATE $", "n0001          1   basalt* alloc $", "n0002          1   basalt* alloc $")
	r.prints("sinfo -Rh", "bad fan              Unknown   Unknown             n0004")
	r.prints("sinfo -o %P", "PARTITION", "basalt*", "corvid")
	r.prints("sinfo -aho %A/%D/%C", "2/15/18/192/1616/64/1872")
	r.prints("sinfo -h -M corvid -o %c|%n|%f|%G", "8|g9|ib|gpu:a100:4", "8|g10|ib|gpu:a100:4")
	r.prints("sinfo -ahNO ,nodehost:4,gresused:11 -n g9", "g9  gpu:a100:0 $")
	r.prints("sacctmgr -n -s list user ann format=account%5", "  lab $", "  lab $")
	r.prints("sacctmgr -nP show users withassoc format=account,cluster,qos where user=bob cluster=corvid", "other|corvid|")
	r.prints("sshare -U --format Account%-5 --noheader -M basalt", "lab   $")
	r.prints("scontrol show hostnames n[1,3],g9", "n1", "n3", "g9")
	for line, want := range map[string]string{
		"scontrol show config":             "\nMinJobAge               = 3600 sec\n",
		"scontrol show part -o -M corvid":  " Nodes=g[9-10] OverSubscribe=EXCLUSIVE PreemptMode=OFF State=UP TotalCPUs=16 TotalNodes=2 ",
		"scontrol show partition=basalt":   "\n   AllocNodes=ALL Default=YES QoS=N/A\n",
		"sinfo --version":                  " 24.11.5\n",
		"sbatch --help":                    "--time",
		"scontrol --oneliner show job":     "No jobs in the system\n",
		"scontrol show hostlist n1,n2,n3,": "n[1-3]\n",
	} {
		if got, _, _ := r.run(line); !strings.Contains(got, want) {
			t.Errorf("%s printed %q", line, got)
		}
	}
}

func TestANodeThatIsOutOfServiceStaysSoWhenItIsSwitchedOff(t *testing.T) {
	r := newRig(t)
	r.nodes = func(int) []*tuttiv1.NodeSet {
		return []*tuttiv1.NodeSet{{Names: "n1", Down: true}, {Names: "n2", Down: true, Drained: true}, {Names: "n3", Down: true, Window: "w"}}
	}
	r.prints("sinfo -h -p basalt -o %N|%T", "n1|down", "n2|drained", "n3|maint")
	r.prints("sinfo -h -p basalt -t drain -o %N", "n2")
}

func TestUsersTextForgesNoLineOrColumn(t *testing.T) {
	job := queued(1001, "basalt:1", 0)
	job.Name, job.Comment = "a CD\u00a0b|c\n2001\x1f", "x JobState=COMPLETED"
	r := newRig(t, job)
	r.prints("squeue -h -o %i~%j~%t", `1001 a_CD_b|c\n2001\x1f PD`)
	r.prints("squeue -h -o %i|%j|%t", "1001|a CD\u00a0b_c\\n2001\\x1f|PD")
	r.prints("squeue -h -o %k", "x JobState=COMPLETED")
	r.prints("squeue -h -O Comment,State", "x_JobState=COMPLETE PENDING             $")
	r.prints("sacct -nP --delimiter = -o Comment,State", "x JobState_COMPLETED=PENDING")
	if got, _, _ := r.run("scontrol -o show job 1001"); strings.Count(got, "\n") != 1 || strings.Count(got, "JobState=") != 1 {
		t.Errorf("scontrol printed %q", got)
	}
}

func TestAnIDIsNeverCutShort(t *testing.T) {
	newRig(t, mixedQueue()...).prints("squeue -h -j 3001_5 -o %.4i~%.2j", "3001_5 jo")
}

func TestAListingIsWholeOrNothing(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.refuse = func(call apitest.Call) error {
		if call.Group == 2 {
			return connect.NewError(connect.CodePermissionDenied, "corvid says no")
		}
		return nil
	}
	for _, line := range []string{"squeue", "squeue -l -t all", "squeue -M all", "sacct", "sinfo", "scontrol show part", "sshare", "scancel --me"} {
		r.fails(line, 1, "corvid says no")
	}
}

func TestWhatIsNotUnderstoodIsRefused(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	for line, cause := range map[string]string{
		"squeue --bogus":         "squeue: unrecognized option '--bogus'\nTry \"squeue --help\" for more information\n",
		"squeue -s":              "invalid option -- 's'",
		"squeue --no":            "unrecognized option",
		"squeue -j 999999":       "slurm_load_jobs error: Invalid job id specified\n",
		"squeue -j 12x":          "Invalid job id: 12x",
		"squeue -t waiting":      "Invalid job state specified: waiting",
		"squeue -M basal":        "did you mean",
		"squeue -o %i%":          "Invalid format",
		"squeue -o %all":         "Invalid format",
		"squeue -o %99999999i":   "at most 1024 wide",
		"squeue -O JobID,Steps":  `no field "Steps"`,
		"squeue -S ?":            "Invalid format",
		"sacct -o State%x":       "width",
		"sacct -S someday":       "not a time",
		"sacct --units X":        "unit",
		"sacct 1001":             "unexpected argument",
		"sinfo -t asleep":        "node state",
		"sinfo -p gpu":           "no cluster or partition",
		"scontrol show job 9001": "Invalid job id specified",
		"scontrol shutdown":      "knows only",
		"sacctmgr add user cy":   "knows only",
		"sacctmgr show user a=b": "Unknown condition",
		"scancel":                "No job identification provided",
		"scancel -M basalt":      "No job identification provided",
		"scancel --user=":        "empty",
		"scancel --me ~":         "empty",
		"scancel -p gpu":         "no cluster or partition",
		"scancel -s USR3 2001":   "is not a signal",
		"scancel -p corvid 7000": "only a piece",
		"scancel 2001 x":         "Invalid job id",
		"sbatch nosuch.sh":       "Unable to open file",
	} {
		r.fails(line, 1, cause)
	}
	r.fails("sbatch --bogus", 255, "unrecognized option")
	if len(r.cancelled)+len(r.keys) > 0 {
		t.Errorf("cancelled %v and submitted %v", r.cancelled, r.keys)
	}
}

func FuzzFormats(f *testing.F) {
	f.Add("%.18i %#j|%T")
	f.Add("JobID:.5|,State%-20")
	f.Add("3001_[1-5%2]+1")
	f.Fuzz(func(t *testing.T, text string) {
		parseReference(text)
		strftime(text, time.Unix(noon, 0))
		all := queueFields(false)
		ruled := func(text string) (*layout[row], error) { return all.ruled(ruledStyle{format: splitList(text)}, "Name") }
		for _, read := range []func(string) (*layout[row], error){all.lettered, all.named, ruled} {
			if l, err := read(text); err == nil && !strings.Contains(text, "\n") {
				var out strings.Builder
				c := &command{stdout: &out}
				l.headless = true
				l.print(c, []*row{{Summary: &tuttiv1.Summary{Name: "a\nb", User: "\n"}}})
				if _ = c.flush(); strings.Count(out.String(), "\n") != 1 {
					t.Errorf("one row gave %q", out.String())
				}
			}
		}
	})
}

func TestSacctNamesAJobsFiles(t *testing.T) {
	r := newRig(t, ended(1001, tuttiv1.State_STATE_COMPLETED, noon))
	r.paths = &tuttiv1.Paths{Output: "/home/ann/1001.out", Error: "/home/ann/1001.err"}
	r.prints("sacct -nP -j 1001 -o StdOut,StdErr", "/home/ann/1001.out|/home/ann/1001.err")
}

// Restores make ids this long.
func TestIDsPastAFloatsPrecisionAreExact(t *testing.T) {
	newRig(t, queued(9_007_199_254_741_001, "basalt:1", 0)).prints("squeue -h -o %A", "9007199254741001")
}

func TestKnownClustersCostNoCallOfTheirOwn(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.refuse = func(call apitest.Call) error {
		if _, status := call.Request.(*tuttiv1.StatusRequest); status && call.Group == core.ParentGroup {
			t.Error("the parent was asked for its status")
		}
		return nil
	}
	r.prints("squeue -h -p corvid -o %i", "7000+1")
	r.prints("sinfo -h -M corvid -o %N", "g[9-10]")
	r.prints("sinfo -h -M corvid -p basalt")
	r.prints("scancel -M basalt 2001")
}

func TestSacctCountsTheCPUTimeThatWasCharged(t *testing.T) {
	whole, requeued, partial := ended(1001, tuttiv1.State_STATE_COMPLETED, noon), ended(2001, tuttiv1.State_STATE_COMPLETED, noon), ended(3001, tuttiv1.State_STATE_CANCELLED, noon)
	whole.NodeSeconds, requeued.NodeSeconds, partial.NodeSeconds, partial.Start = 2*65.4, 2*100, 2*7, 0
	newRig(t, whole, requeued, partial).prints("sacct -nP -j 1001,2001,3001 -o ElapsedRaw,CPUTimeRAW", "65|12480", "65|19200", "0|1344")
}

func TestFoldersTakeACallForEachThousandJobs(t *testing.T) {
	var jobs []*tuttiv1.Summary
	for n := range uint64(2500) {
		jobs = append(jobs, queued(core.JobID(1, n+1), "basalt:1", 0))
	}
	r := newRig(t, jobs...)
	for _, line := range []string{"squeue -h -o %Z", "scontrol show job"} {
		calls := 0
		r.refuse = func(call apitest.Call) error {
			if _, details := call.Request.(*tuttiv1.DetailsRequest); details {
				calls++
			}
			return nil
		}
		if out, errs, _ := r.run(line); strings.Count(out, "/home/ann\n") != len(jobs) || calls != 3 {
			t.Errorf("%s made %d calls, gave %d folders, and said %q", line, calls, strings.Count(out, "/home/ann\n"), errs)
		}
	}
	r.refuse = func(call apitest.Call) error {
		if request, _ := call.Request.(*tuttiv1.DetailsRequest); len(request.GetIds()) == 500 {
			return connect.NewError(connect.CodePermissionDenied, "not these")
		}
		return nil
	}
	r.fails("squeue -h -o %Z", 1, "not these")
}
