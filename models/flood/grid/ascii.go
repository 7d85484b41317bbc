package grid

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
)

// Parse reads an ESRI ASCII grid. Errors start with name.
func Parse(name string, text []byte) (*Grid, error) {
	header := map[string]float64{}
	var g *Grid
	number := 0
	for line := range bytes.Lines(text) {
		number++
		fields := strings.Fields(string(line))
		var err error
		switch {
		case len(fields) == 0:
		case g == nil && headerKeys[strings.ToLower(fields[0])]:
			err = addKey(header, strings.ToLower(fields[0]), strings.Join(fields[1:], " "))
		default:
			if g == nil {
				g, err = fromHeader(header)
			}
			if err == nil {
				err = g.add(fields, header)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%s line %d: %w", name, number, err)
		}
	}
	if g == nil {
		return nil, fmt.Errorf("%s: no cells; expected an ESRI ASCII grid", name)
	}
	if len(g.Values) != g.Columns*g.Rows {
		return nil, fmt.Errorf("%s: %d values, but its header promises %d × %d", name, len(g.Values), g.Columns, g.Rows)
	}
	return g, nil
}

var headerKeys = map[string]bool{
	"ncols": true, "nrows": true, "cellsize": true, "dx": true, "dy": true, "nodata_value": true,
	"xllcorner": true, "yllcorner": true, "xllcenter": true, "yllcenter": true,
}

func addKey(header map[string]float64, key, text string) (err error) {
	if _, repeated := header[key]; repeated {
		return fmt.Errorf("the header gives %s twice", key)
	}
	parse := parseValue
	if key == "nodata_value" {
		parse = parseMarker
	}
	header[key], err = parse(text)
	return err
}

// parseValue also takes the decimal comma that GIS programs write in many locales.
func parseValue(text string) (float64, error) {
	value, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil && spelledNaN.MatchString(text) {
		return math.NaN(), nil
	} else if err != nil || math.IsInf(value, 0) {
		return 0, fmt.Errorf("%.40q is not a number", text)
	}
	return value, nil
}

func fromHeader(header map[string]float64) (*Grid, error) {
	if width, ok := header["dx"]; ok && width != header["dy"] {
		return nil, fmt.Errorf("cells of %v by %v are not square; resample with gdalwarp -tr", width, header["dy"])
	} else if ok {
		header["cellsize"] = width
	}
	for _, axis := range []string{"x", "y"} {
		if centre, ok := header[axis+"llcenter"]; ok {
			if _, both := header[axis+"llcorner"]; both {
				return nil, fmt.Errorf("the header gives both %[1]sllcorner and %[1]sllcenter", axis)
			}
			header[axis+"llcorner"] = centre - float64(header["cellsize"]/2)
		}
	}
	for _, key := range []string{"ncols", "nrows", "xllcorner", "yllcorner", "cellsize"} {
		if value, ok := header[key]; !ok || math.IsNaN(value) {
			return nil, fmt.Errorf("expected an ESRI ASCII grid, whose header has %s", key)
		}
	}
	columns, rows, size := header["ncols"], header["nrows"], header["cellsize"]
	if columns < 1 || rows < 1 || size <= 0 || columns != math.Trunc(columns) || rows != math.Trunc(rows) {
		return nil, fmt.Errorf("no grid has %v × %v cells of size %v", columns, rows, size)
	}
	if columns*rows > MaxCells {
		return nil, fmt.Errorf("%v × %v cells are more than the limit of %d; clip the grid", columns, rows, MaxCells)
	}
	return &Grid{Frame: Frame{int(columns), int(rows), header["xllcorner"], header["yllcorner"], size}}, nil
}

func (g *Grid) add(fields []string, header map[string]float64) error {
	missing, declared := header["nodata_value"]
	if !declared {
		missing = -9999 // the format's default
	}
	parse := parseValue
	if math.IsInf(missing, 0) {
		parse = parseMarker
	}
	for _, field := range fields {
		value, err := parse(field)
		if err != nil {
			return err
		}
		if isMissing(value, missing) {
			value = math.NaN()
		}
		g.Values = append(g.Values, value)
	}
	return nil
}

// Write writes an ESRI ASCII grid with six significant digits.
func (f Field) Write(w io.Writer) error {
	out := bufio.NewWriter(w)
	exact := func(v float64) string { return strconv.FormatFloat(v, 'f', -1, 64) }
	fmt.Fprintf(out, "ncols %d\nnrows %d\nxllcorner %s\nyllcorner %s\ncellsize %s\nNODATA_value -9999\n",
		f.Columns, f.Rows, exact(f.West), exact(f.South), exact(f.CellSize))
	for i := range f.Cells() {
		value := f.At(i)
		if math.IsNaN(value) {
			value = -9999
		}
		end := byte(' ')
		if (i+1)%f.Columns == 0 {
			end = '\n'
		}
		_, _ = out.Write(append(strconv.AppendFloat(out.AvailableBuffer(), value, 'g', 6, 64), end)) // Flush reports it
	}
	return out.Flush()
}
