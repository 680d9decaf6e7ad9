package folder

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"

	"tutti/internal/contract/site"
)

// Ports are taken in blocks, all below every TUTTI_PORT, since jobs may run on the
// same machine. Those below usualPort are a last resort, as well-known services use them.
const (
	firstPort  = 1024
	usualPort  = 10240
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
	return reserve(needed)
}

// reserve finds at least some number of loopback addresses.
func reserve(needed int) ([]string, reservation, error) {
	if needed == 0 {
		return nil, nil, nil
	}
	var addresses []string
	var guards reservation
	for block := range unclaimedFirst(blocks(ephemeralRange())) {
		if guard, free := takeBlock(block); guard != nil {
			guards, addresses = append(guards, guard), append(addresses, free...)
		}
		if len(addresses) >= needed {
			return addresses, guards, nil
		}
	}
	guards.Close()
	return nil, nil, errors.New("too few loopback ports are free: give addresses in the site file")
}

// ephemeralRange returns the ports that the kernel gives to outgoing connections, or
// zeros if it does not say.
func ephemeralRange() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &low, &high)
	return low, high
}

// blocks returns the first port of every block, best first and otherwise at random. The
// worst touch the ephemeral range, where any outgoing connection can occupy the port of
// a replica that is not running.
func blocks(low, high int) []int {
	var ranks [4][]int
	for _, n := range rand.Perm((lastPort + 1 - firstPort) / blockPorts) {
		block, rank := firstPort+n*blockPorts, 0
		if block < usualPort {
			rank++
		}
		if block <= high && block+blockPorts > low {
			rank += 2
		}
		ranks[rank] = append(ranks[rank], block)
	}
	return slices.Concat(ranks[:]...)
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
