package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

// scriptedJobs has one job in each state that the verbs treat differently.
func scriptedJobs() []*tuttiv1.Summary {
	start := float64(time.Date(2020, 3, 1, 12, 30, 45, 0, time.Local).Unix())
	return []*tuttiv1.Summary{
		{Id: 1000, State: tuttiv1.State_STATE_PROMISED, Where: "basalt:512+corvid:64", Start: start + 60},
		{Id: 1001, State: tuttiv1.State_STATE_PENDING, Where: "basalt:1", Start: start + 120, Name: "\x1b[2J\u009b", Reason: "behind 3 jobs",
			Forecast: &tuttiv1.Forecast{Likely: start + 90, Latest: start + 600}},
		{Id: 1002, State: tuttiv1.State_STATE_RUNNING, Where: "corvid:1", Start: start},
		{Id: 2001, State: tuttiv1.State_STATE_COMPLETED},
		{Id: 3001, State: tuttiv1.State_STATE_FAILED},
		{Id: 4001, State: tuttiv1.State_STATE_TIMEOUT},
		{Id: 5001, State: tuttiv1.State_STATE_CANCELLED},
	}
}

// useScriptedSite points the verbs at a site, and returns the specs that it gets.
func useScriptedSite(t *testing.T) chan *tuttiv1.JobSpec {
	jobs, specs := scriptedJobs(), make(chan *tuttiv1.JobSpec, 100)
	site := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		switch request := call.Request.(type) {
		case *tuttiv1.SubmitRequest:
			specs <- request.Spec
			if spec := request.Spec; spec.Key == "k" {
				return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1001, Name: spec.Name, Limit: spec.Limit, Where: jobspec.Where(spec)}}, nil
			}
			if request.Spec.Key == "used" {
				return nil, connect.NewError(connect.CodeInvalidArgument, "the key belongs to job 1001, which is a different job")
			}
			if request.Spec.Name == "fail" {
				return &tuttiv1.SubmitResponse{Job: jobs[4]}, nil
			}
			return &tuttiv1.SubmitResponse{Job: jobs[call.Group]}, nil
		case *tuttiv1.PlanRequest:
			return &tuttiv1.PlanResponse{Start: jobs[0].Start, Promisable: true}, nil
		case *tuttiv1.ListRequest:
			return &tuttiv1.ListResponse{Jobs: jobs[call.Group : call.Group+1]}, nil
		case *tuttiv1.GetRequest:
			i := slices.IndexFunc(jobs, func(job *tuttiv1.Summary) bool { return job.Id == request.Id })
			if i < 0 {
				return nil, connect.Errorf(connect.CodeNotFound, "there is no job %d", request.Id)
			}
			spec := &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Script: &tuttiv1.Script{Text: "run", Env: []string{"TOKEN=secret"}}}}}
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: jobs[i], Spec: spec, ExitCode: 7, History: []*tuttiv1.Event{{Text: "submitted"}}}}, nil
		case *tuttiv1.CancelRequest:
			return nil, jobspec.MayCancel("bob", "ann", false)
		case *tuttiv1.ShareRequest:
			return &tuttiv1.ShareResponse{Standings: []*tuttiv1.Standing{{User: request.User, Share: 0.25, Usage: 7200}}}, nil
		}
		return nil, connect.NewError(connect.CodeUnavailable, "no quorum")
	})
	t.Setenv("TUTTI_CREDENTIAL", site.Credential)
	return specs
}

func runUserVerb(line string) (output string, code int) {
	var out strings.Builder
	code = Main(strings.Fields(line), strings.NewReader("from stdin\r\n"), &out, &out)
	return out.String(), code
}

