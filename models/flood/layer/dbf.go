package layer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// readDBF reads the dBASE table of a Shapefile. A deleted record is nil.
//
// Its header has the number of records at byte 4, its own length at 8, a record's at 10, and a language at 29. From byte
// 32 on, each field has 32 bytes: its name, its kind at 11, and its width at 16. A record is a mark and then each field as text.
func readDBF(data []byte, codePage string) (header []string, records [][]string, hasText map[int]bool, ok bool) {
	const entryBytes, endOfFields, deleted = 32, 0x0d, '*'
	if len(data) < entryBytes {
		return nil, nil, nil, false
	}
	count, start, size := int(binary.LittleEndian.Uint32(data[4:])), int(binary.LittleEndian.Uint16(data[8:])), int(binary.LittleEndian.Uint16(data[10:]))
	if start+count*size > len(data) || size == 0 {
		return nil, nil, nil, false
	}
	decoder := encodingOf(codePage, data[29]).NewDecoder()
	text := func(raw []byte) string {
		raw, _, _ = bytes.Cut(raw, []byte{0})
		decoded, _ := decoder.Bytes(raw) // which marks what it cannot read
		return strings.TrimSpace(string(decoded))
	}
	var kinds []byte
	ends := []int{1}
	for at := entryBytes; at+entryBytes <= start && data[at] != endOfFields; at += entryBytes {
		header, kinds, ends = append(header, text(data[at:at+11])), append(kinds, data[at+11]), append(ends, ends[len(ends)-1]+int(data[at+16]))
	}
	if ends[len(ends)-1] != size || len(header) >= size {
		return nil, nil, nil, false
	}
	records, hasText = make([][]string, count), map[int]bool{}
	for i := range records {
		if record := data[start+i*size:]; record[0] != deleted {
			records[i] = make([]string, len(header), len(header)+1)
			for field, kind := range kinds {
				records[i][field] = dbfCell(kind, text(record[ends[field]:ends[field+1]]))
				if !isNumeric(kind) || strings.Contains(records[i][field], ",") { // some programs write their own decimal mark
					hasText[field] = true
				}
			}
		}
	}
	return header, records, hasText, true
}

func isNumeric(kind byte) bool { return kind == 'N' || kind == 'F' }

// dbfCell spells a value as the other formats give it.
func dbfCell(kind byte, text string) string {
	switch numeric := isNumeric(kind); {
	case numeric && strings.Trim(text, "*") == "", kind == 'D' && strings.Trim(text, "0") == "":
		return ""
	case numeric && strings.ContainsAny(text, ".eE"):
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			return cellText(number)
		}
	case kind == 'D' && len(text) == 8:
		return text[:4] + "-" + text[4:6] + "-" + text[6:]
	}
	return text
}

// encodingOf takes the text of a .cpg file, such as "1252" or "ISO-8859-1", or else dBASE's number for a language.
func encodingOf(codePage string, language byte) encoding.Encoding {
	const windows, ansi = 3, 87
	digits := func(text string) string { return notDigits.ReplaceAllString(text, "") }
	if codePage == "" && (language == windows || language == ansi) {
		return charmap.Windows1252
	}
	for _, known := range charmap.All {
		if number := digits(fmt.Sprint(known)); len(number) > 2 && number == digits(codePage) {
			return known
		}
	}
	return unicode.UTF8
}

var notDigits = regexp.MustCompile(`\D`)
