package stowage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/scheduling/jobspec"
)

func noise(seed uint64, length int) string {
	var text strings.Builder
	for dice := rand.New(rand.NewPCG(seed, 1)); text.Len() < length; {
		fmt.Fprintf(&text, "%x/", dice.Uint64())
	}
	return text.String()[:length]
}

// nth returns a job of a campaign, whose script and environment each have a length.
func nth(campaign uint64, n, length int) *tuttiv1.JobSpec {
	script := &tuttiv1.Script{
		Text: noise(campaign, length/2) + fmt.Sprint(n*n) + noise(campaign+100, length/2), Dir: fmt.Sprint("/run/", n), Args: []string{"-v"}, Umask: new(uint32),
		Env: []string{fmt.Sprint("CASE=", n), "PATH=" + noise(0, length)},
	}
	return &tuttiv1.JobSpec{User: "ann", Pieces: []*tuttiv1.Piece{{Cluster: "a"}, {Cluster: "b", Script: script}}}
}

func stored(env *coretest.Env) (size int) {
	for key, row := range env.Rows {
		size += len(key) + proto.Size(row)
	}
	return size
}

func TestScriptsComeBackWholeAndLeaveNothing(t *testing.T) {
	env, dice := coretest.NewEnv(0), rand.New(rand.NewPCG(1, 2))
	s, kept := New(env), map[uint64][2]*tuttiv1.JobSpec{}
	drop := func(id uint64) {
		if specs, ok := kept[id]; ok && !proto.Equal(s.Fill(id, specs[1]), specs[0]) {
			t.Fatalf("job %d has changed", id)
		}
		delete(kept, id)
		s.Drop(id)
	}
	for n := range 2000 {
		id, spec := core.JobID(1, uint64(n+1)), nth(dice.Uint64N(12), dice.IntN(5), []int{0, 120, 4000}[dice.IntN(3)])
		if n%500 < 3 {
			spec = nth(1, n, jobspec.MaxSize/2)
		}
		stubs := s.Stow(id, spec)
		if kept[id] = [2]*tuttiv1.JobSpec{spec, stubs}; proto.Size(stubs) > 100 {
			t.Fatalf("the stubs are %v", stubs)
		}
		drop(id - core.MaxGroups*dice.Uint64N(3))
		if n%300 == 299 {
			s = New(env)
		}
	}
	for id := range kept {
		drop(id)
	}
	if len(env.Rows) > 0 {
		t.Errorf("%d rows are left", len(env.Rows))
	}
}

func TestCampaignsThatTakeTurnsCostLittle(t *testing.T) {
	const jobs = 3000
	env := coretest.NewEnv(0)
	s := New(env)
	for n := range jobs {
		s.Stow(core.JobID(1, uint64(n+1)), nth(uint64(n%5), n, 4000))
	}
	if each := stored(env) / jobs; each > 160 {
		t.Errorf("each job takes %d bytes", each)
	}
}

func TestUsersShareNoText(t *testing.T) {
	env := coretest.NewEnv(0)
	s, other := New(env), nth(1, 1, 4000)
	s.Stow(1001, nth(1, 1, 4000))
	other.User = "bob"
	if s.Stow(2001, other); stored(env) < 16_000 {
		t.Errorf("both take %d bytes", stored(env))
	}
}

func TestEachChoiceGetsItsOwnScripts(t *testing.T) {
	for _, hetjob := range []bool{false, true} {
		script := func(text string) *tuttiv1.Script {
			return &tuttiv1.Script{Text: text, Hetjob: hetjob, Env: []string{"A=1", "B=2"}}
		}
		onlyEnv := &tuttiv1.Script{Env: []string{"A", "C" + jobspec.GroupMark + "1=3"}}
		asked := &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{
			{Script: script("first"), Or: []*tuttiv1.Piece{{}, {Script: script("other")}, {}}}, {Script: script("second"), Or: []*tuttiv1.Piece{{Script: onlyEnv}}}, {},
		}}
		s := New(coretest.NewEnv(0))
		stubs := s.Stow(1000, asked)
		for _, combination := range jobspec.Combinations(asked.Pieces) {
			if got, want := s.FillChosen(1000, jobspec.Chosen(stubs, combination)), jobspec.Chosen(asked, combination); !proto.Equal(got, want) {
				t.Errorf("got %v, want %v", got, want)
			}
		}
	}
}

func TestAScriptThatCannotBeReadFailsOnlyItsOwnJob(t *testing.T) {
	env, other := coretest.NewEnv(0), nth(2, 1, 4000)
	s := New(env)
	other.User = "bob"
	stubs, others := s.Stow(1000, nth(1, 1, 4000)), s.Stow(2000, other)
	env.Delete(core.NumberKey(baseTable, 1<<16+1))
	for _, spec := range []*tuttiv1.JobSpec{s.Fill(1000, stubs), s.FillChosen(1000, stubs)} {
		if script := spec.Pieces[1].Script; script.Text != lostText || !script.Append || script.Dir != "/run/1" {
			t.Errorf("it would run %v", script)
		}
	}
	if !proto.Equal(s.Fill(2000, others), other) {
		t.Error("the other job has changed")
	}
}

// Every base is given to the library under one id, so nothing of the last may linger there.
func TestDifferencesFromBasesOfAllSizesInTurn(t *testing.T) {
	var c codec
	dice := rand.New(rand.NewPCG(3, 4))
	for range 600 {
		base := []byte(noise(dice.Uint64N(3), leastBase+dice.IntN(jobspec.MaxSize>>dice.IntN(16))))
		text := slices.Clone(base)
		for range dice.IntN(5) {
			at := dice.IntN(len(text))
			text = slices.Replace(text, at, at+dice.IntN(len(text)-at)>>dice.IntN(12), []byte(noise(dice.Uint64(), 1+dice.IntN(99)))...)
		}
		difference, err := c.subtract(base, text)
		if back, addErr := c.add(base, difference, len(text)); err != nil || addErr != nil || !slices.Equal(back, text) {
			t.Fatalf("%d bytes against %d: %v, %v", len(text), len(base), err, addErr)
		}
	}
}

// BenchmarkDifference compares the codec with S2, whose dictionary ends at 64 KB.
func BenchmarkDifference(b *testing.B) {
	for _, length := range []int{4000, 200_000} {
		base, text := []byte(nth(1, 1, length).Pieces[1].Script.Text), []byte(nth(1, 9999, length).Pieces[1].Script.Text)
		var c codec
		for name, subtract := range map[string]func() ([]byte, error){
			"zstd": func() ([]byte, error) { return c.subtract(base, text) },
			"s2":   func() ([]byte, error) { return s2.MakeDict(base, nil).Encode(nil, text), nil },
		} {
			b.Run(fmt.Sprint(name, "/", length), func(b *testing.B) {
				var difference []byte
				for b.Loop() {
					difference, _ = subtract()
				}
				b.ReportMetric(float64(len(difference)), "bytes")
			})
		}
	}
}

func BenchmarkStow(b *testing.B) {
	s, id := New(coretest.NewEnv(0)), uint64(1001)
	s.Stow(id, nth(1, 0, 4000))
	for spec := nth(1, 1, 4000); b.Loop(); {
		id += core.MaxGroups
		s.Stow(id, spec)
	}
}
