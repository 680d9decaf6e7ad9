package sbatch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

var (
	harrowgate = site.Harrowgate()
	noon       = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)
)

// script makes a directive of each line that does not start with "#" or "!". A
// line after "!" is left as it is.
func script(lines string) string {
	text := "#!/bin/sh\n"
	for line := range strings.SplitSeq(lines, "\n") {
		if raw, ok := strings.CutPrefix(line, "!"); ok || strings.HasPrefix(line, "#") {
			text += raw + "\n"
		} else {
			text += "#SBATCH " + line + "\n"
		}
	}
	return text + "./app\n"
}

func request(lines string, args ...string) Request {
	return Request{Args: args, Stdin: strings.NewReader(script(lines)), Dir: "/home/ann", Now: noon, Site: FromFile(harrowgate)}
}

func mustRead(t *testing.T, r Request) *Job {
	t.Helper()
	job, err := Read(r)
	if err != nil {
		t.Fatal(err)
	}
	return job
}

// outline gives a job's limit and pieces, as "1h basalt:2 (4 CPUs) + corvid:1".
func outline(spec *tuttiv1.JobSpec) string {
	var pieces []string
	for _, p := range spec.Pieces {
		var options []string
		for _, o := range jobspec.Options(p) {
			options = append(options, strings.TrimSuffix(fmt.Sprintf("%s:%s (%s)", o.Cluster, jobspec.NodesOf(o), site.Need(o)), " ()"))
		}
		if pieces = append(pieces, strings.Join(options, " | ")); p.Limit != 0 {
			pieces[len(pieces)-1] += " for " + units.FormatDuration(core.DurationOf(p.Limit))
		}
	}
	return units.FormatDuration(core.DurationOf(spec.Limit)) + " " + strings.Join(pieces, " + ")
}

// A reading is what some directives should come to.
type reading struct {
	lines, want string
	// warning is part of the only warning. If it is empty, there is none.
	warning string
}

// checkReadings puts the directives in common before each case's own.
func checkReadings(t *testing.T, common string, readings []reading) {
	t.Helper()
	for _, test := range readings {
		job, err := Read(request(common + "\n" + test.lines))
		if err != nil {
			t.Errorf("%q: %v", test.lines, err)
			continue
		}
		if got := outline(job.Spec); got != test.want {
			t.Errorf("%q gives %s, want %s", test.lines, got, test.want)
		}
		if len(job.Warnings) != min(len(test.warning), 1) || !strings.Contains(strings.Join(job.Warnings, ""), test.warning) {
			t.Errorf("%q warns %q, want %q", test.lines, job.Warnings, test.warning)
		}
	}
}

func TestSyntax(t *testing.T) {
	const two = "1h basalt:2"
	const one = "1h basalt:1"
	checkReadings(t, "-M basalt -t 60", []reading{
		{"-N2", two, ""}, {"-N\t2 # -N 3", two, ""}, {"--nodes 2", two, ""}, {`--nodes="2"`, two, ""}, {"-HN2", two, ""},
		{"-N 5\n-N 2", two, ""}, {"-N=2", two, ""}, {"--nodes = 2", two, ""}, {"--nodes= 2", two, ""}, {"-N\u00a02", two, ""},
		{"#SBATCH-N2", two, ""}, {"#SLURM -N2", two, ""}, {"# a note\n!\n!  # another\n-N 2", two, ""},
		{"##SBATCH -N2\n# #SBATCH -N3\n# sbatch -N4 job.sh\n# SBATCH options follow", one, ""},
		{"-N\n2", two, `sbatch:3: --nodes has no value on its line`},
		{"–N 2", two, `read as "-N"`}, {"—nodes=2", two, `read as "--nodes=2"`}, {"-–nodes 2", two, `read as "--nodes"`},
		{"--nodes=“2”", two, "plain quote"}, {"-N2#3", two, "is a comment"}, {"-N2 \\\n!-t 5", two, "does not continue"},
		{"!set -e\n-N2", one, "sbatch:4: \"#SBATCH -N2\" is skipped, as in Slurm, because it is below the first command, on line 3"},
		{"! #SBATCH -N2", one, "skipped"}, {"#sbatch -N2", one, "skipped"}, {"# SBATCH -N2", one, "skipped"},
		{"#!SBATCH -N2", one, "skipped"}, {"#SBTACH -N2", one, "skipped"}, {"!SBATCH -N2", one, "skipped"},
		{"#PBS -l nodes=2", one, "#PBS"}, {"--ignore-pbs\n#PBS -l nodes=2", one, ""},
		{"--tasks=2", "1h basalt:1 (2 CPUs)", "short for --tasks-per-node"}, {"--cpus-per-t 3", "1h basalt:1 (3 CPUs)", ""},
		{"-o $HOME/out", one, "expands no $"}, {"-J=x", one, "with the ="}, {"--wrap=x", one, "ignored in a script"},
		{"-m cyclic:cyclic", one, ""}, {"-m plane=2", one, "is ignored"},
		{"-J --nodes=2", one, "as its value"}, {"--exclude= --reservation=", one, ""},
	})
}

