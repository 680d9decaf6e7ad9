// Package client calls a Tutti site from Go.
//
// A Client sends each request to the scheduler that it belongs to, finds that
// scheduler's leader, and retries safely until the context ends. So give every
// context a deadline. Its methods may be called from many goroutines at once.
package client

import (
	"cmp"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/core"
	"tutti/internal/pki"
	"tutti/internal/suggest"
)

// A Client acts for the holder of one credential.
type Client struct {
	credential *pki.Credential
	// schedulers is indexed by group, so the parent comes first.
	schedulers []*scheduler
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
	c := &Client{credential: credential}
	for _, s := range credential.Schedulers {
		c.schedulers = append(c.schedulers, newScheduler(s, credential.ClientTLS(s.Group)))
	}
	return c, nil
}

// Close releases the client's connections. Calls must have returned.
func (c *Client) Close() {
	for _, s := range c.schedulers {
		s.close()
	}
}

// User returns the name on the credential.
func (c *Client) User() string { return c.credential.User }

// Admin reports whether the credential is an admin's.
func (c *Client) Admin() bool { return c.credential.Admin }

// ClusterNames returns the site's clusters.
func (c *Client) ClusterNames() []string { return c.names()[1:] }

func (c *Client) names() []string {
	names := make([]string, len(c.schedulers))
	for i, s := range c.schedulers {
		names[i] = s.name
	}
	return names
}

func (c *Client) named(name string) (*scheduler, error) {
	for _, s := range c.schedulers {
		if s.name == name {
			return s, nil
		}
	}
	return nil, refusal(connect.CodeInvalidArgument, "unknown cluster %.80q%s", name, suggest.Hint(name, c.ClusterNames()))
}

// forSpec leaves it to the parent to say what is wrong with an unknown cluster.
func (c *Client) forSpec(spec *tuttiv1.JobSpec) *scheduler {
	var cluster *scheduler
	if pieces := spec.GetPieces(); len(pieces) == 1 {
		cluster, _ = c.named(pieces[0].GetCluster())
	}
	return cmp.Or(cluster, c.schedulers[core.ParentGroup])
}

func (c *Client) forJob(id uint64) (*scheduler, error) {
	if group := core.GroupOf(id); group < len(c.schedulers) {
		return c.schedulers[group], nil
	}
	return nil, refusal(connect.CodeNotFound, "there is no job %d", id)
}
