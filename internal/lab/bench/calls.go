package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/lab/calls"
	"tutti/internal/lab/facility"
	"tutti/internal/server/launch"
)

// setUpWait bounds each call that gets a load ready or clears it away, and the wait for a load's last answers.
const setUpWait = 3 * time.Minute

// CallOptions say how the loads of package calls are played.
type CallOptions struct {
	// Options needs no SiteFile.
	Options
	Size  calls.Size
	Loads []calls.Load
	// Length is how long each goes on. Its scheduler's leader is killed halfway, unless Spare is set.
	Length time.Duration
	Spare  bool
	// Begun, if set, is called in the background as each begins.
	Begun func(calls.Load, *launch.Site)
}

// Figures say what one load has cost.
type Figures struct {
	Load calls.Load
	// Answered and Refused count the load's own calls, or a batch's jobs. Refusal is one that was not for overload.
	Answered, Refused int64
	Refusal           error
	Took              time.Duration
	// Batch is a bound on the longest of any leader, in seconds, and Elections leaves out the one that the kill calls for.
	Batch, BatchAfter float64
	Elections         int
	Memory            int64
	// Before and After are the bystander's, around the kill.
	Before, After    Waits
	Promised, Missed int
	// Slowest has the history of the workflow that waited longest to start.
	Slowest string
}

// A callSite is the calls.Driver of real processes.
type callSite struct {
	*launch.Site
	ctx     context.Context //nolint:containedctx // a Driver's methods take none
	callers map[string]*caller
}

// PlayCalls starts a site, fills its queue, and plays each load on it in turn.
func PlayCalls(ctx context.Context, o CallOptions, report func(Figures)) (err error) {
	o.SiteFile = filepath.Join(o.Out, "site.toml")
	if err := os.WriteFile(o.SiteFile, []byte(o.Size.SiteFile()), 0o666); err != nil {
		return err
	}
	config, err := site.Load(o.SiteFile)
	if err != nil {
		return err
	}
	s := &stage{Map: facility.Split(config), config: config}
	if s.dir, err = os.MkdirTemp(o.Out, "site-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.down(o.Options)) }()
	if err := s.up(ctx, o.Options); err != nil {
		return err
	}
	driver := &callSite{Site: s.sites[0], ctx: ctx, callers: map[string]*caller{}}
	for _, user := range []string{calls.Heavy, calls.Bystander, calls.Admin} {
		data, issueErr := driver.Authority.IssueUser(user, user == calls.Admin, pki.UserLife)
		credential, parseErr := pki.Parse(data)
		if err := cmp.Or(issueErr, parseErr); err != nil {
			return err
		}
		driver.callers[user] = newCaller(credential)
		defer driver.callers[user].close()
	}
	stage := &calls.Stage{Size: o.Size, Driver: driver}
	if err := stage.Fill(); err != nil {
		return err
	}
	for i, load := range o.Loads {
		figures, err := driver.play(stage, load, o)
		if err == nil {
			if report(figures); i < len(o.Loads)-1 {
				err = stage.Clear()
			}
		}
		if err = cmp.Or(s.crashes(), err); err != nil {
			return fmt.Errorf("%s: %w", load.Name(), err)
		}
	}
	return nil
}

func (s *callSite) Call(group int, user string, request proto.Message) (proto.Message, error) {
	ctx, cancel := context.WithTimeout(s.ctx, setUpWait)
	defer cancel()
	for ; ; time.Sleep(100 * time.Millisecond) {
		if response, err := s.callers[user].call(ctx, group, methodOf(request), request); !errors.Is(err, errOverload) {
			return response, err
		}
	}
}

func (s *callSite) Now() float64 { return unixSeconds(time.Now()) }

func (s *callSite) Sleep(seconds float64) { time.Sleep(core.DurationOf(seconds)) }

func (s *callSite) play(stage *calls.Stage, load calls.Load, o CallOptions) (f Figures, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*setUpWait)
	defer cancel()
	next, err := stage.Prepare(load)
	if err != nil {
		return f, err
	}
	if err := s.AwaitSchedulers(ctx); err != nil {
		return f, err
	}
	leader, err := s.Leader(ctx, load.Group)
	if err != nil {
		return f, err
	}
	f.Load = load
	b := &bystander{client: client.With(s.callers[calls.Bystander].credential)}
	defer b.client.Close()
	b.client.Clusters(ctx) // It finds the leaders.

	atStart, began, over := readGauges(ctx, s.Site), time.Now(), make(chan struct{})
	var watching, loading sync.WaitGroup
	watching.Go(func() { b.watch(ctx, over) })
	watching.Go(func() { f.Memory = peakMemory(s.Site, over) })
	if o.Begun != nil {
		watching.Go(func() { o.Begun(load, s.Site) })
	}
	loading.Go(func() { s.load(ctx, stage, load, next, began.Add(o.Length), &f) })
	revive, agentsErr := s.Kill(s.firstAgents(load)...)

	time.Sleep(o.Length / 2)
	atKill, restart, killErr := readGauges(ctx, s.Site), func() error { return nil }, error(nil)
	if !o.Spare {
		b.strike()
		restart, killErr = s.Kill(leader)
	}
	time.Sleep(time.Until(began.Add(o.Length)))
	loading.Wait()
	close(over)
	watching.Wait()
	if err := cmp.Or(agentsErr, killErr, ctx.Err()); err != nil {
		return f, err
	}

	atEnd := readGauges(ctx, s.Site)
	f.Batch, _ = atKill.since(atStart)
	f.BatchAfter, _ = atEnd.since(atKill)
	if _, f.Elections = atEnd.since(atStart); !o.Spare {
		f.Elections--
	}
	f.Before, f.After, f.Promised, f.Missed = b.before, b.after, b.promised, b.missed
	f.Slowest = b.story()
	return f, errors.Join(restart(), revive())
}

