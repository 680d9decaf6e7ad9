package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tutti/internal/contract/core"
)

// UserLife is how long a user's credential lasts unless the issuer says otherwise.
const UserLife = 365 * 24 * time.Hour

// ExpiryNotice is how long before its end the holder is warned.
const ExpiryNotice = 14 * 24 * time.Hour

// The authority's and processes' certificates are valid whatever a machine's
// wall clock says, because nothing else in a site depends on that clock.
var (
	always = time.Unix(0, 0)
	never  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// An Authority issues a site's credentials. Each carries its Directory.
type Authority struct {
	Directory
	// Revoked gives the generation of each new credential.
	Revoked *Revocations
	pair    tls.Certificate
}

// NewAuthority makes the authority of a new site.
func NewAuthority(d Directory) (*Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:               pkix.Name{Organization: []string{"Tutti"}, CommonName: rand.Text()},
		NotAfter:              never,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{Directory: d, Revoked: newRevocations(pair.Leaf), pair: pair}, nil
}

// LoadAuthority reads a file that holds the result of [Authority.Encode].
func LoadAuthority(path string) (*Authority, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	d, pair, err := decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return &Authority{Directory: d, Revoked: newRevocations(pair.Leaf), pair: pair}, nil
}

// Encode returns the authority's file. Whoever reads it can pass for anyone.
func (a *Authority) Encode() ([]byte, error) { return encode(a.Directory, a.pair) }

// IssueUser returns the file of a new credential for a user.
func (a *Authority) IssueUser(user string, admin bool, life time.Duration) ([]byte, error) {
	if user == "" {
		return nil, errNoIdentity
	}
	return a.issue(a.template(Identity{User: user, Admin: admin}, time.Now().Add(life)))
}

// IssueMonitor returns the file of a new credential that can only read health and metrics.
func (a *Authority) IssueMonitor(name string, life time.Duration) ([]byte, error) {
	if name == "" {
		return nil, errNoIdentity
	}
	return a.issue(a.template(Identity{User: name, Monitor: true}, time.Now().Add(life)))
}

// IssueProcess returns the file of a new credential for a replica or an agent.
func (a *Authority) IssueProcess(addr core.Addr) ([]byte, error) {
	t := a.template(Identity{Addr: addr}, never)
	if addr.Replica == 0 {
		return a.issue(t)
	}
	t.ExtKeyUsage = append(t.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	t.DNSNames = []string{groupName(addr.Group), replicaName(addr)}
	// curl checks the host that it dialled.
	host, _, err := net.SplitHostPort(a.Address(addr))
	if err != nil {
		return nil, err
	}
	if ip := net.ParseIP(host); ip != nil {
		t.IPAddresses = []net.IP{ip}
	} else {
		t.DNSNames = append(t.DNSNames, host)
	}
	return a.issue(t)
}

// IssueReplacement is IssueProcess for another machine. The site refuses the process's earlier credentials
// from when this one is first used, so that the old machine cannot pass for the new one.
func (a *Authority) IssueReplacement(addr core.Addr) ([]byte, error) {
	issuer, id := *a, Identity{Addr: addr}
	last := a.Revoked.generation(id.holder())
	issuer.Revoked = newRevocations(a.pair.Leaf)
	if err := issuer.revoke(id, last>>halfBits<<halfBits+raise(uint32(last))); err != nil {
		return nil, err
	}
	issuer.Replaces = string(issuer.Revoked.Encode())
	return issuer.IssueProcess(addr)
}

func (a *Authority) template(id Identity, expires time.Time) *x509.Certificate {
	id.Generation = a.Revoked.generation(id.holder())
	return &x509.Certificate{
		Subject:               id.subject(),
		NotAfter:              expires,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

func (a *Authority) issue(t *x509.Certificate) ([]byte, error) {
	pair, err := sign(t, &a.pair)
	if err != nil {
		return nil, err
	}
	pair.Certificate = append(pair.Certificate, a.pair.Certificate[0])
	d := a.Directory
	if t.Subject.OrganizationalUnit[0] != roleProcess && a.Revoked.ReplicaDigest() != "" {
		d.RevokedReplicas = string(a.Revoked.EncodeReplicas())
	}
	return encode(d, pair)
}

// sign makes a key and its certificate, which is self-signed if issuer is nil.
// P-256 is as quick as Ed25519 in Go, and every curl accepts it.
func sign(t *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: t, PrivateKey: key}
	}
	t.NotBefore = always
	der, err := x509.CreateCertificate(rand.Reader, t, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func encode(d Directory, pair tls.Certificate) ([]byte, error) {
	text, err := toml.Marshal(d)
	if err != nil {
		return nil, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	data := fmt.Appendf(nil, "# This file holds a private key for Tutti. Keep it secret.\n%s\n", text)
	for _, der := range pair.Certificate {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	return append(data, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), nil
}
