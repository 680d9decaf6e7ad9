package e2e

import "testing"

func TestSacctTellsWhatAJobAskedForFromWhatItHad(t *testing.T) {
	const report = " -t 1 --wrap true); sacct -nP -o ReqCPUS,ReqTRES,AllocTRES -j $id"
	newSiteFrom(t, gpuSite).converse(
		exchange{"id=$(sbatch -W --parsable -p birch --exclusive" + report, "1|cpu=1,node=1|cpu=4,gres/gpu=4,node=1"},
		exchange{"id=$(sbatch -W --parsable -p birch -n5 --gres=gpu:1" + report, "5|cpu=5,gres/gpu=2,node=2|cpu=8,gres/gpu=8,node=2"},
		exchange{"id=$(sbatch -W --parsable -p ash --mincpus=3 : -p birch -c2" + report, "3|cpu=3,node=1|cpu=4,node=1\n2|cpu=2,node=1|cpu=4,gres/gpu=4,node=1"},
	)
}
