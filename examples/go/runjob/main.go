// Runjob runs one job on stdin with the package client, and writes its output to stdout.
//
// Usage: runjob DATA_DIRECTORY PROGRAM.wasm JOB_ID < INPUT
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"cepheid.example/ceres/client"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 4 {
		log.Fatal("usage: runjob DATA_DIRECTORY PROGRAM.wasm JOB_ID < INPUT")
	}
	if err := runJob(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal("error: ", err)
	}
}

func runJob(dataDirectory, modulePath, jobID string) error {
	module, err := os.ReadFile(modulePath)
	if err != nil {
		return err
	}
	input, err := io.ReadAll(os.Stdin)
	if err != nil {
		return fmt.Errorf("read stdin: %w", err)
	}
	node, err := client.Open(dataDirectory)
	if err != nil {
		return err
	}
	defer node.Close()

	// After a timeout, a call with the same jobID is safe: the ID has at most one outcome.
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	job, err := node.Run(ctx, client.Submission{ID: jobID, Program: client.NewProgram(module), Input: input})
	if err != nil {
		return err
	}
	if reason := job.Outcome.DescribeFailure(); reason != "" {
		return fmt.Errorf("job %q: %s", jobID, reason)
	}
	output, err := node.ReadOutput(ctx, job)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(output)
	return err
}
