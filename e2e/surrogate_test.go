//go:build redis

package e2e

import (
	"os"
	"strings"
	"testing"
)

// The example runs as its first lines say, on a small site with the same clusters.
func TestRedisJoinsAModelToItsSurrogate(t *testing.T) {
	s := newSiteFrom(t, strings.NewReplacer("ash", "basalt", "birch", "corvid").Replace(gpuSite))
	check(s, os.CopyFS(s.work, os.DirFS("../examples/surrogate")))
	said := s.typed(`id=$(tutti submit --quiet workflow.toml)
		tutti submit --cluster basalt --limit 1m --after "$id" --wait analyse.sh && tutti wait $id && tutti output $id+model`)
	if !strings.Contains(said, "finished at 288.0 K") || strings.Contains(said, "Redis") {
		s.Fatalf("the commands said:\n%s", said)
	}
	if report := s.read("report.txt"); report != "200 steps, settled at 288.0 K" {
		s.Errorf("the report says %q", report)
	}
}
