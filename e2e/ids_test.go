package e2e

import (
	"strings"
	"testing"
)

func TestNewIDsAreUnlikeSlurmsAndOldOnesStayValid(t *testing.T) {
	sh, _ := newOperatedSite(t, "short_ids = true\n"+smallSite)
	submit := func(code int, flags string) string {
		return sh.run(code, strings.Fields("submit -t 1m --runtime 1ms "+flags)...)
	}
	sh.shows(submit(0, "-M ash --wait"), "Job 1001:")
	sh.shows(submit(0, "-M ash --hold -a 1-2"), "2001")
	sh.run(0, "restart", "--site", writeFile(t, "site.toml", smallSite))
	for where, id := range map[string]string{"-M ash": "1000001001", "-M birch": "1000001002", "--piece ash:1 --piece birch:1": "1000001000"} {
		sh.shows(submit(0, where+" --after 1001 --after 2001 --after 4001"), id)
	}
	// These are meant as Slurm's, and must not stand for anyone's job here.
	submit(0, "-M birch --after 1000001001")
	for _, slurms := range []string{"1000", "1002", "5001"} {
		sh.shows(submit(2, "-M birch --after afterany:"+slurms), "no such job")
	}
	sh.run(0, "release", "2001")
	sh.run(0, "wait", "1001", "2001", "1000001000", "1000001001", "1000001002")
}
