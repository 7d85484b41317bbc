package jobfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/tidepool-compute/tidepool/contract"
)

// maxTableBytes holds two million rows of 250 characters.
const maxTableBytes = 512 << 20

// likeAHeading matches a word or a few. A byte of another encoding counts as a letter.
var likeAHeading = regexp.MustCompile(`^[\pL_\x{fffd}]([\pL\pM\pN_\x{fffd} ()%/.-]{0,60}[\pL\pM\pN_\x{fffd})%])?$`)

// withTable returns the spec with its table as an input, and the contract's account of that. Only the columns that
// the job uses are in either. So no volunteer sees the others, and neither they nor the way the file was saved change a hash.
func (s Spec) withTable() (Spec, *contract.Table, error) {
	if s.Table == nil && (len(s.TextColumns) > 0 || s.Cases > 0) {
		return s, nil, errors.New("it is missing, but cases and text_columns need one")
	} else if s.Table == nil {
		return s, nil, nil
	}
	sheet, err := s.openSheet()
	if err != nil {
		return s, nil, err
	}
	used, err := s.usedColumns(sheet)
	if err != nil {
		return s, nil, err
	}
	table := &contract.Table{Columns: slices.Sorted(maps.Keys(used))}
	var columns []*column
	for _, name := range table.Columns {
		columns = append(columns, used[name])
	}
	var rows contract.Encoder
	ends := []int{0}
	err = sheet.eachRow(columns, func(cells []string) error {
		start := len(rows)
		for _, cell := range cells {
			rows.Text(cell)
		}
		if ends = append(ends, len(rows)); len(rows)-start > contract.MaxRowBytes || len(rows) > 2*maxTableBytes {
			return fmt.Errorf("the cells that the job uses may have %d MiB in a row, and %d MiB in all", contract.MaxRowBytes>>20, 2*maxTableBytes>>20)
		}
		return nil
	})
	if table.Rows = uint64(len(ends) - 1); err == nil {
		err = sheet.checkCount(table.Rows, s.Cases, cmp.Or(s.casesKey, "cases"))
	}
	encoded := make(contract.Encoder, 0, 8*len(ends)+len(rows))
	for _, end := range ends {
		encoded.Number(uint64(8*len(ends) + end))
	}
	all := map[string][]byte{contract.TableInput: append(encoded, rows...)}
	maps.Copy(all, s.Inputs)
	if s.Inputs = all; s.Shards == 0 {
		s.Shards = table.Rows
	}
	return s, table, err
}

// placeholders returns the names that the arguments and templates have in braces, and where each first comes.
func (s Spec) placeholders() (names []string, where map[string]string) {
	where = map[string]string{}
	search := func(place string, text []byte) {
		contract.EachPlaceholder(text, func(name []byte, _, _ int) {
			if where[string(name)] == "" && len(name) <= contract.MaxNameBytes {
				names, where[string(name)] = append(names, string(name)), place
			}
		})
	}
	for _, arg := range s.Args {
		search("args", []byte(arg))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Templates)) {
		search(fmt.Sprintf("the template %q", name), s.Templates[name])
	}
	return names, where
}

// usedColumns returns the column of each name that the arguments and templates have in braces.
func (s Spec) usedColumns(sheet *sheet) (map[string]*column, error) {
	for _, name := range slices.Sorted(maps.Keys(s.Templates)) {
		if slices.Contains(s.Templates[name], 0) {
			return nil, fmt.Errorf("the template %q is not plain text: save it as UTF-8", name)
		}
	}
	var textPlaces []int
	for _, name := range s.TextColumns {
		if textPlaces = append(textPlaces, sheet.find(name)...); sheet.find(name) == nil {
			return nil, fmt.Errorf("text_columns has %.40q, which is none of its columns", name)
		}
	}
	used := map[string]*column{}
	names, where := s.placeholders()
	for _, name := range names {
		switch places := sheet.find(name); {
		case !utf8.ValidString(name) && sheet.mayBeMeant(name):
			return nil, fmt.Errorf("%s has %q in braces, with letters of another encoding: save it as UTF-8", where[name], name)
		case len(places) == 1:
			used[name] = &column{heading: sheet.Header[places[0]], place: places[0], isText: slices.Contains(textPlaces, places[0])}
		case len(places) > 1:
			return nil, fmt.Errorf("two of its columns are called %q", name)
		case !utf8.ValidString(sheet.headingLike(name)):
			return nil, fmt.Errorf("its heading %.40q has letters of another encoding: save the file as UTF-8", sheet.headingLike(name))
		case sheet.mayBeMeant(name):
			return nil, fmt.Errorf("%s has {%s}, but the table's header names only %.40q. To keep that text as it is, write {{}%[2]s}",
				where[name], escape(name), sheet.Header[:min(len(sheet.Header), 20)])
		}
	}
	if len(used) == 0 {
		return nil, fmt.Errorf("it changes nothing: put a column's name in braces, such as {%s}, in args or in a template", escape(sheet.Header[len(sheet.Header)-1]))
	}
	return used, nil
}

// mayBeMeant reports whether a name in braces is more likely a column's, or a slip, than text to be kept.
func (s *sheet) mayBeMeant(name string) bool {
	return likeAHeading.MatchString(name) || s.find(name) != nil || s.headingLike(name) != ""
}

// headingLike returns one that differs from a name only in case, spaces and what is not ASCII, or else "".
func (s *sheet) headingLike(name string) string {
	name = asciiPart(name)
	for _, heading := range s.Header {
		if name != "" && strings.EqualFold(asciiPart(heading), name) {
			return heading
		}
	}
	return ""
}

func asciiPart(text string) string {
	return strings.Join(strings.FieldsFunc(norm.NFC.String(text), func(r rune) bool { return r <= ' ' || r >= utf8.RuneSelf }), "")
}
