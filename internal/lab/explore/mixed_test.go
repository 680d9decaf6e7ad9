package explore

import (
	"runtime"
	"slices"
	"testing"
)

func TestSeedsWithMixedFeaturesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var played []uint64
	Each(t.Context(), Mixed(InARow(1, 81)), runtime.GOMAXPROCS(0), func(result Result) {
		if played = append(played, result.Seed); result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
	for _, one := range features {
		for _, other := range features {
			if both := one | other; !slices.ContainsFunc(played, func(seed uint64) bool { return seed&both == both }) {
				t.Errorf("no seed has the features %#x", both)
			}
		}
	}
}

func TestSoundRunsRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{
		"a node's silence is carried on by a wider one":         156500224558081537,
		"a cluster has heard of an end that its parent forgets": 163536961469224246,
		"an urgent job awaits the end of a window":              7881299347907555,
		"a stage-in counts against an urgent right":             145315923493378172,
		"a window takes a booking's lead before its answer":     5633897581786024,
		"a restore undoes a change of dependencies":             4775297815944365660,
		"a dependent has its go just before the loss":           4788817341729211160,
		"a task's sibling had begun before the loss":            4643492690795701154,
		"a job is released whose cancel a restore undid":        4780571004454291794,
		"a job is released whose whole run a restore forgot":    4666015086980634313,
		"a task expires whose array a restore lost":             4643492690795701225,
		"a fallback keeps its room under a cap":                 148900262679944223,
		"a start is promised for just after the stop":           20270596437564777,
		"a job is staging in at the stop":                       64462168317231187,
		"a promise is on its way as its host loses its disks":   18016597532738681,
		"a restored cluster disowns a service":                  162200024049126396,
		"a job expires, and is restored and released":           4638991290729496776,
		"a release sets apart a job whose slot is over":         4672484613463998692,
		"a job is cancelled before its end can be heard":        61159235321332307,
		"a job with needs is given a longer limit":              70437463986720,
		"runs that a restored cluster has lost fill a cap":      4643492690795701215,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := Run(seed, nil).Err; err != nil {
				t.Error(err)
			}
		})
	}
}
