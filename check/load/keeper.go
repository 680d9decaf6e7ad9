package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"tutti/check/record"
)

// keys is a copy of the site's folder in which to revoke, since processes that share the real one would read the list there.
func (p *player) keys() string { return filepath.Join(p.Out, "keys") }

func (p *player) copyKeys() error {
	errs := []error{os.Mkdir(p.keys(), 0o700)}
	for _, name := range []string{"site.toml", "roster.toml", "authority.pem", "credential.pem", "holders"} {
		text, err := os.ReadFile(filepath.Join(p.Site, name))
		errs = append(errs, err, os.WriteFile(filepath.Join(p.keys(), name), text, 0o600))
	}
	return errors.Join(errs...)
}

// revocations revokes the leavers one by one. All go on calling any replica, so the first are revoked on open connections
// and then try new ones for the rest of the run.
func (p *player) revocations(dice *rand.Rand) {
	var calling sync.WaitGroup
	defer calling.Wait()
	calling.Go(func() {
		p.every(rand.New(rand.NewPCG(p.Seed, 100)), 0.02, func(dice *rand.Rand, _ int) {
			p.call(pick(dice, p.leavers[:]...), record.Call{Op: record.Queue, Via: record.HTTPS, Groups: []string{pick(dice, record.Groups[:4]...)}, Patience: 3})
		})
	})
	for _, leaver := range p.leavers {
		if record.Sleep(p.playing, between(dice, 2, 0.2*p.For.Seconds()+2)) {
			p.insist(p.admin, record.Call{Op: record.Revoke, Via: record.CLI, Name: leaver.client.User()})
		}
	}
}

// backups backs the site up now and then, each time to a file of its own.
func (p *player) backups(dice *rand.Rand) {
	for n := 1; record.Sleep(p.playing, between(dice, 15, 35)); n++ {
		p.call(p.admin, record.Call{Op: record.Backup, Via: record.CLI, Groups: record.Groups, Name: fmt.Sprintf("backup%d.zip", n)})
	}
}
