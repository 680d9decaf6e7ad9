package e2e

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// Each tier notes its end in one log. The model takes a moment to save, and the database's work is in a step.
var savingTiers = []string{
	`name = "db" | service = true | ready = "test -e db.up"
	command = '''trap wait TERM; srun sh -c "trap 'echo db >>log; exit' TERM; touch db.up; sleep 600 & wait" & wait'''`,
	`name = "cache" | service = true | needs = ["db"] | ready = "test -e cache.up"
	command = "trap 'sleep 0.5; echo cache >>log; exit' TERM; touch cache.up; sleep 600 & wait"`,
	`name = "model" | needs = ["cache"]
	command = "trap 'sleep 1; echo model >>log; exit' TERM; echo >began; sleep 600 & wait"`,
}

// stopInOrder stops those by a command, or lets them reach their limits. Their grace is longer than a test may wait.
func (s *site) stopInOrder(command string) {
	tiers := savingTiers
	if command == "" {
		tiers = nil
		for _, tier := range savingTiers {
			tiers = append(tiers, "limit = '20s' | "+tier)
		}
	}
	id := s.submitFile("grace = '5m'", tiers...)
	s.read("began")
	if command != "" {
		s.typed(fmt.Sprint(command, " ", id))
	}
	s.wantLog("model", "cache", "db")
}

func TestPiecesStopInTheReverseOfTheirNeeds(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"cancel": "tutti cancel", "requeue": "tutti requeue --hold", "limit": ""} {
		t.Run(name, func(t *testing.T) { newSite(t).stopInOrder(command) })
	}
}

func TestAServiceIsToldBeforeItIsKilledThoughItsModelUsesAllOfTheGrace(t *testing.T) {
	s := newSite(t)
	id := s.submitFile("grace = '20s'",
		`name = "db" | service = true | command = "trap 'echo db >>log; exit' TERM; echo >up; sleep 600 & wait"`,
		`needs = ["db"] | command = "trap 'echo model >>log' TERM; echo >began; while :; do sleep 1 & wait; done"`)
	s.read("up")
	s.read("began")
	must(s.client.Cancel(s.ctx, id))(t)
	s.wantLog("model", "db")
}

func TestAServiceThatIsStoppedByItselfWaitsForNobody(t *testing.T) {
	s := newSite(t)
	id := s.submitFile("grace = '5m'",
		`name = "db" | service = true | command = "trap 'echo db >>log; exit' TERM; echo up >>log; sleep 600 & wait"`,
		`needs = ["db"] | command = "echo >began; sleep 600"`)
	s.read("began")
	s.wantLog("up")
	s.typed(fmt.Sprintf("tutti restart-piece %d+db", id))
	s.wantLog("up", "db", "up")
	s.typed(fmt.Sprintf("tutti cancel %d+db", id))
	s.wantLog("up", "db", "up", "db")
}

func TestAFarServiceIsStoppedOnlyOnceItHasACheckpoint(t *testing.T) {
	t.Parallel()
	for service, where := range []string{"at home", "abroad"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			sites := [2]*facility{newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)}
			join(sites[0], sites[1], 200*time.Millisecond)
			sites[1].offer(sites[0])
			const model = "#!/bin/bash\ntrap 'head -c 1000 /dev/zero > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE; echo > sent; exit' TERM; echo > began; sleep 600 & wait"
			spec, modelSite := sites[0].across(sites[1], model, model), sites[1-service]
			store := spec.Pieces[service]
			store.Name, store.Service, spec.Grace = "store", true, new(300.0)
			store.Script.Text = "trap 'echo $(ls heard) > stopped; exit' TERM; echo $TUTTI_HOST_STORE:$TUTTI_PORT_STORE > address; sleep 600 & wait"
			id := sites[0].submit(spec).Id
			var heard atomic.Int64
			serveAll(t, must(net.Listen("tcp", sites[service].read("address")))(t), func(conn net.Conn) {
				if n, _ := io.Copy(io.Discard, conn); heard.Add(n) == 1000 {
					sites[service].touch("heard")
				}
			})
			modelSite.read("began")
			sites[0].await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
			// The bytes are held up, and word of the model's exit is not.
			modelSite.signalPorters(syscall.SIGSTOP)
			must(sites[0].client.Cancel(sites[0].ctx, id))(t)
			modelSite.read("sent")
			time.Sleep(2 * time.Second)
			modelSite.signalPorters(syscall.SIGCONT)
			if got := sites[service].read("stopped"); got != "heard" {
				t.Error("the service was stopped before it had the checkpoint")
			}
		})
	}
}
