package explore

import (
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestAScriptThatExitedInTimeHasNotTimedOutIfItsRestartComesTooLate(t *testing.T) {
	knownbug.Expect(t, "S1", failureOf(t, 144137178308418599, "ended as timeout"))
}

func TestAStageInIsChargedOnlyItsTimeAcrossAChangeOfLeader(t *testing.T) {
	knownbug.Expect(t, "S2", failureOf(t, 22058952032336, "is charged"))
}
