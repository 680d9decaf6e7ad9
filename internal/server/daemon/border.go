package daemon

import (
	"crypto/tls"
	"net/http"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
)

// admitPartners lets partners' parents connect to the replica's one port.
func (d *daemon) admitPartners(server *http.Server) {
	others := server.TLSConfig.GetConfigForClient
	server.TLSConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if config, err := others(hello); config != nil || err != nil {
			return config, err
		}
		return d.border.Admit(hello)
	}
	server.TLSNextProto[endpoint.PartnerProtocol] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) { d.border.Accept(conn) }
	server.TLSNextProto[endpoint.PassageProtocol] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) { d.border.AcceptPassage(conn) }
}

// SetPartners implements replica.Border.
func (w *world) SetPartners(partners []core.Partner) { w.border.SetPartners(partners) }
