package history

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

const group = 2

var table = Table{Name: 'J', Summarize: func(value []byte) (*tuttiv1.Summary, error) {
	job := &tuttiv1.Summary{}
	return job, proto.Unmarshal(value, job)
}}

// A rig is a history's host. It has the jobs as they should be, to compare answers with.
type rig struct {
	core.SchedulerEnv
	*testing.T
	history *History
	random  *rand.Rand
	jobs    map[uint64]*tuttiv1.Summary

	disk     core.Encoded
	batch    map[core.Key]proto.Message
	browsers []func()
	finds    int
	answer   proto.Message
}

func newRig(t *testing.T) *rig {
	return &rig{T: t, random: rand.New(rand.NewPCG(1, 2)), jobs: map[uint64]*tuttiv1.Summary{}, disk: core.Encoded{}, batch: map[core.Key]proto.Message{}}
}

// restart loses the open batch.
func (r *rig) restart() {
	clear(r.batch)
	r.history, r.browsers = New(r, group, table), nil
	r.history.Start(core.JobID(group, uint64(len(r.jobs))))
}

func (r *rig) Put(key core.Key, row proto.Message) { r.batch[key] = row }

func (r *rig) Delete(key core.Key) { r.batch[key] = nil }

func (r *rig) Get(key core.Key, row proto.Message) bool {
	value, found := r.disk[key]
	if changed, is := r.batch[key]; is {
		value, _ = proto.Marshal(changed)
		found = changed != nil
	}
	return found && proto.Unmarshal(value, row) == nil
}

func (r *rig) save() {
	for key, row := range r.batch {
		if r.disk[key], _ = proto.Marshal(row); row == nil {
			delete(r.disk, key)
		}
	}
	clear(r.batch)
}

func (r *rig) Scan(from, before core.Key, visit func(key, value []byte) bool) error {
	return r.disk.Scan(from, before, visit)
}

func (r *rig) Find(key core.Key, use func([]byte) error) error {
	r.finds++
	return r.disk.Find(key, use)
}

// Browse reads in one step, and is done in the next.
func (r *rig) Browse(read func(core.Archive), done func()) {
	r.browsers = append(r.browsers, func() {
		read(r)
		r.browsers = append(r.browsers, done)
	})
}

func (r *rig) ReplyFromArchive(_ *core.Call, read func(core.Archive) (proto.Message, error)) {
	r.save()
	var err error
	if r.answer, err = read(r); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) step() (more bool) {
	r.save()
	browsers := r.browsers
	r.browsers = nil
	for _, f := range browsers {
		f()
	}
	return browsers != nil
}

// draw returns a job that is recorded at about the time of its number. One in a hundred has waited for far longer.
func (r *rig) draw() *tuttiv1.Summary {
	n := len(r.jobs) + 1
	job := &tuttiv1.Summary{
		Id: core.JobID(group, uint64(n)), User: fmt.Sprint("u", int(r.random.ExpFloat64()*3)), Account: []string{"", "x", "y"}[r.random.IntN(3)],
		Name: fmt.Sprint(n % 2), Submitted: float64(n), Recorded: float64(n) + 100*r.random.Float64(), Where: []string{"a:1+b:1", "b:1+c:1", "a:1+a:2"}[n%3],
		Uses: []*tuttiv1.PieceUse{{NodeSeconds: r.random.Float64()}, {NodeSeconds: r.random.Float64()}},
	}
	if r.random.IntN(100) == 0 {
		job.Recorded += 3000 * r.random.Float64()
	}
	r.jobs[job.Id] = job
	return job
}

// revise corrects a job's charge, with or without a note of that.
func (r *rig) revise() {
	job := r.jobs[core.JobID(group, 1+r.random.Uint64N(uint64(len(r.jobs))))]
	more := r.random.Float64()
	if job.Uses[0].NodeSeconds += more; r.random.IntN(4) > 0 {
		job.Corrections = append(job.Corrections, &tuttiv1.Correction{At: float64(len(r.jobs)), Cluster: job.Where[:1], NodeSeconds: more})
	}
	r.history.Put(job.Id, job)
}

