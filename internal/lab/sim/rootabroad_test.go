package sim_test

import (
	"strings"
	"testing"
)

func TestAUserNamedRootRunsAtAPartners(t *testing.T) {
	lines := wide("n", "north", 10, "", "ash", "beech") + wide("s", "south", 10, "", "ash", "beech")
	for _, id := range []string{"a", "b", "c"} {
		lines += strings.Replace(wide(id, "south", 10, "", "beech"), `"at":1,`, `"at":5,`, 1)
	}
	lines = strings.NewReplacer("of-north", "root", "of-south", "root").Replace(lines)
	for _, full := range []bool{false, true} {
		checkAllCompleted(t, playAbroad(t, full, lines+`{"at":120,"stop":true}`))
	}
}
