package pki

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"tutti/internal/contract/core"
)

// RelayTLS returns a configuration that accepts exactly one agent, and gives its identity to found.
func (c *Credential) RelayTLS(relay core.Addr, found func(Identity)) *tls.Config {
	config := c.baseTLS()
	// An agent's certificate names no server, so that no client can take it for a
	// scheduler. The usual check would refuse it, and this one takes its place.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		options := x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
		if state.VerifiedChains, err = state.PeerCertificates[0].Verify(options); err != nil {
			return err
		}
		id, err := Peer(&state)
		if err != nil {
			return err
		}
		if id.IsUser() || id.Addr != relay {
			return fmt.Errorf("its credential is not that of agent %d", relay.Agent)
		}
		found(id)
		return nil
	}
	return config
}

// Secret returns bytes that only this credential's holder can know, and that differ for each purpose.
func (c *Credential) Secret(purpose string) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(c.pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, key, nil, purpose, sha256.Size)
}

// Generation returns the least generation that a process's credential must have.
func (r *Revocations) Generation(process core.Addr) uint64 {
	return r.generation(holder{addr: process})
}
