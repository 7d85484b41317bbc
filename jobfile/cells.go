package jobfile

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Most models read as much of a cell as looks like a number, and say nothing: "12 500" as 12, and "NA" as 0.
// So every cell that a job uses must be a plain number, unless the job file says that its column is text.

var (
	plainNumber = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	// numberWithComma allows Fortran's exponent too, which is text.
	numberWithComma = regexp.MustCompile(`^[-+]?(\d+,\d*|,\d+)([eE][-+]?\d+|[dD][-+]\d+)?$`)
	mayBeThousands  = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}\.\d{3}$`)
	commaInDigits   = regexp.MustCompile(`\d,\d`)
)

func isNumber(cell string) bool {
	isWhole := cell != "" && strings.TrimLeft(cell, "0123456789") == "" // which spares most cells the pattern
	return isWhole || plainNumber.MatchString(cell)
}

// A column is one that a job uses.
type column struct {
	heading string
	place   int
	isText  bool

	lostComma, keptComma bool
}

// readCell returns a cell as the model gets it, which is with a decimal point.
func (s *sheet) readCell(c *column, written string) (cell string, err error) {
	cell = written
	if s.Separator == ';' { // which spreadsheets use just where they write a decimal comma
		cell = s.withDecimalPoint(c, written)
	}
	switch {
	case !utf8.ValidString(cell):
		return "", fmt.Errorf("%.40q has letters of another encoding: save the file as UTF-8", cell)
	case c.lostComma && c.keptComma: // as in the lists 3,4 and 1,2,3
		return "", errors.New("only some of the column's commas can be decimal marks: write numbers plainly, or save the file with tabs")
	case c.isText || isNumber(cell):
		return cell, nil
	case cell == "":
		return "", fmt.Errorf("the cell is empty, which a model could read as 0. Fill it in. %s", s.orAsText(c))
	}
	return "", fmt.Errorf("%.40q is not a plain number, so a model could misread it. Write numbers like 1234.5, with no unit or other mark. %s", cell, s.orAsText(c))
}

func (s *sheet) orAsText(c *column) string {
	var names []string
	for _, name := range s.textColumns {
		names = append(names, strconv.Quote(name))
	}
	names = append(names, strconv.Quote(c.heading))
	step := "put this line at the top of the job file"
	if len(s.textColumns) > 0 {
		step = "add it to the job file's list"
	}
	return fmt.Sprintf("If the model reads this column as text, %s: text_columns = [%s]", step, strings.Join(names, ", "))
}

// withDecimalPoint also notes what [sheet.checkPoints] needs.
func (s *sheet) withDecimalPoint(c *column, cell string) string {
	switch {
	case !strings.ContainsAny(cell, ".,"):
	case numberWithComma.MatchString(cell):
		c.lostComma, s.commaRow = true, s.Line()
		return strings.Replace(cell, ",", ".", 1)
	case commaInDigits.MatchString(cell):
		c.keptComma = true
	case mayBeThousands.MatchString(cell):
		s.pointRow = s.Line()
	case isNumber(cell):
		s.hasDecimalPoint = true
	}
	return cell
}

// checkPoints refuses a number such as 1.250 in a file with semicolons, unless its other numbers show what a point means.
func (s *sheet) checkPoints() error {
	switch {
	case s.pointRow > 0 && s.commaRow > 0:
		return fmt.Errorf("row %d has a decimal comma, so the point in row %d may mark thousands: write numbers without such marks", s.commaRow, s.pointRow)
	case s.pointRow > 0 && !s.hasDecimalPoint:
		return fmt.Errorf("in a file with semicolons, the point in row %d may mark thousands: write numbers without such marks, or save the file with commas", s.pointRow)
	}
	return nil
}
