package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/replication/replica/store"
)

// Format returns the format of a running replica, which its peers' protocol is named after.
// It fails for one that is newer than this program.
func (c Caller) Format(ctx context.Context, replica core.Addr) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	config := c.ReplicaTLS(replica)
	for format := 1; format <= store.Format; format++ {
		config.NextProtos = append(config.NextProtos, fmt.Sprint(endpoint.PeerProtocol, format))
	}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", c.Address(replica))
	if err != nil {
		return 0, c.blame(replica, fmt.Errorf("it does not answer as any version up to this one: %w", err))
	}
	defer conn.Close()
	return 1 + slices.Index(config.NextProtos, conn.(*tls.Conn).ConnectionState().NegotiatedProtocol), nil
}
