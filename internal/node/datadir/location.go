package datadir

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"cepheid.example/ceres/internal/node/identity"
)

const (
	machineIDPath = "/etc/machine-id"
	// Cloned SD cards share the machine ID, but not the board's serial number.
	serialNumberPath = "/sys/firmware/devicetree/base/serial-number"
)

// location identifies a path on a machine. It uses no value that changes with the network:
// a false change makes a new device, whereas a missed one is caught when the two devices meet.
type location struct {
	// Location covers the path and all of the machine's identifiers. Disk format 1 has only this field.
	Location string
	// Machine covers the identifiers that survive a reboot.
	Machine string
	Path    []byte
}

func readLocation(path string) location {
	machineID, _ := os.ReadFile(machineIDPath) // both are absent on many systems
	otherIDs, _ := os.ReadFile(serialNumberPath)
	if runtime.GOOS == "windows" {
		hostName, _ := os.Hostname()
		otherIDs = append(otherIDs, hostName...)
	}
	return makeLocation(path, string(machineID), string(otherIDs), isFileTransient(machineIDPath))
}

func makeLocation(path, machineID, otherIDs string, isMachineIDTransient bool) location {
	hashIDs := func(ids string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(ids))) }
	// The conversion to runes replaces each byte of invalid UTF-8, as the JSON encoding of the record does.
	result := location{Location: hashIDs(machineID+otherIDs) + ":" + string([]rune(path)), Path: []byte(path)}
	if isMachineIDTransient {
		machineID = ""
	}
	result.Machine = hashIDs(machineID + otherIDs)
	return result
}

// isRelocated reports whether the directory at current may be a second instance of the one that wrote r.
// Another mount point or transient machine ID is no reason, as long as the files are the same.
func (r *DeviceRecord) isRelocated(current location, isCopy bool) bool {
	return r.Location != current.Location && (isCopy || r.Machine != current.Machine || r.hasOriginalBeside(current))
}

// hasOriginalBeside recognizes a snapshot or a mounted image, whose stamp equals the original's.
func (r *DeviceRecord) hasOriginalBeside(current location) bool {
	original, err := identity.LoadDevice(filepath.Join(string(r.Path), identity.DeviceFileName))
	if err != nil || !r.hasKeyOf(original) {
		return false
	}
	recordedInfo, recordedErr := os.Stat(string(r.Path))
	currentInfo, currentErr := os.Stat(string(current.Path))
	return recordedErr != nil || currentErr != nil || !os.SameFile(recordedInfo, currentInfo)
}
