package folder

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"

	"tutti/internal/contract/site"
)

// Ports are taken in blocks from below the kernel's ephemeral range, where no
// outgoing connection can occupy the port of a replica that is restarting. They are also
// below every TUTTI_PORT, since jobs may run on the same machine.
const (
	firstPort  = 10240
	lastPort   = 19999
	blockPorts = 32
)

// A reservation holds the first port of some blocks, which is never handed out.
// A block is taken only if all its ports are free, so it stays one site's while
// that site holds the reservation or runs any replica in it.
type reservation []net.Listener

// Close lets the blocks go.
func (r reservation) Close() error {
	for _, guard := range r {
		guard.Close()
	}
	return nil
}

// reservePorts finds a loopback address for each replica that has none, in the
// groups from first on.
func reservePorts(s *site.Site, first int) ([]string, reservation, error) {
	needed := 0
	for group := first; group <= len(s.Clusters); group++ {
		for _, r := range s.Replicas(group) {
			if r.Address == "" {
				needed++
			}
		}
	}
	var addresses []string
	var guards reservation
	for _, block := range rand.Perm((lastPort + 1 - firstPort) / blockPorts) {
		if len(addresses) >= needed {
			return addresses, guards, nil
		}
		if guard, free := takeBlock(firstPort + block*blockPorts); guard != nil {
			guards, addresses = append(guards, guard), append(addresses, free...)
		}
	}
	guards.Close()
	return nil, nil, errors.New("too few loopback ports are free: give addresses in the site file")
}

func takeBlock(first int) (guard net.Listener, free []string) {
	guard, err := net.Listen("tcp", loopback(first))
	if err != nil {
		return nil, nil
	}
	for port := first + 1; port < first+blockPorts; port++ {
		probe, err := net.Listen("tcp", loopback(port))
		if err != nil {
			guard.Close()
			return nil, nil
		}
		probe.Close()
		free = append(free, loopback(port))
	}
	return guard, free
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
