package sbatch

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

const (
	megabyte = 1 << 20
	// unlimited stands for the longest limit that the site takes.
	unlimited = units.MaxDuration + 1
)

func isWhole(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

// ParseLimit reads Slurm's forms, which it rounds up to minutes as Slurm does,
// and durations with units.
func ParseLimit(text string) (time.Duration, error) {
	lower := strings.ToLower(text)
	if slices.Contains([]string{"unlimited", "infinite", "-1"}, lower) {
		return unlimited, nil
	}
	clock, step := strings.Trim(lower, "0123456789:-") == "", time.Duration(1)
	if clock {
		step = time.Minute
		switch minutes, seconds, _ := strings.Cut(lower, ":"); {
		case strings.HasSuffix(lower, "-") || strings.HasSuffix(lower, ":") && strings.Contains(lower, "-"):
			lower += "0"
		case isWhole(lower):
			lower += "m"
		case isWhole(minutes) && isWhole(seconds):
			lower = "0:" + lower
		}
	}
	d, err := units.ParseDuration(lower)
	switch {
	case err != nil:
		return 0, errors.New("give minutes, M:S, H:M:S, D-H, D-H:M, D-H:M:S, or a duration such as 2h30m, of at most 50 years")
	case d == 0:
		return unlimited, nil
	}
	return (d + step - 1) / step * step, nil
}

// parseSize reads megabytes or a size with a unit, and rounds up to megabytes.
func parseSize(text string) (int64, error) {
	if isWhole(text) {
		text += "M"
	}
	bytes, err := units.ParseSize(text)
	return ceil(bytes, megabyte) * megabyte, err
}

// parseCount reads a number, which may end in k or m for powers of 1024.
func parseCount(text string) (int64, error) {
	lower, shift := strings.ToLower(text), 0
	if i := strings.IndexAny(lower, "km"); i > 0 && i == len(lower)-1 {
		lower, shift = lower[:i], 10*(1+strings.IndexByte("km", lower[i]))
	}
	n, err := strconv.ParseUint(strings.TrimPrefix(lower, "+"), 10, 31-shift)
	if err != nil {
		return 0, fmt.Errorf("give a whole number of at most %d", math.MaxInt32)
	}
	return int64(n) << shift, nil
}

func parsePositive(text string) (int64, error) {
	n, err := parseCount(text)
	if err == nil && n == 0 {
		err = errors.New("give at least 1")
	}
	return n, err
}

// A span is the numbers from first to last, a step apart.
type span struct{ first, last, step int64 }

// parseNodes reads the numbers of nodes that would do: "4", "2-8", "2-8:2" or "1,2,4".
func parseNodes(text string) ([]span, error) {
	var spans []span
	for item := range strings.SplitSeq(text, ",") {
		item, by, stepped := strings.Cut(item, ":")
		from, to, ranged := strings.Cut(item, "-")
		if !stepped {
			by = "1"
		}
		if !ranged {
			to = from
		}
		first, err1 := parsePositive(from)
		last, err2 := parsePositive(to)
		step, err3 := parsePositive(by)
		switch {
		case errors.Join(err1, err2, err3) != nil || stepped && !ranged:
			return nil, errors.New("give a number of nodes from 1, or a range such as 2-8")
		case last < first:
			return nil, errors.New("the most is less than the least")
		}
		spans = append(spans, span{first, last - (last-first)%step, step})
	}
	return spans, nil
}

// gpus is a number of GPUs, of one type or of any.
type gpus struct {
	kind  string
	count int64
}

// parseGPUs reads "4", "a100:4" or "a100".
func parseGPUs(text string) (gpus, error) {
	if strings.Contains(text, ",") {
		return gpus{}, errors.New("a node has GPUs of one type")
	}
	kind, number, typed := strings.Cut(text, ":")
	count, err := parseCount(text)
	switch {
	case typed:
		count, err = parseCount(number)
	case err == nil || strings.Trim(text, "0123456789.-") == "":
		kind = ""
	default:
		count, err = 1, nil
	}
	if count == 0 {
		kind = ""
	}
	return gpus{kind, count}, err
}

// parseGres reads a list of generic resources, of which Tutti has only GPUs.
func parseGres(text string) (g gpus, err error) {
	for _, item := range list(text) {
		item = strings.TrimPrefix(strings.TrimPrefix(item, "gres/"), "gres:")
		name, rest, counted := strings.Cut(item, ":")
		name = strings.ToLower(name)
		switch {
		case name == "none" || strings.HasSuffix(item, ":0"):
		case name != "gpu":
			return g, fmt.Errorf("the only generic resource is gpu, not %.40q; ask for local storage with --tmp", name)
		case g.count > 0:
			return g, errors.New("a node has GPUs of one type")
		case !counted:
			g.count = 1
		default:
			if g, err = parseGPUs(rest); err != nil {
				return g, err
			}
		}
	}
	return g, nil
}

// list splits at commas, and leaves out what is empty.
func list(text string) []string {
	return strings.Fields(strings.ReplaceAll(text, ",", " "))
}

func parseArray(text string) (*tuttiv1.Array, error) {
	indices, throttle, throttled := strings.Cut(strings.NewReplacer("[", "", "]", "").Replace(text), "%")
	indices = strings.TrimSuffix(indices, ",")
	if throttled {
		indices += "%" + throttle
	}
	return jobspec.ParseArray(indices)
}

func (r *reader) parseAfter(text string) ([]*tuttiv1.Dependency, error) {
	return ParseDependency(text, r.Site.Resolve, func(warning string) { r.warn("", "%s", warning) })
}

// ParseDependency differs from Tutti's own form in that a bare id means afterany. It also takes a piece, as in 7000+1,
// since that is the id which a hetjob's script is given for a group. A piece has its outcome when its workflow does.
func ParseDependency(text string, resolve func(string) (uint64, error), warn func(string)) ([]*tuttiv1.Dependency, error) {
	for clause := range strings.SplitSeq(text, ",") {
		words := strings.Fields(clause)
		for i := 1; i < len(words); i++ {
			// A bare id would mean afterany, whatever stands before it.
			if strings.Contains(words[i-1], ":") && !strings.Contains(words[i], ":") {
				return nil, errors.New("join the ids with colons, as in afterok:7:8")
			}
		}
	}
	items := list(text)
	for i, item := range items {
		if strings.EqualFold(item, "singleton") {
			continue
		}
		items[i] = strings.ReplaceAll(item, "_*", "")
		if !strings.Contains(item, ":") {
			items[i] = "afterany:" + items[i]
		}
	}
	if len(items) == 0 {
		return nil, nil
	}
	return jobspec.ParseAfterWith(strings.Join(items, ","), func(word string) (uint64, error) {
		job, piece, _ := strings.Cut(word, "+")
		if n, err := strconv.ParseUint(piece, 10, 8); err != nil || n >= jobspec.MaxPieces || job == "" {
			return resolve(word)
		}
		warn(fmt.Sprintf("the dependency on %.40s is one on all of job %.40s: it waits for every piece, and goes by the whole job's outcome", word, job))
		return resolve(job)
	})
}

// ParseTime reads Tutti's times and Slurm's.
func ParseTime(text string, now time.Time) (time.Time, error) {
	lower := strings.ToLower(text)
	if seconds, ok := strings.CutPrefix(lower, "now+"); ok && isWhole(seconds) {
		lower += "s"
	}
	if t, err := units.ParseTime(lower, now); err == nil {
		return t, nil
	}
	var date, day, clock string
	words := strings.NewReplacer(
		" am", "am", " pm", "pm", "midnight", " 0:00 ", "elevenses", " 11:00 ", "noon", " 12:00 ", "fika", " 15:00 ", "teatime", " 16:00 ",
		"today", now.Format(" 01/02/06 "), "tomorrow", now.AddDate(0, 0, 1).Format(" 01/02/06 "), "t", " ", "-", " ",
	).Replace(lower)
	for word := range strings.FieldsSeq(words) {
		ofDay, isClock := parseAny(word, "15:04", "15:04:05", "3pm", "3:04pm", "3:04:05pm")
		whole, isDate := parseAny(word, "1/2/06", "1.2.06", "010206")
		ofYear, isDay := parseAny(word, Yearless...)
		switch {
		case isClock && clock == "":
			clock = ofDay.Format(time.TimeOnly)
		case isDate && date+day == "":
			date = whole.Format(time.DateOnly)
		case isDay && date+day == "":
			day = ofYear.Format("-01-02")
		default:
			return now, errors.New("give a time such as now+1hour, 16:00, tomorrow or 2027-03-01T18:30")
		}
	}
	if day != "" {
		// Today is this year's, even if the time has passed.
		year := now.Year()
		if day < now.Format("-01-02") {
			year++
		}
		date = fmt.Sprint(year, day)
	}
	return units.ParseTime(date+" "+clock, now)
}

// Yearless are the layouts of Slurm's dates that have no year.
var Yearless = []string{"1/2", "1.2", "0102"}

func parseAny(text string, layouts ...string) (time.Time, bool) {
	for _, layout := range layouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

// Orders are the ways of laying tasks over nodes that a step has.
var Orders = []string{"", "*", "block", "cyclic"}

// OrderOf returns what a distribution says of nodes. What follows a colon or a comma is about sockets and cores.
func OrderOf(distribution string) string {
	order, _, _ := strings.Cut(strings.ReplaceAll(distribution, ",", ":"), ":")
	return order
}
