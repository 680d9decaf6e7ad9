package e2e

import (
	"strings"
	"testing"
)

// besideBirch1 is besideAsh1 with a second cluster.
func besideBirch1(inAsh, inBirch string) string {
	return besideAsh1(inAsh) + "[[cluster]]\nname = 'birch'\nnodes_per_agent = 1\nnodes = [{ names = 'birch1', cpus = 4, memory = '8G' }, " + inBirch + "]\n"
}

func TestAMachineThatWasRemovedUnderAJobIsNotPutBackSliced(t *testing.T) {
	sh, s := newOperatedSite(t, besideBirch1(wholeAsh2, ""))
	id := strings.TrimSpace(sh.run(0, "submit", "--quiet", "-M", "ash", "--gpus", "2", "-t", "1h"))
	s.eventually("it to run", func() bool { return strings.Contains(sh.run(0, "queue"), "running") })
	sh.run(0, "restart", "--site", writeFile(t, "less.toml", besideBirch1("", "")))
	here, there := writeFile(t, "here.toml", besideBirch1(slicedAsh2, "")), writeFile(t, "there.toml", besideBirch1("", slicedAsh2))
	for _, file := range []string{here, there} {
		for _, verb := range []string{"grow", "restart"} {
			sh.shows(sh.run(1, verb, "--site", file), "changes the slices of ash2")
		}
	}
	sh.run(0, "cancel", id)
	s.eventually("the edit to be taken", func() bool { return sh.command("grow", "--site", here).Run() == nil })
}

func TestAMachineThatMovesAndIsSlicedAnewStaysDrained(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"grow", "restart"} {
		t.Run(verb, func(t *testing.T) {
			sh, _ := newOperatedSite(t, besideBirch1(wholeAsh2, ""))
			sh.run(0, "drain", "ash2")
			sh.shows(sh.run(0, verb, "--site", writeFile(t, "moved.toml", besideBirch1("", slicedAsh2))), "is drained in birch")
			if verb == "grow" {
				sh.run(0, "restart")
			}
			sh.shows(sh.run(0, "nodes"), `birch +\S*drained\S* +2 .* sliced anew`)
			sh.run(0, "resume", "ash2")
			sh.run(0, "submit", "-M", "birch", "--gpus", "1", "-t", "1m", "--runtime", "0.1s", "--wait")
		})
	}
}

func TestAWindowKeepsAMachineFromMovingHoweverItIsSliced(t *testing.T) {
	t.Parallel()
	for name, was := range map[string]string{"whole": wholeAsh2, "sliced": slicedAsh2} {
		t.Run(name, func(t *testing.T) {
			sh, _ := newOperatedSite(t, besideBirch1(was, ""))
			sh.run(0, "drain", "ash2")
			sh.run(0, "maintenance", "add", "repair", "--nodes", "ash2", "--from", "+1h", "--for", "1h")
			for _, verb := range []string{"grow", "restart"} {
				sh.shows(sh.run(1, verb, "--site", writeFile(t, "moved.toml", besideBirch1("", slicedAsh2))), `cannot move .* window "repair"`)
			}
		})
	}
}
