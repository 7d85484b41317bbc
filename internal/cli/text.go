package cli

import (
	"strconv"
	"strings"
	"unicode"
)

// Line makes someone else's text safe to print on one line of a terminal. It
// spells out each character that could move the cursor, send a command or
// reverse the text around it.
func Line(text string) string { return escape(text, "") }

// Lines is [Line] for text that may keep its line breaks and tabs, such as a log.
func Lines(text string) string { return escape(text, "\n\t") }

func escape(text, keep string) string {
	var out strings.Builder
	for _, r := range text {
		if unicode.In(r, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) && !strings.ContainsRune(keep, r) {
			out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}
