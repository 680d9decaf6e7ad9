package step

import (
	"net"
	"strconv"
)

// AddressFor stands for every address unless the host is on loopback, because a host's name need
// not mean the same address on the host as it does to others.
func AddressFor(host string) string {
	if host != loopback && !net.ParseIP(host).IsLoopback() {
		return ""
	}
	return host
}

// Listen opens a port for the callers that know this machine as host.
func Listen(host string, port int) (*net.TCPListener, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(AddressFor(host), strconv.Itoa(port)))
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}
