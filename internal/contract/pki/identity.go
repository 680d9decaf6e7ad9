// Package pki is a site's certificate authority, and the credentials with which
// its processes and users prove who they are.
//
// A certificate states exactly one [Identity]. Only replicas' certificates can
// serve TLS, and a client names the group or replica that it expects, so no
// holder of one credential can pass for the holder of another.
package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strconv"

	"tutti/internal/contract/core"
)

// An Identity is a user if User is set, and otherwise a process.
type Identity struct {
	User  string
	Admin bool
	// Monitor marks a user who may only read health and metrics.
	Monitor bool
	// Addr is meaningful only for a process.
	Addr core.Addr
	// Generation is that of the holder's latest revocation when the credential was issued.
	Generation uint64
}

// IsUser reports whether the identity is a user's.
func (id Identity) IsUser() bool { return id.User != "" }

// A certificate's role is its subject's organizational unit, and the name within
// that role is its common name. The generation is its subject's serial number.
const (
	roleUser    = "user"
	roleAdmin   = "admin"
	roleMonitor = "monitor"
	roleProcess = "process"

	processFormat = "group %d agent %d replica %d"
)

func (id Identity) subject() pkix.Name {
	role, name := roleUser, id.User
	switch {
	case !id.IsUser():
		role, name = roleProcess, fmt.Sprintf(processFormat, id.Addr.Group, id.Addr.Agent, id.Addr.Replica)
	case id.Monitor:
		role = roleMonitor
	case id.Admin:
		role = roleAdmin
	}
	return pkix.Name{OrganizationalUnit: []string{role}, CommonName: name, SerialNumber: strconv.FormatUint(id.Generation, 10)}
}

var errNoIdentity = errors.New("the certificate names no user or process")

func identityOf(subject pkix.Name) (Identity, error) {
	if len(subject.OrganizationalUnit) != 1 || subject.CommonName == "" {
		return Identity{}, errNoIdentity
	}
	// Without one, it is of the first generation.
	generation, _ := strconv.ParseUint(cmp.Or(subject.SerialNumber, "0"), 10, 64)
	switch role := subject.OrganizationalUnit[0]; role {
	case roleUser, roleAdmin, roleMonitor:
		return Identity{User: subject.CommonName, Admin: role == roleAdmin, Monitor: role == roleMonitor, Generation: generation}, nil
	case roleProcess:
		var a core.Addr
		if _, err := fmt.Sscanf(subject.CommonName, processFormat, &a.Group, &a.Agent, &a.Replica); err == nil {
			return Identity{Addr: a, Generation: generation}, nil
		}
	}
	return Identity{}, errNoIdentity
}

// Peer returns the verified identity at the other end of a connection.
func Peer(state *tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, errNoIdentity
	}
	return identityOf(state.VerifiedChains[0][0].Subject)
}

// groupName and replicaName are TLS server names. They are never resolved.
func groupName(group int) string { return fmt.Sprintf("group-%d.tutti.internal", group) }

func replicaName(a core.Addr) string {
	return fmt.Sprintf("replica-%d.%s", a.Replica, groupName(a.Group))
}
