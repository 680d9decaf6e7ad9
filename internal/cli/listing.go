package cli

import (
	"cmp"
	"io"
	"net"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/text/term"
)

// sortJobs sorts by the time, and then the rank, of the job at each place. Sorting copies of the keys
// is much faster than following a pointer for each comparison.
func sortJobs(jobs []*tuttiv1.Summary, keyAt func(place int) (time float64, rank uint64)) {
	type entry struct {
		time float64
		rank uint64
		job  *tuttiv1.Summary
	}
	entries := make([]entry, len(jobs))
	for i, job := range jobs {
		time, rank := keyAt(i)
		entries[i] = entry{time, rank, job}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.time == b.time {
			return cmp.Compare(a.rank, b.rank)
		}
		return cmp.Compare(a.time, b.time)
	})
	for i, e := range entries {
		jobs[i] = e.job
	}
}

func printJobs(w io.Writer, jobs []*tuttiv1.Summary, header []string, addRow func(*term.Table, *tuttiv1.Summary)) error {
	head := term.NewTable(len(header), 1)
	head.Add(header...)
	return head.Print(w, term.InChunks(jobs, func(jobs []*tuttiv1.Summary) *term.Table {
		table := term.NewTable(len(header), len(jobs))
		for _, job := range jobs {
			addRow(table, job)
		}
		return table
	})...)
}

func printJobsJSON[T any](w io.Writer, jobs []*tuttiv1.Summary, convert func(*tuttiv1.Summary) T) error {
	type array struct {
		text []byte
		err  error
	}
	pieces := net.Buffers{[]byte("[")}
	for i, a := range term.InChunks(jobs, func(jobs []*tuttiv1.Summary) (a array) {
		a.text, a.err = term.JSON(eachAsJSON(jobs, convert))
		return a
	}) {
		if a.err != nil {
			return a.err
		} else if i > 0 {
			pieces = append(pieces, []byte(","))
		}
		pieces = append(pieces, a.text[1:len(a.text)-1])
	}
	pieces = append(pieces, []byte("]\n"))
	_, err := pieces.WriteTo(w)
	return err
}
