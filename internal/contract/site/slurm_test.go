package site

import (
	"strings"
	"testing"
	"time"
)

const slurmSite = "name = 'x'\n[[cluster]]\nname = 'a'\n[cluster.slurm]\nconf = '/etc/slurm/slurm.conf'\n"

func TestSlurmClusterNeedsOnlyItsConfiguration(t *testing.T) {
	s, err := Parse("site.toml", []byte(slurmSite+"lead = '2m'"))
	if err != nil {
		t.Fatal(err)
	}
	if got, want := *s.Cluster("a").Slurm, (Slurm{Conf: "/etc/slurm/slurm.conf", Commands: "/usr/bin", LeadTime: 2 * time.Minute}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestPlainAccountNeedsOnlyItsLoginNode(t *testing.T) {
	s, err := Parse("site.toml", []byte("name = 'x'\n[[cluster]]\nname = 'a'\nslurm.ssh = 'me@login'"))
	if err != nil {
		t.Fatal(err)
	}
	if got, want := *s.Cluster("a").Slurm, (Slurm{Rights: User, Login: Login{SSH: "me@login", MaxOffline: 10 * time.Minute}}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestMistakesInASlurmCluster(t *testing.T) {
	for text, want := range map[string]string{
		strings.Replace(slurmSite, "conf =", "partition =", 1):                     "conf",
		strings.Replace(slurmSite, "/etc/slurm/", "", 1):                           "site.toml:5: conf must be an absolute path",
		slurmSite + "partition = '--all'":                                          "not a valid name",
		slurmSite + "rights = 'admin'":                                             `rights must be "root", "operator" or "user"`,
		slurmSite + "ssh = '-J a b'":                                               "ssh must name one machine",
		slurmSite + "rights = 'root'\nssh = 'login'":                               "ssh is only for a plain account",
		slurmSite + "ssh = 'login'\nurgent_qos = 'high'":                           "urgent_qos needs reservations",
		slurmSite + "lead = '1s'":                                                  "lead must be from 15s",
		slurmSite + "[[cluster.nodes]]\nnames = 'a1'\ncpus = 1\nmemory = '1G'":     "has its nodes from Slurm",
		slurmSite + "[[cluster]]\nname = 'b'\n[cluster.slurm]\nconfig = '/a.conf'": `did you mean "conf"`,
	} {
		if _, err := Parse("site.toml", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}

func TestClusterCannotChangeItsKind(t *testing.T) {
	slurms, _ := Parse("site.toml", []byte(slurmSite))
	own, _ := Parse("site.toml", []byte("name = 'x'\n[[cluster]]\nname = 'a'\n[[cluster.nodes]]\nnames = 'a1'\ncpus = 1\nmemory = '1G'"))
	first, second := slurms.Roster(), own.Roster()
	for _, err := range []error{own.Follow(first), slurms.Follow(second)} {
		if err == nil || !strings.Contains(err.Error(), "cannot change between") {
			t.Errorf("got %v", err)
		}
	}
}
