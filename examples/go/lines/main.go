// Lines is a job that counts the lines of its input. docs/writing-jobs.md shows how to build and run it.
package main

import (
	"bufio"
	"fmt"
	"os"
)

func main() {
	lineCount := 0
	scanner := bufio.NewScanner(os.Stdin)
	for scanner.Scan() {
		lineCount++
	}
	if err := scanner.Err(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Println(lineCount)
}