func TestLimits(t *testing.T) {
	var readings []reading
	for text, want := range map[string]string{
		"90": "1h30m", "24:00": "24m", "0:01": "1m", "1:00:01": "1h1m", "00:90:00": "1h30m", "48:00:00": "2d", "1-12": "1d12h", "2-": "2d",
		"1-12:30": "1d12h30m", "1-0:0:59": "1d1m", "3-00:00:": "3d", "2h": "2h", "1.5h": "1h30m", "90s": "1m30s",
	} {
		readings = append(readings, reading{"-t " + text, want + " basalt:1", ""})
	}
	for _, text := range []string{"0", "0:00", "-1", "UNLIMITED", "infinite"} {
		readings = append(readings, reading{"-t " + text, "365d basalt:1", "the longest limit"})
	}
	checkReadings(t, "-M basalt", append(readings, reading{"", "1d basalt:1", "no time limit is given"}))
}

func TestRefusals(t *testing.T) {
	for lines, want := range map[string]string{
		"--walltime=5": "sbatch:3: sbatch has no option --walltime", "--memory=1G": "did you mean --mem?", "-Z": "no option -Z",
		"--node=2": "--nodefile, --nodelist, --nodes", "-output=x": "two dashes", "-mem 4G": "two dashes", "--hold=1": "takes no value",
		"--time": "needs a value", "-J my run": `"run" is not an option`, `-J "my`: "not closed", "-N1 : -N2": "#SBATCH hetjob",
		"-t 1.5": "--time=1.5", "-t 1:2:3:4": "--time", "-t 99999999999999999999": "--time", "-N $N": "expands no variables",
		"-N 0": "from 1", "-N 8-2": "less than", "-n 0": "at least 1", "-c 4096m": "at most", "--mem=4X": "not a size", "--mem=-1": "not a size",
		"--mem=1G\n--mem-per-cpu=1G": "sbatch:4: --mem-per-cpu=1G: it does not go with --mem",
		"--gres=fpga:1":              "only generic resource is gpu", "--gres=gpu:1.5": "whole number", "--gres=gpu:a100:1,gpu:h100:1": "one type",
		"-G a100:2 --gpus-per-node=h100:1": "one type", "-N4 -G2": "cannot be spread", "--gpus-per-socket=1": "needs --sockets-per-node",
		"-N2 -n10 --ntasks-per-node=2": "10 tasks would need 5 nodes",
		"-M corvid\n--gres=gpu:9":      "sbatch:4: --gres=gpu:9: it asks for 9 GPUs on each node",
		"-M tern\n-N 801":              "sbatch:4: --nodes=801: it asks for 801 nodes, and tern has 800",
		"-M tern -c 49":                "--cpus-per-task=49", "-C nvne": `did you mean "nvme"?`, "-C [a*2&b]": "counts", "-C a&": "features joined",
		"-M corvd": `did you mean "corvid"?`, "-p corvd": `did you mean "corvid"?`, "-M basalt -p corvid": "another cluster",
		"-d singleton:1001": "afterok", "-d after:1001": "afterok", "-d afterok:1001?afterok:2001": "any one", "-a 5-1": "upward",
		"-a 1-3\nhetjob": "cannot be an array", "-A a\nhetjob\n-A b": "one account", strings.Repeat("hetjob ", 64): "over the limit of 64",
		"--open-mode=x": "append or truncate", "-b soon": "--begin", "--export==1": "no name",
	} {
		if _, err := Read(request("-t 60\n" + lines)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", lines, err, want)
		}
	}
	if _, err := Read(request("#PBS -l nodes=2")); err == nil {
		t.Error("a script for PBS alone is taken as one without options")
	}
}

