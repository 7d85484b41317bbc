package jobfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Most models read as much of a cell as looks like a number, and say nothing: "12 500" as 12, and "mm" as 0.
// So a column of numbers may hold only the kinds of cell that are named here.

type cellKind int

const (
	blankCell  cellKind = iota
	markerCell          // a model's word for no value, such as NA
	numberCell          // reads only one way
	idCell              // such as 12a, which may stand among whole numbers
	// A figureCell has the place of a number, even in a column with no other: 12 500, 5% or #N/A.
	figureCell
	textCell
)

var markers = []string{"na", "n/a", "nan", "null", "none", "nil", "nodata", "missing", "auto", "default", "inf", "-inf", "+inf", "-", "*", "?", "."}

const (
	digits = "0123456789"
	// amountMarks are those that a number's format puts beside its digits.
	amountMarks  = `\p{Sc}%‰−–()`
	beforeAmount = `^(\pL{1,3}[\p{Sc}\pZ])?[-+\pZ` + amountMarks + `]*`
	afterAmount  = `[-\pZ` + amountMarks + `]*([\pL°]\PZ{0,9})?$`
	// A currency's code is left out if it is also a word, such as TOP or ALL.
	currency     = `(\pL{0,3}\p{Sc}|AUD|BRL|CAD|CHF|CNY|CZK|DKK|EUR|GBP|HUF|INR|JPY|MXN|NOK|NZD|PLN|SEK|USD|ZAR|kr\b\.?|Kč|Rs\b\.?|zł)`
	magnitude    = `(?i:thousand|[mb]illion\pL{0,2}|mio|mln|mrd|bn)\.?`
	markedDigits = `(\d*,\d+([eE][-+]?\d+)?|[1-9]\d{0,2}((,\d\d\d?)*,\d{3}(\.\d+)?|(\.\d{3})+(\.\d{3}|,\d+)|([\pZ'’]\d{3})+([.,]\d+)?))`
)

