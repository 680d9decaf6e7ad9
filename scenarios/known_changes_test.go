package scenarios

import (
	"context"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/lab/apitest"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// setHeld holds or releases jobs of cluster a through the Go client, in the order that the commands use.
func (s *stage) setHeld(held bool, names ...string) {
	var mu sync.Mutex
	c, err := client.Open(apitest.Start(s.t, func(call apitest.Call) (proto.Message, error) {
		mu.Lock()
		defer mu.Unlock()
		defer func() { s.RunUntil(s.Now() + 0.1) }()
		return sim.Ask[proto.Message](s.Sim, 1, call.Request)
	}).Credential)
	if err != nil {
		s.t.Fatal(err)
	}
	defer c.Close()
	var ids []uint64
	for _, name := range names {
		ids = append(ids, s.Number(name))
	}
	order := c.ReleaseOrder
	if held {
		order = c.HoldOrder
	}
	change := func(ctx context.Context, id uint64) (any, error) {
		return c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Held: &held})
	}
	if _, err := client.ChangeInOrder(s.t.Context(), 0, change, order(s.t.Context(), 0, ids, nil)); err != nil {
		s.t.Log(err) // It is too late to hold a job that has started.
	}
}

// Dee has used nothing, but her account has used more than Bob.
func TestKnownAReleaseOfSeveralJobsIgnoresAccounts(t *testing.T) {
	s := physicsStage(t)
	s.send(0, job("used-ann", "ann", 100, on("a", 1)))
	s.send(0, job("used-bob", "bob", 1, on("a", 1)))
	for i, user := range []string{"dee", "bob"} {
		line := job(user, user, 20, on("a", 2))
		line.Held = new(true)
		s.send(float64(1+i), line)
	}
	s.RunUntil(110)
	s.setHeld(false, "dee", "bob")
	s.RunUntil(115)
	knownbug.Expect(t, "a release of several jobs", errorIf(s.get("dee").Summary.State == running, "the job of the account that has used more went first"))
}

// The wide job keeps the narrow one off an idle node with a GPU, and is planned to start after it.
func TestKnownAHoldOfSeveralJobsStartsOneThatFitsTwoKindsOfNode(t *testing.T) {
	t.Parallel()
	const nodes = "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\n"
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[cluster]]\nname = 'a'\n"+nodes+"names = 'a1'\n"+nodes+"names = 'g[1-2]'\ngpus = 1\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{})
	s.send(0, job("plain", "zed", 500, on("a", 1)))
	s.send(0, job("gpu", "zed", 1000, trace.Piece{Cluster: "a", Nodes: 1, GPUs: 1}))
	s.send(1, job("wide", "bob", hour, trace.Piece{Cluster: "a", Nodes: 2, GPUs: 1}))
	s.send(2, job("narrow", "ann", hour, on("a", 1)))
	s.wantAt(10, "narrow", pending)
	s.setHeld(true, "wide", "narrow")
	s.RunUntil(20)
	knownbug.Expect(t, "a hold of several jobs", errorIf(s.get("narrow").Summary.State == running, "it started a job that it was to hold"))
}
