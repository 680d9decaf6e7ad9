//go:build netns

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A centre is a site on hosts of its own: three for its schedulers, and then one for its nodes. It has its own
// accounts, and sees only its own files at root.
type centre struct {
	*network
	name, root string
	// uid is that of its schedulers' account, and the next is its one user's.
	uid      int
	machines []networkHost
}

const parentPort, clusterPort = 7400, 7401

func (n *network) newCentre(root, name, user string, uid int) *centre {
	c, own := &centre{network: n, name: name, root: root, uid: uid}, filepath.Join(root, name)
	for i := range 4 {
		n.host(fmt.Sprint(name, i))
		c.machines = append(c.machines, n.hosts[fmt.Sprint(name, i)])
	}
	replicas := func(port int) string {
		return fmt.Sprintf("replicas = ['%s:%d', '%s:%[2]d', '%[4]s:%[2]d']", c.machines[0].address, port, c.machines[1].address, c.machines[2].address)
	}
	check(n, os.Mkdir(own, 0o755))
	for i, folder := range []string{"service", user} {
		check(n, os.Mkdir(filepath.Join(own, folder), 0o700))
		check(n, os.Chown(filepath.Join(own, folder), uid+i, uid+i))
	}
	for file, text := range map[string]string{
		"tutti":  string(must(os.ReadFile(must(os.Executable())(n)))(n)),
		"passwd": fmt.Sprintf("root:x:0:0::/:/bin/sh\ntutti:x:%d:%[1]d::%s/service:/bin/sh\n%s:x:%d:%[4]d::%[2]s/%[3]s:/bin/sh\ntoor:x:0:0::/:/bin/sh\n", uid, root, user, uid+1),
		"site.toml": fmt.Sprintf("name = %q\n[parent]\n%s\n[[cluster]]\nname = 'ash'\n%s\nnodes = [{names = 'ash[1-4]', cpus = 4, memory = '8G'}]\nagent = [{nodes = 'ash[1-4]', host = %q}]\n",
			name, replicas(parentPort), replicas(clusterPort), c.machines[3].address),
	} {
		check(n, os.WriteFile(filepath.Join(own, file), []byte(text), 0o755))
	}
	return c
}

// command runs a line of shell on a machine, in an account's home.
func (c *centre) command(machine int, account, line string) *exec.Cmd {
	const enter = `mount --bind "$0/$1/passwd" /etc/passwd && mount --bind "$0/$1" "$0" && export HOME=$(getent passwd "$2" | cut -d: -f6) &&
		cd && exec setpriv --reuid "$2" --regid "$(id -g "$2")" --clear-groups --pdeathsig KILL bash -c "$3"`
	words := slices.Concat(c.machines[machine].enter, []string{"unshare", "--mount", "sh", "-c", enter, c.root, c.name, account, line})
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Dir, cmd.Env = "/", []string{"PATH=" + c.root + ":" + os.Getenv("PATH"), "TUTTI_DIR=" + c.root + "/service/site"}
	return cmd
}

func (c *centre) run(machine int, account, line string) string {
	c.Helper()
	said, err := c.command(machine, account, line).CombinedOutput()
	if err != nil {
		c.Fatalf("%s, as %s at %s: %v\n%s", line, account, c.name, err, said)
	}
	return strings.TrimSpace(string(said))
}

func (c *centre) admin(line string) string {
	c.Helper()
	return c.run(0, "tutti", line)
}

// wall lets nothing leave for another centre but its schedulers' TCP with one port, which is a "dport" or an "sport".
func (c *centre) wall(other *centre, end string) {
	for i, from := range c.machines {
		for j, to := range other.machines {
			check(c, ip(from.enter, "rule add pref 2 prohibit to "+to.address))
			if i < 3 && j < 3 {
				check(c, ip(from.enter, fmt.Sprintf("rule add pref 1 to %s ipproto tcp %s %d lookup main", to.address, end, parentPort)))
			}
		}
	}
}

func (c *centre) start(machine int, account, role string) {
	cmd := c.command(machine, account, "exec tutti "+role)
	check(c, cmd.Start())
	c.Cleanup(func() {
		check(c, cmd.Process.Signal(syscall.SIGTERM))
		check(c, cmd.Wait())
	})
}

func (c *centre) up() {
	c.admin("tutti init --site ../site.toml")
	c.Cleanup(func() { c.run(3, "root", "tutti down") })
	for i := range 3 {
		c.start(i, "tutti", fmt.Sprint("replica parent ", i+1))
		c.start(i, "tutti", fmt.Sprint("replica ash ", i+1))
	}
	c.start(3, "root", "agent ash 1")
}

