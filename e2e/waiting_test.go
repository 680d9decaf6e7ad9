package e2e

import (
	"testing"
)

func TestWaitingForAPromiseOrAStartAndChangingALimit(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	sh.run(0, "submit", "-M", "ash", "-N", "4", "-t", "1h")
	sh.shows(sh.run(0, "wait", "--for", "start", "1000001001"), "running")
	sh.run(0, "submit", "--piece", "ash:4", "--piece", "birch:1", "-t", "1h", "--runtime", "1s", "--exit-code", "3")
	sh.shows(sh.run(0, "wait", "--for", "promise", "1000001000"), "promised, start T=.*ash sets T: it needs 4 nodes there")
	sh.shows(sh.run(5, "wait", "--for", "start", "--timeout", "200ms", "1000001000"), "not known to have started")
	sh.shows(sh.run(2, "wait", "--for", "lunch", "1000001000"), "promise, start or end")

	sh.run(0, "submit", "-M", "ash", "-N", "4", "-t", "9h")
	sh.shows(sh.run(0, "limit", "--to", "90m", "1000002001"), "limit 1h30m")
	sh.shows(sh.run(2, "limit", "--to", "90", "1000002001"), "--to")
	sh.shows(sh.run(1, "limit", "--to", "30m", "1000001001"), "too late")
	sh.run(0, "cancel", "1000002001")
	sh.run(12, "wait", "--for", "start", "1000002001")

	sh.run(0, "cancel", "1000001001")
	sh.run(10, "wait", "1000001000")
	sh.shows(sh.run(0, "wait", "--for", "start", "1000001000"), "failed")
}
