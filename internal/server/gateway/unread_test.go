package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestUnreadPagesOfAStreamCountAgainstTheirUser(t *testing.T) {
	t.Parallel()
	const asked, allowed = 12, 8
	large := &tuttiv1.EventsResponse{Events: []*tuttiv1.JobEvent{{Event: strings.Repeat("n", 20<<20)}}}
	g, sent := newGroup(t, func(call *core.Call) { reply(call, large) }), 0
	for range asked {
		client, url := g.http(g.user("ann", false), 1)
		// A stream's messages each begin with a byte of flags and a length. Only the last has flags, and it carries any refusal.
		envelope := make([]byte, 5)
		response, err := client.Post(url+"/tutti.v1.Scheduler/Follow", "application/connect+proto", bytes.NewReader(bytes.Clone(envelope)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if must(io.ReadFull(response.Body, envelope)); envelope[0] == 0 {
			sent++
		}
	}
	if sent != allowed {
		t.Errorf("%d pages of 20 MB are left unread by one user", sent)
	}
}

func TestAUserWhoLeavesAnswersUnreadCanChangeNoMore(t *testing.T) {
	t.Parallel()
	large := &tuttiv1.ChangeResponse{Jobs: []*tuttiv1.Summary{{Name: strings.Repeat("n", 20<<20)}}}
	var made atomic.Int32
	g := newGroup(t, func(call *core.Call) {
		made.Add(1)
		reply(call, large)
	})
	change := func(user string) int {
		client, url := g.http(g.user(user, false), 1)
		body := must(proto.Marshal(&tuttiv1.ChangeRequest{Ids: []uint64{1000}, Cancel: true}))
		response := must(client.Post(url+"/tutti.v1.Scheduler/Change", "application/proto", bytes.NewReader(body))) //nolint:bodyclose // It is left unread until the test ends.
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode
	}
	answered := int32(0)
	for range 12 {
		if change("ann") == http.StatusOK {
			answered++
		}
	}
	if answered != 9 || made.Load() != answered {
		t.Errorf("%d answers are left unread, of %d changes", answered, made.Load())
	}
	if status := change("bob"); status != http.StatusOK {
		t.Errorf("another user is told %d", status)
	}
}
