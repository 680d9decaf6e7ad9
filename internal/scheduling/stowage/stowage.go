// Package stowage keeps jobs' scripts on disk, each as its difference from a like one of the same user's.
//
// A spec in memory, or in any other row, has only a stub of each script. Specs of formats 1 to 5 have their
// scripts whole, and nothing stowed.
package stowage

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

const (
	scriptTable = 'T'
	baseTable   = 'U'
	usesTable   = 'R'
)

// stubText stands for a script's text, and for its commands.
const stubText = "false"

// lostText stands for that of a script which cannot be read. A panic would take every leader in turn, and all other jobs with it.
const lostText = "#!/bin/sh\necho 'tutti: the saved script of this job cannot be read; submit it again' >&2\nexit 1\n"

// A Stowage belongs to one scheduler.
type Stowage struct {
	env   core.SchedulerEnv
	codec codec
	// recent has the bases that this leader has lately used, by user and latest first, and known has them by number.
	recent map[string][]*base
	known  map[uint64]*base
	// No base after lastOrphan is one.
	lastOrphan uint64
}

// New does not use env.
func New(env core.SchedulerEnv) *Stowage {
	return &Stowage{env: env, recent: map[string][]*base{}, known: map[uint64]*base{}, lastOrphan: math.MaxUint64 - 1}
}

// Stow saves the scripts of a new job or array, and returns its spec with stubs.
func (s *Stowage) Stow(id uint64, spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	row, number := &rows.StowedScripts{}, id/core.MaxGroups<<textBits
	pack := func(part *tuttiv1.Script) *rows.StowedText {
		text, _ := proto.MarshalOptions{Deterministic: true}.Marshal(part) // It came encoded.
		number++
		return s.pack(spec.User, text, number)
	}
	for piece := range spec.Pieces {
		for alternative, option := range jobspec.Options(spec.Pieces[piece]) {
			if option.Script == nil {
				continue
			}
			rest := proto.CloneOf(option.Script)
			rest.Env = nil
			row.Scripts = append(row.Scripts, &rows.StowedScripts_Script{
				Piece: int32(piece), Alternative: int32(alternative), Env: pack(&tuttiv1.Script{Env: option.Script.Env}), Rest: pack(rest),
			})
		}
	}
	if row.Scripts == nil {
		return spec
	}
	s.env.Put(core.NumberKey(scriptTable, id), row)
	return withStubs(spec)
}

// Stubbed is Stow for a spec that Fill has returned, and whose scripts have not changed since.
func (s *Stowage) Stubbed(id uint64, spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	if s.stowed(id) == nil {
		return spec
	}
	return withStubs(spec)
}

func withStubs(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	spec = proto.CloneOf(spec)
	for option := range jobspec.EveryOption(spec.Pieces) {
		if option.Script != nil {
			option.Script = stubOf(option.Script)
		}
	}
	return spec
}

// stubOf keeps what a scheduler decides by, and what [jobspec.Paths] shows.
func stubOf(s *tuttiv1.Script) *tuttiv1.Script {
	if s.Text == "" && jobspec.OnlyEnv(s) {
		return &tuttiv1.Script{}
	}
	stub := &tuttiv1.Script{Text: stubText, Hetjob: s.Hetjob, Dir: s.Dir, Output: s.Output, Error: s.Error, Input: s.Input, Patterns: s.Patterns, File: s.File, Guest: s.Guest}
	if s.Ready != "" {
		stub.Ready = stubText
	}
	if s.Prepare != "" {
		stub.Prepare = stubText
	}
	return stub
}

func (s *Stowage) stowed(id uint64) []*rows.StowedScripts_Script {
	row := &rows.StowedScripts{}
	s.env.Get(core.NumberKey(scriptTable, id), row)
	return row.Scripts
}

// scripts returns a job's pieces as they were submitted, with nothing but their scripts and alternatives. It returns nil if none is stowed.
func (s *Stowage) scripts(id uint64, count int) (pieces []*tuttiv1.Piece, _ error) {
	for _, stowed := range s.stowed(id) {
		for len(pieces) < count {
			pieces = append(pieces, &tuttiv1.Piece{})
		}
		option := pieces[stowed.Piece]
		if n := int(stowed.Alternative); n > 0 {
			for len(option.Or) < n {
				option.Or = append(option.Or, &tuttiv1.Piece{})
			}
			option = option.Or[n-1]
		}
		option.Script = &tuttiv1.Script{}
		env, envErr := s.unpack(stowed.Env)
		rest, restErr := s.unpack(stowed.Rest)
		if err := cmp.Or(envErr, restErr, proto.Unmarshal(append(env, rest...), option.Script)); err != nil {
			return nil, err
		}
	}
	return pieces, nil
}

// lost returns a spec in which every piece says why it fails, and does nothing else.
func lost(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	spec = proto.CloneOf(spec)
	for _, piece := range spec.Pieces {
		piece.Script = cmp.Or(piece.Script, &tuttiv1.Script{})
		piece.Script.Text, piece.Script.Append = lostText, true
		for _, option := range piece.Or {
			option.Script = nil
		}
	}
	return spec
}

// Unreadable reports whether a spec that has been filled lacks its scripts.
func Unreadable(spec *tuttiv1.JobSpec) bool { return spec.Pieces[0].Script.GetText() == lostText }

// Fill returns a spec as it was submitted, with whole scripts in place of its stubs.
func (s *Stowage) Fill(id uint64, spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	whole, err := s.scripts(id, len(spec.Pieces))
	if err != nil {
		return lost(spec)
	} else if whole != nil {
		spec = proto.CloneOf(spec)
	}
	for piece := range whole {
		for n, option := range jobspec.Options(whole[piece]) {
			jobspec.Options(spec.Pieces[piece])[n].Script = option.Script
		}
	}
	return spec
}

// FillChosen is Fill for a spec in which any choice has been made.
func (s *Stowage) FillChosen(id uint64, spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	whole, err := s.scripts(id, len(spec.Pieces))
	if err != nil {
		return lost(spec)
	} else if whole == nil {
		return spec
	}
	spec = proto.CloneOf(spec)
	for i, piece := range spec.Pieces {
		for len(whole[i].Or) < int(piece.Alternative) {
			whole[i].Or = append(whole[i].Or, &tuttiv1.Piece{})
		}
	}
	for i, chosen := range jobspec.Chosen(&tuttiv1.JobSpec{Pieces: whole}, spec.Pieces).Pieces {
		spec.Pieces[i].Script = chosen.Script
	}
	return spec
}

// Size returns the bytes that a job's stowed scripts have when they are whole.
func (s *Stowage) Size(id uint64) (size int) {
	for _, script := range s.stowed(id) {
		size += int(script.Env.Size + script.Rest.Size)
	}
	return size
}

// Drop removes a job's scripts, and the bases that no other needs.
func (s *Stowage) Drop(id uint64) {
	for number, text := range textsOf(id, s.stowed(id)) {
		s.release(text.Base)
		if text.Base == number {
			s.orphan(number)
		}
		s.env.Delete(core.NumberKey(scriptTable, id))
	}
}
