package tomltext

import (
	"bytes"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// syntaxError speaks of characters, where the library counts and names bytes.
func syntaxError(broken *toml.DecodeError, reason string, text []byte) error {
	number, column := broken.Position()
	line := bytes.Split(text, []byte("\n"))[number-1]
	before, rest := line[:column-1], bytes.TrimPrefix(line[column-1:], []byte(`\`))
	switch r, size := utf8.DecodeRune(rest); {
	case size == 0 || r < utf8.RuneSelf:
	case size == 1:
		reason = fmt.Sprintf("the byte 0x%02X is not UTF-8: save the file as UTF-8", rest[0])
	case r == '\u00a0' || r == '\u202f':
		reason = fmt.Sprintf("a no-break space (%U) is not allowed here: type a plain space, or none", r)
	case !unicode.IsPrint(r):
		reason = fmt.Sprintf("an invisible character (%U) is not allowed here: type a plain space, or none", r)
	default:
		reason = strings.Replace(reason, fmt.Sprintf("%#U", rest[0]), fmt.Sprintf("%#U", r), 1)
	}
	return fmt.Errorf("line %d, column %d: %s", number, utf8.RuneCount(before)+1, reason)
}
