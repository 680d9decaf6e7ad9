package transport

import (
	"context"
	"crypto/tls"
)

// A lone replica's whole folder may be a copy from before its group grew, site file and all. Only the replicas that
// were added can tell it so. They dial it before a growth too, but they have no data until it has had the new file.

// Lone reports whether this process is the only replica that its site file gives its group.
func (t *Transport) Lone() bool { return t.self.Agent == 0 && len(t.Site.Replicas(t.self.Group)) == 1 }

// Outgrown yields a value once a lone replica has heard that its group has gone on with others.
func (t *Transport) Outgrown() <-chan struct{} { return t.outgrown }

// hearNewcomer listens to a replica that the site file lacks. Nothing that it says reaches the process.
func (t *Transport) hearNewcomer(conn *tls.Conn) {
	defer conn.Close()
	defer context.AfterFunc(t.ctx, func() { conn.NetConn().Close() })()
	if _, err := conn.Write([]byte{welcome}); err != nil {
		return
	}
	for header := make([]byte, headerSize); ; {
		envelope, err := readFrame(conn, header, MaxFrame)
		if err != nil {
			return
		}
		if envelope.GetReplica().GetFilled() {
			select {
			case t.outgrown <- struct{}{}:
			default:
			}
		}
	}
}
