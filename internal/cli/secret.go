package cli

import (
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// protectStdout makes the file that stdout is redirected to private, before a
// secret is written. A shell creates it with the umask, which usually lets everyone read it.
func (c *Console) protectStdout() {
	file, isFile := c.Stdout.(*os.File)
	if !isFile {
		return
	}
	// Chmod fails on another user's file, which is no cause for a warning if that file is private already.
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && info.Mode().Perm()&0o077 != 0 {
		if err := file.Chmod(0o600); err != nil {
			c.printNotice("Other users may be able to read the output file: %v", err)
		}
	}
}

// printSecret writes a line to stdout, or value as JSON if isJSON.
func printSecret(console *Console, line string, value any, isJSON bool) error {
	console.protectStdout()
	if isJSON {
		return console.PrintJSON(value)
	}
	_, err := fmt.Fprintln(console.Stdout, escapeLine(line))
	return err
}

// readSecretFile honours a byte-order mark, because Windows PowerShell redirects output as UTF-16.
func readSecretFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	return text, err
}
