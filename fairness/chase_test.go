package fairness

import (
	"fmt"
	"testing"
)

func TestAgreementTakesFewRoundsWhenWindowsRarelyLineUp(t *testing.T) {
	t.Parallel()
	w := newWorkload(1, 48*hour)
	for _, cluster := range []string{"a", "b", "c"} {
		w.saturate(cluster)
	}
	// Half arrive at once, and their owners have each used one cluster heavily.
	for i := range 400 {
		user, at := fmt.Sprint("w", i%40), max(hour, 12*hour*(2*w.Float64()-1))
		if i < 40 {
			w.add(-1, user, hour, hour, on([]string{"a", "b", "c"}[i%3], 16)).ID = fmt.Sprint("past", i)
		}
		w.add(at, user, hour/2, hour/2*w.Float64(), on("a", 1+w.Int32N(24)), on("b", 1+w.Int32N(24)), on("c", 1+w.Int32N(24)))
	}
	coupled, uncoupled, summary := w.compare(t)
	agreed := summary.Agreements
	t.Logf("%d agreed, in %.3f rounds on average and %d at most", agreed.Promised, agreed.MeanRounds, agreed.MaxRounds)
	if agreed.Notice.Count != 400 || agreed.MeanRounds >= 1.1 || agreed.MaxRounds > 3 {
		t.Errorf("only %d workflows started, or agreement took too many rounds", agreed.Notice.Count)
	}
	wantAlike(t, "the workflows' wait", coupled.meanWait("w"), uncoupled.meanWait("w"))
	for _, c := range summary.Clusters {
		t.Logf("cluster %s: %.2f%% busy beside %.2f%%", c.Name, 100*c.Utilisation, 100*c.Uncoupled.Utilisation)
	}
}
