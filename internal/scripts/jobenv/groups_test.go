package jobenv

import "testing"

func TestALaterGroupsIDIsNotTheWholeJobs(t *testing.T) {
	o := order()
	o.Task.Sizes = []int32{3, 2}
	wantEntries(t, OfScript(o, ann), "SLURM_JOB_ID_HET_GROUP_0=1001 SLURM_JOB_ID_HET_GROUP_1=1001+1 SLURM_JOB_ID_PACK_GROUP_1=1001+1", "")
}
