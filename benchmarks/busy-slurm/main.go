// Command busy-slurm measures what coupling costs on two busy clusters that keep their own Slurm, in the simulator.
// It plays each load on several seeds, with and without Tutti, and says where the workflows' wait went.
//
//	go run ./benchmarks/busy-slurm [-seeds 5] [-first 1] [-rights root,user] [-out DIR] [LOAD...]
//
// The site file, slurm.conf and trace of each run stay in DIR, for tutti sim.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/slurmsim"
)

var (
	seeds  = flag.Int("seeds", 5, "how many seeds to play")
	first  = flag.Uint64("first", 1, "the first of them")
	rights = flag.String("rights", "root,root", "those of the two bridges, as in a site file")
	out    = flag.String("out", filepath.Join(os.TempDir(), "busy-slurm"), "the `folder` for each run's files")
)

func main() {
	flag.Parse()
	names := flag.Args()
	if len(names) == 0 {
		names = []string{"short", "behind", "hours"}
	}
	for _, name := range names {
		if err := measure(name); err != nil {
			log.Fatal(err)
		}
	}
}

func measure(name string) error {
	l, known := loads[name]
	if !known {
		return fmt.Errorf("there is no load %q", name)
	}
	all := make([]figures, *seeds)
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for i := range all {
		seed := *first + uint64(i)
		runs.Go(func() (err error) {
			all[i], err = l.play(seed, filepath.Join(*out, fmt.Sprint(name, "-", seed)))
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	return printFigures(name, all)
}

func (l load) play(seed uint64, folder string) (figures, error) {
	played := l.draw(seed)
	path, err := l.write(folder, played)
	if err != nil {
		return figures{}, err
	}
	s, err := site.Load(path)
	if err != nil {
		return figures{}, err
	}
	options := sim.Options{Seed: seed}
	if options.SlurmSite, err = slurmsim.ReadSite(s); err != nil {
		return figures{}, err
	}
	coupled, err := sim.Play(s, played, options)
	if err != nil {
		return figures{}, err
	}
	uncoupled, err := sim.Play(s, played.Uncoupled(), options)
	if err != nil {
		return figures{}, err
	}
	return compare(coupled, uncoupled, options.SlurmSite.Confs[1].Settings.LeadTime.Seconds(), l.nodes/16), nil
}
