package study

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidepool-compute/tidepool/models/flood/table"
)

// maxFileBytes holds the largest grid, or millions of buildings.
const maxFileBytes = 1 << 30

// folder is where a study's relative paths start.
type folder string

func (f folder) path(name string) string {
	if name = filepath.FromSlash(strings.ReplaceAll(name, `\`, "/")); filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(string(f), name)
}

// text returns the file that a key of the study names, as UTF-8 with plain line ends.
func (f folder) text(key, name string) ([]byte, error) {
	if name == "" {
		return nil, fmt.Errorf("%s is missing", key)
	}
	path := f.path(name)
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s: there is no file %s", key, path)
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular() || info.Size() > maxFileBytes:
		return nil, fmt.Errorf("%s: %s is not a file of at most 1 GiB", key, path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := refuseBinary(path, data); err != nil {
		return nil, err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	return []byte(lineEnds.Replace(string(data))), err
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// refuseBinary says how to convert the formats that analysts often have instead.
func refuseBinary(path string, data []byte) error {
	starts := func(magic string) bool { return bytes.HasPrefix(data, []byte(magic)) }
	switch {
	case starts("II*\x00"), starts("MM\x00*"), starts("II+\x00"), starts("MM\x00+"):
		return fmt.Errorf("%s is a GeoTIFF; convert it with: gdal_translate -of AAIGrid %s %s",
			path, ShellQuote(path), ShellQuote(withExtension(path, ".asc")))
	case starts("PK\x03\x04"), starts("\xd0\xcf\x11\xe0"):
		return fmt.Errorf("%s is a workbook or an archive; save the table as CSV", path)
	case starts("\x00\x00\x27\x0a"), starts("SQLite format 3"):
		return fmt.Errorf("%s is a GIS layer; convert it with: ogr2ogr -f CSV -lco GEOMETRY=AS_XY %s %s",
			path, ShellQuote(withExtension(path, ".csv")), ShellQuote(path))
	}
	return nil
}

func withExtension(path, extension string) string {
	return strings.TrimSuffix(path, filepath.Ext(path)) + extension
}

// ShellQuote returns a path as one word of a command that a user can paste.
func ShellQuote(path string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	if !strings.ContainsAny(path, " \t\n'\"`$&|;<>()[]{}*?!#~\\") {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}

func (f folder) table(key, name string, anyOf ...string) (*table.Table, error) {
	text, err := f.text(key, name)
	if err != nil {
		return nil, err
	}
	return table.Parse(name, text, anyOf...)
}
