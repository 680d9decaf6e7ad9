package scenarios

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"tutti/client"
	"tutti/internal/lab/apitest"
	"tutti/internal/lab/sim"
)

// handOver returns a Go client, through which alone the stage may be used from then on. before sees each request on its way.
func (s *stage) handOver(before func(proto.Message)) *client.Client {
	var mu sync.Mutex
	c, err := client.Open(apitest.StartVerbatim(s.t, func(call apitest.Call) (proto.Message, error) {
		before(call.Request)
		mu.Lock()
		defer mu.Unlock()
		return sim.Ask[proto.Message](s.Sim, call.Group, call.Request)
	}).Credential)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(c.Close)
	return c
}
