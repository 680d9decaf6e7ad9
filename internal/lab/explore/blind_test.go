package explore

import (
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestOnlyABlackoutWithHalfTheWallClocksWrongIsBlind(t *testing.T) {
	t.Parallel()
	cut := func(group string, at float64) record.Fault {
		return record.Fault{Fault: sim.PowerCut, Target: group, Who: trace.WholeCluster, At: at, For: 5}
	}
	skew := func(group, who string, at float64) record.Fault {
		return record.Fault{Fault: trace.Skew, Target: group, Who: who, At: at, For: 10, By: -10}
	}
	all, parent, ash, beech := trace.AllReplicas, cut("parent", 20), cut("ash", 20), cut("beech", 20)
	for name, c := range map[string]struct {
		groups int
		faults []record.Fault
		blind  bool
	}{
		"one of two":              {2, []record.Fault{skew("ash", all, 15), parent, ash}, true},
		"two of three":            {3, []record.Fault{skew("ash", all, 15), parent, ash, beech, skew("beech", all, 22)}, true},
		"one of three":            {3, []record.Fault{skew("ash", all, 15), parent, ash, beech}, false},
		"a group stays up":        {3, []record.Fault{skew("ash", all, 15), skew("parent", all, 15), parent, ash}, false},
		"the cuts do not overlap": {2, []record.Fault{cut("parent", 10), skew("ash", all, 15), ash}, false},
		"one replica":             {2, []record.Fault{skew("ash", trace.Leader, 15), parent, ash}, false},
		"agents":                  {2, []record.Fault{skew("ash", trace.OneAgent, 15), skew("ash", trace.OneAgent, 16), parent, ash}, false},
		"mended long before":      {2, []record.Fault{skew("ash", all, 5), parent, ash}, false},
		"wrong after the boot":    {2, []record.Fault{parent, ash, skew("ash", all, 26)}, false},
	} {
		if got := findBlindness(c.faults, c.groups); (got != nil) != c.blind {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestABlindSitesPiecesMustShareOneClock(t *testing.T) {
	t.Parallel()
	first := record.Run{ID: "w", Attempt: 1, SiteAhead: 10}
	if err := checkOneClock([]record.Run{first, {ID: "w", Attempt: 1, SiteAhead: 10.2}, {ID: "w", Attempt: 2}, {ID: "j", Attempt: 1}}); err != nil {
		t.Error(err)
	}
	if checkOneClock([]record.Run{first, {ID: "w", Attempt: 1}}) == nil {
		t.Error("pieces may start 10 s apart")
	}
}
