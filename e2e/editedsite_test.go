package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestAReservationsJobsStillRunOnceLesserNodesAreAdded(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite+beamAccount)
	sh.run(0, "reserve", "add", "night", "-A", "beam", "--begin", "now", "--for", "8h", "--piece", "ash:2")
	var ids []uint64
	for range 4 {
		spec := s.spec(2, time.Hour, "until [ -e done ]; do sleep 0.1; done")
		spec.Account, spec.Reservation, spec.Pieces[0].Cpus = "beam", "night", 4
		ids = append(ids, s.submit(spec).Id)
	}
	s.await(ids[0], "its start", inState(tuttiv1.State_STATE_RUNNING))
	larger := strings.Replace(smallSite, "[[cluster.nodes]]", "[[cluster.nodes]]\nnames = 'small[1-2]'\ncpus = 2\nmemory = '8G'\n[[cluster.nodes]]", 1)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", larger+beamAccount))
	s.touch("done")
	s.allComplete(ids)
}

func TestAKindOfNodeThatAnEditHasEmptiedCountsForNothing(t *testing.T) {
	text := strings.Replace(smallSite, "[[cluster.nodes]]", "prolog = '/bin/true'\n[[cluster.nodes]]", 1) + beamAccount
	sh, s := newOperatedSite(t, text)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", strings.ReplaceAll(text, "8G", "16G")))
	sh.run(0, "reserve", "add", "night", "-A", "beam", "--begin", "+1h", "--for", "8h", "--piece", "birch:2")
	sh.run(0, "submit", "-M", "birch", "-A", "beam", "--reservation", "night", "--memory", "12G", "-t", "1h")
	for range 8 {
		s.finish(s.submit(simulated(1, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
	}
	s.eventually("a booking with less notice than the prolog's limit", func() bool {
		return sh.command("submit", "-M", "ash", "-A", "beam", "--book", "--begin", "+5m", "-t", "1m").Run() == nil
	})
}
