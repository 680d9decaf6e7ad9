package site

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func followed(text string, r *Roster) (*Site, error) {
	s, err := Parse("site.toml", []byte("name = \"s\"\n[[cluster]]\nname = \"c\"\n"+text))
	if err != nil {
		return nil, err
	}
	if r == nil {
		return s, s.Follow(s.Roster())
	}
	return s, s.Follow(*r)
}

func table(names string, cpus int) string {
	return fmt.Sprintf("[[cluster.nodes]]\nnames = %q\ncpus = %d\nmemory = \"1G\"\n", names, cpus)
}

// byScarcity describes the classes in the order in which a job takes them.
func byScarcity(c *Cluster) (classes []Class) {
	for _, i := range c.Matching(&tuttiv1.Piece{}) {
		classes = append(classes, c.Classes[i])
	}
	return classes
}

func TestNoNumberChangesHoweverASiteGrows(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		head := []string{"", "nodes_per_agent = 3\nagent_host = \"{node}.example\"\n"}[seed%2]
		var tables []string
		var before *Site
		var roster *Roster
		for step := range 6 {
			for i := range dice.IntN(3) + max(0, 1-step) {
				tables = append(tables, table(fmt.Sprintf("n%d-%d-[1-%d]", step, i, 1+dice.IntN(5)), 1+dice.IntN(4)))
			}
			dice.Shuffle(len(tables), func(a, b int) { tables[a], tables[b] = tables[b], tables[a] })
			text := head + strings.Join(tables, "")
			s, err := followed(text, roster)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if before != nil {
				checkGrown(t, before, s)
			}
			before, roster = s, new(s.Roster())
			plain, _ := followed(text, nil)
			again, _ := followed(text, roster)
			if c := s.Clusters[0]; !reflect.DeepEqual(byScarcity(c), byScarcity(plain.Clusters[0])) ||
				!reflect.DeepEqual(again.Roster(), *roster) || !reflect.DeepEqual(again.Clusters[0].Agents, c.Agents) {
				t.Fatalf("seed %d: %+v is read again as %+v", seed, c, again.Clusters[0])
			}
		}
	}
}

func checkGrown(t *testing.T, before, after *Site) {
	t.Helper()
	was, now := before.Clusters[0], after.Clusters[0]
	sameKind := func(a, b Class) bool { return a.String() == b.String() }
	if !slices.Equal(was.Nodes, now.Nodes[:len(was.Nodes)]) || !reflect.DeepEqual(was.Agents, now.Agents[:len(was.Agents)]) ||
		!slices.EqualFunc(was.Classes, now.Classes[:len(was.Classes)], sameKind) {
		t.Fatalf("%+v became %+v", was, now)
	}
	for i, n := range now.Nodes {
		if !slices.Contains(now.Agents[n.Agent-1].Nodes, i) {
			t.Fatalf("%+v is not its agent's in %+v", n, now)
		}
	}
	if !after.Covers(before.Layouts()) || before.Covers(after.Layouts()) != (len(was.Nodes) == len(now.Nodes)) {
		t.Fatalf("the layouts were %v, and are %v", was.Layouts, now.Layouts)
	}
}