var (
	plainNumber = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+|[dD][-+]\d+)?$`)
	// An id has no k or m after its digits, which would read as thousands or millions.
	idPattern    = regexp.MustCompile(`^(\d+[-_]?[^\PLkKmM]|\p{Lu}\pL*[-_]?\d[\w-]*)$`)
	markedAmount = regexp.MustCompile(beforeAmount + markedDigits + afterAmount)
	signedAmount = regexp.MustCompile(`^(\pL{0,3}\p{Sc}|[-+]?[` + amountMarks + `])[-\pZ\p{Sc}]*[\d.]*\d[\pZ` + amountMarks + `]*$|^[-+]?[\d.]*\d\pZ?[-\p{Sc}%‰]$`)
	// letteredAmount matches ISK 500.00, 500k, and an exponent with a typeset minus. RCP 8.5 is a name.
	letteredAmount = regexp.MustCompile(`^([A-Z]{3}\pZ-?\d+\.\d\d|-?\d+\.\d\d\pZ[A-Z]{3}|-?\p{Sc}?\d+(\.\d+)?([kKM]|bn|[eE][−–]\d+))$`)
	// wordedAmount matches US$1.2M, 500 k€ and 1.2 million.
	wordedAmount = regexp.MustCompile(`^-?(` + currency + `\pZ?-?\d[\d.,]*\pZ?[\pL.]*|\d[\d.,]*\pZ?((([kKmM]|` + magnitude + `)\pZ?)?` + currency + `|` + magnitude + `))$`)
	// Spreadsheets' errors have these forms in every language. A colour or a rank, such as #FFF or #1, is none.
	formulaError = regexp.MustCompile(`^(#[^\p{Ll}\d]\P{Ll}+|#\pL+[!?]|\p{Lu}\pL+\pZ?:\pZ?5\d\d)$`)
	colour       = regexp.MustCompile(`^#([0-9A-F]{3}|[0-9A-F]{6}|[0-9A-F]{8})$`)
	// mayBeThousands matches a number such as 1.250.
	mayBeThousands = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}\.\d{3}` + afterAmount)
)

func isWhole(cell string) bool { return strings.TrimLeft(cell, digits) == "" }

// readCell returns a cell as a model gets it, which is with a decimal point.
func readCell(cell string, decimalComma bool) (string, cellKind) {
	number := cell
	if decimalComma {
		number = strings.Replace(cell, ",", ".", 1)
	}
	switch {
	case cell == "":
		return cell, blankCell
	case isWhole(cell) || plainNumber.MatchString(number):
		return number, numberCell
	case slices.Contains(markers, strings.ToLower(cell)):
		return cell, markerCell
	case !strings.ContainsAny(cell, "#"+digits): // which spares most names the patterns
		return cell, textCell
	case idPattern.MatchString(cell):
		return cell, idCell
	case markedAmount.MatchString(cell), signedAmount.MatchString(cell), letteredAmount.MatchString(cell), wordedAmount.MatchString(cell),
		formulaError.MatchString(cell) && !colour.MatchString(cell):
		return cell, figureCell
	}
	return cell, textCell
}

// A foundCell is one that a message may have to name. Its line is zero if there is none.
type foundCell struct {
	line int
	text string
}

func (f *foundCell) keepFirst(line int, text string) {
	if f.line == 0 {
		*f = foundCell{line, text}
	}
}

// maxKnownNames bounds the memory for telling a column's names apart. Further ones all count as different.
const maxKnownNames = 256

// A column is one that a job uses. It holds numbers unless it has more different names than numbers:
// so a storm may be called 1953, but one word, however often it comes, does not make a column of names.
type column struct {
	heading string
	place   int
	// anyText is set if the job file says that the model reads the column's texts.
	anyText bool

	numbers, names       int
	knownNames           map[string]bool
	hasFraction          bool // or a sign, which no id has
	firstText, firstID   foundCell
	lostComma, keptComma bool
}

// add takes the column's next cell, as [readCell] returned it.
func (c *column) add(line int, cell string, kind cellKind) error {
	switch {
	case !utf8.ValidString(cell):
		return c.refuse(line, "%.40q has letters of another encoding: save the file as UTF-8", cell)
	case c.anyText:
	case kind == figureCell && formulaError.MatchString(cell):
		return c.refuse(line, "%.40q is a spreadsheet's error, which a model could read as 0%s", cell, orAsText)
	case kind == figureCell:
		return c.refuse(line, "a model could misread %.40q: write numbers with a decimal point, and with no unit or mark between thousands%s", cell, orAsText)
	case kind == numberCell:
		c.numbers, c.hasFraction = c.numbers+1, c.hasFraction || !isWhole(cell)
	case kind == idCell:
		c.firstID.keepFirst(line, cell)
		c.countName(cell)
	case kind == textCell:
		c.firstText.keepFirst(line, cell)
		if !strings.ContainsAny(cell, digits) { // or it may be a number with a remark, such as "about 40"
			c.countName(cell)
		}
	}
	return nil
}

var commaInDigits = regexp.MustCompile(`\d,\d`)

// noteCommas refuses a column in which only some commas between digits become points, as in the lists 3,4 and 1,2,3.
func (c *column) noteCommas(line int, written, read string) error {
	c.lostComma, c.keptComma = c.lostComma || read != written, c.keptComma || strings.Contains(read, ",") && commaInDigits.MatchString(read)
	if c.lostComma && c.keptComma {
		return c.refuse(line, "only some of the column's commas can be decimal marks: write numbers plainly, or save the file with tabs")
	}
	return nil
}

func (c *column) countName(cell string) {
	if c.knownNames[cell] {
		return
	}
	if c.names++; len(c.knownNames) < maxKnownNames {
		c.knownNames[strings.Clone(cell)] = true
	}
}

// check judges the column once it has all its cells.
func (c *column) check() error {
	stray := c.firstText
	if stray.line == 0 && c.hasFraction {
		stray = c.firstID
	}
	if stray.line == 0 || c.numbers == 0 || c.names > c.numbers {
		return nil
	}
	return c.refuse(stray.line, "%.40q is no number, but the column holds numbers: correct it, or remove the row%s", stray.text, orAsText)
}

const orAsText = ". If the model reads it as text, name the column in text_columns"

func (c *column) refuse(line int, format string, args ...any) error {
	return fmt.Errorf("row %d, column %.40q: %s", line, c.heading, fmt.Sprintf(format, args...))
}
