package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// format is the version of the file, which has one [Entry] on each line.
const format = 1

// An Entry is one line of a history file. One of its fields is set.
type Entry struct {
	Header  *Header  `json:"header,omitempty"`
	Order   *Order   `json:"order,omitempty"`
	Call    *Call    `json:"call,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Outage  *Span    `json:"outage,omitempty"`
	Trouble *Trouble `json:"trouble,omitempty"`
	End     *End     `json:"end,omitempty"`
}

// Header is the first entry.
type Header struct {
	Format int       `json:"format"`
	Start  time.Time `json:"start"`
}

// A Recorder writes a history file as things happen. It is safe for concurrent use.
type Recorder struct {
	start time.Time
	mu    sync.Mutex
	file  *os.File
	err   error
}

// Create starts a history's clock. It does not overwrite an earlier history.
func Create(path string) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	r := &Recorder{start: time.Now(), file: file}
	r.Add(Entry{Header: &Header{Format: format, Start: r.start.UTC()}})
	return r, nil
}

// Now returns the time since the start.
func (r *Recorder) Now() time.Duration { return time.Since(r.start) }

// Add writes an entry. [Recorder.Close] reports any error.
func (r *Recorder) Add(entry Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.err = cmp.Or(r.err, json.NewEncoder(r.file).Encode(entry))
}

// Troublef records a [Trouble].
func (r *Recorder) Troublef(format string, args ...any) {
	r.Add(Entry{Trouble: &Trouble{At: r.Now(), What: fmt.Sprintf(format, args...)}})
}

// Close closes the file, and returns the first error in writing it.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.err, r.file.Close())
}

// Load reads the history file at path.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}

// Read reads a history. A last line that was cut short is left out.
func Read(r io.Reader) (*History, error) {
	lines := json.NewDecoder(r)
	var first Entry
	if err := lines.Decode(&first); err != nil || first.Header == nil {
		return nil, errors.New("this is no history of a fault run")
	}
	if first.Header.Format != format {
		return nil, fmt.Errorf("the history has format %d, and this program reads only %d", first.Header.Format, format)
	}
	h := &History{Start: first.Header.Start}
	for line := 2; ; line++ {
		var entry Entry
		if err := lines.Decode(&entry); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return h, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		h.Orders = appendSet(h.Orders, entry.Order)
		h.Calls = appendSet(h.Calls, entry.Call)
		h.Faults = appendSet(h.Faults, entry.Fault)
		h.Outages = appendSet(h.Outages, entry.Outage)
		h.Troubles = appendSet(h.Troubles, entry.Trouble)
		h.End = cmp.Or(entry.End, h.End)
	}
}

func appendSet[T any](list []T, item *T) []T {
	if item == nil {
		return list
	}
	return append(list, *item)
}
