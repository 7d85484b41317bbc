package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

const (
	barCells = 30
	// A terminal is redrawn in place. A log gets a line now and then.
	terminalInterval = 100 * time.Millisecond
	logInterval      = 5 * time.Second

	// progressVariable, if it is "json", asks for a line of JSON in place of each bar, so that a calling program can draw its own.
	progressVariable = "TIDEPOOL_PROGRESS"
)

// Progress shows how far long work has come. It is safe for concurrent use.
type Progress struct {
	// Forecast, if it is set, says what to show in place of this work's own time left.
	Forecast func() string

	out      io.Writer
	label    string
	asJSON   bool
	terminal bool
	columns  int // of that, if it says

	mu        sync.Mutex
	began     time.Time
	beganWith uint64 // work that was done before, as after a resume
	drawn     time.Time
	note      string
	lineOpen  bool
}

// NewProgress returns a bar that writes to out, normally standard error.
func NewProgress(out io.Writer, label string) *Progress {
	p := &Progress{out: out, label: label, asJSON: os.Getenv(progressVariable) == "json"}
	if file, ok := out.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		p.terminal = true
		p.columns, _, _ = term.GetSize(int(file.Fd()))
	}
	return p
}

// Set records that done of total units are finished. A note, such as why work
// waits, is shown as soon as it changes.
func (p *Progress) Set(done, total uint64, note string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.began.IsZero() {
		p.began, p.beganWith, p.drawn = now, done, now
	}
	interval := logInterval
	if p.terminal || p.asJSON {
		interval = terminalInterval
	}
	if note == p.note && now.Sub(p.drawn) < interval {
		return
	}
	p.drawn, p.note = now, note

	if p.asJSON {
		p.writeJSON(done, total)
		return
	}
	line := p.describe(done, total, now)
	if !p.terminal {
		fmt.Fprintln(p.out, line)
		return
	}
	cells := barCells
	if room := p.columns - 2; room > 0 { // a line that wraps cannot be drawn again in place
		line = fmt.Sprintf("%.*s", room, line)
		cells = min(cells, room-utf8.RuneCountInString(line))
	}
	filled := int(uint64(cells) * min(done, total) / max(total, 1))
	fmt.Fprintf(p.out, "\r\x1b[K%s%s %s", strings.Repeat("█", filled), strings.Repeat("░", cells-filled), line)
	p.lineOpen = true
}

func (p *Progress) writeJSON(done, total uint64) {
	note := p.note
	if note == "" && p.Forecast != nil {
		note = p.Forecast()
	}
	_ = json.NewEncoder(p.out).Encode(struct {
		Label string `json:"progress"`
		Done  uint64 `json:"done"`
		Total uint64 `json:"total"`
		Note  string `json:"note"`
	}{p.label, done, total, note})
}

func (p *Progress) describe(done, total uint64, now time.Time) string {
	line := fmt.Sprintf("%s: %s of %s", p.label, humanize.Comma(int64(done)), humanize.Comma(int64(total)))
	switch {
	case p.note != "":
		return line + " (" + p.note + ")"
	case p.Forecast != nil:
		return strings.TrimSuffix(line+", "+p.Forecast(), ", ")
	case done > p.beganWith && done < total:
		left := now.Sub(p.began).Seconds() * float64(total-done) / float64(done-p.beganWith)
		return fmt.Sprintf("%s, %v left", line, (time.Duration(left)+1)*time.Second)
	}
	return line
}

// Close erases the bar.
func (p *Progress) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lineOpen {
		fmt.Fprint(p.out, "\r\x1b[K")
		p.lineOpen = false
	}
}
