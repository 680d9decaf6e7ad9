package units

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// prefixes[i] stands for 1024 to the power i+1.
const prefixes = "KMGTP"

// ParseSize reads a number of bytes such as "512G", "1.5 TB" or "64GiB". Every
// prefix is a power of 1024. It refuses a bare number, which Slurm reads as
// megabytes and other tools as bytes.
func ParseSize(text string) (int64, error) {
	s := strings.ToLower(strings.TrimSpace(text))
	if s == "0" {
		return 0, nil
	}
	if isNumber(s) {
		return 0, fmt.Errorf("the size %.40q needs a unit, such as %.40[2]sM or %.40[2]sG", text, s)
	}
	amount, word, rest, ok := cutAmount(s)
	power := sizePower(word)
	if !ok || rest != "" || power < 0 {
		return 0, fmt.Errorf("%.40q is not a size such as 512M, 64G or 1.5T", text)
	}
	bytes := math.Round(math.Ldexp(amount, 10*power))
	if bytes > 1<<60 {
		return 0, fmt.Errorf("the size %.40q is over 1024P", text)
	}
	return int64(bytes), nil
}

// sizePower returns the power of 1024 that a unit stands for, or -1.
func sizePower(word string) int {
	if word == "b" {
		return 0
	}
	for i, prefix := range strings.ToLower(prefixes) {
		if rest, ok := strings.CutPrefix(word, string(prefix)); ok && (rest == "" || rest == "b" || rest == "ib") {
			return i + 1
		}
	}
	return -1
}

// FormatSize writes bytes exactly, in the largest unit that divides them.
func FormatSize(bytes int64) string {
	if bytes == 0 {
		return "0"
	}
	unit := "B"
	for i := 0; i < len(prefixes) && bytes%1024 == 0; i++ {
		bytes, unit = bytes/1024, prefixes[i:i+1]
	}
	return strconv.FormatInt(bytes, 10) + unit
}

// FormatBytes gives a size to about three digits, as "1.25G", for people to read.
func FormatBytes(bytes int64) string {
	amount, unit := float64(bytes), "B"
	for i := 0; i < len(prefixes) && amount >= 999.5; i++ {
		amount, unit = amount/1024, prefixes[i:i+1]
	}
	return strconv.FormatFloat(amount, 'g', 3, 64) + unit
}
