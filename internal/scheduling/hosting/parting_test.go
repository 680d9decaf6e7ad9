package hosting_test

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/parent"
)

func (r *rig) queued() int32 {
	return r.call(r.parent, &tuttiv1.StatusRequest{}).(*tuttiv1.StatusResponse).Queued
}

func TestAPartnershipEndsInSlices(t *testing.T) {
	const tasks = 3000
	for _, how := range []string{"plainly", "with a new leader", "while tasks are being made"} {
		t.Run(how, func(t *testing.T) {
			p := newPair(t)
			home, env := p.home, p.home.machines[0].env
			env.DiskStalled = how == "while tasks are being made"
			spec := &tuttiv1.JobSpec{User: "ana", Limit: 600, Array: &tuttiv1.Array{Indices: "1-3000", Throttle: 2}, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 1}, {Cluster: "home/petrel", Nodes: 1}}}
			coretest.Call(home.parent, "admin", &tuttiv1.SubmitRequest{Spec: spec})
			p.wait(time.Second)
			before := home.queued()
			env.DiskStalled, home.toChild = true, nil
			home.call(home.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_End{End: true}})
			if gone := before - home.queued(); gone > tasks/4 {
				t.Fatalf("%d workflows were cancelled before anything was saved", gone)
			}
			add := &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Add{Add: &tuttiv1.PartnerCard{Authority: []byte("home")}}}
			if coretest.Call(home.parent, "admin", add).Err == nil {
				t.Fatal("the partner was added again midway")
			}
			if how == "with a new leader" {
				s, _ := site.Parse("site.toml", []byte(siteFile))
				home.parent = parent.New(env, s)
				home.machines[0].StateMachine = home.parent
				env.Restart(t, home.parent)
			}
			env.DiskStalled = false
			home.wait(30 * time.Second)
			if left := home.queued(); left != 0 {
				t.Errorf("%d workflows are left", left)
			}
			for _, order := range home.toChild {
				if order.GetGo() != nil || order.GetHold() != nil {
					t.Fatalf("after the end, the cluster was sent %v", order)
				}
			}
			home.call(home.parent, add)
		})
	}
}
