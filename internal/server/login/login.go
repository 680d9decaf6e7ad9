// Package login lets a bridge use a plain account on a cluster's login node.
//
// The bridge starts a shell there, through ssh or on its own machine, and has that run this same program. One connection
// then carries everything, as yamux streams. The bridge opens one for each request, such as a command of Slurm's. The
// login node opens one for each call of a pilot's, which it passes on unread, since compute nodes may reach nothing else.
// It is given no credential.
package login

import (
	"io"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"tutti/internal/contract/site"
	"tutti/internal/server/slurmcli"
)

// Word is the program's verb for [Main].
const Word = "login-node"

const (
	// Each end pings the other each pingPeriod, and hangs up if an answer takes pingPatience.
	pingPeriod, pingPatience = 5 * time.Second, 20 * time.Second
	// mostStreams allows for a call from each guard of a wide job.
	mostStreams = 8192
)

// A Bridge is what a login node is told of the one that it serves.
type Bridge struct {
	Settings site.Slurm
	// Prefix begins the names of its jobs.
	Prefix string
	// Group, Addresses and Authority are as in a pilot's ticket.
	Group     int
	Addresses []string
	Authority []byte
}

// A request has one field set, and is all that the bridge says on a stream.
type request struct {
	// Hello is the first.
	Hello   *Bridge
	Command *slurmcli.Command
	// Receipts asks for those that pilots have left, and Remove names one.
	Receipts bool
	Remove   string
	// Method is one of bridge.Machine's, and Message its argument.
	Method  string
	Message []byte
}

// An answer is all that comes back.
type answer struct {
	Trouble  string
	Account  slurmcli.Account
	Result   slurmcli.Result
	Receipts map[string]string
	// Message and Yes are the result of a method.
	Message []byte
	Yes     bool
}

func sessionConfig() *yamux.Config {
	config := yamux.DefaultConfig()
	config.KeepAliveInterval, config.ConnectionWriteTimeout, config.LogOutput = pingPeriod, pingPatience, io.Discard
	config.AcceptBacklog, config.MaxIncomingStreams = mostStreams, mostStreams
	return config
}