func TestNoOptionIsDroppedInSilence(t *testing.T) {
	for _, o := range options {
		if o.ignored == "" && o.refused == "" {
			continue
		}
		word := "--" + o.name
		if o.takes != nothing {
			word += "=1"
		}
		job, err := Read(request("-M basalt -t 5\n" + word))
		said := fmt.Sprint(err)
		if err == nil {
			said = strings.Join(job.Warnings, "")
		}
		if !strings.HasPrefix(said, "sbatch:3: --"+o.name) || (err != nil) != (o.refused != "") {
			t.Errorf("%s: %q", word, said)
		}
	}
}

func TestTheManualListsEveryOption(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/slurm-scripts.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range options {
		if o.means == "" && !strings.Contains(string(manual), "`--"+o.name+"`") {
			t.Errorf("--%s is missing", o.name)
		}
	}
}

func TestSources(t *testing.T) {
	r := request("-M basalt -t 1 -J script -A script --mem-per-cpu=1G --no-requeue --gres=gpu:4", "-J", "line", "--mem", "2G", "--requeue", "--gpus-per-node=1")
	r.Env = []string{"SBATCH_JOB_NAME=env", "SBATCH_ACCOUNT=env", "SBATCH_PARTITION=corvid", "SBATCH_WAIT=0", "SBATCH_QOS=x"}
	job := mustRead(t, r)
	if spec := job.Spec; spec.Name != "line" || spec.Account != "env" || spec.NoRequeue || job.Wait || outline(spec) != "1m corvid:1 (2G memory, 1 GPU)" {
		t.Errorf("got %v", spec)
	}
	if len(job.Warnings) != 1 || !strings.HasPrefix(job.Warnings[0], "$SBATCH_QOS: --qos is ignored") {
		t.Errorf("warnings: %q", job.Warnings)
	}
}

func TestWholeJobSettings(t *testing.T) {
	job := mustRead(t, request(`-J my\ run#x`+"\n-M tern -t 5 -H --no-requeue --comment 'a #1' -a [1-7:2,20]%2 -b tomorrow\n"+
		"-d 1001,afterok:2001:3001_*\n-e none -i in -D sub --open-mode=append --parsable -W -Q --test-only", "-", "a", "-N2"))
	got := job.Spec.Pieces[0].Script
	got.Env, job.Spec.Pieces = nil, nil
	after, _ := jobspec.ParseAfter("afterany:1001,afterok:2001:3001")
	want := &tuttiv1.JobSpec{
		Name: "my run", Limit: 300, Held: true, NoRequeue: true, Comment: "a #1", Begin: float64(noon.Add(12 * time.Hour).Unix()),
		Array: &tuttiv1.Array{Indices: "1-7:2,20", Throttle: 2}, After: after,
	}
	if !proto.Equal(job.Spec, want) || !job.Parsable || !job.Wait || !job.Quiet || !job.TestOnly || !job.NamedCluster {
		t.Errorf("got %+v", job)
	}
	if !proto.Equal(got, &tuttiv1.Script{
		Text: got.Text, Dir: "/home/ann/sub", Output: "slurm-%A_%a.out", Error: "/dev/null", Input: "in", Args: []string{"a", "-N2"}, Patterns: true, Append: true,
	}) {
		t.Errorf("got %v", got)
	}
}

