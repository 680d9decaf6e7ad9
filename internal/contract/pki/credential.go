package pki

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tutti/internal/contract/core"
	"tutti/internal/text/textfile"
)

// A Directory says where a site's schedulers listen.
type Directory struct {
	// Site is the site's name.
	Site string `toml:"site" json:"site"`
	// Restore is the job number from which the site's last restore went on, or 0.
	Restore uint64 `toml:"restore,omitempty" json:"restore,omitempty,string"`
	// RevokedReplicas, in a user's credential, is the encoded list as it was when that was issued.
	RevokedReplicas string `toml:"revoked_replicas,omitempty" json:"-"`
	// Replaces, in a process's credential, is the encoded revocation of its earlier ones, which it spreads once it runs.
	Replaces string `toml:"replaces,omitempty" json:"-"`
	// Schedulers[g] is group g, so the parent comes first.
	Schedulers []Scheduler `toml:"scheduler" json:"schedulers"`
}

// A Scheduler is one group of replicas.
type Scheduler struct {
	// Name is "parent" or a cluster's name.
	Name  string `toml:"name" json:"name"`
	Group int    `toml:"group" json:"group"`
	// Addresses[i] is the host:port of replica i+1.
	Addresses []string `toml:"addresses" json:"addresses"`
	// OverSSH is set for a cluster whose scripts take nothing from the submitter's machine.
	OverSSH bool `toml:"over_ssh,omitempty" json:"overSsh,omitempty"`
	// Placement rises whenever the group gains or moves replicas.
	Placement uint32 `toml:"placement,omitempty" json:"placement,omitempty"`
	// Since is the site's Restore when the cluster was added. It tells the cluster from one that a restore has dropped.
	Since uint64 `toml:"since,omitempty" json:"since,omitempty,string"`
	// Restore is the job number from which the group went on when it was last restored alone, or 0.
	Restore uint64 `toml:"restore,omitempty" json:"-"`
	// Layout is a digest of the cluster's nodes, which stored jobs refer to. Edits counts those before it.
	Layout string `toml:"layout,omitempty" json:"-"`
	Edits  uint32 `toml:"edits,omitempty" json:"-"`
}

// Address returns a replica's host:port, or "" if the site has no such replica.
func (d Directory) Address(a core.Addr) string {
	if a.Group < 0 || a.Group >= len(d.Schedulers) {
		return ""
	}
	addresses := d.Schedulers[a.Group].Addresses
	if a.Replica < 1 || a.Replica > len(addresses) {
		return ""
	}
	return addresses[a.Replica-1]
}

// RestoreOf returns the mark of the last restore that took a group back, alone or with the site.
func (d Directory) RestoreOf(group int) uint64 { return max(d.Restore, d.Schedulers[group].Restore) }

// LatestRestore returns the highest of those.
func (d Directory) LatestRestore() (mark uint64) {
	for group := range d.Schedulers {
		mark = max(mark, d.RestoreOf(group))
	}
	return mark
}

// A Credential is all that a user or process needs in order to reach its site.
//
// Its file is the Directory in TOML, followed by PEM blocks: the holder's
// certificate, the authority's certificate and the holder's key. OpenSSL skips
// the text, so the file serves as curl's --cert and as its --cacert.
type Credential struct {
	Identity
	Directory
	// Expires is when the site stops accepting the credential.
	Expires time.Time
	// Revoked is what its holder has heard of revocations.
	Revoked *Revocations

	pair  tls.Certificate
	roots *x509.CertPool
}

// maxCredential is far more than the addresses of the largest site take.
const maxCredential = 16 << 20

// Load reads a credential's file.
func Load(path string) (*Credential, error) {
	data, err := textfile.Load(path, maxCredential)
	if err != nil {
		return nil, fmt.Errorf("cannot read the credential: %w", err)
	}
	c, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s is not a credential: %w", path, err)
	}
	return c, nil
}

// Parse decodes the contents of a credential's file.
func Parse(data []byte) (*Credential, error) {
	directory, pair, err := decode(data)
	if err != nil {
		return nil, err
	}
	if len(pair.Certificate) != 2 {
		return nil, errors.New("it needs two certificates, its holder's and the site's")
	}
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, err
	}
	c := &Credential{Directory: directory, Expires: pair.Leaf.NotAfter, Revoked: newRevocations(authority), pair: pair, roots: x509.NewCertPool()}
	c.roots.AddCert(authority)
	c.pair.Certificate = pair.Certificate[:1]
	if c.Identity, err = identityOf(pair.Leaf.Subject); err != nil {
		return nil, err
	}
	if list := cmp.Or(c.RevokedReplicas, c.Replaces); list != "" {
		if _, err := c.Revoked.MergeEncoded([]byte(list)); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// decode splits the file of a credential or of the authority.
func decode(data []byte) (Directory, tls.Certificate, error) {
	var d Directory
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return d, pair, err
	}
	text, _, _ := bytes.Cut(data, []byte("-----BEGIN"))
	if err := toml.Unmarshal(text, &d); err != nil {
		return d, pair, err
	}
	if len(d.Schedulers) == 0 {
		return d, pair, errors.New("it lists no schedulers")
	}
	for group, s := range d.Schedulers {
		if s.Group != group || len(s.Addresses) == 0 {
			return d, pair, fmt.Errorf("scheduler %q is out of order or has no address", s.Name)
		}
	}
	return d, pair, nil
}

// ClientTLS returns a configuration that accepts any replica of one group that is not known to be revoked.
func (c *Credential) ClientTLS(group int) *tls.Config {
	config := c.baseTLS()
	config.ServerName, config.VerifyConnection = groupName(group), c.Revoked.CheckPeer
	return config
}

// ReplicaTLS returns a configuration that accepts exactly one replica.
func (c *Credential) ReplicaTLS(replica core.Addr) *tls.Config {
	config := c.baseTLS()
	config.ServerName, config.VerifyConnection = replicaName(replica), c.Revoked.CheckPeer
	return config
}

// ServerTLS returns a replica's configuration, which demands a credential of
// this site from every client. [Peer] says whose it is.
func (c *Credential) ServerTLS() *tls.Config {
	config := c.baseTLS()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = c.roots
	// Connections are either long-lived or a command's only one.
	config.SessionTicketsDisabled = true
	return config
}

func (c *Credential) baseTLS() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.pair},
		RootCAs:                     c.roots,
		DynamicRecordSizingDisabled: true,
	}
}