func (s *callSite) firstAgents(load calls.Load) (agents []core.Addr) {
	for i := range load.DeadAgents {
		if i < len(s.Config.Group(load.Group).Agents)/4 {
			agents = append(agents, core.Addr{Peer: core.Peer{Group: load.Group, Agent: i + 1}})
		}
	}
	return agents
}

// load begins no call after a time. It waits for those that are in progress, unless they are streams.
func (s *callSite) load(ctx context.Context, stage *calls.Stage, load calls.Load, next func(int) proto.Message, until time.Time, f *Figures) {
	began, patience := time.Now(), setUpWait
	if load.Call == "Follow" {
		patience = 0
	}
	ctx, cancel := context.WithDeadline(ctx, until.Add(patience))
	defer cancel()
	var turns atomic.Int64
	var mu sync.Mutex
	var all sync.WaitGroup
	for range load.AtOnce {
		all.Go(func() {
			for request := next(int(turns.Add(1) - 1)); request != nil && time.Now().Before(until); request = next(int(turns.Add(1) - 1)) {
				response, err := s.callers[load.User].call(ctx, load.Group, load.Call, request)
				stage.Note(response)
				mu.Lock()
				f.count(response, err)
				mu.Unlock()
				if err != nil {
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
	all.Wait()
	f.Took = time.Since(began)
}

func (f *Figures) count(response proto.Message, err error) {
	batch, _ := response.(*tuttiv1.SubmitBatchResponse)
	for _, result := range batch.GetResults() {
		if result.Job == nil {
			f.count(nil, errors.New(result.Error))
		} else {
			f.count(nil, nil)
		}
	}
	switch {
	case batch != nil:
	case err == nil, errors.Is(err, context.DeadlineExceeded) && f.Load.Call == "Follow":
		f.Answered++
	default:
		if f.Refused++; !errors.Is(err, errOverload) {
			f.Refusal = err
		}
	}
}
