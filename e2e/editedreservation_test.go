package e2e

import (
	"fmt"
	"testing"
	"time"
)

func TestAReservationKeepsItsGPUsThroughEditsOfTheSite(t *testing.T) {
	text := func(memory, more string) string {
		return fmt.Sprintf("name = 'gpus'\n[[cluster]]\nname = 'ash'\n[[cluster.nodes]]\nnames = 'g[1-2]'\ncpus = 4\ngpus = 1\nmemory = '%s'\n%s", memory, more) + beamAccount
	}
	sh, s := newOperatedSite(t, text("8G", ""))
	sh.run(0, "reserve", "add", "night", "-A", "beam", "--begin", "now", "--for", "8h", "--piece", "ash:2")
	for _, memory := range []string{"16G", "4G"} {
		sh.run(0, "restart", "--site", writeFile(t, "new.toml", text(memory, "[[cluster.nodes]]\nnames = 'c[1-2]'\ncpus = 4\nmemory = '8G'\n")))
		spec := s.spec(2, time.Hour, "true")
		spec.Account, spec.Reservation, spec.Pieces[0].Gpus = "beam", "night", 1
		s.allComplete([]uint64{s.submit(spec).Id})
	}
}
