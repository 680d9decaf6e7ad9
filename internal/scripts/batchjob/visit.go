package batchjob

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
)

// boards returns the ways to the bridge's replicas for a visit, which begin as any call does.
func (p *phone) boards(token string) []tether.Dialer {
	var hello bytes.Buffer
	_, _ = protodelim.MarshalTo(&hello, &wire.PilotCall{Visit: token}) // The token came in a message.
	return tether.Dialers(p.addresses, p.dialer.Config, hello.Bytes())
}
