package e2e

import "testing"

func TestAJobWithAChoiceIsOneJobToSlurmsCommands(t *testing.T) {
	s := newSite(t)
	s.write("say.sh", "#!/bin/sh\necho $SLURM_CLUSTER_NAME $SLURM_JOB_NUM_NODES $SLURM_NTASKS $TUTTI_WHERE $TUTTI_ALTERNATIVE $(srun true && echo ran)\n")
	s.converse(
		exchange{"$TUTTI submit -q -M ash -N 4 -t 1h > busy; sbatch -Q -W -t 1 -M ash,birch -N 2-3 --ntasks-per-node 2 -o out say.sh; cat out", "birch 3 6 birch:3 1 ran"},
		exchange{"sbatch --parsable -H -t 1 -p ash,birch -o out say.sh > id; squeue -h -p birch -o '%P %T %D'", "ash,birch PENDING 1"},
		exchange{
			"scontrol release $(cat id); sbatch -Q -W -t 1 -p birch -d afterok:$(cat id) -o /dev/null --wrap :; sacct -nXP -M ash -j $(cat id) -o Partition,State",
			"birch|COMPLETED",
		},
		exchange{"sbatch -Q -W -t 1 -M ash,birch -a 1-6 -o task%a say.sh; cat task* | uniq -c | xargs", "6 birch 1 birch:1 1 ran"},
	)
}

func TestEachAlternativeMayHaveItsOwnScript(t *testing.T) {
	s := newSite(t)
	s.write("flow.toml", `limit = '1m'
[[piece]]
cluster = 'birch'
nodes = 1
command = ':'
[[piece]]
cluster = 'ash'
nodes = 2
command = 'echo first > got'
[[piece.or]]
cluster = 'birch'
nodes = 1
max_nodes = 8
limit = '30s'
command = 'echo $TUTTI_WHERE $((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME)) > got'
`)
	s.converse(
		exchange{"$TUTTI submit -q -M ash -N 4 -t 1h > busy; $TUTTI submit -qW flow.toml > id; cat got", "birch:1+birch:3 30"},
		exchange{"$TUTTI plan -t 1m --piece ash:1,or=birch:2 --json | grep -o 'birch:2'", "birch:2"},
		exchange{"$TUTTI submit -qW -t 1m -M ash,birch --command 'echo $TUTTI_CLUSTER > got' > id; cat got", "birch"},
	)
}

func TestAHetjobsGroupEndsAtItsOwnLimit(t *testing.T) {
	s := newSite(t)
	s.write("het.sh", `#!/bin/sh
#SBATCH -p ash -t 1
#SBATCH hetjob
#SBATCH -p birch -t 1s
until sacct -nXP -o State | grep -q COMPLETING; do sleep 0.2; done
sacct -nXP -o Timelimit | xargs`)
	s.converse(exchange{"sbatch -Q -W -o out het.sh; echo $? $(cat out)", "0 00:01:00 00:00:01"})
}
