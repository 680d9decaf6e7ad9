//go:build slurm || netns

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tutti/internal/server/launch"
)

// insideName is set for a test that has a network namespace to itself.
const insideName = "TUTTI_TEST_NETWORK"

// A network is a switch, at which the test itself runs, and some hosts on cables. Each is a
// network namespace, so the machine's own network is never touched.
type network struct {
	*testing.T
	hosts map[string]networkHost
}

type networkHost struct {
	address, cable string
	enter          []string
}

// newNetwork runs the test again in a namespace of its own, and returns nil once that is over.
func newNetwork(t *testing.T) *network {
	if os.Getenv(insideName) == "" {
		t.Parallel()
		again := exec.Command(must(os.Executable())(t), "-test.v", "-test.run=^"+strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^")+"$")
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		again.Args = append(again.Args, "-test.parallel="+testFlag("parallel"))
		runAgain(t, again, insideName+"=1")
		return nil
	}
	n := &network{T: t, hosts: map[string]networkHost{}}
	check(t, ip(nil, "link set lo up", "link add switch address 02:00:00:00:00:01 up type bridge", "address add 10.0.0.1/24 dev switch"))
	return n
}

// ip runs some of that program's commands, at the switch or on the host that enter leads to.
func ip(enter []string, commands ...string) error {
	words := slices.Concat(enter, []string{"ip", "-batch", "-"})
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

// host is a slurmlocal.Hosts. It plugs a host in when it is first named.
func (n *network) host(name string) (address string, enter []string) {
	h, known := n.hosts[name]
	if !known {
		// The namespace lasts as long as this process, which ends with its input.
		holder := exec.Command("cat")
		holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		input := must(holder.StdinPipe())(n)
		check(n, holder.Start())
		n.Cleanup(func() {
			check(n, input.Close())
			check(n, holder.Wait())
		})
		number, pid := len(n.hosts)+2, holder.Process.Pid
		h = networkHost{fmt.Sprint("10.0.0.", number), fmt.Sprint("cable", number), []string{"nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", pid)}}
		check(n, ip(nil, fmt.Sprintf("link add %s master switch up type veth peer name eth0 netns %d", h.cable, pid)))
		check(n, ip(h.enter, "link set lo up", "link set eth0 up", "address add "+h.address+"/24 dev eth0"))
		n.hosts[name] = h
	}
	return h.address, h.enter
}

// cut loses every packet to or from a host, and tells neither end.
func (n *network) cut(name string) launch.Undo {
	cable := n.hosts[name].cable
	check(n, ip(nil, "link set "+cable+" nomaster"))
	return func() error { return ip(nil, "link set "+cable+" master switch") }
}
