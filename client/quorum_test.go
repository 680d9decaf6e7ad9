package client

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func TestAnyTwoQuorumsOfAKeyShareAScheduler(t *testing.T) {
	known := []*scheduler{{name: "parent"}, {name: "a"}, {name: "b"}, {name: "c"}, {name: "slurm"}}
	for count := 1; count < len(known); count++ {
		keepers := []string{"parent", "a", "b", "c"}[:count]
		for _, key := range []string{"chosen", jobspec.DrawnKey(strings.Repeat("A", 26), count-1)} {
			var whole []int
			for set := range 1 << count {
				q := quorum{known: known, key: key, heard: map[string]bool{}, keepers: map[string]bool{}}
				for i, name := range keepers {
					if set>>i&1 == 1 {
						q.hear(name, &tuttiv1.SubmitResponse{Elsewhere: keepers[:count:count]}, nil)
					}
				}
				// With one cluster, that is needed. With more, any one scheduler may be away.
				if q.lacking() == "" {
					whole = append(whole, set)
				} else if away := (1<<count - 1) &^ set; away == 0 || key == "chosen" && count > 2 && away&(away-1) == 0 {
					t.Errorf("of %v, %b is too few for %s", keepers, set, key)
				}
			}
			for _, one := range whole {
				for _, other := range whole {
					if one&other == 0 {
						t.Errorf("of %v, %b and %b both do for %s", keepers, one, other, key)
					}
				}
			}
		}
	}
}
