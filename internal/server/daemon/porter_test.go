package daemon

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"tutti/internal/upkeep/folder"
)

func TestAPorterCallsTheReplicasOfTheLatestAgent(t *testing.T) {
	home := folder.Process(t.TempDir())
	start := func(addresses ...string) (r route) {
		d := &daemon{home: home}
		if env, err := d.publishRoute(addresses); err != nil || json.Unmarshal([]byte(strings.TrimPrefix(env[0], routeName+"=")), &r) != nil {
			t.Fatal(env, err)
		}
		return r
	}
	porter := start("a", "b", "c")
	for _, addresses := range [][]string{{"d", "e", "f"}, {"g"}, {"g", "h", "i", "j", "k"}} {
		if start(addresses...); !slices.Equal(porter.addresses(), addresses) {
			t.Errorf("after a move to %v, it calls %v", addresses, porter.addresses())
		}
	}
}
