package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAHeldArrayTakesADependency(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	run := func(args ...string) { sh.run(0, append(args, "--dir", string(s.Folder))...) }
	for _, scripts := range [][]string{{"test -e made"}, {"test -e made", "true"}} {
		check(t, os.RemoveAll(filepath.Join(s.work, "made")))
		tasks, maker := s.spec(1, time.Minute, scripts...), s.spec(1, time.Minute, "touch made")
		tasks.Array, tasks.Held, maker.Held = &tuttiv1.Array{Indices: "1-3"}, true, true
		array, first := s.submit(tasks).Id, s.submit(maker).Id
		run("after", "--to", fmt.Sprint("afterok:", first), fmt.Sprint(array))
		run("release", fmt.Sprint(array))
		s.stays(time.Second, "the array waits", func() bool {
			return must(s.client.Peek(s.ctx, array))(t).Summary.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY
		})
		run("release", fmt.Sprint(first))
		s.finish(array, tuttiv1.State_STATE_COMPLETED)
	}
}
