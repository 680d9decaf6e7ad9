package explore

import "testing"

func TestTheAuditKnowsAJobThatAwaitsAReplacementInVain(t *testing.T) {
	t.Parallel()
	for what, seed := range map[string]uint64{"its only machine is paused past its limit": 186982947419796363, "it lost a node while frozen": 4582833184895637} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			if err := Run(seed, nil).Err; err != nil {
				t.Error(err)
			}
		})
	}
}
