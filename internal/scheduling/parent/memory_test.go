package parent

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestAnEnsemblesScriptCountsForEachTaskThatMayBeHeld(t *testing.T) {
	for throttle, want := range map[int32]int{0: 3, 8: 11} {
		r, taken := newRig(t), 0
		r.site.Policy.MachineMemory = 8 * 100e6
		for range 20 {
			s := spec("a", "b")
			s.Held, s.Array = true, &tuttiv1.Array{Indices: "1-32", Throttle: throttle}
			s.Pieces[0].Script, s.Pieces[1].Script = &tuttiv1.Script{Text: strings.Repeat("#", 1e6), Dir: "/"}, &tuttiv1.Script{Text: "#", Dir: "/"}
			if r.submit(s).Err == nil {
				taken++
			}
		}
		if taken != want {
			t.Errorf("with a throttle of %d, %d fitted into 100 MB", throttle, taken)
		}
	}
}
