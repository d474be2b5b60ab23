package cli

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestBlockedLogKeepsTheFirstLinesAndCountsTheRest(t *testing.T) {
	const lineCount = 3 * maxQueuedLogBytes / 100
	reader, writer := io.Pipe()
	queue := startLogQueue(writer, func(output io.Writer) *slog.Logger { return slog.New(slog.NewTextHandler(output, nil)) })
	for index := range lineCount {
		fmt.Fprintf(queue, "%099d\n", index)
	}
	go func() {
		queue.close()
		<-queue.isClosed
		writer.Close()
	}()
	content, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	nextIndex, droppedCount := 0, 0
	for line := range strings.Lines(string(content)) {
		if _, count, isReport := strings.Cut(line, "line_count="); isReport {
			var reportedCount int
			_, err = fmt.Sscan(count, &reportedCount)
			nextIndex, droppedCount = nextIndex+reportedCount, droppedCount+reportedCount
		} else if line == fmt.Sprintf("%099d\n", nextIndex) && err == nil {
			nextIndex++
		} else {
			t.Fatalf("got line %q and error %v; expected line %d", line, err, nextIndex)
		}
	}
	if nextIndex != lineCount || droppedCount == 0 || droppedCount == lineCount {
		t.Errorf("the log accounts for %d of %d lines, and dropped %d; expected all, and some dropped", nextIndex, lineCount, droppedCount)
	}
}