func TestUserVerbs(t *testing.T) {
	useScriptedSite(t)
	for _, test := range []struct {
		line string
		code int
		want string
	}{
		{"submit -M basalt -t 1h", 0, "Job 1001: pending, start ~2020-03-01 12:32 (now), an estimate; nine in ten such jobs start by 2020-03-01 12:40; behind 3 jobs\n"},
		{"submit --piece basalt:1 --piece corvid:1 -t 1h", 0, "Job 1000: promised, start T=2020-03-01 12:31:45"},
		{"submit -M basalt -t 1h --json", 0, `"start_is":"estimate"`},
		{"submit -M basalt -t 1h -J fail --wait", 10, "Job 3001: failed; exit code 7"},
		{"submit -M basalt -N 2 -t 1h --key used", 2, "belongs to job 1001, which is a different job"},
		{"submit -M basalt", 2, "needs a time limit"},
		{"submit -t 1h", 2, "--cluster: basalt, corvid"},
		{"submit -M basalt -t 90", 2, "needs a unit"},
		{"submit -M basalt -t 1h --node 2", 2, "did you mean --nodes?"},
		{"submit --piece basalt:1 -N 2 -t 1h", 2, "--nodes does not go with --piece"},
		{"submit -M basalt -t 1h --runtime 1s -", 2, "--runtime does not go with a script"},
		{"submit -M basalt -t 1h none.sh", 2, "no such file"},
		{"plan --piece basalt:1 --piece corvid:1 -t 1h", 0, "an estimate\nSubmitted now, it would be promised"},
		{"queue -M basalt --state running --json", 0, "[]\n"},
		{"queue --json", 0, `"name":"\u001b[2J\u009b"`},
		{"queue --state runnin", 2, `did you mean "running"?`},
		{"queue -M baslat", 2, `did you mean "basalt"?`},
		{"show 1001", 0, "Reason     behind 3 jobs\n"},
		{"show 3001 --json", 0, `"exit_code":7`},
		{"show 3001 --json", 0, `"script":{"text":"run","env":["TOKEN=secret"]}`},
		{"wait 2001 --json", 0, `"script":{"text":"run"}`},
		{"submit -M basalt -t 1h -J fail --wait --json", 10, `"script":{"text":"run"}`},
		{"show 9001", 4, "there is no job 9001"},
		{"show x", 2, "not a job id"},
		{"show 7000+1", 2, "give the number before the +"},
		{"cancel 1001", 3, "belongs to bob"},
		{"wait 2001", 0, "Job 2001: completed"},
		{"wait 2001,4001 5001", 11, "Job 5001: cancelled"},
		{"wait 5001", 12, "Job 5001: cancelled"},
		{"wait 1002 --timeout 50ms", 5, "gave up after 0.05s"},
		{"clusters --timeout 50ms", 5, "corvid is unavailable"},
		{"share --me -M corvid", 0, "corvid   0     ann   -        25%    2.0"},
		{"queue --dir " + t.TempDir(), 1, "there is no credential"},
		{"queue --credential /dev/zero", 1, "/dev/zero is over the limit"},
		{"submit -M basalt -t 1h --priority high", 2, `--priority: "high" is not a whole number`},
		{"web --port 99999", 2, `--port: "99999" is out of range`},
		{"queue --me=maybe", 2, "neither true nor false"},
		{"maintenance add x -M basalt --for 1h", 2, `required flag(s) "from"`},
		{"credential keys/ann.pem", 2, "given with --out"},
		{"backup /missing/monday.zip", 2, "there is no folder /missing"},
		{"backup .", 2, "already exists"},
		{"qeue", 2, "queue"},
		{"ls", 2, `did you mean "queue"?`},
		{"queue 1001", 2, `takes only flags, and not "1001"`},
		{"agent basalt-agent-1", 2, "the form is `tutti agent CLUSTER NUMBER`"},
		{"--version", 0, "built with go"},
		{"submit -M basalt --time 1h", 2, "did you mean --limit?"},
		{"submit -p basalt", 2, "did you mean --cluster?"},
		{"queue --wrap", 2, "unknown flag: --wrap\n"},
		{"submit job.sh --epochs 3", 2, "meant for job.sh, put -- before"},
		{"submit -M basalt -t 1h python3 train.py", 2, `use --command "python3 train.py"`},
		{"queue --state failed", 2, "`tutti history`"},
		{"history --state running", 2, "`tutti queue`"},
	} {
		if output, code := runUserVerb(test.line); code != test.code || !strings.Contains(output, test.want) {
			t.Errorf("tutti %s: exit %d, want %d and %q in\n%s", test.line, code, test.code, test.want, output)
		}
	}
}

func TestQueueTellsEstimatesFromPromises(t *testing.T) {
	useScriptedSite(t)
	const want = `ID    NAME           USER  STATE     WHERE                 LIMIT  START                  LATEST            REASON
1002  -                    running   corvid:1              0s     2020-03-01 12:30:45    -
1000  -                    promised  basalt:512+corvid:64  0s     T=2020-03-01 12:31:45  -
1001  \x1b[2J\u009b        pending   basalt:1              0s     ~2020-03-01 12:32      2020-03-01 12:40  behind 3 jobs
`
	if got, _ := runUserVerb("queue"); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	if got, _ := runUserVerb("queue -M corvid"); !strings.Contains(got, "1000") || strings.Contains(got, "1001") {
		t.Errorf("corvid's queue must have the workflow, and not basalt's job:\n%s", got)
	}
}

func TestFlagsOverrideAWorkflowFile(t *testing.T) {
	specs := useScriptedSite(t)
	dir := t.TempDir()
	t.Chdir(dir)
	const file = "limit = '1h'\nfixed_start = true\naccount = 'physics'\n[[piece]]\ncluster = 'basalt'\nnodes = 2\ncommand = 'air'\nenv = {A = '1'}"
	if err := os.WriteFile(filepath.Join(dir, "climate.toml"), []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, _ := runUserVerb("submit climate.toml -q -t 2h --fixed-start=false --key k --clean-env --env B=2"); output != "1001\n" {
		t.Fatal(output)
	}
	want := &tuttiv1.JobSpec{Key: "k", Name: "climate", Account: "physics", Limit: 7200, Pieces: []*tuttiv1.Piece{
		{Cluster: "basalt", Nodes: 2, Script: &tuttiv1.Script{Text: "air", Dir: dir, Env: []string{"A=1", "B=2"}}},
	}}
	jobenv.Self().Give(want.Pieces[0].Script, nil)
	if got := <-specs; !proto.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestTheEnvironmentGoesOnlyToOnesOwnJob(t *testing.T) {
	specs := useScriptedSite(t)
	t.Setenv("TOKEN", "secret")
	for flags, want := range map[string]bool{"": true, "--user ann": true, "--user bob": false} {
		if output, code := runUserVerb("submit -M basalt -t 1h - " + flags); code != 0 {
			t.Fatal(output)
		}
		if script := (<-specs).Pieces[0].Script; slices.Contains(script.Env, "TOKEN=secret") != want || script.Text != "from stdin\n" {
			t.Errorf("with %q, the script is %q, and passing the environment must be %v", flags, script.Text, want)
		}
	}
}
