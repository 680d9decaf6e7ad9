package cli

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestCompletion(t *testing.T) {
	site := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		if _, ok := call.Request.(*tuttiv1.StatusRequest); ok && call.Group != 2 {
			return &tuttiv1.StatusResponse{}, nil
		}
		request, isList := call.Request.(*tuttiv1.ListRequest)
		switch {
		case !isList && call.Group == 1:
			return &tuttiv1.NodesResponse{Sets: []*tuttiv1.NodeSet{{Names: "b[1-600]"}}, Windows: []*tuttiv1.Window{{Name: "power"}}}, nil
		case !isList || call.Group == 0:
			return &tuttiv1.ListResponse{}, nil
		case request.User != "ann" || !request.SkipEstimates:
			t.Errorf("completion asked for a costly listing: %v", request)
		case call.Group == 2:
			<-t.Context().Done() // corvid hangs, and must not cost the other choices
		}
		return &tuttiv1.ListResponse{Jobs: []*tuttiv1.Summary{
			{Id: 1001, State: tuttiv1.State_STATE_RUNNING, Where: "basalt:1", Name: "a\nb\x1b"},
			{Id: 3001, ArrayId: 2001, Where: "basalt:2", Name: "sweep"}, {Id: 4001, ArrayId: 2001, ArrayIndex: 1},
		}}, nil
	})
	t.Setenv("TUTTI_CREDENTIAL", site.Credential)
	for line, want := range map[string]string{
		"show ":                            `1001	running on basalt:1 a\nb\x1b|2001	array on basalt:2 sweep|:4`,
		"cancel 1001 ":                     "2001	array on basalt:2 sweep|:4",
		"show --credential /nonexistent ":  ":4",
		"queue --cluster basalt,":          "basalt,corvid|:4",
		"queue --state p":                  "pending|promised|:4",
		"queue ":                           ":4",
		"queue --dir ":                     ":16",
		"submit ":                          ":0",
		"submit --piece c":                 "corvid:|:6",
		"submit --piece corvid:":           ":4",
		"drain b60":                        "b60|b600|:4",
		"drain b":                          "_activeHelp_ Too many match. Type a little more.|:4",
		"maintenance remove ":              "power|:4",
		"maintenance add b60":              ":0",
		"maintenance add x --nodes b60":    "b60|b600|:4",
		"maintenance remove --cluster bas": "basalt|:4",
	} {
		var out bytes.Buffer
		Main(append([]string{"__complete"}, strings.Split(line, " ")...), nil, &out, new(bytes.Buffer))
		if got := strings.ReplaceAll(strings.TrimSpace(out.String()), "\n", "|"); got != want {
			t.Errorf("%q completes to %q, want %q", line, got, want)
		}
	}
}
