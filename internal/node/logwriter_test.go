package node_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/node"
)

func TestALogThatNobodyReadsHoldsNothingUpAndCountsWhatItDrops(t *testing.T) {
	const lines = 3000
	reader, sink := io.Pipe()
	log := node.NewLogWriter(sink)
	for i := range lines {
		fmt.Fprintf(log, "%01000d\n", i)
	}
	scanner, read := bufio.NewScanner(reader), 0
	for scanner.Scan() && scanner.Text() == fmt.Sprintf("%01000d", read) {
		read++
	}
	if want := fmt.Sprintf(`"lines":%d}`, lines-read); read == 0 || !strings.HasSuffix(scanner.Text(), want) {
		t.Errorf("after %d lines came %.200s", read, scanner.Text())
	}
}
