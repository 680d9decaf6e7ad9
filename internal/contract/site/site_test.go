package site

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// small has its cluster on line 2 and ends on line 7.
const small = `name = "Zürich HPC"
[[cluster]]
name = "a"
[[cluster.nodes]]
names = "a[1-4]"
cpus = 8
memory = "16G"
`

func mustParse(t testing.TB, text string) *Site {
	t.Helper()
	s, err := Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func nodeTable(names, more string) string {
	return fmt.Sprintf("[[cluster.nodes]]\nnames = %q\ncpus = 8\n%s\n", names, more)
}

func TestHarrowgate(t *testing.T) {
	s := Harrowgate()
	var got []string
	for _, c := range s.Clusters {
		got = append(got, fmt.Sprint(s.GroupName(c.Group), " ", len(c.Nodes), len(c.Agents), len(s.Replicas(c.Group))))
	}
	if want := []string{"basalt 6000 3 3", "corvid 1200 2 3", "fenwick 2000 2 3", "tern 800 2 3"}; !slices.Equal(got, want) {
		t.Errorf("clusters are %q, want %q", got, want)
	}
	if s.Policy.Horizon != 5*time.Minute || s.Policy.HalfLife != 7*24*time.Hour {
		t.Errorf("the policy is %+v", s.Policy)
	}
	corvid := s.Cluster("corvid")
	if got := corvid.Classes[0].String(); got != "64 CPUs, 512G memory, 4 a100 GPUs" {
		t.Errorf("corvid's first class is %q", got)
	}
	if got := corvid.Matching(&tuttiv1.Piece{Gpus: 4}); !slices.Equal(got, []int32{0, 1}) {
		t.Errorf("4 GPUs match %v", got)
	}
	if got := corvid.Matching(&tuttiv1.Piece{GpuType: "h100"}); !slices.Equal(got, []int32{1}) {
		t.Errorf("h100 matches %v", got)
	}
}

func TestClassesMergeAndGoLeastScarceFirst(t *testing.T) {
	c := mustParse(t, "name = 's'\n[[cluster]]\nname = 'a'\n"+
		nodeTable("gpu[1-50]", "memory = '8G'\ngpus = 1")+
		nodeTable("fat[1-20]", "memory = '1T'\nfeatures = ['x', 'y']")+
		nodeTable("thin1", "memory = '16G'")+
		nodeTable("fat21", "memory = '1024G'\nfeatures = ['y', 'x', 'x']")).Clusters[0]
	for i, want := range []struct {
		prefix string
		count  int
	}{{"thin", 1}, {"fat", 21}, {"gpu", 50}} {
		if c.Classes[i].Count != want.count {
			t.Errorf("class %d has %d nodes, want %d", i, c.Classes[i].Count, want.count)
		}
		for _, node := range c.Nodes {
			if strings.HasPrefix(node.Name, want.prefix) != (node.Class == i) {
				t.Errorf("%s is in class %d", node.Name, node.Class)
			}
		}
	}
}

func inCluster(keys string) string {
	return strings.Replace(small, "name = \"a\"\n", "name = \"a\"\n"+keys+"\n", 1)
}

func TestAgents(t *testing.T) {
	for text, want := range map[string]string{
		small: "[{127.0.0.1 [0 1]} {127.0.0.1 [2 3]}]",
		inCluster("nodes_per_agent = 3\nagent_host = '{node}.ib'"):                                       "[{a1.ib [0 1 2]} {a4.ib [3]}]",
		small + "[[cluster.agent]]\nnodes = 'a[4,1]'\nhost = 'h'\n[[cluster.agent]]\nnodes = 'a[2-3]'\n": "[{h [0 3]} {127.0.0.1 [1 2]}]",
	} {
		c := mustParse(t, text).Clusters[0]
		if got := fmt.Sprint(c.Agents); got != want {
			t.Errorf("agents are %s, want %s", got, want)
		}
		for i, node := range c.Nodes {
			if !slices.Contains(c.Agents[node.Agent-1].Nodes, i) {
				t.Errorf("agent %d lacks %s", node.Agent, node.Name)
			}
		}
	}
}

func TestOptionalKeys(t *testing.T) {
	s := mustParse(t, inCluster("replicas = 1")+`
[policy]
horizon = "1h"
[parent]
replicas = ["h1:1", "h2:1", "[::1]:1"]
[[account]]
name = "hep"
parent = "physics"
users = { ann = 2.5, bob = 1 }
[[account]]
name = "physics"
shares = 3
users = ["ann", "cy"]
`)
	got := fmt.Sprint(s.Policy.Horizon, s.Parent, len(s.Replicas(1)), s.Accounts, s.HomeAccount("ann"), s.HomeAccount("cy"))
	want := "1h0m0s [{h1:1} {h2:1} {[::1]:1}] 1 [{hep physics 1 map[ann:2.5 bob:1] false 0 0 {  0 0s 0}} {physics  3 map[ann:1 cy:1] false 0 0 {  0 0s 0}}]hepphysics"
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	utf16 := "\xff\xfe"
	for _, c := range small {
		utf16 += string([]byte{byte(c), 0})
	}
	for _, text := range []string{"\ufeff" + small, strings.ReplaceAll(small, "\n", " \r\n\r\n"), utf16, strings.Replace(small, `"a"`, `" a "`, 1)} {
		if !reflect.DeepEqual(mustParse(t, text), mustParse(t, small)) {
			t.Errorf("%q gives another site", text)
		}
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	swap := func(from, to string) string { return strings.Replace(small, from, to, 1) }
	const second = "[[cluster]]\nname = 'b'\n"
	for _, test := range [][2]string{
		{"", `1: the key "name" is missing`},
		{"name = 's'", "1: a site needs from 1 to 999"},
		{swap("8", ""), "6: not valid TOML"},
		{swap("cpus = ", "cpus =\u00a0"), `6: not valid TOML: unexpected '\u00a0' (U+00A0)`},
		{swap(`"16G"`, "“16G”"), "7: not valid TOML: unexpected '“'"},
		{swap("HPC", `\u001b[2J`), "1: the site's name must be"},
		{small + "cpus = 9", "8: not valid TOML"},
		{swap("cpus", "cpu"), `6: unknown key "cpu"; did you mean "cpus"?`},
		{swap("cpus = 8\n", ""), `4: the key "cpus" is missing`},
		{swap("8", `"8"`), "6: cpus must be a whole number"},
		{swap("8", "0"), "6: cpus must be from 1"},
		{swap(`"16G"`, "16"), `7: memory: the size "16" needs a unit`},
		{swap("[[cluster.nodes]]", "[cluster.nodes]"), "4: nodes must be an array of tables, with double brackets: [[cluster.nodes]]"},
		{swap(`"a"`, `"Parent"`), "3: a cluster cannot be named"},
		{swap(`"a"`, `"../a"`), `3: "../a" is not a valid name`},
		{swap("1-4", "1-4000000000"), "5: bad host list"},
		{swap("1-4", "1-4,2"), `5: the node "a2" is already in`},
		{small + "gpu_type = 'x'", "8: gpu_type needs gpus"},
		{small + "[[cluster]]\nname = 'A'", "9: there is already a cluster"},
		{small + second, "8: the cluster \"b\" needs a [[cluster.nodes]]"},
		{small + second + nodeTable("b1", "memory = '1G'") + nodeTable("a4", "memory = '1G'"), `15: the node "a4" is already in the cluster "a"`},
		{small + second + "nodes = [\n{names = 'b1', cpus = 1, memory = '1G'},\n{names = 'b2', cpus = 1, memory = '1'},\n]", "12: memory:"},
		{small + "[polcy]\nhorizon = '1m'", `8: unknown key "polcy"; did you mean "policy"?`},
		{small + "[policy]\nhorizon = 15", "9: horizon: the duration \"15\" needs a unit"},
		{small + "[policy]\nhalf_life = '0'", "9: half_life must be from 1s"},
		{small + "[policy]\nmax_rate = 0", "9: max_rate must be from 1"},
		{small + "[policy.users]\nann = { max_job = 1 }", `9: unknown key "max_job"; did you mean "max_jobs"?`},
		{inCluster("replicas = 2"), "4: a scheduler has 1, 3 or 5"},
		{inCluster("replicas = ['0.0.0.0:1']"), "4: \"0.0.0.0:1\" is not an address"},
		{inCluster("replicas = ['h:1']") + "[parent]\nreplicas = ['H:1']", "4: two replicas have the address"},
		{small + "[[cluster.agent]]\nnodes = 'a[1-3]'", `8: the node "a4" is in no`},
		{small + "[[cluster.agent]]\nnodes = 'a[1-5]'", `9: the cluster "a" has no node "a5"`},
		{small + "[[cluster.agent]]\nnodes = 'a[1-4]'\n[[cluster.agent]]\nnodes = 'a1'", `11: the node "a1" already has an agent`},
		{small + "[[account]]\nname = 'x'\n[[account]]\nname = 'x'", "11: there is already an account"},
		{small + "[[account]]\nname = 'x'\nshares = nan", "10: shares must be"},
		{small + "[[account]]\nname = 'physics'\n[[account]]\nname = 'y'\nparent = 'fysics'", `12: unknown account "fysics"; did you mean "physics"?`},
		{small + "[[account]]\nname = 'x'\nparent = 'y'\n[[account]]\nname = 'y'\nparent = 'x'", `10: the account "x" is its own ancestor`},
	} {
		if _, err := Parse("site.toml", []byte(test[0])); err == nil || !strings.HasPrefix(err.Error(), "site.toml:"+test[1]) {
			t.Errorf("got %v, want line %s, for\n%s", err, test[1], test[0])
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(small + "[[cluster.agent]]\nnodes = 'a[1-4]'\n[[account]]\nname = 'x'\nusers = {a = 1}\n[policy]\nhorizon = '1-2:3'")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse("f", []byte(text)); err == nil && len(s.Clusters[0].Agents) == 0 {
			t.Error("a cluster has no agent")
		} else if err != nil && !strings.HasPrefix(err.Error(), "f:") {
			t.Errorf("%q does not name the file", err)
		}
	})
}

func BenchmarkParse250000Nodes(b *testing.B) {
	text := "name = 's'\n"
	for i := range 40 {
		text += fmt.Sprintf("[[cluster]]\nname = 'c%d'\n", i) + nodeTable(fmt.Sprintf("c%dn[0001-6250]", i), "memory = '1G'")
	}
	for b.Loop() {
		mustParse(b, text)
	}
}
