package e2e

import "testing"

func TestAnAccountReservesNodesThatPreemptibleJobsUseUntilItsOwnCome(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite+"\n[[account]]\nname = 'beam'\nbooking_node_hours = 50\n[[account]]\nname = 'plain'\n"))
	add := func(code int, name string, args ...string) string {
		t.Helper()
		return sh.run(code, append([]string{"reserve", "add", name, "-A", "beam", "--begin", "now", "--for", "1h", "--piece", "ash:4", "--piece", "birch:1"}, args...)...)
	}
	sh.shows(add(3, "night", "-A", "plain"), `"plain" may not book`)
	sh.shows(add(0, "night", "--every", "1d"), `night +beam +ash:4.birch:1 +0 +1d`)
	sh.shows(add(1, "second"), `not reserved: ash is short of 4 nodes`)
	sh.shows(sh.slurm("scontrol", "-o", "show", "res", "night"), `ReservationName=night .* NodeCnt=4 PartitionName=ash Flags=DAILY .*Accounts=beam State=ACTIVE`)

	sh.shows(sh.run(10, "submit", "-M", "ash", "-A", "plain", "-t", "1m", "--deadline", "+64s", "--wait"), `can no longer end by its deadline`)
	sh.shows(sh.slurm("sacct", "-X", "-o", "state"), `DEADLINE`)
	sh.run(0, "submit", "-M", "ash", "-N", "4", "-A", "plain", "-t", "2h", "--preemptible", "--runtime", "0.1s", "--wait")
	sh.run(0, "submit", "-M", "ash", "-N", "4", "-A", "plain", "-t", "2h", "--preemptible")
	sh.run(0, "submit", "--reservation", "night", "-A", "beam", "--piece", "ash:4", "--piece", "birch:1", "-t", "1m", "--runtime", "0.1s", "--wait")

	sh.slurm("sbatch", "--reservation=night", "-A", "beam", "-M", "ash", "-t", "5", "--hold", "--wrap", "true")
	sh.shows(sh.slurm("squeue", "-o", "%v"), `night`)
	sh.shows(sh.run(1, "reserve", "remove", "night"), `1 unfinished job`)
	sh.slurm("scancel", "-A", "beam")
	sh.run(0, "reserve", "remove", "night")
	sh.shows(sh.run(0, "reserve", "list", "--json"), `^\[\]`)
}

// slurm runs one of Slurm's commands, which must succeed.
func (sh *shell) slurm(name string, args ...string) string {
	sh.Helper()
	cmd := sh.command(args...)
	cmd.Args[0] = name
	out, err := cmd.CombinedOutput()
	if err != nil {
		sh.Fatalf("%s %q: %v\n%s", name, args, err, out)
	}
	return string(out)
}
