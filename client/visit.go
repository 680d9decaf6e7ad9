package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

// A Stream leads to one of a job's nodes.
type Stream interface {
	io.ReadWriteCloser
	// Apart returns for how long the node has been out of reach, or zero.
	Apart() time.Duration
	// Own reports whether the job is the caller's, at the caller's site. If not, others can read what is sent.
	Own() bool
}

type stream struct {
	*tether.Conn
	own bool
}

func (s stream) Own() bool { return s.own }

// Visit opens a stream to one of a job's nodes, and returns it with that node's name. What is said on it is
// private to the tutti program. It passes through one of the cluster's replicas, and moves to another if that fails.
func (c *Client) Visit(ctx context.Context, request *tuttiv1.VisitRequest) (Stream, string, error) {
	conn, node, err := c.meet(ctx, request, true)
	// A change of leader may lose the word to the node. That has started nothing, since the two have not met.
	if errors.Is(err, tether.ErrNoAnswer) && ctx.Err() == nil {
		return c.meet(ctx, request, false)
	}
	return conn, node, err
}

// firstCallAbroad is how soon a partner's node is asked again. The word is lost whenever the leader there has just gone.
const firstCallAbroad = 2 * time.Second

// meet makes one try. If that is the first and leads abroad, a brief one comes before it.
func (c *Client) meet(ctx context.Context, request *tuttiv1.VisitRequest, brief bool) (Stream, string, error) {
	s, err := c.forJob(ctx, request.GetId())
	if err != nil {
		return nil, "", err
	}
	response, err := call(ctx, s, reads, api.Visit, request)
	abroad := strings.Contains(response.GetCluster(), "/")
	if err == nil && !abroad {
		s, err = c.named(ctx, response.Cluster)
	}
	if err != nil {
		return nil, "", err
	}
	config := c.credential.ClientTLS(s.group)
	config.NextProtos = []string{tether.Protocol}
	// The leader comes last, since it has other work. But only it has a way to other sites.
	first, meet := int(s.leader.Load())+1, tether.Visit
	if abroad {
		first, meet = first-1, tether.Abroad
	}
	var met atomic.Bool
	ways := tether.Replicas(s.addresses, first, func(address string) tether.Dialer {
		if met.Load() {
			s.askForChanges()
		}
		return tether.At(address, config, &wire.Passage{Token: response.Token, Abroad: abroad})
	})
	waiting, brief := ctx, brief && abroad
	if brief {
		var cancel context.CancelFunc
		waiting, cancel = context.WithTimeout(ctx, firstCallAbroad)
		defer cancel()
	}
	conn, err := meet(waiting, ways)
	met.Store(true)
	if err != nil && brief && ctx.Err() == nil {
		return c.meet(ctx, request, false)
	} else if err != nil {
		return nil, "", fmt.Errorf("%s was asked, and %w", response.Node, err)
	}
	return stream{conn, !abroad && response.Owner == c.User()}, response.Node, nil
}
