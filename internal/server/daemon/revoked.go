package daemon

import (
	"errors"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/wire"
)

func (d *daemon) checkOwnCredential() error {
	if d.credential.Revoked.Check(d.credential.Identity) != nil {
		return fmt.Errorf("%s has been revoked: `tutti credential --process %s` issues a new one", d.home.Credential(), d.home.Name())
	}
	return nil
}

func (d *daemon) saveRevoked() error {
	// The last to write must be the last to have read.
	d.saving.Lock()
	defer d.saving.Unlock()
	return d.home.SaveRevoked(d.credential.Revoked)
}

// learned follows news of a revocation, which is already in force.
func (d *daemon) learned() {
	d.log.Info("heard of a revocation")
	if err := d.saveRevoked(); err != nil {
		d.log.Error("cannot save the revocations, so peers must repeat them after a restart", "error", err)
	}
	if err := d.checkOwnCredential(); err != nil {
		d.stop(err)
	}
	// A scheduler that starts later looks for itself.
	if life := d.life.Load(); life != nil {
		go life.ask(&wire.Revocations{}, make(chan func() proto.Message, 1))
	}
}

// A revocationsFollower is a scheduler that has jobs of its own.
type revocationsFollower interface {
	FollowRevocations(all func() []*wire.Revocation)
}

// serveRevocations takes some revocations, and answers with all that are on its disk.
// Asked only to tell what it knows, it writes nothing, and so works on a full disk.
func (d *daemon) serveRevocations(w http.ResponseWriter, r *http.Request) error {
	if r.URL.RawQuery == endpoint.OnlyTell {
		_, err := w.Write(d.credential.Revoked.Encode())
		return err
	}
	text, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	news, err := d.credential.Revoked.MergeEncoded(text)
	d.network.Spread(news)
	if err := errors.Join(err, d.saveRevoked()); err != nil {
		return connect.NewError(connect.CodeFailedPrecondition, err.Error())
	}
	_, err = w.Write(d.credential.Revoked.Encode())
	return err
}