func TestAgentsKeepTheirNodes(t *testing.T) {
	agents := func(lists ...string) (text string) {
		for i, list := range lists {
			text += fmt.Sprintf("[[cluster.agent]]\nnodes = %q\nhost = \"h%d\"\n", list, i+1)
		}
		return text
	}
	s, _ := followed(table("n[1-4]", 1), nil)
	roster := s.Roster()
	for text, want := range map[string]string{
		"nodes_per_agent = 1\n" + table("n[1-4]", 1):          "nodes_per_agent cannot change",
		table("n[1-4]", 1) + agents("n[1-4]"):                 "agent 2 had n[3-4]",
		table("n[1-5]", 1) + agents("n[1-2]", "n[3-5]"):       "agent 2 cannot take on n5",
		table("n[1-5]", 1) + agents("n5", "n[1-2]", "n[3-4]"): "agent 1 had n[1-2]",
	} {
		if _, err := followed(text, &roster); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	grown, err := followed(table("n[0-5]", 1)+agents("n[1-2]", "n[3-4]", "n5", "n0"), &roster)
	if want := []Agent{{"h1", []int{0, 1}}, {"h2", []int{2, 3}}, {"h3", []int{5}}, {"h4", []int{4}}}; err != nil || !reflect.DeepEqual(grown.Clusters[0].Agents, want) {
		t.Errorf("got %+v, %v", grown.Clusters[0].Agents, err)
	}
	other, _ := followed(table("n[1-6]", 1), &roster)
	if other.Covers(grown.Layouts()) || grown.Covers(other.Layouts()) {
		t.Error("two sites that grew apart cover each other")
	}
	roster.Clusters[0].Nodes = "n[2,1,3-4]"
	if _, err := followed(table("n[1-5]", 1), &roster); err == nil {
		t.Error("an edited roster was followed")
	}
}

func TestNoNumberChangesAsNodesGoChangeAndReturn(t *testing.T) {
	kinds := []string{"", "", "gpus = 1\n", "gpus = 4\ngpu_type = 'a100'\nstorage = '1025K'\nfeatures = ['ib', 'memory']\n"}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		before := &Cluster{}
		var roster *Roster
		for step := range 8 {
			text, agents, want := "nodes_per_agent = 2\n", "", map[string]int{}
			for i := range 4 + step {
				if name := fmt.Sprint("n", i); i == 3+step || step == 0 || seed%2 == 0 && dice.IntN(3) > 0 || seed%2 == 1 && dice.IntN(2) > 0 {
					want[name] = 1 + dice.IntN(2)
					text += table(name, want[name]) + kinds[dice.IntN(len(kinds))]
					agents += fmt.Sprintf("[[cluster.agent]]\nnodes = %q\nhost = %[1]q\n", name)
				}
			}
			if seed%2 == 1 {
				text = strings.TrimPrefix(text, "nodes_per_agent = 2\n") + agents
			}
			s, err := followed(text, roster)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			c := s.Clusters[0]
			checkChanged(t, before, c, want)
			before, roster = c, new(s.Roster())
			if again, err := followed(text, roster); err != nil || !reflect.DeepEqual(again.Roster(), *roster) {
				t.Fatalf("seed %d: %+v is read again as %+v, %v", seed, c, again.Clusters[0], err)
			}
		}
	}
}

// checkChanged takes the CPUs of each node that is in the file.
func checkChanged(t *testing.T, was, now *Cluster, cpus map[string]int) {
	t.Helper()
	samePlace := func(a, b Node) bool { return a.Name == b.Name && a.Agent == b.Agent }
	sameKind := func(a, b Class) bool { return a.String() == b.String() }
	if !slices.EqualFunc(was.Nodes, now.Nodes[:len(was.Nodes)], samePlace) || !slices.EqualFunc(was.Classes, now.Classes[:len(was.Classes)], sameKind) ||
		now.Size() != len(cpus) || !slices.Equal(was.Layouts, now.Layouts[:len(was.Layouts)]) {
		t.Fatalf("%+v became %+v", was, now)
	}
	for i, n := range now.Nodes {
		agent := now.Agents[n.Agent-1]
		rightly := n.Removed == (cpus[n.Name] == 0) && slices.Contains(agent.Nodes, i)
		if !rightly || !n.Removed && (now.Classes[n.Class].CPUs != cpus[n.Name] || now.division.listed && agent.Host != n.Name) {
			t.Fatalf("%+v is wrong in %+v", n, now)
		}
	}
}

func TestABlockKeepsARelay(t *testing.T) {
	const head = "nodes_per_agent = 1\nagents_per_relay = 4\n"
	s, _ := followed(head+table("n[1-8]", 1), nil)
	roster := s.Roster()
	if _, err := followed(head+table("n[3,5-8]", 1), &roster); err == nil || !strings.Contains(err.Error(), "agents 1 to 4 would have no relay") {
		t.Errorf("got %v", err)
	}
	if _, err := followed(head+table("n[7-8]", 1), &roster); err != nil {
		t.Error(err)
	}
}
