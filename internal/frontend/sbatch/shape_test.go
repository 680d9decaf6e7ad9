package sbatch

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

func TestWholeNodes(t *testing.T) {
	checkReadings(t, "-t 60 -M corvid", []reading{
		{"-N 1k", "1h corvid:1024", ""},
		{"-n 128", "1h corvid:2 (64 CPUs)", ""},
		{"-n 129", "1h corvid:3 (43 CPUs)", ""},
		{"-n 5 -c 40", "1h corvid:5 (40 CPUs)", ""},
		{"-n 200 -O", "1h corvid:1", ""},
		{"-N 3 -n 10 -c 2", "1h corvid:3 (8 CPUs)", ""},
		{"-n 10 --ntasks-per-node=4", "1h corvid:3 (4 CPUs)", ""},
		{"-N 4 -n 2", "1h corvid:2", "lowered from 4 to 2"},
		{"-N 2-8", "1h corvid:2-8", ""},
		{"-N 2-8 --use-min-nodes", "1h corvid:2", ""},
		{"-N 2-8 -n 4", "1h corvid:2-4 (2 CPUs)", ""},
		{"-N 1-8 -n 8 --ntasks-per-node 4", "1h corvid:2 (4 CPUs)", ""},
		{"-N 1-9:4 -n 129", "1h corvid:9 (15 CPUs) | corvid:5 (26 CPUs)", ""},
		{"-N 8,4,2 -n 129 --use-min-nodes", "1h corvid:4 (33 CPUs)", ""},
		{"--mem=1500K", "1h corvid:1 (2M memory)", ""},
		{"--mem=1.5G --mincpus=3", "1h corvid:1 (3 CPUs, 1536M memory)", ""},
		{"--mem=0", "1h corvid:1 (a whole machine)", ""},
		{"-n 16 --mem-per-cpu=100G", "1h corvid:4 (4 CPUs, 400G memory)", ""},
		{"--gres=gpu", "1h corvid:1 (1 GPU)", ""},
		{"--gres=gpu:a100:0,nvme:0", "1h corvid:1", ""},
		{"--gres=gpu:h100", "1h corvid:1 (1 h100 GPU)", ""},
		{"-G 16", "1h corvid:4 (4 GPUs)", ""},
		{"-G h100:16 --cpus-per-gpu=2 --mem-per-gpu=1G", "1h corvid:2 (16 CPUs, 8G memory, 8 h100 GPUs)", ""},
		{"-G 8 --gpus-per-node=2", "1h corvid:4 (2 GPUs)", ""},
		{"-n 8 --gpus-per-task=1", "1h corvid:2 (4 CPUs, 4 GPUs)", ""},
		{"-n 4 --tres-per-task=cpu=2,gres/gpu=3", "1h corvid:4 (2 CPUs, 3 GPUs)", ""},
		{"-G 8 --ntasks-per-gpu=2", "1h corvid:2 (8 CPUs, 4 GPUs)", ""},
		{"--sockets-per-node=2 --gpus-per-socket=2", "1h corvid:1 (2 CPUs, 4 GPUs)", "counts only toward"},
		// The scarcer class is for what the other cannot do.
		{"-G 8", "1h corvid:1 (8 GPUs)", ""},
		{"-n 2 -c 65", "1h corvid:2 (65 CPUs)", ""},
		{"-n 76800", "1h corvid:1200 (64 CPUs)", ""},
		{"-N 2 -n 190", "1h corvid:2 (95 CPUs)", ""},
	})
}

func TestChoiceOfCluster(t *testing.T) {
	const unnamed = "no cluster is named"
	checkReadings(t, "-t 60", []reading{
		{"", "1h basalt:1", unnamed},
		{"-G 1", "1h corvid:1 (1 GPU)", unnamed},
		{"--mem=1T", "1h fenwick:1 (1T memory)", unnamed},
		{"--tmp=1T -C 'x|(nvme&nvme)'", "1h tern:1 (1T storage, nvme, nvme)", unnamed},
		{"-M tern,fenwick -N 900", "1h fenwick:900", ""},
		{"-M corvid,tern", "1h tern:1 | corvid:1", ""},
		{"-p tern", "1h tern:1", ""},
		{"-M all -p tern", "1h tern:1", ""},
		{"-p gpu", "1h corvid:1", ""},
		{"-p h100", "1h corvid:1 (h100 GPUs)", ""},
		{"-p nvme", "1h tern:1 (nvme)", ""},
		{"-p gpu_long", "1h corvid:1", "names no cluster"},
		{"-p batch,gpu", "1h basalt:1", "names no cluster"},
		{"-M tern -p express", "1h tern:1", "names no cluster"},
	})
}

