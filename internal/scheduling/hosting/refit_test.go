package hosting_test

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
)

func TestAQueuedGuestOutlastsTheRemovalOfNodesThatItNeeds(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tomorrow := p.home.now.Add(24 * time.Hour)
	spec := &tuttiv1.JobSpec{User: "ana", Limit: 600, Begin: tomorrow.Seconds(), Pieces: []*tuttiv1.Piece{{Cluster: "home/petrel", Nodes: 3}}}
	coretest.Call(p.home.parent, "admin", &tuttiv1.SubmitRequest{Spec: spec})
	p.wait(5 * time.Second)
	smaller, err := site.Parse("site.toml", []byte(strings.Replace(siteFile, "[1-4]", "[1-2]", 1)))
	if err != nil {
		t.Fatal(err)
	}
	// Only the host's check reads the classes again.
	p.host.site.Clusters[0].Classes = smaller.Clusters[0].Classes
	p.reconnect()
	p.wait(5 * time.Second)
	if jobs := p.home.call(p.home.parent, &tuttiv1.ListRequest{SkipEstimates: true}).(*tuttiv1.ListResponse).Jobs; len(jobs) != 1 {
		t.Errorf("the home's queue has %v", jobs)
	}
}
