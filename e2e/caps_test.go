package e2e

import "testing"

func TestACappedJobSaysSoAndStartsWhenItsOwnerHasRoom(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite+
		"\n[[account]]\nname = 'small'\nmax_nodes = 2\nmax_job_nodes = 3\nmax_job_limit = '2h'\n[[account]]\nname = 'plain'\n"))
	submit := func(code int, args ...string) string {
		t.Helper()
		return sh.run(code, append([]string{"submit", "-A", "small", "-t", "1h"}, args...)...)
	}
	sh.shows(submit(1, "-M", "ash", "-N", "3"), `may have 2 nodes of a cluster at once \(max_nodes\), not 3`)
	sh.shows(submit(1, "--piece", "ash:2", "--piece", "birch:2"), `max_job_nodes`)
	sh.shows(submit(1, "-M", "ash", "-t", "3h"), `max_job_limit`)
	for _, choice := range []string{"nodes = 1\nmax_nodes = 2\nlimit = '3h'", "nodes = 1\n[[piece.or]]\ncluster = 'birch'\nnodes = 1\nlimit = '3h'"} {
		sh.shows(sh.run(1, "submit", "-A", "small", writeFile(t, "job.toml", "limit = '1h'\n[[piece]]\ncluster = 'ash'\n"+choice)), `max_job_limit`)
	}
	submit(0, "-M", "ash", "--runtime", "0.1s", "--wait")
	submit(0, "-M", "ash", "-N", "2", "-J", "first")
	sh.shows(submit(0, "--piece", "ash:1", "--piece", "birch:1", "-J", "flow", "--runtime", "0.1s"), `the account small may have 2 nodes`)
	submit(0, "-M", "ash", "-J", "third", "--runtime", "0.1s")
	sh.shows(sh.slurm("squeue", "-o", "%j %r"), `flow AssocGrpNodeLimit`, `third AssocGrpNodeLimit`)
	submit(0, "-A", "plain", "-M", "ash", "-N", "2", "-t", "9h", "--runtime", "0.1s", "--wait")
	sh.slurm("scancel", "-n", "first")
	submit(0, "-M", "ash", "-N", "2", "--runtime", "0.1s", "--wait")
}
