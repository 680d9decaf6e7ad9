// Package term writes for terminals, where users' text must stay text.
package term

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// IsControl reports whether a character moves the cursor, breaks the line or
// changes the direction of the text after it.
func IsControl(c rune) bool {
	return unicode.IsControl(c) || c > unicode.MaxLatin1 && unicode.In(c, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// Escape writes control characters and stray bytes as Go would, such as \x1b.
func Escape(text string) string {
	if isPlainASCII(text) {
		return text
	}
	var escaped strings.Builder
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		if c == utf8.RuneError || IsControl(c) {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

func isPlainASCII[Text string | []byte](text Text) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// JSON encodes a value, and also escapes the control characters that JSON allows.
func JSON(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if isPlainASCII(text) {
		return text, err
	}
	safe := make([]byte, 0, len(text))
	for _, c := range string(text) {
		if IsControl(c) {
			safe = fmt.Appendf(safe, `\u%04x`, c)
		} else {
			safe = utf8.AppendRune(safe, c)
		}
	}
	return safe, err
}
