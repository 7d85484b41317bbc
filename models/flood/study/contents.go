package study

import (
	"cmp"
	"fmt"
	"strings"
)

// A curve of contents gives a percentage of their own value or, as the USACE's curves for houses do, of the structure's.

// A basis is the value that a curve is a percentage of. It is empty if nothing says.
type basis string

const (
	ofStructure basis = "structure"
	ofContents  basis = "contents"
)

// basisNamed takes a part of a building, or the column of its value.
func basisNamed(text string) (b basis, known bool) {
	b, known = map[string]basis{
		"": "", "structure": ofStructure, "val_struct": ofStructure, "contents": ofContents, "content": ofContents, "val_cont": ofContents,
	}[strings.ToLower(text)]
	return b, known
}

// readBases returns that of each curve of contents that says, by its occtype in upper case. One of a curve's rows is enough.
func readBases(c *columns) (map[string]basis, error) {
	bases, names, parts := map[string]basis{}, c.texts("occtype"), c.texts("part")
	for row, written := range c.optionalTexts("percent_of") {
		name := strings.ToUpper(names[row])
		part, _ := basisNamed(parts[row])
		switch b, known := basisNamed(written); {
		case !known:
			return nil, c.Errorf(row, "percent_of is %q, but must be structure or contents", written)
		case part == ofStructure && b == ofContents:
			return nil, c.Errorf(row, "percent_of is %q, but a structure's curve is a percentage of the structure's value", written)
		case part == ofStructure, b == "":
		case bases[name] != "" && bases[name] != b:
			return nil, c.Errorf(row, "percent_of is %q, but an earlier row of the contents curve for %q has %s", written, names[row], bases[name])
		default:
			bases[name] = b
		}
	}
	return bases, c.err
}

// priceContents gives each building's contents the value that their curve is a percentage of. One with a val_cont of 0 has none to lose.
func (l *loader) priceContents(c *columns) error {
	f := l.file.Buildings
	usual, known := basisNamed(f.ContentsPercentOf)
	if !known {
		return fmt.Errorf(`buildings.contents_percent_of is %q, but must be "structure" or "contents"`, f.ContentsPercentOf)
	}
	unsaid, hasHouses := "", false
	for row := range l.Buildings {
		b, name := &l.baseline.Portfolio.Buildings[row], l.Buildings[row].Occupancy
		switch own := cmp.Or(l.bases[name], usual); {
		case b.Contents == 0, b.Contents == b.Structure:
		case own == ofStructure && b.Structure == 0:
			return c.Errorf(row, "val_struct is 0, so its contents would lose nothing: the contents curve for %q is a percentage of the structure's value. "+
				"To price contents alone, give the building a type whose curve is a percentage of theirs", name)
		case own == ofStructure:
			b.Contents = b.Structure
		case own == "":
			if isHouse := strings.HasPrefix(strings.ToUpper(name), "RES1"); unsaid == "" || isHouse && !hasHouses {
				unsaid, hasHouses = name, isHouse
			}
		}
	}
	const why = "%s does not say what the contents curve for %q is a percentage of. The USACE's curves for houses (RES1) are of the structure's value, and most others of the contents'. "
	switch {
	case unsaid == "":
	case l.curves.IsForeign:
		l.need(`under [buildings]: contents_percent_of = "contents"`, why+"Say which in the study file, for the types in doubt", f.Curves, unsaid)
	case hasHouses: // one line for all curves would most likely price these too low
		l.need(fmt.Sprintf("in %s: a column percent_of, with structure or contents for each contents curve", f.Curves),
			why+"If that table came from flood init, replace it with the one that flood init now writes. Otherwise add", f.Curves, unsaid)
	default:
		l.need(`under [buildings]: contents_percent_of = "contents"`,
			why+"Give that table a column percent_of, with structure or contents. Or, if all its curves are alike, say which in the study file", f.Curves, unsaid)
	}
	return nil
}
