package study

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

const (
	// maxTextBytes holds the largest ASCII grid, or millions of buildings.
	maxTextBytes = 1 << 30
	// sniffBytes is enough of a file to tell its format.
	sniffBytes = 512
)

// Source is a raw file that a study read.
type Source struct {
	Name string // as the study file has it
	Path string
}

// CheckNotReplaced refuses to have a result written at, or deleted from, the path of any of the sources.
func CheckNotReplaced(sources []Source, result string) error {
	there, _ := os.Stat(result) // no file is the same as none
	for _, source := range sources {
		if read, err := os.Stat(source.Path); err == nil && os.SameFile(read, there) {
			return fmt.Errorf("the results would replace %s, which is read as %s: choose another folder with -o", result, source.Name)
		}
	}
	return nil
}

// folder opens the files that a study names, and lists them. Every file is read through
// it, so that an export holds all of them, and its check reads no other.
type folder struct {
	locate  func(name string) (path string)
	sources []Source
}

// rawFile is an open file, and its first bytes.
type rawFile struct {
	*os.File
	size  int64
	start []byte
}

func (f rawFile) starts(magic string) bool { return bytes.HasPrefix(f.start, []byte(magic)) }

type missingError struct{ key, path string }

func (e missingError) Error() string { return fmt.Sprintf("%s: there is no file %s", e.key, e.path) }

// open opens the file that a key of the study names.
func (f *folder) open(key, name string) (rawFile, error) {
	if name == "" {
		return rawFile{}, fmt.Errorf("%s is missing", key)
	}
	path := f.locate(name)
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return rawFile{}, missingError{key, path}
	case err != nil:
		return rawFile{}, err
	case !info.Mode().IsRegular():
		return rawFile{}, fmt.Errorf("%s: %s is not a file", key, path)
	}
	file, err := os.Open(path)
	if err != nil {
		return rawFile{}, err
	}
	if source := (Source{name, path}); !slices.Contains(f.sources, source) {
		f.sources = append(f.sources, source)
	}
	start := make([]byte, sniffBytes)
	n, _ := file.ReadAt(start, 0) // the reading that follows meets any error again
	return rawFile{file, info.Size(), start[:n]}, nil
}

// text returns a file as UTF-8 with plain line ends.
func (f *folder) text(key, name string) ([]byte, error) {
	file, err := f.open(key, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.text()
}

func utf8Of(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

func (f rawFile) text() ([]byte, error) {
	switch path := f.Name(); {
	case f.starts("PK\x03\x04"), f.starts("\xd0\xcf\x11\xe0"):
		return nil, fmt.Errorf("%s is a workbook or an archive; unpack it, or save the table as CSV", path)
	case f.starts("PAR1"), f.starts("fgb\x03"):
		return nil, fmt.Errorf("%s is in a GIS format that Tidepool does not read; convert it with: %s", path, layerCommand("", path))
	case f.starts("EHFA_HEADER_TAG"), f.starts("CDF\x01"), f.starts("CDF\x02"), f.starts("\x89HDF"), f.starts("<VRTDataset"):
		return nil, fmt.Errorf("%s is in a grid format that Tidepool does not read; convert it with: %s", path, gridCommand("gdal_translate -co COMPRESS=DEFLATE", path))
	case grid.IsTIFF(f.start), f.starts(sqliteMagic), f.starts(layer.ShapefileMagic):
		return nil, fmt.Errorf("%s is a GeoTIFF, a GeoPackage or a Shapefile, which does not belong here", path)
	case f.size > maxTextBytes:
		return nil, fmt.Errorf("%s is a text of more than 1 GiB; save it as a GeoTIFF or a GeoPackage", path)
	}
	data, err := io.ReadAll(utf8Of(f))
	return []byte(lineEnds.Replace(string(data))), err
}

// withExtension treats both kinds of slash alike, so that it gives the same on every system.
func withExtension(path, extension string) string {
	if dot := strings.LastIndexAny(path, `./\`); dot >= 0 && path[dot] == '.' {
		path = path[:dot]
	}
	return path + extension
}

const sqliteMagic = "SQLite format 3\x00"

// table reads a table whose header has any of the columns.
func (f *folder) table(key, name string, anyOf ...string) (*table.Table, error) {
	features, err := f.layer(key, name, "", anyOf...)
	if err != nil {
		return nil, err
	}
	return features.Table, nil
}

// layer reads the places of a GeoPackage, a Shapefile or GeoJSON, or a table with no geometry.
func (f *folder) layer(key, name, layerName string, anyOf ...string) (*layer.Layer, error) {
	return f.features(key, name, layerName, layer.Places, anyOf...)
}

func (f *folder) features(key, name, layerName string, want layer.Want, anyOf ...string) (*layer.Layer, error) {
	file, err := f.open(key, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	start, _ := io.ReadAll(utf8Of(bytes.NewReader(file.start)))
	switch {
	case file.starts(sqliteMagic):
		return layer.ReadGeoPackage(name, file.Name(), layerName, want)
	case layerName != "":
		return nil, fmt.Errorf("%s is not a GeoPackage, so it has no layer %q", name, layerName)
	case file.starts(layer.ShapefileMagic):
		return f.shapefile(name, file, want)
	case bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) && file.size <= maxTextBytes:
		features, err := layer.ReadGeoJSON(name, bufio.NewReader(utf8Of(file)), want)
		if errors.Is(err, layer.ErrESRI) {
			err = fmt.Errorf("%w; convert it with: %s", err, layerCommand("", file.Name()))
		}
		return features, err
	case want != layer.Places:
		return nil, fmt.Errorf("%s is not a GeoPackage, a Shapefile or GeoJSON; convert it with: %s", name, layerCommand("", file.Name()))
	}
	text, err := file.text()
	if err != nil {
		return nil, err
	}
	t, err := table.Parse(name, text, anyOf...)
	return &layer.Layer{Table: t}, err
}

// raster lends a GeoTIFF or an ASCII grid to use, and puts its name before any error.
func (f *folder) raster(key, name string, use func(*grid.Raster) error) error {
	file, err := f.open(key, name)
	if err != nil {
		return err
	}
	defer file.Close()
	var r *grid.Raster
	if grid.IsTIFF(file.start) {
		r, err = grid.OpenTIFF(file, file.size)
	} else if r, err = file.asciiGrid(name); err != nil {
		return err
	}
	if err == nil {
		err = f.readProjection(name, r)
	}
	if err == nil {
		err = r.CheckSidecars(file.Name())
	}
	if err == nil {
		err = use(r)
	}
	if refusal, ok := errors.AsType[*grid.ConvertError](err); ok {
		return fmt.Errorf("%s: %w; convert it with: %s", name, err, gridCommand(refusal.Command, file.Name()))
	} else if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (f rawFile) asciiGrid(name string) (*grid.Raster, error) {
	text, err := f.text()
	if err != nil {
		return nil, err
	}
	g, err := grid.Parse(name, text)
	if err != nil {
		return nil, err
	}
	return g.Raster(), nil
}
