package table

import "strings"

// SafeText returns a user's text as a CSV cell that no spreadsheet will run.
func SafeText(text string) string {
	if text != "" && strings.ContainsRune("=+-@\t\r\n", rune(text[0])) {
		return "'" + text
	}
	return text
}
