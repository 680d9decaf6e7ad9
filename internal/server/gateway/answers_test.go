package gateway_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
)

func TestASmallRequestCannotHaveAHugeAnswer(t *testing.T) {
	wide := &tuttiv1.Summary{Id: 1000, Nodes: []string{strings.Repeat("n", 1<<20)}}
	const repeats = endpoint.MaxAnswerBytes>>20 + 1
	g := newGroup(t, func(call *core.Call) {
		if _, submits := call.Request.(*tuttiv1.SubmitRequest); submits {
			reply(call, &tuttiv1.SubmitResponse{Job: wide})
			return
		}
		listing := &tuttiv1.ListResponse{}
		for range repeats {
			listing.Jobs = append(listing.Jobs, wide)
		}
		reply(call, listing)
	})
	transport, url := g.http(g.user("ann", false), 1)
	client := tuttiv1connect.NewSchedulerClient(connect.NewClient(connecthttp.NewTransport(transport, url, connecthttp.WithReadMaxBytes(0))))
	if _, err := client.List(t.Context(), &tuttiv1.ListRequest{}); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("the listing gave %v", err)
	}
	batch := &tuttiv1.SubmitBatchRequest{}
	for range repeats {
		batch.Specs = append(batch.Specs, &tuttiv1.JobSpec{Key: "again"})
	}
	answer := must(client.SubmitBatch(t.Context(), batch))
	if size, last := proto.Size(answer), answer.Results[repeats-1].Job; size > endpoint.MaxAnswerBytes || last.Id != wide.Id {
		t.Errorf("the batch's answer has %d bytes, and ends with job %d", size, last.Id)
	}
}
