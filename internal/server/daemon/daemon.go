// Package daemon runs a replica or an agent as a real process: on the machine's
// clocks, disk and network.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/tether"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/server/gateway"
	"tutti/internal/server/slurmcli"
	"tutti/internal/server/transport"
	"tutti/internal/server/witness"
	"tutti/internal/upkeep/folder"
)

// Config describes a process.
type Config struct {
	Site   *site.Site
	Folder folder.Folder
	Addr   core.Addr
	// SiteText is the file that a replica's Site was read from.
	SiteText []byte
	// Listen overrides the address on which a replica listens.
	Listen string
	// TrustDisk is replica.Config's.
	TrustDisk bool
	// Seeker gives a replica its way to look for a key on the other schedulers.
	Seeker func(*pki.Credential) gateway.Seeker
	// SlurmCommands are the names under which an agent offers this program to scripts.
	SlurmCommands []string
	// LogStderr and LogJSON choose other than key=value lines in the process's folder.
	LogStderr, LogJSON bool
	// WitnessDir, if set, is where the process records what it sees and does.
	WitnessDir string
	// Hooks, if set, is where a test sends [Faults]. The process stops when it ends.
	Hooks io.ReadWriter

	// guest is set for an agent that shares its process, and so runs no scripts.
	guest bool
}

// A daemon is what replicas and agents have in common.
type daemon struct {
	Config
	home       folder.Process
	credential *pki.Credential
	log        *slog.Logger
	boot       uint64
	inbox      *inbox
	network    *transport.Transport
	border     *transport.Border
	witnesses  *witness.Writer
	hooks      *hooks
	monitor    *monitor // nil on an agent
	board      tether.Board
	// roomy is the site as the process takes it for talking to others.
	roomy *site.Site
	// slurm and machine are nil unless this is a replica of a bridge.
	slurm   *slurmcli.Client
	machine bridge.Machine
	// bootTime turns monotonic time into the true time of witnesses.
	bootTime core.Time
	// stop ends the process with an error.
	stop context.CancelCauseFunc
	// saving is held while revocations are saved.
	saving sync.Mutex
	// life is a replica's latest.
	life atomic.Pointer[life]
}

// Run runs the process until ctx ends or it fails.
func Run(ctx context.Context, config Config) error {
	d := &daemon{Config: config, home: config.Folder.Process(config.Site, config.Addr)}
	if err := d.Folder.CheckMoved(d.Site, d.Addr); err != nil {
		return err
	}
	if err := d.loadCredential(); err != nil {
		return err
	}
	lock, err := d.home.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	logFile := os.Stderr
	if !d.LogStderr {
		if logFile, err = d.home.OpenLog(); err != nil {
			return err
		}
		defer logFile.Close()
	}
	var handler slog.Handler = slog.NewTextHandler(logFile, nil)
	if d.LogJSON {
		handler = slog.NewJSONHandler(logFile, nil)
	}
	d.log = slog.New(handler).With("process", d.home.Name())
	d.log.Info("starting", "pid", os.Getpid(), "threads", runtime.GOMAXPROCS(0))

	running, stop := context.WithCancelCause(ctx)
	d.stop = stop
	stop(d.run(running))
	if err := context.Cause(running); ctx.Err() == nil && !errors.Is(err, context.Canceled) {
		d.log.Error("failed", "error", err)
		return err
	}
	d.log.Info("stopped")
	return nil
}

func (d *daemon) batchSize() int {
	if d.Addr.Agent != 0 {
		return agentBatch
	}
	return batchSize
}

func (d *daemon) loadCredential() (err error) {
	if d.credential, err = pki.Load(d.home.Credential()); err != nil {
		return fmt.Errorf("%s needs the folder that `tutti init` made for it: %w", d.home.Name(), err)
	}
	if d.credential.Directory, err = folder.Reconcile(d.credential.Directory, d.Site); err != nil {
		return err
	}
	if d.credential.IsUser() || d.credential.Addr != d.Addr {
		return fmt.Errorf("%s is not the credential of %s", d.home.Credential(), d.home.Name())
	}
	if err := d.home.ReadRevoked(d.Folder, d.credential.Revoked); err != nil {
		return err
	}
	return d.checkOwnCredential()
}

func (d *daemon) run(ctx context.Context) (err error) {
	if d.boot, err = bootID(); err != nil {
		return err
	}
	if d.WitnessDir != "" {
		if d.witnesses, err = witness.Create(d.WitnessDir, d.home.Name()); err != nil {
			return err
		}
		defer d.witnesses.Close()
		if d.bootTime, err = witness.BootTime(d.WitnessDir, d.boot, watchdog.Now, wallNow); err != nil {
			return err
		}
	}
	if d.roomy = d.Site.WithRoomToGrow(d.Addr); d.Addr.Agent != 0 {
		d.Site = d.roomy
	}
	d.inbox = newInbox(d.batchSize())
	if d.Hooks != nil {
		d.log.Warn("fault hooks are on: this site is for tests")
		d.hooks = newHooks(d.Hooks)
		if err := d.hooks.next(); err != nil {
			return err
		}
	}
	network := transport.Config{
		Site: d.roomy, Credential: d.credential, Salt: d.salt(), Deliver: d.inbox.deliver, HungUp: d.inbox.hungUp, Gone: d.inbox.gone,
		Learned: d.learned, Log: d.log,
	}
	if d.Addr.Agent != 0 && !d.guest {
		network.KeptAddresses, network.KeepAddresses = d.keptAddresses(ctx)
	}
	d.network, err = transport.New(network)
	if err != nil {
		return err
	}
	d.border = &transport.Border{Credential: d.credential, Deliver: d.inbox.deliver, Pass: d.servePartnersPassage, Log: d.log}
	defer d.network.Close()
	defer d.inbox.close()
	if d.Addr.Agent != 0 {
		return d.runAgent(ctx)
	}
	return d.runReplica(ctx)
}
