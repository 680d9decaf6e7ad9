// Package loopback has what a PMIx proxy and its servers agree on about their connections.
package loopback

import (
	"os"

	"golang.org/x/sys/unix"
)

// ServerName is the servers' own namespace, in which each has its node's number as its rank.
const ServerName = "tutti-server"

// Sign makes a TCP socket sign each packet with a key, and drop any that is not signed with it.
//
// libpmix listens where any account can connect, takes a caller's word for who it is, and
// serves nobody while one caller is silent. This keeps all but the proxy from reaching it.
func Sign(socket int, key string) error {
	anyPeer := unix.TCPMD5Sig{Flags: unix.TCP_MD5SIG_FLAG_PREFIX}
	anyPeer.Addr.Family = unix.AF_INET
	anyPeer.Keylen = uint16(copy(anyPeer.Key[:], key))
	return os.NewSyscallError("setsockopt", unix.SetsockoptTCPMD5Sig(socket, unix.IPPROTO_TCP, unix.TCP_MD5SIG_EXT, &anyPeer))
}