func TestPartitionsOfOneCluster(t *testing.T) {
	lab, err := site.Parse("lab.toml", []byte(`name = "lab"
[[cluster]]
name = "lab"
nodes = [{names = "c[1-4]", cpus = 8, memory = "8G"}, {names = "g1", cpus = 8, memory = "8G", gpus = 2}]`))
	if err != nil {
		t.Fatal(err)
	}
	for partition, want := range map[string]string{"gpu": "1h lab:1 (1 GPU)", "express": "1h lab:1", "batch,gpu": "1h lab:1"} {
		r := request("-t 60 -p " + partition)
		r.Site = FromFile(lab)
		if got := outline(mustRead(t, r).Spec); got != want {
			t.Errorf("-p %s gives %s, want %s", partition, got, want)
		}
	}
}

func TestListsGiveAlternatives(t *testing.T) {
	checkReadings(t, "-t 60", []reading{
		{"-M basalt,fenwick -N 2", "1h basalt:2 | fenwick:2", ""},
		{"-p fenwick,basalt,fenwick", "1h fenwick:1 | basalt:1", ""},
		{"-M corvid,basalt", "1h basalt:1 | corvid:1", ""},
		{"-M basalt,corvid --gpus 4", "1h corvid:1 (4 GPUs)", ""},
		{"-M basalt,fenwick -N 2-4\nhetjob\n-M tern", "1h basalt:2-4 | fenwick:2-4 + tern:1", ""},
	})
	job := mustRead(t, request("-t 1 -M basalt,fenwick"+strings.Repeat("\nhetjob", 7)))
	if n := len(jobspec.Combinations(job.Spec.Pieces)); n != jobspec.MaxCombinations || len(job.Warnings) != 1 {
		t.Errorf("8 parts with 2 clusters each give %d combinations, and the warnings %q", n, job.Warnings)
	}
}

func TestEachAlternativeHasItsOwnVariables(t *testing.T) {
	asked := mustRead(t, request("-t 1 -M basalt\nhetjob\n-M basalt,fenwick -N 2,4 --ntasks-per-node 3")).Spec
	for _, combination := range jobspec.Combinations(asked.Pieces) {
		spec := jobspec.Chosen(asked, combination)
		got := spec.Pieces[1]
		for piece, name := range []string{"%s_HET_GROUP_1", "%s"} {
			value := func(of string) string { return jobenv.Value(spec.Pieces[piece].Script.Env, fmt.Sprintf(name, of)) }
			if value("SLURM_JOB_PARTITION") != got.Cluster || value("SLURM_NTASKS") != fmt.Sprint(3*got.Nodes) {
				t.Errorf("on %s, piece %d has %q", jobspec.Where(spec), piece, spec.Pieces[piece].Script.Env)
			}
		}
	}
}

func TestHetjobs(t *testing.T) {
	checkReadings(t, "-t 60 -M basalt -N 4", []reading{
		{"hetjob\n-M corvid -N 2 --gres=gpu:4", "1h basalt:4 + corvid:2 (4 GPUs)", ""},
		{"packjob -p tern", "1h basalt:4 + tern:1", ""},
		{"-c 2 --mem=5G\nhetjob", "1h basalt:4 (2 CPUs, 5G memory) + basalt:1 (5G memory)", ""},
		{"--mem=5G\nhetjob\n--mem-per-cpu=1G\nhetjob", "1h basalt:4 (5G memory) + basalt:1 (1G memory) + basalt:1 (5G memory)", ""},
		{"hetjob\n-t 90", "1h30m basalt:4 for 1h + basalt:1", ""},
		{"hetjob\n-t 10\nhetjob", "1h basalt:4 + basalt:1 for 10m + basalt:1 for 10m", ""},
		{"hetjob\n-o out", "1h basalt:4 + basalt:1", "from its first part"},
		{"-J hetjob", "1h basalt:4", ""},
	})
	for line, want := range map[string]string{
		"-t 5 -N 3":                "5m basalt:3 + tern:3",
		"-N 3 : -N 7":              "1h basalt:3 + tern:7",
		": : -M corvid --gpus=1 -": "1h basalt:4 + tern:2 + corvid:1 (1 GPU)",
	} {
		if got := outline(mustRead(t, request("-t 60 -M basalt -N 4\nhetjob\n-M tern -N 2", strings.Fields(line)...)).Spec); got != want {
			t.Errorf("sbatch %s gives %s, want %s", line, got, want)
		}
	}
}

func TestAnOverriddenPartitionIsNotToldToTheScript(t *testing.T) {
	r := request("-t 1 -p basalt")
	r.Args = append([]string{"-M", "fenwick"}, r.Args...)
	if got := jobenv.Value(mustRead(t, r).Spec.Pieces[0].Script.Env, "SLURM_JOB_PARTITION"); got != "fenwick" {
		t.Errorf("it is told %q", got)
	}
}
