//go:build slurm

package e2e

import (
	"testing"

	"tutti/api/tuttiv1"
)

func TestBridgeStopsPiecesInTheReverseOfTheirNeeds(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"cancel": "tutti cancel", "limit": ""} {
		t.Run(name, func(t *testing.T) { newBridgedSite(t, false).stopInOrder(command) })
	}
}

func TestBridgeHeedsWhatAnOwnerHasSaidOfExits(t *testing.T) {
	s := newBridgedSite(t, false)
	s.wantServiceExits()
	s.finish(s.submitFile("retry_on = [75]", "command = '"+failsOnce+"'", "command = 'true'"), tuttiv1.State_STATE_COMPLETED)
}
