// Package admin makes the requests that are for one replica, and not for whichever
// leads its scheduler.
package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

// maxRefusal bounds how much of a refusal is read.
const maxRefusal = 1 << 10

// ErrDenied marks a refusal of the caller's credential.
var ErrDenied = errors.New("denied")

// A Caller calls with one credential. It keeps no connection between requests.
type Caller struct{ *pki.Credential }

// For returns a caller with an admin's credential that exists only in memory. Its
// name is new, so that it cannot have been revoked.
func For(authority *pki.Authority) (Caller, error) {
	data, err := authority.IssueUser("authority-"+rand.Text(), true, pki.UserLife)
	if err != nil {
		return Caller{}, err
	}
	credential, err := pki.Parse(data)
	return Caller{credential}, err
}

// Do returns the body of a replica's answer, which the caller closes. The request
// is a POST if it has a body. An error names the replica.
func (c Caller) Do(ctx context.Context, replica core.Addr, path string, body []byte) (io.ReadCloser, error) {
	answer, err := c.do(ctx, replica, path, body)
	return answer, c.blame(replica, err)
}

func (c Caller) blame(replica core.Addr, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s-replica-%d at %s: %w", c.Schedulers[replica.Group].Name, replica.Replica, c.Address(replica), err)
}

func (c Caller) do(ctx context.Context, replica core.Addr, path string, body []byte) (io.ReadCloser, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+c.Address(replica)+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{TLSClientConfig: c.ReplicaTLS(replica), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var refusal struct{ Message string }
	if json.NewDecoder(io.LimitReader(response.Body, maxRefusal)).Decode(&refusal) != nil {
		refusal.Message = response.Status
	}
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden {
		return nil, fmt.Errorf("%w: %s", ErrDenied, refusal.Message)
	}
	return nil, errors.New(refusal.Message)
}
