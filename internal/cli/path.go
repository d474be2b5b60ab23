package cli

import (
	"os"
	"reflect"

	"github.com/alecthomas/kong"
)

// decodePath replaces kong's decoder of type:"path", which turns invalid UTF-8 in a variable or a default into U+FFFD.
func decodePath(context *kong.DecodeContext, target reflect.Value) error {
	token, err := context.Scan.PopValue("file")
	if err != nil {
		return err
	}
	path := token.String()
	if path == "" && context.Value.HasDefault {
		return nil
	}
	// Version 0.1.0 created its data directory under the altered name.
	if _, err := os.Stat(string([]rune(path))); err == nil {
		path = string([]rune(path))
	}
	if path != "-" {
		path = kong.ExpandPath(path)
	}
	target.SetString(path)
	return nil
}