func (r *rig) finish(count int) {
	for i := range count {
		job := r.draw()
		r.history.Put(job.Id, job)
		if i%50 == 0 {
			r.revise()
			r.step()
		}
	}
}

func (r *rig) checkSearch(request *tuttiv1.HistoryRequest) {
	r.Helper()
	var got, want []uint64
	period := jobspec.PeriodOf(request.Since, request.Until)
	for _, id := range slices.Sorted(maps.Keys(r.jobs)) {
		job := r.jobs[id]
		corrected := request.Corrected && slices.ContainsFunc(job.Corrections, func(c *tuttiv1.Correction) bool { return period.Has(max(c.At, job.Recorded)) })
		if jobspec.Matches(request, job) && (corrected || period.Has(job.Recorded)) && r.history.Expired(id) == nil &&
			(request.SubmittedBefore == 0 || job.Submitted < request.SubmittedBefore) {
			want = append(want, id)
		}
	}
	request.ByRecorded = true
	for more := true; more; more = request.Page != nil {
		if err := r.history.Search(nil, request); err != nil {
			r.Fatal(err)
		}
		page := r.answer.(*tuttiv1.HistoryResponse)
		for _, job := range page.Jobs {
			got = append(got, job.Id)
		}
		request.Page = page.NextPage
	}
	if !slices.Equal(got, want) {
		r.Errorf("%v: got %d jobs, want %d", request, len(got), len(want))
	}
}

// checkBill goes by clusters, and adds up the jobs without the ledger's code.
func (r *rig) checkBill(user, account string, since, until float64) {
	r.Helper()
	seconds, jobs := map[string]float64{}, map[string]int64{}
	for _, job := range r.jobs {
		if !jobspec.Matches(&tuttiv1.HistoryRequest{User: user, Account: account}, job) {
			continue
		}
		uses, belongs := jobspec.UsesInPeriod(job, since, until)
		for i, use := range uses {
			if seconds[use.Cluster] += use.NodeSeconds; belongs && i == slices.IndexFunc(uses, func(u *tuttiv1.ClusterUse) bool { return u.Cluster == use.Cluster }) {
				jobs[use.Cluster]++
			}
		}
	}
	request := &tuttiv1.UsageRequest{User: user, Account: account, Since: since, Until: until, By: tuttiv1.UsageRequest_BY_CLUSTER}
	if err := r.history.Usage(nil, request); err != nil {
		r.Fatal(err)
	}
	lines := r.answer.(*tuttiv1.UsageResponse).Lines
	if len(lines) != len(seconds) || slices.ContainsFunc(lines, func(l *tuttiv1.UsageLine) bool {
		return l.Jobs != jobs[l.Cluster] || math.Abs(l.NodeSeconds-seconds[l.Cluster]) > 1e-6
	}) {
		r.Errorf("%v: got %v, want %v in %v jobs", request, lines, seconds, jobs)
	}
}

func (r *rig) check() {
	r.Helper()
	n := float64(len(r.jobs))
	r.checkBill("", "", 0, 10*n)
	r.checkSearch(&tuttiv1.HistoryRequest{})
	for i := range 8 {
		user, account := []string{"", "u1", "u11", "nobody"}[i%4], []string{"", "", "x"}[i%3]
		// A period begins at the very time of a job.
		since := r.jobs[core.JobID(group, 1+r.random.Uint64N(uint64(n)))].Recorded
		until := since + n*r.random.Float64()
		r.checkBill(user, account, since, until)
		r.checkBill(user, account, 0, since)
		r.checkSearch(&tuttiv1.HistoryRequest{User: user, Account: account, Since: since, Until: until, Corrected: i < 4})
		r.checkSearch(&tuttiv1.HistoryRequest{User: user, Name: "1", Since: since, SubmittedBefore: until})
	}
}

