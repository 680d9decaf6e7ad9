package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/pki"
)

func TestARetiredClustersReplicasAllMoveToOtherMachines(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.allComplete([]uint64{s.submit(simulated(1, time.Second, "ash")).Id, s.submit(simulated(2, time.Second, "ash", "birch")).Id})
	past := func() string { return sh.run(0, "history", "--json") + sh.run(0, "usage", "--json") }
	before, retired := past(), strings.Replace(smallSite, `name = "ash"`, "name = \"ash\"\nretired = true", 1)
	sh.run(0, "restart", "--site", writeFile(t, "retired.toml", retired))
	addresses := slices.Clone(must(pki.Load(s.Folder.Credential()))(t).Schedulers[ash].Addresses)
	for i := range addresses {
		name := fmt.Sprint("ash-replica-", i+1)
		if i == len(addresses)-1 { // The first credential names none of the new machines.
			check(t, os.Remove(s.Folder.Credential()))
			sh.run(0, "credential", s.client.User(), "--admin", "--out", s.Folder.Credential())
		}
		s.terminate(name)
		check(t, os.RemoveAll(string(s.process(name))))
		addresses[i] = strings.Replace(addresses[i], "127.0.0.1", "127.0.0.2", 1)
		edited := strings.Replace(retired, "retired = true", "retired = true\nreplicas = [\""+strings.Join(addresses, `", "`)+`"]`, 1)
		check(t, os.WriteFile(s.Folder.SiteFile(), []byte(edited), 0o600))
		check(t, os.Mkdir(string(s.process(name)), 0o700))
		sh.run(0, "credential", "--process", name, "--out", s.process(name).Credential())
		moved := sh.command("replica", "ash", fmt.Sprint(i+1))
		check(t, moved.Start())
		go moved.Wait() //nolint:errcheck // It ends with the site.
		for _, other := range slices.Delete([]string{"1", "2", "3"}, i, i+1) {
			s.moveOut("ash", other).start()
		}
		s.logs(name, "recovered")
	}
	for _, scheduler := range []string{"parent", "birch"} {
		for _, number := range []string{"1", "2", "3"} {
			s.moveOut(scheduler, number).start()
		}
	}
	if after := past(); after != before {
		t.Errorf("the past was\n%s\nand is\n%s", before, after)
	}
	sh.run(0, "backup", "site.zip")
	s.eventually("no warning", func() bool { return !strings.Contains(sh.run(0, "clusters"), "Warning") })
}
