package pki

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/textfile"
)

// A Card is the one file that an admin gives a partner's. It holds no secret.
type Card struct {
	// Site is the site's name.
	Site string `toml:"site"`
	// Addresses are those at which the partner may dial the parent's replicas, in order. It may be empty.
	Addresses []string `toml:"addresses"`
	// Authority is the site's certificate.
	Authority []byte `toml:"-"`
}

// Card returns the card of the credential's site.
func (c *Credential) Card() Card {
	return Card{Site: c.Site, Addresses: c.Schedulers[core.ParentGroup].Addresses, Authority: c.Revoked.authority.Raw}
}

// Encode returns the card's file.
func (c Card) Encode() ([]byte, error) {
	text, err := toml.Marshal(c)
	return fmt.Appendf(nil, "# A Tutti site's card, for `tutti partner add`. It holds no secret.\n# Fingerprint: %s\n%s\n%s",
		Fingerprint(c.Authority), text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Authority})), err
}

// Fingerprint is short enough for two admins to compare by phone.
func Fingerprint(authority []byte) string {
	sum := sha256.Sum256(authority)
	return fmt.Sprintf("%x-%x-%x-%x", sum[:4], sum[4:8], sum[8:12], sum[12:16])
}

// LoadCard reads a card's file.
func LoadCard(path string) (card Card, _ error) {
	data, err := textfile.Load(path, 64<<10)
	if err != nil {
		return card, err
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	text, _, _ := bytes.Cut(data, []byte("-----BEGIN"))
	switch block, _ := pem.Decode(data); {
	case bytes.Contains(data, []byte("PRIVATE KEY")):
		err = errors.New("it holds a private key, which must not leave its site")
	case block == nil:
		err = errors.New("it has no certificate")
	default:
		card.Authority = block.Bytes
		if err = toml.Unmarshal(text, &card); err == nil {
			err = card.Check()
		}
	}
	if err != nil {
		return card, fmt.Errorf("%s is not a card from `tutti partner card`: %w", path, err)
	}
	return card, nil
}

// Check refuses a card that could not be used.
func (c Card) Check() error {
	if authority, err := x509.ParseCertificate(c.Authority); err != nil || !authority.IsCA {
		return errors.New("its certificate is not that of a site's authority")
	}
	for _, address := range c.Addresses {
		if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" || strings.ContainsAny(address, " \t\r\n") {
			return fmt.Errorf(`%.80q is not an address such as "sched1:7400"`, address)
		}
	}
	return nil
}

// PartnerTLS returns a replica's configuration for either end of a connection with some partners' replicas. It
// trusts no authority but theirs. A client names the replica that it dials, and [PartnerOf] says who is there.
func (c *Credential) PartnerTLS(partners []core.Partner, dialled int) *tls.Config {
	config := c.ServerTLS()
	config.RootCAs, config.ServerName = x509.NewCertPool(), replicaName(core.Addr{Replica: dialled})
	config.ClientCAs = config.RootCAs
	for _, p := range partners {
		if authority, err := x509.ParseCertificate(p.Authority); err == nil {
			config.RootCAs.AddCert(authority)
		}
	}
	// A server lists the authorities that it takes. If this site's is not among them, it should say so itself.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.pair, nil }
	return config
}

// PartnerOf returns the replica of a partner's parent that is at the other end of a connection.
// Which partner that is rests only on the authority that vouches for it.
func PartnerOf(state *tls.ConnectionState, partners []core.Partner) (core.Addr, error) {
	id, err := Peer(state)
	if err != nil {
		return core.Addr{}, err
	}
	chain := state.VerifiedChains[0]
	i := slices.IndexFunc(partners, func(p core.Partner) bool { return bytes.Equal(p.Authority, chain[len(chain)-1].Raw) })
	switch {
	case i < 0:
		return core.Addr{}, errors.New("its site is not a partner")
	case id.IsUser() || id.Addr.Peer != core.Peer{Group: core.ParentGroup} || id.Addr.Replica < 1 || id.Addr.Replica > core.MaxReplicas:
		return core.Addr{}, errors.New("its credential is not that of a replica of its site's parent")
	case slices.ContainsFunc(partners[i].Revoked, func(r *wire.Revocation) bool { return holderOf(r) == id.holder() && id.Generation < r.Generation }):
		return core.Addr{}, errors.New("its site has revoked its credential")
	}
	return core.Addr{Peer: core.PartnerPeer(partners[i].Number), Replica: id.Addr.Replica}, nil
}

func ofParent(r *wire.Revocation) bool {
	return holderOf(r) == holder{addr: core.Addr{Replica: int(r.Replica)}} && r.Replica >= 1 && r.Replica <= core.MaxReplicas
}

// ForPartners returns the revocations of the parent's replicas, which are all that a partner meets.
func (r *Revocations) ForPartners() []*wire.Revocation {
	return slices.DeleteFunc(r.All(), func(each *wire.Revocation) bool { return !ofParent(each) })
}

// CheckRevoked refuses a list that ForPartners could not have given at the site with some authority.
func CheckRevoked(authority []byte, revoked []*wire.Revocation) error {
	if len(revoked) > core.MaxReplicas || slices.ContainsFunc(revoked, func(r *wire.Revocation) bool { return !ofParent(r) }) {
		return errors.New("it has sent revocations that are not of its parent's replicas")
	}
	certificate, err := x509.ParseCertificate(authority)
	if err == nil {
		_, err = newRevocations(certificate).Merge(revoked)
	}
	return err
}
