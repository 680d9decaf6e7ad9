package relay

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// A street is one block's first relay and one of its agents, whose replicas have no leader.
type street struct {
	now     core.Time
	members map[int]*Member
	// reaches says whether the relay's word gets to the replicas, and direct is when the agent first went there itself.
	reaches bool
	direct  core.Time
	mail    []func()
}

type house struct {
	*street
	agent int
}

func (h house) Mono() core.Time { return h.now }
func (h house) Random() uint64  { return 1 << 40 }

func (h house) Send(to core.Addr, envelope *wire.Envelope) {
	r, from := envelope.GetRelayed(), agentAddr(1, h.agent)
	switch {
	case h.members[to.Agent] != nil:
		h.mail = append(h.mail, func() { h.members[to.Agent].Deliver(from, r) })
	case to.Agent != 0:
	case h.agent != 1 && h.direct == 0:
		h.direct = h.now
	case h.reaches && r.Noted:
		h.mail = append(h.mail, func() { h.members[h.agent].Deliver(to, &wire.Relayed{Noted: true}) })
	}
}

func TestAnAgentTurnsToTheReplicasOnlyIfItsRelaysCannotReachThem(t *testing.T) {
	s, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes_per_agent = 1\nnodes = [{names = 'a[1-1536]', cpus = 1, memory = '1G'}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	for _, reaches := range []bool{true, false} {
		st := &street{now: core.Time(time.Hour), members: map[int]*Member{}, reaches: reaches}
		for _, agent := range []int{1, 5} {
			st.members[agent] = NewMember(house{street: st, agent: agent}, s.Clusters[0], agent, nil)
		}
		for end := st.now.Add(8 * time.Second); st.now < end; st.now = st.now.Add(5 * time.Millisecond) {
			mail := st.mail
			st.mail = nil
			for _, deliver := range mail {
				deliver()
			}
			st.members[1].Flush()
			st.members[5].Flush()
		}
		if turned := st.direct != 0 && st.direct < core.Time(time.Hour+time.Second); turned == reaches || reaches && st.direct != 0 {
			t.Errorf("with a relay that reaches the replicas (%v), the agent first called them at %v", reaches, st.direct)
		}
	}
}
