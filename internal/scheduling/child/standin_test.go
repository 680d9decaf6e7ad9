package child

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestAJobThatLosesAMachineNearItsLimitKeepsItsNodesOnlyFromLowerJobs(t *testing.T) {
	for name, c := range map[string]struct {
		priority  int32
		meanwhile func(r *rig, lost uint64)
		starts    bool
	}{
		"a lower job":  {0, func(*rig, uint64) {}, false},
		"a higher job": {20, func(*rig, uint64) {}, true},
		"a new leader": {0, func(r *rig, _ uint64) { r.lead(r.site) }, false},
		"a cancel":     {0, func(r *rig, id uint64) { call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: id}) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, job, other := withTwoAgents(t, halved, nil), spec("u", 16, 12, 100), spec("v", 8, 3600, 3000)
			job.Priority, other.Priority = 10, c.priority
			lost := r.submit(job)
			r.Disconnected(secondPeer)
			waiting := r.submit(other)
			r.until(30)
			c.meanwhile(r, lost)
			r.until(200)
			got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: waiting}).Job.Summary
			if started := got.State == tuttiv1.State_STATE_RUNNING; started != c.starts {
				t.Errorf("the other job is %v", got)
			}
			if j := r.jobs.get(lost); j != nil && j.standIn != nil {
				t.Error("it still has a stand-in")
			}
		})
	}
}
