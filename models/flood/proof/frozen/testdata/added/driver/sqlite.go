package main

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"encoding/gob"
	"errors"
	"io"
	"time"
)

func init() {
	gob.Register(time.Time{})
	sql.Register("sqlite", database(""))
}

// database is the address of a file on which the host runs queries.
type database string

func (database) Open(address string) (driver.Conn, error) { return database(address), nil }
func (database) Prepare(string) (driver.Stmt, error)      { return nil, errors.ErrUnsupported }
func (database) Begin() (driver.Tx, error)                { return nil, errors.ErrUnsupported }
func (database) Close() error                             { return nil }

func (d database) QueryContext(_ context.Context, query string, _ []driver.NamedValue) (driver.Rows, error) {
	if err := toHost.Encode(message{Database: string(d), Query: query}); err != nil {
		return nil, err
	}
	var r rows
	if err := r.receive(); err != nil {
		return nil, err
	}
	r.columns = r.last.Columns
	return &r, nil
}

// answer has the fields of package frozen's.
type answer struct {
	Columns []string
	Cells   []any
	End     bool
	Problem string
}

type rows struct {
	columns []string
	last    answer
}

func (r *rows) receive() error {
	r.last = answer{}
	if err := fromHost.Decode(&r.last); err != nil {
		return err
	}
	if r.last.Problem != "" {
		return errors.New(r.last.Problem)
	}
	return nil
}

func (r *rows) Columns() []string { return r.columns }

func (r *rows) Next(cells []driver.Value) error {
	if err := r.receive(); err != nil {
		return err
	}
	if r.last.End {
		return io.EOF
	}
	for i, cell := range r.last.Cells {
		cells[i] = cell
	}
	return nil
}

// Close reads the rest, since the host sends it.
func (r *rows) Close() (err error) {
	for err == nil && !r.last.End && r.last.Problem == "" {
		err = r.receive()
	}
	return nil
}
