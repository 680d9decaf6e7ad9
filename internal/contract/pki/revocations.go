package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// ErrRevoked refuses the holder of a revoked credential.
var ErrRevoked = errors.New("the credential has been revoked: ask an admin for a new one")

// ErrExpired refuses the holder of a credential whose time is up.
var ErrExpired = errors.New("the credential has expired: ask an admin for a new one")

// A holder is whom a credential names, in whatever role.
type holder struct {
	user string
	addr core.Addr
}

func (id Identity) holder() holder { return holder{id.User, id.Addr} }

func holderOf(r *wire.Revocation) holder {
	return holder{r.User, core.Addr{Peer: core.Peer{Group: int(r.Group), Agent: int(r.Agent)}, Replica: int(r.Replica)}}
}

func signed(r *wire.Revocation) []byte {
	return fmt.Appendf(nil, "tutti revocation %q %d %d %d %d", r.User, r.Group, r.Agent, r.Replica, r.Generation)
}

// Revocations is the highest generation that is known for each holder. It only
// grows, so copies can be merged in any order, and no process needs a clock or a leader.
// Its methods may be called from any goroutine.
type Revocations struct {
	authority *x509.Certificate
	mu        sync.RWMutex
	latest    map[holder]*wire.Revocation
	// replicas is the sum of the replicas' generations.
	replicas uint64
}

func newRevocations(authority *x509.Certificate) *Revocations {
	return &Revocations{authority: authority, latest: map[holder]*wire.Revocation{}}
}

func (r *Revocations) of(h holder) *wire.Revocation {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.latest[h]
}

func (r *Revocations) generation(h holder) uint64 { return r.of(h).GetGeneration() }

// Check returns ErrRevoked or nil.
func (r *Revocations) Check(id Identity) error {
	if id.Generation < r.generation(id.holder()) {
		return ErrRevoked
	}
	return nil
}

// Caller returns who is at the other end of a connection, unless their credential has been revoked or has expired.
// A connection outlasts its handshake, so this is asked again for as long as it is used.
func (r *Revocations) Caller(state *tls.ConnectionState) (Identity, error) {
	id, err := Peer(state)
	if err != nil {
		return id, err
	}
	if time.Now().After(state.PeerCertificates[0].NotAfter) {
		return id, ErrExpired
	}
	return id, r.Check(id)
}

// CheckPeer is Check for the replica at the other end of a connection.
func (r *Revocations) CheckPeer(state tls.ConnectionState) error {
	id, err := Peer(&state)
	if err == nil && r.Check(id) != nil {
		return errors.New("the replica there shows a credential that has been revoked")
	}
	return err
}

// ReplicaDigest changes whenever a replica is revoked. It is empty if none has been.
func (r *Revocations) ReplicaDigest() string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.replicas == 0 {
		return ""
	}
	return strconv.FormatUint(r.replicas, 36)
}

// All returns the revocations, in no particular order. They must not be changed.
func (r *Revocations) All() []*wire.Revocation {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(maps.Values(r.latest))
}

// Merge adds revocations, and returns those that were news. It stops at one that
// the site's authority has not signed.
func (r *Revocations) Merge(others []*wire.Revocation) (news []*wire.Revocation, _ error) {
	for _, other := range others {
		h := holderOf(other)
		if other.Generation <= r.generation(h) {
			continue
		}
		if err := r.authority.CheckSignature(x509.ECDSAWithSHA256, signed(other), other.Signature); err != nil {
			return news, fmt.Errorf("a revocation is not from this site's authority: %w", err)
		}
		r.mu.Lock()
		if other.Generation > r.latest[h].GetGeneration() {
			if other.Replica != 0 {
				r.replicas += other.Generation - r.latest[h].GetGeneration()
			}
			r.latest[h], news = other, append(news, other)
		}
		r.mu.Unlock()
	}
	return news, nil
}

// Encode returns the revocations as JSON, for a file or a request.
func (r *Revocations) Encode() []byte { return encodeRevocations(r.All()) }

// EncodeReplicas is Encode for what a user needs, which names no other user.
func (r *Revocations) EncodeReplicas() []byte {
	return encodeRevocations(slices.DeleteFunc(r.All(), func(each *wire.Revocation) bool { return each.Replica == 0 }))
}

func encodeRevocations(all []*wire.Revocation) []byte {
	// Every name in them has come through a decoder or been checked, so it is UTF-8.
	text, _ := protojson.Marshal(&wire.Revocations{All: all})
	return text
}

// MergeEncoded is Merge for the result of Encode.
func (r *Revocations) MergeEncoded(text []byte) ([]*wire.Revocation, error) {
	others := &wire.Revocations{}
	if err := protojson.Unmarshal(text, others); err != nil {
		return nil, err
	}
	return r.Merge(others.All)
}

// Only returns the revocations of an earlier Encode, without any others.
func (r *Revocations) Only(text []byte) ([]*wire.Revocation, error) {
	return newRevocations(r.authority).MergeEncoded(text)
}

// A revocation raises the high half of a generation, and a replacement the low half. So a revocation
// outranks every replacement since the last, whichever copy of the authority issued it, and by whatever clock.
const halfBits = 32

// raise returns what follows half of a generation. The date is only a floor, which lifts it above those that a lost list had.
func raise(half uint32) uint64 { return max(uint64(half), uint64(max(0, time.Now().Unix()))) + 1 }

// RevokedAt returns about when, in Unix seconds, the holder's earlier credentials were last ended, or 0.
func (id Identity) RevokedAt() int64 {
	return int64(max(uint32(id.Generation>>halfBits), uint32(id.Generation)))
}

// Revoke ends every credential that has been issued to a user or a process so far.
func (a *Authority) Revoke(id Identity) error { return a.revoke(id, a.nextGeneration(id, false)) }

// RevokeAndHold is Revoke that also has each scheduler hold a user's jobs, whenever it hears of that.
func (a *Authority) RevokeAndHold(id Identity) error { return a.revoke(id, a.nextGeneration(id, true)) }

func (a *Authority) nextGeneration(id Identity, holds bool) uint64 {
	last := a.Revoked.of(id.holder())
	high := raise(uint32(max(id.Generation, last.GetGeneration()) >> halfBits))
	switch {
	case !id.IsUser():
		return high << halfBits
	case holds:
		return high<<halfBits | high
	}
	return high<<halfBits | max(last.HoldsUpTo(), wire.KeepsJobs)
}

func (a *Authority) revoke(id Identity, generation uint64) (err error) {
	if id.holder() == (holder{}) {
		return errNoIdentity
	}
	r := &wire.Revocation{
		User: id.User, Group: int32(id.Addr.Group), Agent: int32(id.Addr.Agent), Replica: int32(id.Addr.Replica),
		Generation: generation,
	}
	digest := sha256.Sum256(signed(r))
	if r.Signature, err = ecdsa.SignASN1(rand.Reader, a.pair.PrivateKey.(*ecdsa.PrivateKey), digest[:]); err == nil {
		_, err = a.Revoked.Merge([]*wire.Revocation{r})
	}
	return err
}

// Fingerprint tells the site's authority from every other.
func (r *Revocations) Fingerprint() string { return r.authority.Subject.CommonName }
