package units

import (
	"strconv"
	"strings"
)

const digits = "0123456789"

func isWhole(s string) bool { return s != "" && strings.Trim(s, digits) == "" }

func isNumber(s string) bool { return isWhole(strings.Replace(s, ".", "", 1)) }

// cutAmount takes a number and the lower-case word after it from the front of s.
func cutAmount(s string) (amount float64, word, rest string, ok bool) {
	rest = strings.TrimLeft(s, digits+".")
	amount, err := strconv.ParseFloat(s[:len(s)-len(rest)], 64)
	s = strings.TrimSpace(rest)
	rest = strings.TrimLeft(s, "abcdefghijklmnopqrstuvwxyz")
	return amount, s[:len(s)-len(rest)], strings.TrimSpace(rest), err == nil
}

// Count writes "1 node" or "2 nodes".
func Count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return strconv.Itoa(n) + " " + noun
}
