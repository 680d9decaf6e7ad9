package e2e

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestFourReplicasOfFiveReturnWithoutTheFifth(t *testing.T) {
	s := newSiteFrom(t, smallSite+"[parent]\nreplicas = 5\n")
	id := s.submit(s.spec(1, time.Minute, "true", "true")).Id
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	var revivals []func() error
	for replica := 1; replica <= 5; replica++ {
		revivals = append(revivals, must(s.Kill(core.Addr{Peer: core.Peer{Group: core.ParentGroup}, Replica: replica}))(t))
	}
	for _, revive := range revivals[1:] {
		check(t, revive())
	}
	s.finish(s.submit(s.spec(1, time.Minute, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}
