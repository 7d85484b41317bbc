package volunteer

import (
	"io"
	"os"
)

// maxLogBytes bounds the log, and the one before it.
const maxLogBytes = 1 << 20

// Log returns the log of an agent that has no terminal or journal. It holds no file open, so others may delete it.
func (h Home) Log() io.Writer { return logWriter{h} }

type logWriter struct{ home Home }

func (w logWriter) Write(line []byte) (int, error) {
	path := w.home.path(logFile)
	if info, err := os.Stat(path); err == nil && info.Size()+int64(len(line)) > maxLogBytes {
		if err := os.Rename(path, w.home.path(oldLogFile)); err != nil {
			return 0, err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Write(line)
}
