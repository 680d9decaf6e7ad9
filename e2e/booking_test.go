package e2e

import "testing"

func TestAnAccountWithTheRightBooksAStartDaysAhead(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite+"\n[[account]]\nname = 'beam'\nbooking_node_hours = 9\n[[account]]\nname = 'plain'\n"))
	book := func(code int, verb string, args ...string) string {
		t.Helper()
		return sh.run(code, append([]string{verb, "--book", "--begin", "+3d", "-t", "1h", "-A", "beam"}, args...)...)
	}
	sh.shows(book(0, "plan", "--piece", "ash:4"), `would be promised`)
	sh.shows(book(0, "submit", "--piece", "ash:4"), `promised`)
	sh.shows(book(0, "plan", "--piece", "ash:4"), `would be refused: ash has too few nodes.* about 1h1m later`)
	sh.shows(book(1, "submit", "--piece", "ash:4", "--piece", "birch:1"), `not booked: ash has too few nodes`)
	sh.shows(book(1, "submit", "--piece", "birch:1", "-t", "6h"), `4 node-hours booked, and 6 more would pass its allowance of 9`)
	sh.shows(book(3, "submit", "--piece", "birch:1", "-A", "plain"), `"plain" may not book`)
	file := writeFile(t, "night.toml", "book = true\nbegin = '+4d'\nlimit = '1h'\naccount = 'beam'\n"+
		"[[piece]]\ncluster = 'ash'\nnodes = 1\n[[piece]]\ncluster = 'birch'\nnodes = 1\n")
	sh.shows(sh.run(0, "submit", file), `promised`)
	script := writeFile(t, "night.sh", "#!/bin/sh\n#SBATCH --book --begin=now+5days\n#SBATCH -A beam -M ash -t 60\ntrue\n")
	sh.shows(sh.run(0, "submit", "--check", script), `Booking +yes`)
	sh.shows(sh.run(0, "submit", script), `promised`)

	// Bookings are no work ahead of a workflow that could start now.
	sh.run(0, "submit", "--piece", "ash:4", "--piece", "birch:1", "-t", "1m", "--runtime", "0.1s", "--wait")
}
