package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
)

// phases are in the order of the table. Those of a node go by the processes above its rank.
var (
	phases     = []string{"T", "watchdog", "listener", "script", "supervisor", "rank", "over", "completed"}
	aboveARank = []string{"supervisor", "listener", "watchdog"}
	// shares are those of the nodes in the table's columns.
	shares = [3]float64{0.5, 0.9, 1}
)

// machines has each one's readings, in order.
type machines map[string][]reading

func readAll[T any](path string) (all []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for lines := json.NewDecoder(file); ; {
		var one T
		if err := lines.Decode(&one); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, one)
	}
}

// near returns a machine's first reading from a moment on, which is by the submitter's clock.
func (m machines) near(host string, at float64) reading {
	i, _ := slices.BinarySearchFunc(m[host], at, func(r reading, at float64) int { return cmp.Compare(r.At-r.Ahead, at) })
	return m[host][min(i, len(m[host])-1)]
}

func report(args []string) error {
	marks, err := readAll[mark](args[0])
	if err != nil {
		return err
	}
	sampled := machines{}
	for _, path := range args[1:] {
		readings, err := readAll[reading](path)
		if err != nil || len(readings) == 0 {
			return cmp.Or(err, fmt.Errorf("%s is empty", path))
		}
		sampled[readings[0].Host] = readings
	}
	cells := map[string][3][]float64{}
	for len(marks) > 0 {
		end := 1 + slices.IndexFunc(marks[1:], func(m mark) bool { return m.What == "submitted" })
		end = cmp.Or(end, len(marks))
		times, err := reportRun(marks[:end], sampled)
		if err != nil {
			return err
		}
		for phase, all := range times {
			row := cells[phase]
			for i, share := range shares {
				row[i] = append(row[i], 1000*quantile(all, share))
			}
			cells[phase] = row
		}
		marks = marks[end:]
	}
	fmt.Println("\nThe medians of all runs")
	for _, phase := range phases {
		row := cells[phase]
		fmt.Printf("%-10s %6.0f %6.0f %6.0f\n", phase, quantile(row[0], 0.5), quantile(row[1], 0.5), quantile(row[2], 0.5))
	}
	fmt.Printf("The last rank in each: %.0f\n", cells["rank"][2])
	return nil
}

// reportRun returns the times of each phase. They count from the submission, or from T if that was promised ahead.
func reportRun(marks []mark, sampled machines) (map[string][]float64, error) {
	began, from, times, lastRank := marks[0].At, "the submission", map[string][]float64{}, map[string]float64{}
	if script := slices.IndexFunc(marks, func(m mark) bool { return m.What == "script" }); script >= 0 && marks[0].Ahead {
		began, from = marks[script].T, "T"
	}
	for _, m := range marks[1:] {
		if sampled[m.Host] == nil {
			return nil, fmt.Errorf("%s has no samples", m.Host)
		}
		zero := began + sampled.near(m.Host, m.At).Ahead
		times[m.What] = append(times[m.What], m.At-zero)
		switch m.What {
		case "script":
			times["T"] = []float64{m.T - began}
		case "rank":
			lastRank[m.Host] = max(lastRank[m.Host], m.At-zero)
			for i, at := range m.Above[:min(len(m.Above), len(aboveARank))] {
				times[aboveARank[i]] = append(times[aboveARank[i]], at-zero)
			}
		}
	}
	fmt.Printf("\n%d ranks; ms from %s: half, 90%%, last\n", len(times["rank"]), from)
	for _, phase := range phases {
		fmt.Printf("%-10s %6.0f %6.0f %6.0f\n", phase, 1000*quantile(times[phase], 0.5), 1000*quantile(times[phase], 0.9), 1000*quantile(times[phase], 1))
	}
	reportLoad(sampled, lastRank, began, began+quantile(times["rank"], 0.9))
	return times, nil
}

// reportLoad describes the machines that ran ranks, taken together, and then the busiest machines and those whose ranks came last.
func reportLoad(sampled machines, lastRank map[string]float64, from, until float64) {
	used := map[string]reading{}
	for host := range sampled {
		a, b := sampled.near(host, from), sampled.near(host, until)
		used[host] = reading{Busy: b.Busy - a.Busy, Disk: b.Disk - a.Disk, Stolen: b.Stolen - a.Stolen, All: b.All - a.All, Sent: b.Sent - a.Sent}
	}
	describe := func(name string, hosts ...string) {
		var sum reading
		for _, host := range hosts {
			r := used[host]
			sum = reading{Busy: sum.Busy + r.Busy, Disk: sum.Disk + r.Disk, Stolen: sum.Stolen + r.Stolen, All: sum.All + r.All, Sent: sum.Sent + r.Sent}
		}
		fmt.Printf("%-28s computing %4.1f%% (%5.0f ms each), on disk %4.1f%%, kept by the host %4.1f%%, %6.0f kB sent by each\n", name,
			100*sum.Busy/sum.All, 1000*sum.Busy/float64(len(hosts)), 100*sum.Disk/sum.All, 100*sum.Stolen/sum.All, float64(sum.Sent)/1000/float64(len(hosts)))
	}
	latest := slices.SortedFunc(maps.Keys(lastRank), func(a, b string) int { return cmp.Compare(lastRank[b], lastRank[a]) })
	describe("machines with ranks", latest...)
	busiest := slices.SortedFunc(maps.Keys(used), func(a, b string) int { return cmp.Compare(used[b].Busy, used[a].Busy) })
	for _, host := range busiest[:min(len(busiest), 4)] {
		describe("busy: "+host, host)
	}
	for _, host := range latest[:min(len(latest), 3)] {
		describe(fmt.Sprintf("last: %s at %.0f", host, 1000*lastRank[host]), host)
	}
}

func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)-1))]
}
