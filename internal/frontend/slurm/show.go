package slurm

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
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
		case format == "relative":
			return relative(t, time.Now())
		}
		return t.Format("2006-01-02T15:04:05")
	}
}

// relative shows less of a time the nearer its day is.
func relative(t, now time.Time) string {
	day := func(t time.Time) int64 {
		return time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC).Unix() / (24 * 3600)
	}
	switch ahead := day(t) - day(now); {
	case ahead == 0:
		return t.Format(time.TimeOnly)
	case ahead == -1:
		return "Ystday " + t.Format("15:04")
	case ahead == 1:
		return "Tomorr " + t.Format("15:04")
	case ahead > 1 && ahead < 7:
		return t.Format("Mon 15:04")
	case t.Year() == now.Year():
		return t.Format("2 Jan 15:04")
	}
	return t.Format("2 Jan 2006")
}

// conversion matches one of strftime's, with any flag for its padding or case.
var conversion = regexp.MustCompile(`%[-_0^]?[EO]?.`)

// layouts are the conversions that Go has a layout for, in the C locale.
var layouts = map[byte]string{
	'Y': "2006", 'y': "06", 'm': "01", 'd': "02", 'e': "_2", 'j': "002", 'H': "15", 'I': "03", 'M': "04", 'S': "05", 'p': "PM", 'P': "pm",
	'T': time.TimeOnly, 'X': time.TimeOnly, 'R': "15:04", 'r': "03:04:05 PM", 'F': time.DateOnly, 'D': "01/02/06", 'x': "01/02/06", 'c': time.ANSIC,
	'a': "Mon", 'A': "Monday", 'b': "Jan", 'h': "Jan", 'B': "January", 'z': "-0700", 'Z': "MST", '%': "%", 'n': "\n", 't': "\t",
}

// strftime copies a conversion that there is not, as the C library's does.
func strftime(format string, t time.Time) string {
	year, week := t.ISOWeek()
	weekday := int(t.Weekday())
	others := map[byte]string{
		's': fmt.Sprint(t.Unix()), 'k': fmt.Sprintf("%2d", t.Hour()), 'l': fmt.Sprintf("%2s", t.Format("3")), 'C': fmt.Sprint(t.Year() / 100),
		'w': fmt.Sprint(weekday), 'u': fmt.Sprint(cmp.Or(weekday, 7)), 'G': fmt.Sprint(year), 'g': fmt.Sprintf("%02d", year%100), 'V': fmt.Sprintf("%02d", week),
		'U': fmt.Sprintf("%02d", (t.YearDay()+6-weekday)/7), 'W': fmt.Sprintf("%02d", (t.YearDay()+6-(weekday+6)%7)/7),
	}
	return conversion.ReplaceAllStringFunc(format, func(item string) string {
		letter := item[len(item)-1]
		text := cmp.Or(t.Format(layouts[letter]), others[letter], item)
		number, err := strconv.Atoi(strings.TrimSpace(text))
		switch flag := item[1]; {
		case flag == '^':
			return strings.ToUpper(text)
		case err != nil || letter == 'z':
		case flag == '-':
			return fmt.Sprint(number)
		case flag == '_':
			return fmt.Sprintf("%*d", len(text), number)
		case flag == '0':
			return fmt.Sprintf("%0*d", len(text), number)
		}
		return text
	})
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
