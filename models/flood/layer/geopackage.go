package layer

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	_ "modernc.org/sqlite" // the driver

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/table"
)

const (
	// A database can hold queries of its own, which may never end, or make rows without end.
	readingTime = 5 * time.Minute
	maxFeatures = 10_000_000
)

// ReadGeoPackage reads a layer of the file at path, or its only one if layerName is empty. Errors start with name.
func ReadGeoPackage(name, path, layerName string, want Want) (*Layer, error) {
	l, err := readGeoPackage(name, path, layerName, want)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return l, nil
}

// OpenDatabase opens an SQLite file for reading.
func OpenDatabase(path string) (*sql.DB, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// As immutable, the file is never locked or written, and nothing beside it is read.
	address := url.URL{Scheme: "file", Path: "/" + strings.TrimPrefix(filepath.ToSlash(path), "/"), RawQuery: "mode=ro&immutable=1&_pragma=trusted_schema(0)"}
	return sql.Open("sqlite", address.String())
}

// checkAtRest refuses a file that SQLite would change by the logs beside it, since a study's export holds the file alone.
func checkAtRest(path string) error {
	path, err := filepath.EvalSymlinks(path) // SQLite keeps them beside the link's target
	if err != nil {
		return err
	}
	if log, err := os.Stat(path + "-wal"); err == nil && log.Size() > 0 {
		return errors.New("it has changes that are not yet in the file; close it in your GIS")
	}
	journal, err := os.Open(path + "-journal")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer journal.Close()
	var first [1]byte // which is zero in a journal that is kept for the next edit
	if _, _ = journal.Read(first[:]); first[0] != 0 {
		return fmt.Errorf("it holds part of an unfinished edit, as %s shows; open it for editing in your GIS and close it, which undoes that", filepath.Base(journal.Name()))
	}
	return nil
}

func readGeoPackage(name, path, layerName string, want Want) (*Layer, error) {
	if err := checkAtRest(path); err != nil {
		return nil, err
	}
	db, err := OpenDatabase(path)
	if err != nil {
		return nil, err
	}
	defer db.Close()
	ctx, cancel := context.WithTimeout(context.Background(), readingTime)
	defer cancel()

	entry, err := findLayer(ctx, db, layerName)
	if err != nil {
		return nil, err
	}
	l := new(Layer)
	if l.System, err = entry.system(); err != nil {
		return nil, fmt.Errorf("its coordinate system: %w", err)
	}
	order := "rowid"
	if entry.isView {
		order = "1" // the standard has its first column hold the features' ids
	}
	rows, err := db.QueryContext(ctx, `SELECT * FROM "`+strings.ReplaceAll(entry.table, `"`, `""`)+`" ORDER BY `+order)
	if err != nil && entry.isView {
		return nil, fmt.Errorf("its layer %q is a view that only a GIS can read; save it as a layer of its own (%w)", entry.table, err)
	} else if err != nil {
		return nil, err
	}
	defer rows.Close()
	return l, l.readRows(name, rows, entry.geometry, want)
}

// layerEntry is what a GeoPackage's own tables say of a layer.
type layerEntry struct {
	table, geometry, authority, wkt string
	code                            int
	isView                          bool
}

func findLayer(ctx context.Context, db *sql.DB, name string) (found layerEntry, err error) {
	rows, err := db.QueryContext(ctx, `SELECT table_name, column_name, organization, organization_coordsys_id, definition, type = 'view'
		FROM gpkg_geometry_columns JOIN gpkg_spatial_ref_sys USING (srs_id)
		JOIN sqlite_master ON name = table_name COLLATE NOCASE AND type IN ('table', 'view') ORDER BY table_name LIMIT 1000`)
	if err != nil {
		return found, fmt.Errorf("it is not a GeoPackage of features: %w", err)
	}
	defer rows.Close()
	var names []string
	for rows.Next() {
		var e layerEntry
		if err := rows.Scan(&e.table, &e.geometry, &e.authority, &e.code, &e.wkt, &e.isView); err != nil {
			return found, err
		}
		if names = append(names, e.table); name == "" || name == e.table {
			found = e
		}
	}
	switch {
	case rows.Err() != nil:
		return found, rows.Err()
	case len(names) == 0:
		return found, errors.New("it has no layer of features")
	case name == "" && len(names) > 1, found.table == "":
		return found, fmt.Errorf("its layers are %q; name one with the key layer", names)
	}
	return found, nil
}

func (e layerEntry) system() (*crs.System, error) {
	if strings.EqualFold(e.authority, "EPSG") {
		if s, err := crs.Lookup(e.code); err == nil || e.wkt == "undefined" {
			return s, err
		}
	}
	if e.wkt == "undefined" || strings.Contains(e.wkt, `"Undefined SRS"`) {
		return nil, nil
	}
	return crs.Parse(e.wkt)
}

func (l *Layer) readRows(name string, rows *sql.Rows, geometryColumn string, want Want) error {
	header, err := rows.Columns()
	if err != nil {
		return err
	}
	geometry := slices.IndexFunc(header, func(column string) bool { return strings.EqualFold(column, geometryColumn) })
	if geometry < 0 {
		return fmt.Errorf("it lacks its column of geometry, %q", geometryColumn)
	}
	values, into := make([]any, len(header)), make([]any, len(header))
	for i := range into {
		into[i] = &values[i]
	}
	var cells [][]string
	hasText := map[int]bool{}
	for rows.Next() {
		if len(cells) == maxFeatures {
			return fmt.Errorf("it has more than %d features", maxFeatures)
		}
		if err := rows.Scan(into...); err != nil {
			return err
		}
		blob, _ := values[geometry].([]byte)
		if s, ok := shapeOfBlob(blob); !ok || !l.add(s, want) {
			return fmt.Errorf("feature %d: %w", len(cells)+1, want.refusal())
		}
		row := make([]string, len(values))
		for i, value := range values {
			row[i] = cellText(value)
			if _, isText := value.(string); isText && row[i] != "" {
				hasText[i] = true
			}
		}
		cells = append(cells, row)
	}
	l.Table = table.OfFeatures(name, header, cells, hasText)
	return rows.Err()
}

func cellText(value any) string {
	switch value := value.(type) {
	case string:
		return value
	case int64:
		return strconv.FormatInt(value, 10)
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	case bool:
		return strconv.FormatBool(value)
	case time.Time:
		return value.UTC().Format(time.DateOnly)
	}
	return ""
}
