package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// growByHand applies a site file to ash and birch as on separate machines.
func growByHand(sh *shell, s *site, text string) {
	sh.run(0, "grow", "--site", writeFile(s.T, "next.toml", text))
	restartByHand(s, "ash")
	restartByHand(s, "birch")
}

func restartByHand(s *site, cluster string) {
	for n := 1; n <= 3; n++ {
		s.terminate(fmt.Sprint(cluster, "-replica-", n))
		machine{site: s, dir: string(s.Folder), args: []string{"replica", cluster, fmt.Sprint(n)}}.start()
	}
}

func TestADrainThatEndedWithAMoveDoesNotComeBack(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "drain", "ash4", "--reason", "it leaves")
	growByHand(sh, s, movedSite)
	sh.run(0, "drain", "ash4", "--reason", "it returns")
	growByHand(sh, s, smallSite)
	sh.shows(sh.run(0, "nodes", "-M", "ash"), `ash +drained .* it returns.* ash4`)
	sh.run(0, "resume", "ash4")
	if nodes := sh.run(0, "nodes", "-M", "ash"); strings.Contains(nodes, "drained") {
		t.Fatalf("after the move back:\n%s", nodes)
	}

	// A node that is only removed and put back keeps its drain, wherever it has been before.
	sh.run(0, "drain", "ash4", "--reason", "bad fans")
	growByHand(sh, s, strings.Replace(smallSite, "ash[1-4]", "ash[1-3]", 1))
	growByHand(sh, s, smallSite)
	sh.shows(sh.run(0, "nodes", "-M", "ash"), `ash +drained .* bad fans.* ash4`)
}
