// Package timezone reads the device's current time zone. time.Local keeps that of the process's start, and is UTC on Android.
package timezone

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"cepheid.example/ceres/internal/node/android"
)

const (
	systemZonePath = "/etc/localtime"
	getpropTimeout = 2 * time.Second
)

// Load returns the zone that the variable TZ or the system names now, or time.Local if that cannot be read.
func Load() *time.Location { return loadFromSystem(android.IsHost()) }

func loadFromSystem(isAndroid bool) *time.Location {
	name, isSet := os.LookupEnv("TZ")
	name = strings.TrimPrefix(name, ":")
	if !isSet && isAndroid {
		name = readAndroidZoneName()
	} else if !isSet {
		name = systemZonePath
	}
	location, err := loadZone(name)
	if err != nil {
		return time.Local
	}
	return location
}

func loadZone(name string) (*time.Location, error) {
	if !filepath.IsAbs(name) && name != systemZonePath {
		return time.LoadLocation(name) // UTC for an empty name
	}
	content, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return time.LoadLocationFromTZData("Local", content)
}

func readAndroidZoneName() string {
	ctx, cancel := context.WithTimeout(context.Background(), getpropTimeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, "getprop", "persist.sys.timezone").Output() // without it the zone is UTC
	return strings.TrimSpace(string(output))
}
