package backup

import (
	"errors"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

const oneCluster = `name = "one"
[[cluster]]
name = "ash"
[[cluster.nodes]]
names = "ash1"
cpus = 4
memory = "8G"
`

func row(t *testing.T, table byte, id uint64, m proto.Message) *wire.RowChange {
	t.Helper()
	value, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return &wire.RowChange{Key: []byte(core.NumberKey(table, id)), Value: value}
}

// triesAt backs up a slow site whose two schedulers give the rows of each try, and counts the tries.
func triesAt(t *testing.T, rowsAt func(try int) [2][]*wire.RowChange) (tries int, _ error) {
	t.Helper()
	s, err := site.Parse("site.toml", []byte(oneCluster))
	if err != nil {
		t.Fatal(err)
	}
	copies := make([]copied, 2)
	_, err = agreeing(s, copies, func() (bool, error) {
		tries++
		for group, changes := range rowsAt(tries) {
			file, err := os.CreateTemp(t.TempDir(), "")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { file.Close() })
			if _, err := protodelim.MarshalTo(file, &rows.ReplicaBatch{Changes: changes}); errors.Join(err, End(file)) != nil {
				t.Fatal(err)
			}
			copies[group] = copied{file: file, format: hushedFormat}
		}
		return false, nil
	})
	return tries, err
}

func afterOK(id uint64) []*tuttiv1.Dependency {
	return []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id}}
}

func TestASlowSiteIsCopiedAgainIfAJobIsAheadOfOneThatItWaitedFor(t *testing.T) {
	job := func(id uint64, state tuttiv1.State, asked, unmet []*tuttiv1.Dependency) []*wire.RowChange {
		return []*wire.RowChange{row(t, 'j', id, &rows.ChildJob{Id: id, State: state, Spec: &tuttiv1.JobSpec{After: asked}, Ticket: &rows.Ticket{After: unmet}})}
	}
	workflow := func(id uint64, asked, unmet []*tuttiv1.Dependency) []*wire.RowChange {
		return []*wire.RowChange{
			row(t, 's', id, &rows.ParentSubmission{Job: id, Spec: &tuttiv1.JobSpec{After: asked}}),
			row(t, 'w', id, &rows.ParentProgress{Job: id, Ticket: &rows.Ticket{After: unmet}}),
		}
	}
	array := func(id uint64, asked, unmet []*tuttiv1.Dependency) []*wire.RowChange {
		return []*wire.RowChange{row(t, 'B', id, &tuttiv1.JobSpec{After: asked}), row(t, 'a', id, &rows.LobbyArray{Id: id, After: unmet})}
	}
	const completed, running, cancelled = tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_RUNNING, tuttiv1.State_STATE_CANCELLED
	agreed := [2][]*wire.RowChange{workflow(2000, afterOK(1001), afterOK(1001)), job(1001, running, nil, nil)}
	for name, test := range map[string]struct {
		first [2][]*wire.RowChange
		tries int
	}{
		"one that waits":             {agreed, 1},
		"after a job that has ended": {[2][]*wire.RowChange{workflow(2000, afterOK(1001), nil), job(1001, cancelled, nil, nil)}, 1},
		"a workflow after a job":     {[2][]*wire.RowChange{workflow(2000, afterOK(1001), nil), job(1001, running, nil, nil)}, 2},
		"a job after a workflow":     {[2][]*wire.RowChange{workflow(1000, nil, nil), job(2001, running, afterOK(1000), nil)}, 2},
		"a finished job after a workflow": {[2][]*wire.RowChange{workflow(1000, nil, nil), {
			row(t, 'J', 2001, &rows.ChildJob{Id: 2001, State: completed, Spec: &tuttiv1.JobSpec{After: afterOK(1000)}, Run: &wire.RunStatus{}}),
		}}, 2},
		"a finished workflow after a job": {[2][]*wire.RowChange{{
			row(t, 'W', 2000, &tuttiv1.Job{Summary: &tuttiv1.Summary{Start: 1}, Spec: &tuttiv1.JobSpec{After: afterOK(1001)}}),
		}, job(1001, running, nil, nil)}, 2},
		"one that was cancelled as it waited": {[2][]*wire.RowChange{workflow(1000, nil, nil), job(2001, cancelled, afterOK(1000), afterOK(1000))}, 1},
		"an array after an array":             {[2][]*wire.RowChange{array(1000, nil, nil), array(9001, afterOK(1000), nil)}, 2},
	} {
		tries, err := triesAt(t, func(try int) [2][]*wire.RowChange {
			if try == 1 {
				return test.first
			}
			return agreed
		})
		if err != nil || tries != test.tries {
			t.Errorf("%s took %d tries: %v", name, tries, err)
		}
	}

	chain := func(try int) [2][]*wire.RowChange {
		link := core.JobID(1, uint64(try))
		return [2][]*wire.RowChange{workflow(2000, afterOK(link), nil), job(link, running, nil, nil)}
	}
	if _, err := triesAt(t, chain); err == nil {
		t.Error("copies that never agreed were taken")
	}
	if tries, err := triesAt(t, func(int) [2][]*wire.RowChange { return chain(1) }); err != nil || tries != 2 {
		t.Errorf("a site on which a job is truly early took %d tries: %v", tries, err)
	}
}
