package explore

import "testing"

func TestAStageInIsOwedAnEpilogThatWasSetDuringItsProlog(t *testing.T) { wantPass(t, 13194140523337) }
