package stowage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

func TestNothingOfADroppedJobStaysInABase(t *testing.T) {
	const jobs = 1500
	env, dice := coretest.NewEnv(0), rand.New(rand.NewPCG(1, 2))
	s, kept, slices := New(env), map[uint64][2]*tuttiv1.JobSpec{}, 0
	secret := func(id uint64) string { return fmt.Sprint("TOKEN=", noise(id, 20)) }
	for n := range uint64(jobs) {
		id, spec := core.JobID(1, n+1), nth(n%2, int(n), 4000)
		spec.Pieces[1].Script.Env = append(spec.Pieces[1].Script.Env, secret(id))
		kept[id] = [2]*tuttiv1.JobSpec{spec, s.Stow(id, spec)}
	}
	for round, n := range []uint64{1, 2, jobs, jobs - 1, 3 + dice.Uint64N(jobs-4)} {
		id := core.JobID(1, n)
		s.Drop(id)
		if delete(kept, id); round%2 == 1 {
			s = New(env)
		}
		if estate := s.Estate(); estate != nil {
			env.Browse(func(archive core.Archive) { _ = estate.Search(archive, 1) }, func() {})
			for !s.Settle(estate) {
				slices++
			}
		}
		for key, row := range env.Rows {
			if value, _ := proto.Marshal(row); bytes.Contains(value, []byte(secret(id))) {
				t.Fatalf("the secret of job %d is in %q", id, key)
			}
		}
	}
	for id, specs := range kept {
		if !proto.Equal(s.Fill(id, specs[1]), specs[0]) {
			t.Fatalf("job %d has changed", id)
		}
		s.Drop(id)
	}
	if len(env.Rows) > 0 || slices == 0 {
		t.Errorf("%d rows are left, after %d pauses", len(env.Rows), slices)
	}
}
