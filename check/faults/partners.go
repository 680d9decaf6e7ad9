package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tutti/check/record"
	"tutti/client"
)

// Partners are three running sites, each of which offers its cluster to the others.
type Partners struct {
	// Site has all their processes, as SITE/NAME, and the roads between the sites.
	*Site
	members map[string][]string
}

// StartPartners makes them in a run's folder. Of each two, only one can dial.
func StartPartners(ctx context.Context, tutti, run string, port int) (_ *Partners, err error) {
	p := &Partners{Site: &Site{tutti: tutti, run: run, processes: map[string]*process{}}, members: map[string][]string{}}
	p.network.delay = 12 * time.Millisecond
	me, meErr := user.Current()
	p.log, err = record.Create(filepath.Join(run, record.FaultsFile))
	if err := errors.Join(err, meErr); err != nil {
		return nil, err
	}
	guest, addresses := me.Username, map[string][]string{}
	if me.Uid == "0" {
		guest = "nobody"
	}
	for i, site := range record.Sites {
		for n := range 6 {
			addresses[site] = append(addresses[site], fmt.Sprint("127.0.0.1:", port+6*i+n))
		}
		p.found(site, addresses[site])
	}
	for i, dials := range record.Sites {
		listens := record.Sites[(i+1)%len(record.Sites)]
		var roads []string
		for _, address := range addresses[listens][:3] {
			road, err := p.network.relay(ctx, dials, listens, address)
			p.fail(err)
			roads = append(roads, road)
		}
		for _, way := range [][3]string{{dials, listens, "--no-address"}, {listens, dials, "--address=" + strings.Join(roads, ",")}} {
			home, host := way[0], way[1]
			card := filepath.Join(run, host, home+".card")
			p.command(home, "partner", "card", card, way[2])
			p.command(host, "partner", "add", card, "--timeout=30s")
			p.command(host, "partner", "offer", home, "--cluster", host, "--user", me.Username+"="+guest, "--account", home, fmt.Sprint("--node-hours=", record.PartnerQuota))
		}
	}
	if p.failure() != nil {
		return nil, p.Stop()
	}
	record.Sleep(ctx, 3)
	return p, nil
}

// Folder returns a site's own.
func (p *Partners) Folder(site string) string { return filepath.Join(p.run, site, "site") }

func (p *Partners) command(site string, args ...string) {
	if said, err := exec.Command(p.tutti, append(args, "--dir", p.Folder(site))...).CombinedOutput(); err != nil {
		p.fail(fmt.Errorf("tutti %s at %s: %w: %s", strings.Join(args, " "), site, err, said))
	}
}

func (p *Partners) found(site string, addresses []string) {
	file := p.Folder(site) + ".toml"
	p.fail(errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(record.PartnerFile(site, addresses)), 0o644)))
	p.command(site, "init", "--site", file)
	for _, name := range append(replicas(record.Parent, site), site+"-agent-1", site+"-agent-2") {
		words := strings.Split(name, "-")
		member := &process{
			dir: filepath.Join(p.Folder(site), "processes", name), skew: record.Ahead[site],
			args: []string{p.tutti, words[1], words[0], words[2], "--dir", p.Folder(site), "--test-hooks"},
		}
		p.processes[site+"/"+name], p.members[site] = member, append(p.members[site], site+"/"+name)
		p.fail(member.start(p.fail))
	}
}

// Break takes the kinds of fault in a random order, over and over, and leaves the sites whole.
func (p *Partners) Break(ctx context.Context, seed uint64, seconds float64) {
	kinds := []string{"away", record.Cut, record.Pause, record.Kill, record.Restored, record.Restored, "leader", "leader"}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	p.lanes(ctx, seed, seconds-5, func(l *lane) {
		site := pick(l.dice, record.Sites...)
		fault, lasts := record.Fault{Kind: kinds[l.turn%len(kinds)], Procs: []string{site}}, l.between(2, 12)
		done := record.Fault{Kind: fault.Kind, Procs: p.members[site]}
		switch fault.Kind {
		case record.Restored:
			p.restore(l, fault)
			l.rest(4, 7)
			return
		case "away":
			fault.Kind, fault.Others, lasts = record.Cut, record.PartnersOf(site), 36
			done = fault
		case record.Cut:
			fault.Others, fault.OneWay = []string{pick(l.dice, record.PartnersOf(site)...)}, l.dice.IntN(2) == 0
			done = fault
		case "leader":
			fault, lasts = record.Fault{Kind: record.Kill, Note: p.leaderAt(site)}, 1
			done = record.Fault{Kind: record.Kill, Procs: []string{fault.Note}}
		}
		fault.From = record.Now()
		undo := p.begin(&done)
		record.Sleep(l.ctx, lasts)
		undo()
		fault.To = record.Now()
		p.log.Add(fault)
		l.rest(4, 7)
	})
}

func (p *Partners) leaderAt(site string) string {
	c, err := client.Open(filepath.Join(p.Folder(site), "credential.pem"))
	if err != nil {
		p.fail(err)
		return p.members[site][0]
	}
	defer c.Close()
	return site + "/" + (&Site{client: c}).leader(record.Parent)
}

// restore follows the manual. The site's jobs run on at its partners.
func (p *Partners) restore(l *lane, fault record.Fault) {
	site, begun := fault.Procs[0], record.Now()
	file := filepath.Join(p.run, site, fmt.Sprint(l.turn, ".zip"))
	p.command(site, "backup", file)
	l.rest(2, 6)
	fault.From = record.Now()
	p.begin(&record.Fault{Kind: record.Pause, Procs: p.members[site]}) // None may answer while another is slow to die.
	for _, name := range p.members[site] {
		p.fail(p.processes[name].end(syscall.SIGKILL))
	}
	p.command(site, "down")
	p.command(site, "restore", file)
	for _, name := range p.members[site] {
		p.fail(p.processes[name].start(p.fail))
	}
	for _, partner := range record.PartnersOf(site) {
		p.command(site, "partner", "resume", partner, "--timeout=30s")
	}
	p.command(site, "release", "--restored", "--timeout=30s")
	fault.To, fault.Seconds = record.Now(), fault.From-begun
	p.log.Add(fault)
}
