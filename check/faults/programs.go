package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"tutti/check/act"
	"tutti/check/record"
)

// installPrograms writes the admin's programs.
func (s *Site) installPrograms() error {
	self, err := os.Executable()
	err = errors.Join(err, os.Mkdir(s.Programs, 0o755))
	for name, text := range map[string]string{
		record.Prolog: act.Chore{Kind: record.Prolog, Folder: s.Programs}.Command(self),
		record.Epilog: act.Chore{Kind: record.Epilog, Folder: s.Programs}.Command(self),
		"health":      fmt.Sprintf("[ ! -e '%s'/$SLURMD_NODENAME ]", s.Programs),
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(s.Programs, name), []byte("#!/bin/sh\n"+text+"\n"), 0o755))
	}
	return err
}

// sicken makes nodes sick, each only once, while one scheduler process or one of their agents fails at a time.
func (s *Site) sicken(ctx context.Context, seed uint64, seconds float64) {
	log, err := record.Create(filepath.Join(s.Programs, record.SicknessFile))
	s.fail(err)
	var sicknesses sync.WaitGroup
	sound := record.NodesOf(record.Prepared)
	s.lanes(ctx, seed, seconds-15, (*lane).breakReplica, (*lane).interruptChores, func(l *lane) {
		if l.rest(2, 6); len(sound) == 0 {
			return
		}
		sick := record.Sickness{Node: pick(l.dice, sound...), How: pick(l.dice, record.Prolog, record.Hang, record.Epilog), From: record.Now()}
		sound = except(sound, sick.Node)
		file, length := filepath.Join(s.Programs, sick.Node), l.between(8, 16)
		s.fail(os.WriteFile(file, []byte(sick.How), 0o644))
		sicknesses.Go(func() {
			record.Sleep(l.ctx, length)
			s.fail(os.Remove(file))
			sick.To = record.Now()
			log.Add(sick)
		})
	})
	sicknesses.Wait()
	s.fail(log.Close())
}

// interruptChores kills or pauses an agent that runs the programs.
func (l *lane) interruptChores() {
	l.rest(15, 30)
	fault := record.Fault{Kind: pick(l.dice, record.Kill, record.Kill, record.Pause), Procs: []string{pick(l.dice, l.Agents(record.Prepared)...)}}
	l.strike(record.Prepared, fault, l.between(0.1, 3))
}
