package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// A stage has a running site for each facility.
type stage struct {
	*facility.Map
	config *site.Site
	dir    string
	// sites is in the order of All. One that did not start is nil.
	sites []*launch.Site
	roads []*facility.Road
}

func (s *stage) site(f *facility.Facility) *launch.Site { return s.sites[slices.Index(s.All, f)] }

// each acts on all the facilities at the same time.
func (s *stage) each(act func(i int, f *facility.Facility) error) error {
	errs := make([]error, len(s.All))
	var all sync.WaitGroup
	for i, f := range s.All {
		all.Go(func() {
			errs[i] = act(i, f)
			if errs[i] != nil && len(s.All) > 1 {
				errs[i] = fmt.Errorf("%s: %w", f.Site.Name, errs[i])
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// within returns a facility's own place in a folder.
func (s *stage) within(dir string, f *facility.Facility) string {
	if len(s.config.Facilities) == 0 {
		return dir
	}
	return filepath.Join(dir, f.Site.Name)
}

func (s *stage) up(ctx context.Context, o Options) error {
	s.sites = make([]*launch.Site, len(s.All))
	return s.each(func(i int, f *facility.Facility) (err error) {
		own := launch.Options{Dir: s.within(s.dir, f), SiteFile: o.SiteFile, Binary: o.Binary, Test: true, Simulated: true, Disposable: true, AgentsPerProcess: o.AgentsPerProcess}
		if len(s.config.Facilities) > 0 {
			own.SiteFile = own.Dir + "+site.toml"
			err = f.WriteFile(own.SiteFile, o.SiteFile)
		}
		if err == nil {
			s.sites[i], err = launch.Up(ctx, own)
		}
		return err
	})
}

// makePartners has each facility offer all that it has to the others, and returns once their links are open.
func (s *stage) makePartners(ctx context.Context, t *trace.Trace, clients map[*facility.Facility]*client.Client) error {
	if len(s.All) == 1 {
		return nil
	}
	cards, farthest := map[[2]*facility.Facility]*tuttiv1.PartnerCard{}, time.Duration(0)
	for _, from := range s.All {
		for _, to := range from.Partners() {
			_, card := clients[to].Card()
			road, err := facility.NewRoad(card.Addresses, from.Distance(to))
			if err != nil {
				return err
			}
			card.Addresses, cards[[2]*facility.Facility{from, to}] = road.Addresses, card
			s.roads, farthest = append(s.roads, road), max(farthest, from.Distance(to))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryWait)
	defer cancel()
	err := s.each(func(_ int, f *facility.Facility) error {
		for _, request := range f.Partnerships(t, nil, func(to *facility.Facility) *tuttiv1.PartnerCard { return cards[[2]*facility.Facility{f, to}] }) {
			if _, err := clients[f].Partners(ctx, request); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = s.awaitPartners(ctx, clients)
	}
	// A link opens, and learns the host's time, in a few crossings.
	const crossings, steps = 20, time.Second
	time.Sleep(crossings*farthest + steps)
	return err
}

// awaitPartners waits until every facility has a session with every other.
func (s *stage) awaitPartners(ctx context.Context, clients map[*facility.Facility]*client.Client) error {
	return s.each(func(_ int, f *facility.Facility) error {
		for ; len(f.Partners()) > 0; time.Sleep(20 * time.Millisecond) {
			partners, err := clients[f].Partners(ctx, &tuttiv1.PartnersRequest{})
			if err != nil {
				return fmt.Errorf("waiting for its partners: %w", err)
			} else if !slices.ContainsFunc(partners, func(p *tuttiv1.Partner) bool { return !p.Connected }) {
				break
			}
		}
		return nil
	})
}

func (s *stage) crashes() error {
	return s.each(func(i int, _ *facility.Facility) error { return s.sites[i].Crashes() })
}

// witnesses passes on what every process has witnessed, in global terms and by one clock.
func (s *stage) witnesses(c clock, take func(*wire.Witness)) error {
	for i, f := range s.All {
		seen, seenErr := s.sites[i].Witnesses()
		bootTime, bootErr := s.sites[i].BootTime()
		if err := errors.Join(seenErr, bootErr); err != nil {
			return err
		}
		for _, w := range seen {
			if w.Kind == wire.Witness_KIND_GUEST {
				f.NoteGuest(w.Job, int(w.Partner), w.HomeJob)
			}
		}
		for _, w := range seen {
			w.At += int64(c.bootTime - bootTime)
			take(f.Witness(w))
		}
	}
	return nil
}

// down stops the sites, copies their logs out, and removes their folder.
func (s *stage) down(o Options) error {
	for _, road := range s.roads {
		road.Close()
	}
	err := s.each(func(i int, f *facility.Facility) (err error) {
		if s.sites[i] != nil {
			err = s.sites[i].Down()
		}
		return errors.Join(err, copyLogs(s.within(filepath.Join(o.Out, LogsDir), f), folder.Folder(s.within(s.dir, f))))
	})
	if o.Keep {
		return err
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}

func copyLogs(to string, from folder.Folder) error {
	processes, err := from.Processes()
	errs := []error{err, os.MkdirAll(to, 0o777)}
	for _, p := range processes {
		if text, err := os.ReadFile(p.Log()); err == nil {
			errs = append(errs, os.WriteFile(filepath.Join(to, p.Name()+".log"), text, 0o666))
		}
	}
	return errors.Join(errs...)
}
