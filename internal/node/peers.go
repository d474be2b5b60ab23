package node

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/node/routing"
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	peersHeaderFormat = "ceres peers 1 %08x" // the version, and a CRC-32 of the other lines
	// observedPrefix starts the line of a public address that no view lists.
	observedPrefix = "@"
)

func encodePeers(addresses []string) []byte {
	body := strings.Join(addresses, "\n") + "\n"
	return fmt.Appendf(nil, peersHeaderFormat+"\n%s", crc32.ChecksumIEEE([]byte(body)), body)
}

func decodePeers(content []byte) ([]string, error) {
	header, body, _ := strings.Cut(string(content), "\n")
	if expected := fmt.Sprintf(peersHeaderFormat, crc32.ChecksumIEEE([]byte(body))); header != expected {
		return nil, fmt.Errorf("header is %.40q; expected %q", header, expected)
	}
	addresses := strings.Fields(body)
	return addresses[:min(len(addresses), membership.MaxRememberedPeers+routing.MaxContactCount)], nil
}

// peerFile keeps some members' addresses outside the store, so that a device
// that loses its store still finds the mesh.
type peerFile struct {
	directory *datadir.Directory
	logger    *slog.Logger

	mutex     sync.Mutex
	addresses []string
	observed  []string
	isValid   bool // the file exists and decodes, or is being written
	isDirty   bool
	isWriting bool
	writer    sync.WaitGroup
}

func loadPeerFile(directory *datadir.Directory, logger *slog.Logger) *peerFile {
	file := &peerFile{directory: directory, logger: logger}
	content, err := os.ReadFile(directory.GetPath(datadir.PeersName))
	var lines []string
	if err == nil {
		lines, err = decodePeers(content)
	}
	for _, line := range lines {
		if address, isObserved := strings.CutPrefix(line, observedPrefix); isObserved {
			file.observed = append(file.observed, address)
		} else {
			file.addresses = append(file.addresses, line)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the remembered peers", "path", directory.GetPath(datadir.PeersName), "error", err)
	}
	file.isValid = err == nil
	return file
}

func (f *peerFile) listAddresses() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Concat(f.observed, f.addresses)
}

// updateObserved remembers the public addresses of other sites. None replaces nothing, since the device may be cut off.
func (f *peerFile) updateObserved(addresses []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.ContainsFunc(addresses, func(address string) bool { return !slices.Contains(f.observed, address) }) {
		f.observed = addresses
		f.startWrite()
	}
}

// update remembers the members that follow self in ID order. It rewrites the
// file, in the background, only when more than a quarter of them are missing from it.
func (f *peerFile) update(members []*model.Member, self model.DeviceID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	addresses, isStale := membership.SelectRememberedPeers(members, self, f.addresses)
	if f.isValid && !isStale {
		return
	}
	f.addresses, f.isValid = addresses, true
	f.startWrite()
}

// replace remembers the referrals of an attached device.
func (f *peerFile) replace(addresses []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isValid || !slices.Equal(addresses, f.addresses) {
		f.addresses, f.isValid = addresses, true
		f.startWrite()
	}
}

func (f *peerFile) startWrite() {
	f.isDirty = true
	if !f.isWriting {
		f.isWriting = true
		f.writer.Go(f.writeChanges)
	}
}

func (f *peerFile) writeChanges() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.isDirty {
		lines := slices.Clone(f.addresses)
		for _, address := range f.observed {
			lines = append(lines, observedPrefix+address)
		}
		content := encodePeers(lines)
		f.isDirty = false
		f.mutex.Unlock()
		err := atomicfile.Write(f.directory.GetPath(datadir.PeersName), content)
		f.mutex.Lock()
		f.isValid = err == nil
		if err != nil {
			f.logger.Warn("cannot remember peers", "error", err)
		}
	}
	f.isWriting = false
}
