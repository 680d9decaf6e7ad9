//go:build slurm

package e2e

import "testing"

func TestBridgeStopsPiecesInTheReverseOfTheirNeeds(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"cancel": "tutti cancel", "limit": ""} {
		t.Run(name, func(t *testing.T) { newBridgedSite(t, false).stopInOrder(command) })
	}
}
