package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// measurement has the field names of `ceres bench --json`.
type measurement struct {
	JobsPerSecond float64 `json:"jobs_per_s"`
	P50Millis     float64 `json:"p50_ms"`
	P99Millis     float64 `json:"p99_ms"`
	Missed        int     `json:"missed"`
	Violations    int     `json:"violations"`
}

type run struct {
	Case   string     `json:"case"`
	System systemName `json:"system"`
	Round  int        `json:"round"`
	measurement
	Error string `json:"error,omitempty"`
}

func (r run) String() string {
	prefix := fmt.Sprintf("run %d, %s, %s: ", r.Round, r.Case, r.System)
	if r.Error != "" {
		return prefix + "failed: " + r.Error
	}
	return prefix + fmt.Sprintf("%.0f jobs/s, p50 %.1f ms, p99 %.1f ms, %d missed", r.JobsPerSecond, r.P50Millis, r.P99Millis, r.Missed)
}

type report struct {
	CoreCount     int             `json:"core_count"`
	DataDirectory string          `json:"data_directory"`
	Cases         []benchmarkCase `json:"cases"`
	Runs          []run           `json:"runs"`
}

// writeTable writes a Markdown table with one row per case and system. Each cell lists all runs in order.
func (r *report) writeTable(writer io.Writer) error {
	fmt.Fprintf(writer, "\n%d nodes, %d-byte inputs, %d cores, data in %s\n\n", nodeCount, inputSize, r.CoreCount, r.DataDirectory)
	table := tabwriter.NewWriter(writer, 0, 0, 1, ' ', 0)
	writeRow := func(cells ...string) { fmt.Fprintf(table, "| %s\t|\n", strings.Join(cells, "\t| ")) }
	writeRow("Case", "System", "Jobs/s", "p50 ms", "p99 ms", "Missed", "Violations")
	writeRow("---", "---", "---", "---", "---", "---", "---")
	for _, benchmark := range r.Cases {
		for _, system := range benchmark.Systems {
			formatCell := func(format string, getValue func(run) float64) string {
				var values []string
				for _, entry := range r.Runs {
					switch {
					case entry.Case != benchmark.Name || entry.System != system:
					case entry.Error != "" && entry.Violations == 0:
						values = append(values, "failed")
					default:
						values = append(values, fmt.Sprintf(format, getValue(entry)))
					}
				}
				return strings.Join(values, " / ")
			}
			writeRow(benchmark.Name, string(system),
				formatCell("%.0f", func(entry run) float64 { return entry.JobsPerSecond }),
				formatCell("%.1f", func(entry run) float64 { return entry.P50Millis }),
				formatCell("%.1f", func(entry run) float64 { return entry.P99Millis }),
				formatCell("%.0f", func(entry run) float64 { return float64(entry.Missed) }),
				formatCell("%.0f", func(entry run) float64 { return float64(entry.Violations) }))
		}
	}
	return table.Flush()
}