// partnerWith makes partners of two centres, of which only this one dials.
func (c *centre) partnerWith(other *centre) {
	other.admin(fmt.Sprintf("cat >theirs <<'END'\n%s\nEND\ntutti partner add theirs --timeout 1m", c.admin("tutti partner card ours --no-address >/dev/null; cat ours")))
	c.admin(fmt.Sprintf("cat >theirs <<'END'\n%s\nEND\ntutti partner add theirs --timeout 1m", other.admin("tutti partner card ours >/dev/null; cat ours")))
}

func centresRoot(t *testing.T) string {
	root := must(os.MkdirTemp("", "tutti-centres-"))(t) //nolint:usetesting // other accounts must reach it
	t.Cleanup(func() { check(t, os.RemoveAll(root)) })
	return root
}

// reaches lists the schedulers' ports at another centre that a machine can dial.
func (c *centre) reaches(machine int, other *centre) string {
	return c.run(machine, "root", fmt.Sprintf("for p in %d %d; do (: <>/dev/tcp/%s/$p) 2>/dev/null && echo $p; done; true", parentPort, clusterPort, other.machines[1].address))
}

const coupledAbroad = `limit = "2m"
[[piece]]
cluster = "%s"
nodes = 2
command = '../tutti climate atmosphere'
[[piece]]
cluster = "%s"
nodes = 2
command = '../tutti climate ocean && until rm end 2>/dev/null; do sleep 0.1; done'
`

func TestBehindFirewallsTheModelRunsAcrossSitesThatShareNothing(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	root := centresRoot(t)
	home, coast, sh := n.newCentre(root, "home", "alice", 61000), n.newCentre(root, "coast", "guest1", 62000), newShell(t)
	home.wall(coast, "dport")
	coast.wall(home, "sport")
	home.up()
	coast.up()
	home.partnerWith(coast)
	if got := []string{home.reaches(0, coast), home.reaches(3, coast), coast.reaches(0, home), coast.reaches(3, home)}; !slices.Equal(got, []string{fmt.Sprint(parentPort), "", "", ""}) {
		t.Fatalf("the firewalls let through %q", got)
	}
	// The site that cannot dial is a home too.
	for _, way := range []struct {
		home, host  *centre
		user, guest string
	}{{home, coast, "alice", "guest1"}, {coast, home, "guest1", "alice"}} {
		way.host.admin(fmt.Sprintf("tutti partner offer %s --cluster ash --user %s=%s --user tutti=toor --node-hours 10", way.home.name, way.user, way.guest))
		credential := way.home.admin("tutti credential " + way.user + " --out user.pem >/dev/null; cat user.pem")
		user := func(line string) string {
			t.Helper()
			return way.home.run(3, way.user, "export TUTTI_CREDENTIAL=~/own.pem; "+line)
		}
		await := func(line, text string) {
			t.Helper()
			for began := time.Now(); !strings.Contains(user(line+"; true"), text); time.Sleep(200 * time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Fatalf("%s never showed %q:\n%s", line, text, user(line+"; tutti queue; tutti history; tail *.out; true"))
				}
			}
		}
		far := way.host.name + "/ash"
		user("umask 077; cat >own.pem <<'END'\n" + credential + "\nEND")
		await("tutti partner list", far)
		for ocean, clusters := range map[string][]any{way.guest: {"ash", far}, way.user: {far, "ash"}} {
			id := user("cat >model.toml <<'END'\n" + fmt.Sprintf(coupledAbroad, clusters...) + "END\ntutti submit --quiet model.toml")
			await("tutti output "+id, "ocean: year 3")
			sh.shows(user("tutti exec "+id+" --piece 1 -- sh -c 'echo $(id -un) $PWD'"), fmt.Sprintf("^%s %s/%[1]s$", ocean, root))
			user("tutti exec " + id + " --piece 1 -- touch end; tutti wait --timeout 1m " + id)
			sh.shows(user("tutti output "+id), "atmosphere: year 3", "ocean: year 3")
		}

		// A guest has nothing of its home's, and no more of its host's than any user.
		id := user("echo >" + way.user + ".own; SECRET=1 tutti submit --quiet -M " + far + " -t 1m --command 'echo ${SECRET-unset}; ls ../*/" + way.user + ".own; cat ../service/site/authority.pem; ../tutti queue'")
		sh.shows(user("tutti wait --timeout 1m "+id+"; tutti output "+id), `(?m)^unset\n.*No such file.*\n.*Permission denied\n.*credential`)
		sh.shows(way.home.admin("! tutti submit --wait -M "+far+" -t 1m --command 'touch "+root+"/rooted'"), "root")
		if _, err := os.Stat(filepath.Join(root, way.host.name, "rooted")); err == nil {
			t.Error("a guest ran as root, under another name")
		}
	}
}
