package pki

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
)

// PilotProtocol is the ALPN name under which a pilot calls its bridge. A pilot runs as its
// job's owner, so it has a token for its one piece, and no credential.
const PilotProtocol = "tutti-pilot/1"

// AuthorityCertificate returns what [PilotTLS] needs. It is no secret.
func (c *Credential) AuthorityCertificate() []byte { return c.Revoked.authority.Raw }

// PilotTLS returns a pilot's configuration, which accepts any replica of one group.
func PilotTLS(authority []byte, group int) (*tls.Config, error) {
	certificate, err := x509.ParseCertificate(authority)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: x509.NewCertPool(), ServerName: groupName(group), NextProtos: []string{PilotProtocol}}
	config.RootCAs.AddCert(certificate)
	return config, nil
}

// AdmitPilots lets callers without a credential into a server, for PilotProtocol alone.
func AdmitPilots(server *tls.Config) {
	open := server.Clone()
	open.ClientAuth, open.NextProtos = tls.NoClientCert, []string{PilotProtocol}
	server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Equal(hello.SupportedProtos, open.NextProtos) {
			return open, nil
		}
		return nil, nil
	}
}
