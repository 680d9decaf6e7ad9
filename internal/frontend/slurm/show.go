package slurm

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

const (
	null     = "(null)"
	mebibyte = 1 << 20
)

// briefly shows seconds as [[days-]hours:]minutes:seconds.
func briefly(seconds float64) string {
	text := fully(seconds)
	if seconds < 24*3600 {
		text = strings.TrimPrefix(strings.TrimPrefix(text, "00:"), "0")
	}
	return text
}

// fully shows seconds as [days-]hours:minutes:seconds.
func fully(seconds float64) string {
	n := int64(max(seconds, 0))
	text := make([]byte, 0, 16)
	if days := n / (24 * 3600); days > 0 {
		text = append(strconv.AppendInt(text, days, 10), '-')
	}
	for _, part := range [...]int64{n / 3600 % 24, n / 60 % 60, n % 60} {
		text = append(text, byte('0'+part/10), byte('0'+part%10), ':')
	}
	return string(text[:len(text)-1])
}

// moments returns a way to show times, with a word for a time that is not known.
func moments(unknown string) func(float64) string {
	format := os.Getenv("SLURM_TIME_FORMAT")
	return func(seconds float64) string {
		t := time.Unix(int64(seconds), 0)
		switch {
		case seconds == 0:
			return unknown
		case strings.Contains(format, "%"):
			return strftime(format, t)
		}
		return t.Format("2006-01-02T15:04:05")
	}
}

// strftime knows the common conversions, and copies any other.
func strftime(format string, t time.Time) string {
	const letters = "YymdeHMSTFRaAbBzZj"
	layouts := [...]string{"2006", "06", "01", "02", "_2", "15", "04", "05", time.TimeOnly, time.DateOnly, "15:04",
		"Mon", "Monday", "Jan", "January", "-0700", "MST", "002"}
	items := strings.Split(format, "%")
	for i, item := range items[1:] {
		switch known := strings.IndexByte(letters, cmp.Or(item, "%")[0]); {
		case known >= 0:
			items[i+1] = t.Format(layouts[known]) + item[1:]
		case strings.HasPrefix(item, "s"):
			items[i+1] = strconv.FormatInt(t.Unix(), 10) + item[1:]
		default:
			items[i+1] = "%" + item
		}
	}
	return strings.Join(items, "")
}

// memoryUnits are Slurm's, each 1,024 times the last.
const memoryUnits = "KMGTP"

// memory shows bytes in a unit or, if unit is empty, in the largest that divides them.
func memory(bytes int64, unit string) string {
	if bytes == 0 {
		return "0"
	}
	place := strings.Index(memoryUnits, cmp.Or(unit, "M"))
	for unit == "" && place < len(memoryUnits)-1 && bytes%(1<<(10*(place+2))) == 0 {
		place++
	}
	amount := float64(bytes) / float64(int64(1)<<(10*(place+1)))
	return strings.TrimSuffix(fmt.Sprintf("%.2f", amount), ".00") + memoryUnits[place:place+1]
}

// gres shows a node's GPUs, as "gpu:a100:4".
func gres(kind string, gpus int32) string {
	if kind != "" {
		kind += ":"
	}
	return fmt.Sprintf("gpu:%s%d", kind, gpus)
}
