package demo

import (
	"io"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/apitest"
)

func TestAnEarlierPartnersOfferDoesNotStandForTheNewOnes(t *testing.T) {
	const heardAt = 3
	var looks atomic.Int32
	var host string
	site := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		terms := &tuttiv1.Terms{Clusters: []*tuttiv1.Terms_Cluster{{}}}
		partners := []*tuttiv1.Partner{{Name: "earlier", Terms: terms}, {Name: host}}
		if call.Request.(*tuttiv1.PartnersRequest).Change == nil && looks.Add(1) >= heardAt {
			partners[1].Terms = terms
		}
		return &tuttiv1.PartnersResponse{Partners: partners}, nil
	})
	c, err := client.Open(site.Credential)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	host, _ = c.Card()
	if err := (&story{out: io.Discard}).makePartners(t.Context(), c, c, "tern"); err != nil {
		t.Fatal(err)
	}
	if looks.Load() < heardAt {
		t.Error("the demo went on before its home had heard the offer")
	}
}
