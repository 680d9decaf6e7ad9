package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// exportSlice is how many whole jobs are in memory at once.
const exportSlice = 256

type exportJSON struct {
	jobJSON
	Account     string                `json:"account,omitempty"`
	Recorded    float64               `json:"recorded"`
	NodeHours   float64               `json:"node_hours"`
	Uses        []*tuttiv1.ClusterUse `json:"uses"`
	Corrections []*tuttiv1.Correction `json:"corrections,omitempty"`
	// ArraySpec is on the first of an array's tasks that is printed.
	ArraySpec *tuttiv1.JobSpec `json:"array_spec,omitempty"`
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Print finished jobs in full, one JSON object on each line",
		Long: `Print all that is known of finished jobs, with their charges, as JSON Lines. Scripts
and environments are included for their owner and for admins. The first task of an
array has array_spec, with its key, dependencies and throttle. Adjoining periods have
each job once. If jobs of the period have expired, it prints the rest and exits with 7.
The timeout is for each answer, and not for the whole export.`,
		Example: `  tutti export --since 2027-03-01 --until 2027-04-01 | gzip > march.jsonl.gz`,
		Args:    cobra.NoArgs,
	}
	wanted := addHistoryFlags(cmd, "")
	return asUserVerb(cmd, historyTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if err := wanted.parse(v); err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		v.timeout = cmp.Or(v.timeout, math.MaxInt64)
		patience := time.AfterFunc(v.timeout, func() { cancel(fmt.Errorf("nothing came for %v", v.timeout)) })
		defer patience.Stop()
		out := bufio.NewWriter(v.stdout)
		e := &export{userVerb: v, lines: json.NewEncoder(out), patience: patience, arrays: map[uint64]bool{}}
		err := v.HistoryPages(ctx, wanted.search, func(page *tuttiv1.HistoryResponse) error { return e.print(ctx, page) })
		if e.expiredUntil != 0 {
			err = errors.Join(err, exitError{errors.New(expiredUntil(e.expiredUntil)), exitExpired})
		}
		return errors.Join(out.Flush(), err)
	})
}

type export struct {
	*userVerb
	lines        *json.Encoder
	patience     *time.Timer
	expiredUntil float64
	// arrays has those whose specs have been printed.
	arrays map[uint64]bool
}

func (e *export) print(ctx context.Context, page *tuttiv1.HistoryResponse) error {
	e.patience.Reset(e.timeout)
	e.expiredUntil = max(e.expiredUntil, page.ExpiredUntil)
	for listed := range slices.Chunk(page.Jobs, exportSlice) {
		jobs, err := forEachJob(eachAsJSON(listed, (*tuttiv1.Summary).GetId), func(id uint64) (*tuttiv1.Job, error) {
			job, err := e.Peek(ctx, id)
			if exitCodeOf(err) == exitExpired {
				return nil, nil
			}
			return job, err
		})
		e.patience.Stop() // The reader may be slow.
		for i := 0; i < len(jobs) && err == nil; i++ {
			if jobs[i] == nil {
				e.expiredUntil = max(e.expiredUntil, jobspec.Recorded(listed[i]))
			} else {
				err = e.printJob(ctx, jobs[i])
			}
		}
		if err != nil {
			return err
		}
		e.patience.Reset(e.timeout)
	}
	return nil
}

func (e *export) printJob(ctx context.Context, job *tuttiv1.Job) error {
	s := job.Summary
	line := exportJSON{jobAsJSON(job), s.Account, jobspec.Recorded(s), s.NodeSeconds / 3600, jobspec.UsesByCluster(s), s.Corrections, nil}
	if s.ArrayId != 0 && !e.arrays[s.ArrayId] {
		e.patience.Reset(e.timeout)
		array, err := e.Peek(ctx, s.ArrayId)
		e.patience.Stop()
		if exitCodeOf(err) == exitExpired {
			e.expiredUntil = max(e.expiredUntil, jobspec.Recorded(s))
		} else if err != nil {
			return err
		}
		line.ArraySpec, e.arrays[s.ArrayId] = array.GetSpec(), true
	}
	return e.lines.Encode(line)
}
