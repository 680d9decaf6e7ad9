package report

import "math"

// Forecasts says how good one kind of job's forecasts were at submission. It covers the jobs due
// from zero on, but for those that were rightly told that they would start at once.
type Forecasts struct {
	// Kind is "workflows" or "ordinary".
	Kind  string `json:"kind"`
	Count int    `json:"count"`
	// Unstarted jobs still waited at the stop. Those that were cancelled first are in neither group.
	Unstarted int      `json:"unstarted"`
	Started   Accuracy `json:"started"`
	// All counts each unstarted job as wholly wrong, whatever it was told.
	All Accuracy `json:"all"`
	// Reserved is the accuracy of the reserved start, among the started jobs that were shown one.
	Reserved Accuracy `json:"reserved"`
	// Bounds counts the jobs whose latest start came before the stop and before any cancel, and
	// Held is the share of them that had started by then.
	Bounds int     `json:"bounds"`
	Held   float64 `json:"held"`
}

// Accuracy compares the starts that were given with those that came.
type Accuracy struct {
	Error Spread `json:"error"`
	// Near is the share of waits that were within a factor of two, with nearSlack added to both.
	Near float64 `json:"near"`
}

const (
	nearSlack = 600
	// A start within atOnce of the due time is no wait, and one within atOnce of a bound meets it.
	atOnce = 5
)

// A guess is the wait that a job was told of, and the wait that it had.
type guess struct{ told, had float64 }

func accuracyOf(guesses []guess) Accuracy {
	errors, near := make([]float64, len(guesses)), 0
	for i, g := range guesses {
		errors[i] = math.Abs(g.told - g.had)
		if math.Abs(math.Log2((g.told+nearSlack)/(g.had+nearSlack))) <= 1 {
			near++
		}
	}
	return Accuracy{spreadOf(errors), share(near, len(guesses))}
}

func (r *run) forecasts() []Forecasts {
	return []Forecasts{r.forecastsOf("workflows", true), r.forecastsOf("ordinary", false)}
}

func (r *run) forecastsOf(kind string, coupled bool) Forecasts {
	f, held := Forecasts{Kind: kind}, 0
	var started, all, reserved []guess
	for _, j := range r.jobs {
		if j.coupled() != coupled || j.Due < 0 || j.Estimate == nil || j.Latest == nil {
			continue
		}
		wait := func(start float64) float64 { return max(0, start-j.eligible()) }
		g := guess{wait(*j.Estimate), wait(j.started())}
		if g.told <= atOnce && g.had <= atOnce {
			continue
		}
		f.Count++
		if *j.Latest < min(r.stop, j.cancelled) {
			f.Bounds++
			if j.started() <= *j.Latest+atOnce {
				held++
			}
		}
		switch {
		case g.had != never:
			started, all = append(started, g), append(all, g)
			if j.Reserved != nil {
				reserved = append(reserved, guess{wait(*j.Reserved), g.had})
			}
		case j.cancelled == never:
			all = append(all, g)
			f.Unstarted++
		}
	}
	f.Started, f.All, f.Reserved, f.Held = accuracyOf(started), accuracyOf(all), accuracyOf(reserved), share(held, f.Bounds)
	return f
}

func (s *Summary) forecastTable() *table {
	t := &table{Title: "Forecasts at submission: the median error, and the share within a factor of two"}
	t.add("jobs that waited", "count", "unstarted", "started", "unstarted as wrong", "the reserved start", "bound held")
	both := func(a Accuracy) string {
		if a.Error.Count == 0 {
			return "-"
		}
		return a.Error.P50.String() + ", " + percent(a.Near, 0)
	}
	for _, f := range s.Forecasts {
		held := "-"
		if f.Bounds > 0 {
			held = percent(f.Held, 1)
		}
		if f.Count > 0 {
			t.add(f.Kind, f.Count, f.Unstarted, both(f.Started), both(f.All), both(f.Reserved), held)
		}
	}
	return t
}
