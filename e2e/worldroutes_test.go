//go:build netns

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// worldPiece calls srun by no link, since a centre's users cannot read the folder of those.
const worldPiece = `[[piece]]
cluster = %q
nodes = 1
world = true
command = 'touch up; while test -e wait; do sleep 0.1; done; bash -c "exec -a srun ../tutti echo joined"'
`

const asAlice = "umask 077; export TUTTI_CREDENTIAL=~/own.pem; "

// submitWorld has alice submit a world of one node of ash and one of another cluster.
func (c *centre) submitWorld(other string) (id string) {
	c.Helper()
	credential := c.admin("tutti credential alice --out user.pem >/dev/null; cat user.pem; rm user.pem")
	file := "limit = '3m'\n" + fmt.Sprintf(worldPiece, "ash") + fmt.Sprintf(worldPiece, other)
	return c.run(3, "alice", asAlice+"rm -f up; cat >own.pem <<'END'\n"+credential+"\nEND\ncat >world.toml <<'END'\n"+file+
		"END\ntutti submit --quiet world.toml; timeout 60 sh -c 'until test -e up; do sleep 0.1; done'")
}

func (c *centre) outputAtEnd(id string) string {
	c.Helper()
	return c.run(3, "alice", asAlice+"tutti wait --timeout 30s "+id+"; tutti output "+id+"; true")
}

func (c *centre) wantJoined(id string) {
	c.Helper()
	if said := c.outputAtEnd(id); strings.Count(said, "joined") != 2 {
		c.Fatalf("with a route it said:\n%s", said)
	}
}

func (c *centre) wantNoRoute(id, message string) {
	c.Helper()
	if said := c.outputAtEnd(id); !regexp.MustCompile(`failed(?s:.*)` + message).MatchString(said) {
		c.Errorf("with no route it said:\n%s", said)
	}
}

func TestBehindFirewallsAWorldNamesTwoSitesNodesThatHaveNoRoute(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	root := centresRoot(t)
	home, coast := n.newCentre(root, "home", "alice", 61000), n.newCentre(root, "coast", "guest1", 62000)
	home.up()
	coast.up()
	home.partnerWith(coast)
	coast.admin("tutti partner offer home --cluster ash --user alice=guest1 --node-hours 10")
	home.admin("timeout 60 sh -c 'until tutti partner list | grep -q coast/ash; do sleep 0.2; done'")
	home.wantJoined(home.submitWorld("coast/ash"))
	home.wall(coast, "dport")
	coast.wall(home, "sport")
	home.wantNoRoute(home.submitWorld("coast/ash"), `ash\d has no route to ash\d, of piece`)
}

func TestBehindFirewallsAWorldOutlastsACutButNotARouteThatNeverWas(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	c := n.newCentre(centresRoot(t), "home", "alice", 61000)
	far, _ := n.host("birch")
	c.machines = append(c.machines, n.hosts["birch"])
	file := filepath.Join(c.root, c.name, "site.toml")
	check(t, os.WriteFile(file, fmt.Appendf(must(os.ReadFile(file))(t),
		"[[cluster]]\nname = 'birch'\nreplicas = ['%s:7402']\nnodes = [{names = 'birch1', cpus = 4, memory = '8G'}]\nagent = [{nodes = 'birch1', host = %q}]\n",
		c.machines[0].address, far), 0o755))
	c.up()
	c.start(0, "tutti", "replica birch 1")
	c.start(4, "root", "agent birch 1")
	c.Cleanup(func() { c.run(4, "root", "tutti down") })

	c.run(3, "alice", "touch wait")
	id := c.submitWorld("birch")
	time.Sleep(3 * time.Second) // The route is tried every second.
	check(t, ip(c.machines[3].enter, "rule add prohibit to "+far))
	c.run(3, "alice", "rm wait")
	time.Sleep(25 * time.Second)
	check(t, ip(c.machines[3].enter, "rule delete prohibit to "+far))
	c.wantJoined(id)

	check(t, ip(c.machines[3].enter, "rule add prohibit to "+far))
	c.wantNoRoute(c.submitWorld("birch"), `ash\d has no route to birch1, of piece 1`)
}
