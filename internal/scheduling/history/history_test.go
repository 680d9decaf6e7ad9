package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

// archived ends jobs in a shuffled order. The first fifth have no marks.
func archived(env *coretest.Env, table Table, n int) (jobs []*tuttiv1.Summary) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range n {
		jobs = append(jobs, &tuttiv1.Summary{
			Id: core.JobID(2, uint64(i+1)), User: []string{"ann", "anna", "bob"}[random.IntN(3)], Name: []string{"ann", "x"}[i%2],
		})
	}
	order := slices.Clone(jobs)
	for range n / 500 {
		a, b := random.IntN(n), random.IntN(n)
		order[a], order[b] = order[b], order[a]
	}
	for i, job := range order {
		env.Time = env.Time.Add(time.Second)
		if job.Ended = env.Time.Seconds(); i < n/5 {
			env.Put(core.NumberKey(table.Name, job.Id), job)
		} else {
			table.Put(env, job.Id, job)
		}
	}
	return jobs
}

func TestPagesHoldExactlyTheMatchingJobs(t *testing.T) {
	decoded := 0
	table := Table{Name: 'J', Summarize: func(value []byte) (*tuttiv1.Summary, error) {
		decoded++
		job := &tuttiv1.Summary{}
		return job, proto.Unmarshal(value, job)
	}}
	const n = 2*pageJobs + 77
	env := coretest.NewEnv(0)
	jobs := archived(env, table, n)
	for _, request := range []*tuttiv1.HistoryRequest{{}, {User: "ann"}, {User: "bob", Name: "x", Since: n / 2}, {Since: n + 1}, {Since: n - 300}} {
		var got, want []uint64
		for _, job := range jobs {
			if (request.User == "" || job.User == request.User) && (request.Name == "" || job.Name == request.Name) && job.Ended >= request.Since {
				want = append(want, job.Id)
			}
		}
		decoded, request.ByRecorded = 0, true
		call := &core.Call{Done: func(build func() proto.Message, _ error) {
			page := build().(*tuttiv1.HistoryResponse)
			for _, job := range page.Jobs {
				got = append(got, job.Id)
			}
			request.Page = page.NextPage
		}}
		for more := true; more; more = request.Page != nil {
			if err := table.Serve(env, call, request); err != nil {
				t.Fatal(err)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%v: got %d jobs, want %d", request, len(got), len(want))
		}
	}
	if decoded > n/3 {
		t.Errorf("the last 300 jobs cost the reading of %d", decoded)
	}
}

func TestAMadeUpPageIsRefused(t *testing.T) {
	if (Table{Name: 'J'}).Serve(coretest.NewEnv(0), &core.Call{}, &tuttiv1.HistoryRequest{Page: []byte("next")}) == nil {
		t.Error("it was served")
	}
}
