package siteplan

import (
	"testing"
	"time"

	"tutti/internal/contract/site"
)

func TestTheManualsExample(t *testing.T) {
	config, err := site.Parse("two.toml", []byte("name = 'two'\n"+clusterText('a', 4)+clusterText('b', 4)))
	if err != nil {
		t.Fatal(err)
	}
	a, b, both := map[string]int32{"a": 4}, map[string]int32{"b": 4}, map[string]int32{"a": 4, "b": 4}
	s := &State{
		Site: config,
		Past: map[string]map[Owner]float64{"a": {{User: "j"}: 1, {User: "k"}: 2, {User: "y"}: 3}, "b": {{User: "x"}: 1}},
		Jobs: []*Job{
			{ID: 1, Owner: Owner{User: "z"}, Nodes: b, Limit: time.Hour, Stage: Running},
			{ID: 2, Owner: Owner{User: "y"}, Nodes: both, Limit: 3 * time.Hour},
			{ID: 3, Owner: Owner{User: "x"}, Nodes: both, Limit: time.Hour},
			{ID: 4, Owner: Owner{User: "j"}, Nodes: a, Limit: 2 * time.Hour},
			{ID: 5, Owner: Owner{User: "k"}, Nodes: a, Limit: 50 * time.Minute},
		},
	}
	p, want := s.Plan(), map[string]time.Duration{"x": time.Hour, "j": 2 * time.Hour, "k": 0, "y": 4 * time.Hour}
	for _, j := range s.Jobs[1:] {
		if start, ok := p.Starts[j]; !ok || start.Truncate(time.Minute) != want[j.User] {
			t.Errorf("%s starts in %v, want %v", j.User, start, want[j.User])
		}
	}
}
