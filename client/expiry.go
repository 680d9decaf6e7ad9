package client

import (
	"fmt"
	"time"

	"tutti/internal/contract/pki"
)

// WarnOfExpiry calls warn once the credential is in its last two weeks: at once, or else on another goroutine, unless stop is called first.
func (c *Client) WarnOfExpiry(warn func(warning string)) (stop func()) {
	expires := c.credential.Expires
	warning := fmt.Sprintf("the credential of %s expires at %s, so ask an admin for a new one", c.User(), expires.Format(time.RFC3339))
	wait := time.Until(expires) - pki.ExpiryNotice
	if wait <= 0 {
		warn(warning)
		return func() {}
	}
	timer := time.AfterFunc(wait, func() { warn(warning) })
	return func() { timer.Stop() }
}
