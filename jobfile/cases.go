package jobfile

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// maxTableBytes holds two million rows of 250 characters.
const maxTableBytes = 512 << 20

// meantAsColumn matches a name in braces that is more likely a slip than text to be kept.
var meantAsColumn = regexp.MustCompile(`^[\pL_]([\pL\pN_ ()%/.-]{0,60}[\pL\pN_)%])?$`)

// withTable returns the spec with its table as an input, and the contract's account of that. Only the columns that
// the job uses are in either. So no volunteer sees the others, and neither they nor the way the file was saved change a hash.
func (s Spec) withTable() (Spec, *contract.Table, error) {
	if s.Table == nil {
		return s, nil, nil
	}
	sheet, err := openSheet(s.Table)
	if err != nil {
		return s, nil, err
	}
	used, err := s.usedColumns(sheet)
	if err != nil {
		return s, nil, err
	}
	table := &contract.Table{Columns: slices.Sorted(maps.Keys(used))}
	var places []int
	for _, name := range table.Columns {
		places = append(places, used[name])
	}
	var rows contract.Encoder
	ends := []int{0}
	err = sheet.eachRow(places, func(cells []string) error {
		start := len(rows)
		for _, cell := range cells {
			rows.Text(cell)
		}
		if ends = append(ends, len(rows)); len(rows)-start > contract.MaxRowBytes || len(rows) > 2*maxTableBytes {
			return fmt.Errorf("the cells that the job uses may have %d MiB in a row, and %d MiB in all", contract.MaxRowBytes>>20, 2*maxTableBytes>>20)
		}
		return nil
	})
	if table.Rows = uint64(len(ends) - 1); err == nil && table.Rows == 0 {
		err = errors.New("it has no rows below its header")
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

// usedColumns returns the place in the sheet of each name that the arguments and templates have in braces.
func (s Spec) usedColumns(sheet *sheet) (used map[string]int, err error) {
	used = map[string]int{}
	search := func(where string, text []byte) {
		contract.EachPlaceholder(text, func(name []byte, _, _ int) {
			if _, known := used[string(name)]; known || err != nil || len(name) > contract.MaxNameBytes {
				return
			}
			switch places := sheet.find(string(name)); {
			case len(places) == 1:
				used[string(name)] = places[0]
			case len(places) > 1:
				err = fmt.Errorf("two of its columns are called %q", name)
			case meantAsColumn.Match(name):
				err = fmt.Errorf("%s has {%s}, but the table's first row names only %.40q. To keep that text as it is, write {{}%[2]s}",
					where, name, sheet.header[:min(len(sheet.header), 20)])
			}
		})
	}
	for _, arg := range s.Args {
		search("args", []byte(arg))
	}
	for _, name := range slices.Sorted(maps.Keys(s.Templates)) {
		text := s.Templates[name]
		if slices.Contains(text, 0) {
			return nil, fmt.Errorf("the template %q is not plain text: save it as UTF-8", name)
		}
		search(fmt.Sprintf("the template %q", name), text)
	}
	if err == nil && len(used) == 0 {
		err = fmt.Errorf("it changes nothing: put a column's name in braces, such as {%s}, in args or in a template", escape(sheet.header[len(sheet.header)-1]))
	}
	return used, err
}
