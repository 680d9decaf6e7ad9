package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
)

func TestKnownUnreadPagesOfAStreamCountAgainstNobody(t *testing.T) {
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
	if sent < allowed {
		t.Fatalf("only %d pages were sent", sent)
	}
	var wrong error
	if sent > allowed {
		wrong = fmt.Errorf("%d pages of 20 MB are left unread by one user", sent)
	}
	knownbug.Expect(t, "Q46", wrong)
}
