package watchdog

import (
	"errors"
	"net"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// firewalled stands in for a node that the script's own can reach, and whose tries at any other never get an answer.
func firewalled(t *testing.T, key string) *wire.Endpoint {
	lock, err := step.Lock(key)
	if err != nil {
		t.Fatal(err)
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := step.Guard(plain, lock)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				for link, errand := step.NewLink(conn, conn), new(wire.Errand); link.Receive(errand) == nil; {
					link.Send(&wire.Reception{CutOff: errand.GetProbe() != nil})
					if errand.GetAllocator() {
						link.Send(&wire.Layout{})
					}
				}
			}()
		}
	}()
	return &wire.Endpoint{Address: plain.Addr().String(), Key: key}
}

func TestKnownTwoNodesThatNeverHadARouteAreTakenForACut(t *testing.T) {
	site := newRig(t, awaitsEnd+"; rm end; exit 3")
	second, third := firewalled(t, "second"), firewalled(t, "third")
	var wrong error
	// A starved watchdog may give up before either has answered.
	for try := 0; try < 20 && wrong == nil; try++ {
		r := site.another(0)
		r.order.Window = &wire.Window{Opens: int64(Now()), Closes: int64(Now().Add(patience))}
		r.lead(second, third)
		site.write("end", "")
		if r.awaitEnd(wire.Outcome_OUTCOME_FAILED).Unreached {
			wrong = errors.New("the script's own failure is told with a cut, for which its job is held")
		}
	}
	knownbug.Expect(t, "T12-7", wrong)
}
