package e2e

import (
	"strings"
	"testing"
)

func TestRevokingHoldsWhatTheUserHasQueued(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	sh.run(0, "credential", "bob")
	sh.run(0, "credential", "ops", "--admin")
	submit := func(who, flags string) string {
		return strings.TrimSpace(sh.run(0, strings.Fields("submit -q -t 1h --credential "+who+".pem "+flags)...))
	}
	running := submit("ann", "--piece ash:4")
	sh.run(0, "wait", "--for", "start", running)
	queued := []string{
		submit("ann", "--piece ash:1 --piece birch:1"), submit("ann", "-M ash -a 1-3%1"), submit("ann", "-M ash --hold"), submit("ops", "-M ash --user root"),
	}
	bobs := submit("bob", "-M ash")
	sh.run(0, "revoke", "--keep-jobs", "bob")
	sh.shows(sh.run(0, "revoke", "ann", "ops"), "tutti release "+strings.Join(queued, " ")+"\n", "tutti cancel "+running+"\n")

	sh.run(0, "cancel", running)
	sh.run(0, "wait", "--for", "start", bobs)
	for _, id := range queued {
		sh.shows(sh.run(0, "show", id), "an admin holds it")
	}
	sh.run(0, "release", queued[0])
	sh.run(0, "wait", "--for", "start", queued[0])
}
