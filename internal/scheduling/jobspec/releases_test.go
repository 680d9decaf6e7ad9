package jobspec

import (
	"testing"

	"tutti/api/tuttiv1"
)

// The last release's commands gave no origin, and dropped some of their users' SLURM_ variables.
func TestAKeyOutlastsAnUpgradeOfItsClient(t *testing.T) {
	with := func(env ...string) *tuttiv1.JobSpec {
		return &tuttiv1.JobSpec{Limit: 60, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1, Script: &tuttiv1.Script{Text: "true", Env: env}}}}
	}
	for _, test := range []struct {
		origins [2]uint64
		env     string
		want    string
	}{
		{[2]uint64{0, 7}, "SLURM_CPU_BIND=cores", ""},
		{[2]uint64{0, 7}, "SEED=2", inEnvironment},
		{[2]uint64{6, 7}, "SLURM_CPU_BIND=cores", inEnvironment},
		{[2]uint64{0, 0}, "SLURM_CPU_BIND=cores", inEnvironment},
	} {
		job, repeat := with("SEED=1"), with("SEED=1", test.env)
		first, again := digested(job), digested(repeat)
		first.Origin, again.Origin = test.origins[0], test.origins[1]
		if got := difference(first, again, repeat, func(uint64) *tuttiv1.JobSpec { return job }); got != test.want {
			t.Errorf("%+v differs in %q", test, got)
		}
	}
}
