package site

import (
	"slices"
	"strings"
	"testing"
)

func withFacilities(tables ...string) (*Site, error) {
	return Parse("site.toml", []byte(HarrowgateTOML+"\n[[facility]]\n"+strings.Join(tables, "\n[[facility]]\n")))
}

const northTable = "name = \"north\"\nclusters = [\"tern\", \"basalt\"]"

func TestAFacilityIsASiteOfItsOwn(t *testing.T) {
	s, err := withFacilities(northTable, "name = \"south\"\nclusters = [\"corvid\", \"fenwick\"]\nround_trip = \"45ms\"")
	if err != nil {
		t.Fatal(err)
	}
	north := s.Alone(s.Facility("north"))
	if !slices.Equal(north.ClusterNames(), []string{"basalt", "tern"}) || north.Cluster("tern").Group != 2 || s.Cluster("tern").Group != 4 {
		t.Errorf("north has %v", north.ClusterNames())
	}
	if !slices.Equal(s.ParentNames(), []string{"north", "south"}) || s.Groups() != 6 || len(s.Replicas(5)) != 3 {
		t.Errorf("the parents are %v, of %d groups", s.ParentNames(), s.Groups())
	}
}

func TestBadFacilitiesAreRefused(t *testing.T) {
	for table, want := range map[string]string{
		"name = \"south\"\nclusters = [\"corvid\"]":                                    "fenwick is in no facility",
		"name = \"south\"\nclusters = [\"corvid\", \"tern\"]":                          "already in north",
		"name = \"south\"\nclusters = [\"corvit\"]":                                    `unknown cluster "corvit"`,
		"name = \"south\"\nclusters = []":                                              "at least one cluster",
		"name = \"tern\"\nclusters = [\"corvid\", \"fenwick\"]":                        "already names",
		"name = \"south\"\nclusters = [\"corvid\", \"fenwick\"]\nround_trip = \"45s\"": "round_trip must be",
	} {
		if _, err := withFacilities(northTable, table); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", table, err)
		}
	}
}
