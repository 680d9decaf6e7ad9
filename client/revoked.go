package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

const (
	// maxRevoked is far more than the revocations of the largest site's replicas take.
	maxRevoked = 4 << 20
	// revokedPatience is how long a replica has to list them.
	revokedPatience = time.Second
)

// revokedReplicas keeps a client from taking a stolen credential for its scheduler's. Every answer
// has a digest of the replicas that are revoked. If that is news, the client fetches the list,
// and keeps it in a hidden file beside its credential. Each entry is signed, so anyone may supply it.
type revokedReplicas struct {
	list *pki.Revocations
	path string

	mu sync.Mutex
	// asked has the digests that are known, or being fetched.
	asked    map[string]bool
	fetching sync.WaitGroup
}

func recallRevoked(credentialPath string, list *pki.Revocations) *revokedReplicas {
	dir, name := filepath.Split(credentialPath)
	r := &revokedReplicas{list: list, path: dir + "." + name + ".revoked"}
	if file, err := os.OpenFile(r.path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err == nil {
		_ = r.merge(file) // It may be from another site's credential.
		file.Close()
	}
	r.asked = map[string]bool{"": true, list.ReplicaDigest(): true}
	return r
}

// knownRevoked has no file.
func knownRevoked(list *pki.Revocations) *revokedReplicas {
	return &revokedReplicas{list: list, asked: map[string]bool{"": true, list.ReplicaDigest(): true}}
}

func (r *revokedReplicas) merge(from io.Reader) error {
	text, err := io.ReadAll(io.LimitReader(from, maxRevoked))
	if err == nil {
		_, err = r.list.MergeEncoded(text)
	}
	return err
}

// hear notes the digest in an answer.
func (r *revokedReplicas) hear(from *scheduler, replica int, digest string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asked[digest] {
		return
	}
	r.asked[digest] = true
	r.fetching.Go(func() {
		err := r.fetch(from, replica)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.asked[digest] = err == nil
		if r.path != "" {
			saveHint(r.path, r.list.EncodeReplicas())
		}
	})
}

func (r *revokedReplicas) fetch(from *scheduler, replica int) error {
	ctx, cancel := context.WithTimeout(context.Background(), revokedPatience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+from.addresses()[replica]+endpoint.RevokedReplicasPath, nil)
	if err != nil {
		return err
	}
	response, err := from.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return r.merge(response.Body)
}

// vet closes a connection whose replica has been revoked since its handshake.
func (r *revokedReplicas) vet(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok && r.list.CheckPeer(secure.ConnectionState()) != nil {
		secure.Close()
	}
}
