package explore

import "testing"

func TestAStageInIsOwedAnEpilogThatWasSetDuringItsProlog(t *testing.T) { wantPass(t, 13194140523337) }

func TestAnOrderToEvictLetsNoPrologBeginBesideAnEpilog(t *testing.T) { wantPass(t, 161096114441817234) }

func TestANodeThatWaitsForARunWhichLacksAnotherIsOfferedOnce(t *testing.T) {
	wantPass(t, 193687838582115349)
}

func TestAFallBackBesideAStageInLeavesNoNodeWaitingForItsEpilog(t *testing.T) {
	wantPass(t, 4398046512202)
}
