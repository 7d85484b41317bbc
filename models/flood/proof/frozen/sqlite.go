package frozen

import (
	"context"
	"database/sql"
	"encoding/gob"
	"net/url"
	"time"

	"github.com/tidepool-compute/tidepool/models/flood/layer"
)

// queryTime is release 0.3.0's limit on a query that never ends, with room for a slower reader.
const queryTime = time.Hour

func init() { gob.Register(time.Time{}) }

// An answer is a query's columns, or one of its rows, or its end.
type answer struct {
	Columns []string
	Cells   []any
	End     bool
	Problem string
}

// serveQuery reads a GeoPackage for the program, since SQLite does not build for WebAssembly.
func serveQuery(ctx context.Context, to *gob.Encoder, scratch, address, query string) error {
	parsed, err := url.Parse(address)
	if err != nil {
		return err
	}
	db, err := layer.OpenDatabase(onHost(scratch, parsed.Path))
	if err != nil {
		return err
	}
	defer db.Close()
	ctx, cancel := context.WithTimeout(ctx, queryTime)
	defer cancel()
	if err := sendRows(ctx, to, db, query); err != nil {
		return to.Encode(answer{Problem: err.Error()})
	}
	return to.Encode(answer{End: true})
}

func sendRows(ctx context.Context, to *gob.Encoder, db *sql.DB, query string) error {
	rows, err := db.QueryContext(ctx, query)
	if err != nil {
		return err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return err
	}
	if err := to.Encode(answer{Columns: columns}); err != nil {
		return err
	}
	cells, into := make([]any, len(columns)), make([]any, len(columns))
	for i := range into {
		into[i] = &cells[i]
	}
	for rows.Next() {
		if err := rows.Scan(into...); err != nil {
			return err
		}
		if err := to.Encode(answer{Cells: cells}); err != nil {
			return err
		}
	}
	return rows.Err()
}
