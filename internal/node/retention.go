package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/node/atomicfile"
	"cepheid.example/ceres/internal/protocol/model"
)

// retainedName is the file that holds identity.Device.RetainedInstance. With the new key of a copy, it names no retained ID.
const retainedName = "retained"

func (d *driver) loadRetainedInstance() error {
	content, err := os.ReadFile(d.node.directory.GetPath(retainedName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the retained instance: %w", err)
	}
	d.savedRetainedInstance, _ = strconv.ParseUint(string(content), 10, 64) // A damaged file names no retained ID.
	d.device.RetainedInstance = d.savedRetainedInstance
	return nil
}

// saveRetainedInstance updates the file if the installed view retains this device's ID.
func (d *driver) saveRetainedInstance() {
	if d.savedRetainedInstance == d.device.Instance || !d.gate.IsRetained() {
		return
	}
	d.savedRetainedInstance = d.device.Instance
	if err := atomicfile.Write(d.node.directory.GetPath(retainedName), strconv.AppendUint(nil, d.device.Instance, 10)); err != nil {
		d.node.logger.Warn("cannot save the retained instance, so this device needs the current invite if its ID changes", "error", err)
	}
}

// adoptRenewedCertificate switches to the certificate that policy has for this device's key, if that is a later one.
func (d *driver) adoptRenewedCertificate(policy *model.Policy) {
	index := slices.IndexFunc(policy.Certificates, func(renewed model.RenewedCertificate) bool {
		return renewed.Key == d.device.ID.GetKeyFingerprint()
	})
	if index < 0 || policy.CommandGeneration <= d.certificateGeneration {
		return
	}
	certificate, err := d.device.Authority.ParseCertificate(d.device.Key, []byte(policy.Certificates[index].Encoding))
	if err == nil && certificate.Generation > d.certificateGeneration {
		d.certificateGeneration = certificate.Generation
		d.transport.SetCertificate(certificate)
		err = d.node.directory.SaveKey(d.device.WithCertificate(certificate))
	}
	if err != nil {
		d.node.logger.Warn("cannot store the renewed certificate of this device", "error", err)
	}
}

// saveAdmittedCopy stores the record of a restored or relocated directory, once a view has admitted it.
func (d *driver) saveAdmittedCopy() {
	d.loaded.UnsavedRecord.Save(d.storage)
	d.loaded.UnsavedRecord = nil
	d.storage.Sync(func() {
		if !d.loaded.IsRelocated || d.certificateGeneration != d.device.Certificate.Generation {
			return // The file has this key already.
		}
		if err := d.node.directory.SaveKey(d.device); err != nil {
			d.node.logger.Warn("cannot replace the key file; the next start takes the new key from the store", "error", err)
		}
	})
}
