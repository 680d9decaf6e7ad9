package record

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
)

// WebClient speaks plain HTTPS to a site, with a credential as both certificate and authority.
func WebClient(credential string) (*http.Client, error) {
	text, err := os.ReadFile(credential)
	if err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(text, text)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(text)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 64}}, err
}
