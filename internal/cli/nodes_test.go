package cli

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestNodesLineUpBesideALongReason(t *testing.T) {
	t.Setenv("TUTTI_CREDENTIAL", apitest.Start(t, func(apitest.Call) (proto.Message, error) {
		return &tuttiv1.NodesResponse{Sets: []*tuttiv1.NodeSet{
			{Names: "n1", Count: 1},
			{Names: "n2", Count: 1, Drained: true, Reason: "its health check failed: a GPU is missing (exit code 1)"},
		}}, nil
	}).Credential)
	output, code := runUserVerb("nodes")
	for line := range strings.Lines(output) {
		if code != 0 || !strings.Contains(output, "n2") || strings.LastIndex(line, " ") != strings.Index(output, " NODES") {
			t.Fatalf("it exited with %d, and printed\n%s", code, output)
		}
	}
}
