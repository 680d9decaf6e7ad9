// Package client calls a Tutti site from Go.
//
// A Client sends each request to the scheduler that it belongs to, finds that
// scheduler's leader, and retries safely until the context ends. So give every
// context a deadline. Its methods may be called from many goroutines at once.
package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
)

// A Client acts for the holder of one credential.
type Client struct {
	directory
	leaders leaderFile
}

// Open reads a credential's file, which also says where the site is. An empty
// path means $TUTTI_CREDENTIAL, or else credential.pem in $TUTTI_DIR or
// ~/.tutti. No connection is made until the first call.
func Open(path string) (*Client, error) {
	path, err := pki.CredentialPath(path, "")
	if err != nil {
		return nil, err
	}
	credential, err := pki.Load(path)
	if err != nil {
		return nil, err
	}
	if time.Now().After(credential.Expires) {
		return nil, fmt.Errorf("the credential %s expired on %s", path, credential.Expires.Format(time.DateOnly))
	}
	c := &Client{directory{credential: credential, revoked: recallRevoked(path, credential.Revoked)}, leaderFileOf(path)}
	c.adopt(credential.Directory)
	c.recallAddresses(path)
	c.leaders.recall(c.schedulers())
	return c, nil
}

// With returns a client for a credential that is in memory, as Tutti's own processes have. It reads and writes no file.
func With(credential *pki.Credential) *Client {
	c := &Client{directory: directory{credential: credential, revoked: knownRevoked(credential.Revoked)}}
	c.adopt(credential.Directory)
	return c
}

// Close releases the client's connections, and notes the leaders for the next client
// in a hidden file beside the credential. Calls must have returned.
func (c *Client) Close() {
	c.revoked.fetching.Wait()
	c.leaders.remember(c.schedulers())
	for _, s := range c.schedulers() {
		s.close()
	}
}

// User returns the name on the credential.
func (c *Client) User() string { return c.credential.User }

// Admin reports whether the credential is an admin's.
func (c *Client) Admin() bool { return c.credential.Admin }

// ClusterNames returns the clusters that the client knows of, without a call: its
// credential's, and any newer ones that it has come across, less any that it has found a restore to have dropped.
func (c *Client) ClusterNames() []string {
	var names []string
	for _, s := range c.schedulers()[1:] {
		names = append(names, s.name)
	}
	return names
}

// OverSSH reports whether one of those is reached through ssh. A script there has no use for this machine's folders and variables.
// It knows of a cluster that is newer than the credential only after AllClusters.
func (c *Client) OverSSH(cluster string) bool {
	return c.first(func(s *scheduler) bool { return s.name == cluster && s.overSSH }) != nil
}

// AllClusters is ClusterNames after asking the site whether it has gained any. If
// no scheduler answers, it returns when ctx ends, with those that it knows of.
func (c *Client) AllClusters(ctx context.Context) []string {
	_ = c.refresh(ctx) // Whatever the caller asks of them next will fail, and say why.
	return c.ClusterNames()
}

// named does not wait out an outage, since an unknown name is nearly always a slip.
func (c *Client) named(ctx context.Context, name string) (*scheduler, error) {
	wanted := func(s *scheduler) bool { return s.name == name }
	if s := c.first(wanted); s != nil {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, deadAfter/2)
	defer cancel()
	caveat := ""
	if c.refresh(ctx) != nil {
		caveat = " (the site could not be asked whether it is new)"
	}
	if s := c.first(wanted); s != nil {
		return s, nil
	}
	return nil, refusal(connect.CodeInvalidArgument, "unknown cluster %.80q%s%s", name, caveat, suggest.Hint(name, c.ClusterNames()))
}

// route returns a function that gives the scheduler for each of some jobs. It leaves
// it to the parent to say what is wrong with an unknown cluster.
func (c *Client) route(ctx context.Context) func(*tuttiv1.JobSpec) *scheduler {
	byName := map[string]*scheduler{}
	return func(spec *tuttiv1.JobSpec) *scheduler {
		parent, pieces := c.schedulers()[core.ParentGroup], spec.GetPieces()
		if jobspec.ForParent(spec) {
			return parent
		}
		name := pieces[0].GetCluster()
		if byName[name] == nil {
			cluster, _ := c.named(ctx, name)
			byName[name] = cmp.Or(cluster, parent)
		}
		return byName[name]
	}
}

func (c *Client) forJob(ctx context.Context, id uint64) (*scheduler, error) {
	if err := c.reach(ctx, id); err != nil {
		return nil, err
	}
	if group, known := core.GroupOf(id), c.schedulers(); group < len(known) {
		return known[group], nil
	}
	return nil, refusal(connect.CodeNotFound, "there is no job %d", id)
}