func TestBegin(t *testing.T) {
	for text, want := range map[string]string{
		"now+90": "03-01 12:01:30", "now+1hour": "03-01 13:00:00", "now+2days": "03-03 12:00:00", "16:00": "03-01 16:00:00", "9:30": "03-02 09:30:00",
		"midnight": "03-02 00:00:00", "teatime": "03-01 16:00:00", "4:30 PM": "03-01 16:30:00", "tomorrow 9am": "03-02 09:00:00", "today": "03-01 00:00:00",
		"04/05/27": "04-05 00:00:00", "040527": "04-05 00:00:00", "04/05/27-10:00": "04-05 10:00:00", "2027-04-05T10:00:07": "04-05 10:00:07",
	} {
		if got, err := ParseTime(text, noon); err != nil || got.Format(time.DateTime) != "2027-"+want {
			t.Errorf("%q: got %v, %v; want %s", text, got, err, want)
		}
	}
}

func TestScriptsAsPeopleSaveThem(t *testing.T) {
	plain := script("-M tern -t 5 -N 2 -J größe")
	utf16 := "\xff\xfe"
	for _, c := range strings.ReplaceAll(plain, "\n", "\r\n") {
		utf16 += string([]byte{byte(c), byte(c >> 8)})
	}
	for _, text := range []string{"\ufeff" + plain, strings.ReplaceAll(plain, "\n", "\r\n"), strings.ReplaceAll(plain, "\n", "\r"), utf16} {
		r := request("", "job.sh")
		r.Dir = t.TempDir()
		if err := os.WriteFile(filepath.Join(r.Dir, "job.sh"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if spec := mustRead(t, r).Spec; outline(spec) != "5m tern:2" || spec.Name != "größe" || spec.Pieces[0].Script.Text != plain {
			t.Errorf("%q gives %v", text, spec)
		}
	}
}

func TestWrap(t *testing.T) {
	spec := mustRead(t, request("-N3", "-Mtern", "-t5", "--wrap", "#SBATCH -N2\necho hi")).Spec
	if spec.Name != "wrap" || outline(spec) != "5m tern:1" || !strings.HasSuffix(spec.Pieces[0].Script.Text, "\necho hi\n") {
		t.Errorf("got %v", spec)
	}
	if _, err := Read(request("", "--wrap", "echo", "hi")); err == nil {
		t.Error("a word after --wrap is dropped")
	}
}

func TestEnvironment(t *testing.T) {
	for export, want := range map[string]string{
		"ALL": "A=old B=b SLURM_CONF=c", "NONE": "SLURM_CONF=c SLURM_EXPORT_ENV=NONE", "ALL,A=new": "A=old B=b SLURM_CONF=c A=new",
		"A=new,ALL": "A=new A=old B=b SLURM_CONF=c", `B,C="x,y",D`: `SLURM_CONF=c SLURM_EXPORT_ENV=B,C="x,y",D B=b C="x,y"`,
	} {
		r := request("-M tern -t 5", "--export", export)
		r.Env = []string{"A=old", "B=b", "SLURM_CONF=c", "SLURM_NTASKS=9", "SLURM_ARRAY_TASK_ID=3", "SLURM_MEM_PER_CPU_HET_GROUP_1=1", "BAD=\xff", "=x"}
		if got := strings.Join(mustRead(t, r).Spec.Pieces[0].Script.Env, " "); !strings.HasPrefix(got, want+" SLURM_SUBMIT_DIR=/home/ann ") || strings.Contains(got, "NTASKS") {
			t.Errorf("--export=%s gives %s, want %s", export, got, want)
		}
	}
}

func TestHetjobVariables(t *testing.T) {
	pieces := mustRead(t, request("-p basalt -t 5 -N2 --ntasks-per-node=3 --mem=1G\nhetjob\n-p corvid -c4 -G a100:2")).Spec.Pieces
	both := []string{"SLURM_HET_SIZE=2", "SLURM_NTASKS_HET_GROUP_0=6", "SLURM_CPUS_PER_TASK_HET_GROUP_1=4", "SLURM_JOB_PARTITION_HET_GROUP_1=corvid"}
	for i, own := range [][]string{{"SLURM_NTASKS=6", "SLURM_NTASKS_PER_NODE=3", "SLURM_MEM_PER_NODE=1024"}, {"SLURM_CPUS_PER_TASK=4", "SLURM_GPUS=a100:2"}} {
		script := pieces[i].Script
		for _, entry := range append(own, both...) {
			if !slices.Contains(script.Env, entry) {
				t.Errorf("piece %d lacks %s", i, entry)
			}
		}
		if !script.Hetjob || strings.Contains(script.Text, "./app") != (i == 0) || slices.Contains(script.Env, "SLURM_NTASKS=6") != (i == 0) {
			t.Errorf("piece %d has %v", i, script)
		}
	}
}

func TestTheSiteIsAskedOnlyWhenNeeded(t *testing.T) {
	down := errors.New("down")
	for lines, want := range map[string]string{
		"-M corvid -t 5 -N 4 -n 200 --gres=gpu:2 -C x": "", "-p tern -t 5": "", "-p tern -t 5 -n 8 --ntasks-per-node=2\nhetjob\n-p basalt -n 1": "",
		"-p tern -n 200": "tern", "-t 5": "basalt", "-t 5 -G 1": "basalt corvid",
	} {
		r := request(lines)
		var asked []string
		describe := r.Site.Describe
		r.Site.Free, r.Site.Describe = false, func(name string) (Cluster, error) {
			asked = append(asked, name)
			return describe(name)
		}
		if mustRead(t, r); strings.Join(asked, " ") != want {
			t.Errorf("%q asks %q, want %q", lines, asked, want)
		}
		r.Stdin, r.Site.Describe = strings.NewReader(script(lines)), func(string) (Cluster, error) { return Cluster{}, down }
		if _, err := Read(r); errors.Is(err, down) != (want != "") {
			t.Errorf("%q, with the site down: %v", lines, err)
		}
	}
}

// FuzzRead checks that whatever is accepted could run, and that asking the site
// changes no job that does.
func FuzzRead(f *testing.F) {
	f.Add(script("-N 2-8:2 -n 300 -c 2 --mem-per-cpu=1.5G -t 1-2:3 -C '(nvme|a)&nvme'"), "-J x")
	f.Add(script("-p gpu -G h100:12 --cpus-per-gpu 4 -B 2:*\nhetjob\n–M tern -b “noon” -d afterok:1_2"), "--export=A,B=1 : -t5")
	f.Add(script("-a 1-9%2 --tres-per-task=cpu=2,gres/gpu=1 -n 9"), "--wrap x")
	f.Fuzz(func(t *testing.T, text, line string) {
		read := func(free bool) (*Job, error) {
			r := request("", append(strings.Fields(line), "-")...)
			if _, rest := (&reader{}).scan(wordsOf(r.Args), fromCommandLine); len(rest) > 0 && rest[0].text != "-" {
				t.Skip("it names a file")
			}
			r.Stdin, r.Site.Free = strings.NewReader(text), free
			return Read(r)
		}
		job, err := read(true)
		blind, blindErr := read(false)
		if err != nil || job.Spec == nil {
			return
		}
		if blindErr != nil || !proto.Equal(job.Spec, blind.Spec) {
			t.Fatalf("without the site: %v, %v; with it: %v", blind, blindErr, job.Spec)
		}
		for _, piece := range job.Spec.Pieces {
			if err := jobspec.Fits(harrowgate.Cluster(piece.Cluster), piece); err != nil || piece.Nodes < 1 || piece.Cpus < 0 || piece.Memory < 0 || job.Spec.Limit <= 0 {
				t.Fatalf("%s: %v", outline(job.Spec), err)
			}
		}
	})
}
