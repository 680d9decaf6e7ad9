package daemon

import (
	"encoding/json"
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
	for want, addresses := range map[string][]string{"f": {"d", "e", "f"}, "g": {"g"}} {
		if start(addresses...); porter.address(2) != want {
			t.Errorf("after a move to %v, it calls %s", addresses, porter.address(2))
		}
	}
}
