package gateway_test

import (
	"net/http"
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

func TestUnreadAnswersCountAgainstTheirUser(t *testing.T) {
	large := &tuttiv1.StatusResponse{Name: strings.Repeat("n", 20<<20)}
	g := newGroup(t, func(call *core.Call) { reply(call, large) })
	ask := func(user string) *http.Response {
		client, url := g.http(g.user(user, false), 1)
		return must(client.Post(url+"/tutti.v1.Scheduler/Status", "application/proto", nil))
	}
	answered := 0
	for range 12 {
		response := ask("ann")
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			answered++
		}
	}
	others := ask("bob")
	defer others.Body.Close()
	if answered != 8 || others.StatusCode != http.StatusOK {
		t.Errorf("%d answers are left unread, and another user is told %s", answered, others.Status)
	}
}