const sumPostings = pagePostings * sumSheets

func TestSearchesAndBillsAgreeWithTheJobs(t *testing.T) {
	r := newRig(t)
	for range 9 {
		r.save()
		r.restart()
		r.finish(sumPostings / 4)
	}
	r.check()
	r.finds = 0
	r.checkBill("", "", 0, 1e9)
	if r.finds > sumSheets+pagePostings {
		t.Errorf("a bill of everything read %d rows", r.finds)
	}
	r.finds = 0
	r.checkSearch(&tuttiv1.HistoryRequest{User: "u20"})
	if found := len(r.answer.(*tuttiv1.HistoryResponse).Jobs); found == 0 || r.finds > 2*found+sumSheets+pagePostings {
		t.Errorf("finding %d jobs read %d rows", found, r.finds)
	}
}

func TestOldJobsArePostedOnceThroughCrashesAndCorrections(t *testing.T) {
	r := newRig(t)
	for range 5*upgradeJobs + 7 {
		job := r.draw()
		r.Put(core.NumberKey(table.Name, job.Id), job)
	}
	r.save()
	r.restart()
	for step := 0; !r.history.Posted(); step++ {
		for _, err := range []error{r.history.Usage(nil, &tuttiv1.UsageRequest{}), r.history.Search(nil, &tuttiv1.HistoryRequest{})} {
			if connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("a ledger that is not whole answered %v", err)
			}
		}
		for range 40 {
			r.revise()
			job := r.draw()
			r.history.Put(job.Id, job)
		}
		r.step()
		if step%7 == 3 || step%7 == 4 {
			r.restart()
		}
	}
	r.check()
}

func TestBillsOutlastTheirJobs(t *testing.T) {
	r := newRig(t)
	r.restart()
	r.finish(3000)
	r.save()
	var old []*tuttiv1.Expired
	if _, err := r.history.Older(r, core.TimeOf(2000), 0, func(job *tuttiv1.Summary, _ []byte) (bool, error) {
		old = append(old, &tuttiv1.Expired{Id: job.Id, State: tuttiv1.State_STATE_FAILED})
		return true, nil
	}); err != nil {
		t.Fatal(err)
	}
	r.history.Expire(old, 2000)
	for id, job := range r.jobs {
		if gone := r.history.Expired(id); (gone != nil) != (jobspec.LastCharged(job) < 2000) || r.history.Expired(id+1) != nil {
			t.Fatalf("%v is %v", job, gone)
		}
	}
	r.check()
}

func TestTheTopLevelCountsEachPostingOnce(t *testing.T) {
	const count = sumSheets*sumPostings + sumPostings + 300
	for _, places := range []int{3, mostLines + 1} {
		r := newRig(t)
		r.restart()
		l := r.history.ledger()
		owner := l.numberOf("ann", "")
		var postings []*rows.Posting
		for n := range count {
			postings = append(postings, &rows.Posting{Job: uint64(n), At: float64(n), Owner: owner, Clusters: fmt.Sprint(n % places), NodeSeconds: []float64{2}, Jobs: 1})
			if len(postings) == 4096 || n == count-1 {
				l.post(postings)
				postings = nil
				for r.step() {
				}
			}
		}
		for since, want := range map[float64]int64{0: count, 1000: count - 1000} {
			err := r.history.Usage(nil, &tuttiv1.UsageRequest{Since: since})
			if got := r.answer.(*tuttiv1.UsageResponse).Lines[0]; err != nil || got.Jobs != want || got.NodeSeconds != float64(2*want) || l.head.Sheets[levels-1] != 1 {
				t.Errorf("since %v, %v has %v: %v", since, l.head, got, err)
			}
		}
	}
}

func TestAMadeUpPageIsRefused(t *testing.T) {
	r := newRig(t)
	r.restart()
	if r.history.Search(nil, &tuttiv1.HistoryRequest{Page: []byte("next")}) == nil {
		t.Error("it was served")
	}
}
