package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/upkeep/folder"
)

const (
	probeInterval = 20 * time.Millisecond
	// readyTimeout allows for a large site on a crowded machine.
	readyTimeout = 90 * time.Second
	// settleTimeout is how long Up waits for warnings to pass.
	settleTimeout = 5 * time.Second
)

// probes asks each replica of a group for its status, so that replicas which
// hang do not delay the leader's answer.
type probes struct {
	// replicas is indexed by group, and then by replica less one.
	replicas   [][]tuttiv1connect.SchedulerClient
	transports []*http.Transport
}

func newProbes(credential *pki.Credential) *probes {
	p := &probes{replicas: make([][]tuttiv1connect.SchedulerClient, len(credential.Schedulers))}
	for group, scheduler := range credential.Schedulers {
		transport := &http.Transport{TLSClientConfig: credential.ClientTLS(group), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
		p.transports = append(p.transports, transport)
		for _, address := range scheduler.Addresses {
			client := connect.NewClient(connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address))
			p.replicas[group] = append(p.replicas[group], tuttiv1connect.NewSchedulerClient(client))
		}
	}
	return p
}

func (p *probes) close() {
	for _, transport := range p.transports {
		transport.CloseIdleConnections()
	}
}

// await polls a group until its leader gives a status that passes check, and
// returns that replica's number. When ctx ends, it says what was in the way.
func (p *probes) await(ctx context.Context, group int, check func(*tuttiv1.StatusResponse) error) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu       sync.Mutex
		leader   int
		checked  error
		unserved = errors.New("no replica has answered")
	)
	for i, replica := range p.replicas[group] {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(probeInterval) {
				call, info := connect.NewClientContext(ctx)
				info.RequestHeader().Set(endpoint.ForwardHeader, endpoint.ForwardNo)
				status, err := replica.Status(call, &tuttiv1.StatusRequest{})
				mu.Lock()
				if err == nil {
					checked = check(status)
					if checked == nil {
						leader = i + 1
						cancel()
					}
				} else if ctx.Err() == nil {
					unserved = err
				}
				mu.Unlock()
			}
		}()
	}
	<-ctx.Done()
	mu.Lock()
	defer mu.Unlock()
	if leader != 0 {
		return leader, nil
	}
	return 0, cmp.Or(checked, unserved)
}

// Leader waits until a replica of the group answers as its leader.
func (s *Site) Leader(ctx context.Context, group int) (core.Addr, error) {
	leader, err := s.probes.await(ctx, group, func(*tuttiv1.StatusResponse) error { return nil })
	if err != nil {
		return core.Addr{}, fmt.Errorf("%s has no leader: %w", s.Config.GroupName(group), err)
	}
	return core.Addr{Peer: core.Peer{Group: group}, Replica: leader}, nil
}

// AwaitReady waits until every replica has caught up, and every scheduler answers
// with all its nodes up and nothing to warn of. It gives up at once if a process
// has crashed.
func (s *Site) AwaitReady(ctx context.Context) error {
	return s.awaitAll(ctx, func(status *tuttiv1.StatusResponse) error {
		if slices.ContainsFunc(status.Warnings, func(w string) bool { return !strings.HasPrefix(w, jobspec.WentBack) }) {
			return errors.New(strings.Join(status.Warnings, "; "))
		}
		return nodesUp(status)
	})
}

// AwaitSchedulers is AwaitReady for a site that has lost nodes for good.
func (s *Site) AwaitSchedulers(ctx context.Context) error {
	return s.awaitAll(ctx, func(*tuttiv1.StatusResponse) error { return nil })
}

// awaitStart is AwaitReady for a real site, which must come up even if something
// that a warning describes is to last.
func (s *Site) awaitStart(ctx context.Context) error {
	if err := s.awaitAll(ctx, nodesUp); err != nil {
		return err
	}
	settling, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	s.Warning = s.AwaitReady(settling)
	return cmp.Or(ctx.Err(), s.Crashes())
}

// whileSound runs await until readyTimeout has passed or a process has crashed.
func (s *Site) whileSound(ctx context.Context, await func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for s.Crashes() == nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(5 * probeInterval):
			}
		}
		cancel()
	})
	err := await(ctx)
	cancel()
	watcher.Wait()
	return cmp.Or(s.firstCrash(), err)
}

// firstCrash describes one crash and names the others, which mostly have the same cause.
func (s *Site) firstCrash() (first error) {
	var others []string
	for _, addr := range s.Addrs() {
		p := s.processes[addr]
		if err := p.locked((*process).crashed); first == nil {
			first = err
		} else if err != nil {
			others = append(others, p.folder.Name())
		}
	}
	if len(others) > 0 {
		return fmt.Errorf("%w\nThese have ended too: %s", first, strings.Join(others, ", "))
	}
	return first
}

func (s *Site) awaitAll(ctx context.Context, check func(*tuttiv1.StatusResponse) error) error {
	return s.whileSound(ctx, func(ctx context.Context) error {
		errs := make([]error, len(s.Admin.Schedulers))
		var wg sync.WaitGroup
		for group := range errs {
			wg.Go(func() {
				err := s.awaitMembers(ctx, s.wantedIn(group))
				if err == nil {
					_, err = s.probes.await(ctx, group, s.sparingSlurm(group, check))
				}
				if err != nil {
					errs[group] = fmt.Errorf("%s: %w", s.Config.GroupName(group), err)
				}
			})
		}
		wg.Wait()
		return errors.Join(errs...)
	})
}

// awaitMembers asks each process itself, because a leader takes a
// moment to notice that one has gone, and may miss a quick restart altogether.
func (s *Site) awaitMembers(ctx context.Context, members []core.Addr) error {
	for _, addr := range members {
		for !s.ready(ctx, addr) {
			if ctx.Err() != nil {
				return fmt.Errorf("%s is not ready: see %s", folder.Name(s.Config, addr), s.Folder.Process(s.Config, addr).Log())
			}
			time.Sleep(probeInterval)
		}
	}
	return nil
}

func (s *Site) ready(ctx context.Context, addr core.Addr) bool {
	if addr.Agent != 0 {
		pid, _ := s.Folder.Process(s.Config, addr).Holder() // An error leaves it 0.
		return pid != 0
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+s.Admin.Address(addr)+endpoint.ReadyPath, nil)
	if err != nil {
		return false
	}
	response, err := s.probes.transports[addr.Group].RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func nodesUp(status *tuttiv1.StatusResponse) error {
	for _, class := range status.Classes {
		if class.Down > 0 {
			return fmt.Errorf("%d nodes with %s are down", class.Down, class.Description)
		}
	}
	return nodesKnown(status)
}

func nodesKnown(status *tuttiv1.StatusResponse) error {
	for _, class := range status.Classes {
		if class.Unknown > 0 {
			return fmt.Errorf("%d nodes with %s have not been heard from", class.Unknown, class.Description)
		}
	}
	return nil
}

// sparingSlurm keeps a check from waiting for nodes that are Slurm's to bring up.
func (s *Site) sparingSlurm(group int, check func(*tuttiv1.StatusResponse) error) func(*tuttiv1.StatusResponse) error {
	return func(status *tuttiv1.StatusResponse) error {
		if cluster := s.Config.Group(group); cluster != nil && cluster.Slurm != nil {
			status.Classes = nil
		}
		return check(status)
	}
}
