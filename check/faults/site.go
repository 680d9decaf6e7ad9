// Package faults runs a site on one machine, and breaks it according to a plan.
package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"tutti/check/record"
	"tutti/client"
)

// A Site is a running site whose processes and links can be broken.
type Site struct {
	// Dir is the site's folder.
	Dir string
	record.Layout

	tutti, run string
	port       int
	processes  map[string]*process
	network    network
	client     *client.Client
	web        *http.Client
	log        *record.Log

	// relayed has the address at which a process reaches a replica. restarting is held for a rolling restart.
	relayed    map[[2]string]string
	restarting sync.RWMutex

	mu   sync.Mutex
	errs []error
}

// Start makes a site in a run's folder, with replicas on loopback ports from port, and waits until it is up.
// Each process has a site file of its own, whose addresses lead through relays that last as long as ctx.
func Start(ctx context.Context, tutti, run string, port int, layout record.Layout) (_ *Site, err error) {
	s := &Site{Dir: filepath.Join(run, "site"), Layout: layout, tutti: tutti, run: run, port: port}
	s.processes, s.relayed = map[string]*process{}, map[[2]string]string{}
	if s.log, err = record.Create(filepath.Join(run, record.FaultsFile)); err != nil {
		return nil, err
	}
	if s.Mixed {
		if s.fail(s.startSlurm(ctx)); s.failure() != nil {
			return nil, s.Stop()
		}
	}
	if s.Programs != "" {
		s.fail(s.installPrograms())
	}
	file := filepath.Join(run, "site.toml")
	s.writeView(ctx, file, record.Clients, record.Original)
	if said, err := exec.Command(tutti, "init", "--site", file, "--dir", s.Dir).CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("tutti init: %w: %s", err, said), s.Stop())
	}
	for _, name := range s.everyone() {
		p := &process{dir: filepath.Join(s.Dir, "processes", name)}
		words, view := strings.Split(name, "-"), s.view(name)
		p.args = []string{tutti, words[1], words[0], words[2], "--dir", s.Dir, "--site", view, "--test-hooks"}
		if words[1] == "replica" {
			p.args = append(p.args, "--listen", s.address(name))
		}
		s.processes[name] = p
		s.writeView(ctx, view, name, record.Original)
		s.fail(replace(p.data()+".old", p.data()))
		s.fail(p.start(s.fail))
	}
	credential := filepath.Join(s.Dir, "credential.pem")
	s.client, err = client.Open(credential)
	s.fail(err)
	s.web, err = record.WebClient(credential)
	if s.fail(err); s.failure() == nil {
		s.awaitReady(s.Schedulers()...)
	}
	if s.failure() == nil && s.OwnAgents {
		record.Sleep(ctx, 10) // So many agents take a while to start.
	}
	if s.failure() != nil {
		return nil, s.Stop()
	}
	return s, nil
}

// Stop ends the site's processes and scripts. It reports all that went wrong with them, or with the faults.
func (s *Site) Stop() error {
	if s.Mixed {
		_, _ = s.slurm("scancel", "--partition", "batch", "--signal", "KILL", "--full") // Any job would outlive its slurmd.
	}
	for _, p := range s.processes {
		s.fail(errors.Join(p.end(syscall.SIGKILL), p.signalWatchdogs(syscall.SIGKILL, true)))
	}
	return errors.Join(s.failure(), s.log.Close())
}

func (s *Site) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.errs = append(s.errs, err)
}

func (s *Site) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.errs...)
}

func replicas(groups ...string) (names []string) {
	for _, group := range groups {
		names = append(names, record.Replicas(group)...)
	}
	return names
}

func (s *Site) everyone() []string {
	names := replicas(s.Schedulers()...)
	for _, cluster := range record.Clusters {
		names = append(names, s.Agents(cluster)...)
	}
	return names
}

// address is where a replica really listens.
func (s *Site) address(replica string) string {
	return fmt.Sprint("127.0.0.1:", s.port+slices.Index(replicas(s.Schedulers()...), replica))
}

// view is the path of a process's own site file.
func (s *Site) view(name string) string { return filepath.Join(s.Dir, name+".toml") }

// writeView makes the relays that it needs, the first time.
func (s *Site) writeView(ctx context.Context, path, viewer string, size record.Size) {
	text := s.SiteFile(func(group string, n int) string {
		replica := record.Replicas(group)[n]
		link := [2]string{viewer, replica}
		if s.relayed[link] == "" {
			address, err := s.network.relay(ctx, viewer, replica, s.address(replica))
			s.relayed[link] = address
			s.fail(err)
		}
		return s.relayed[link]
	}, []string{"127.0.0.1"}, s.SlurmConf(), size)
	s.fail(os.WriteFile(path, []byte(text), 0o644))
}

// awaitReady waits until the groups' replicas have caught up, which they must do by themselves.
func (s *Site) awaitReady(groups ...string) { s.awaitReplicas(replicas(groups...)...) }

func (s *Site) awaitReplicas(names ...string) {
	ctx, cancel := context.WithTimeout(context.Background(), record.Duration(30))
	defer cancel()
	for _, replica := range names {
		for !s.ready(ctx, replica) {
			if !record.Sleep(ctx, 0.05) {
				s.fail(fmt.Errorf("%s was not ready by %.2f", replica, record.Now()))
				return
			}
		}
	}
}

func (s *Site) ready(ctx context.Context, replica string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+s.address(replica)+"/ready", nil)
	if err != nil {
		return false
	}
	response, err := s.web.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// leader names a group's leader, or its first replica if it has none.
func (s *Site) leader(group string) string {
	ctx, cancel := context.WithTimeout(context.Background(), record.Duration(1))
	defer cancel()
	status, _ := s.client.Status(ctx, group)
	return record.Replicas(group)[max(status.GetLeader(), 1)-1]
}
