package jobspec

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

func TestSlurmsWordsAreRefusedWhereTheyWouldBeIgnored(t *testing.T) {
	own, bridged := &site.Cluster{Name: "a"}, &site.Cluster{Name: "b", Slurm: &site.Slurm{}}
	for want, test := range map[string]struct {
		cluster *site.Cluster
		piece   *tuttiv1.Piece
	}{
		"no partition or QOS": {own, &tuttiv1.Piece{Qos: "debug"}},
		"whole job's account": {own, &tuttiv1.Piece{Account: "ocean"}},
		"an alternative":      {bridged, &tuttiv1.Piece{Partition: "cpu,gpu"}},
		"contains a space":    {bridged, &tuttiv1.Piece{Account: "a --uid=0"}},
	} {
		if err := checkSlurmWords(test.cluster, test.piece); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v got %v, want %q", test.piece, err, want)
		}
	}
}
