package wire

import "cepheid.example/ceres/internal/protocol/model"

// specHasParameters is a bit above the size of the input.
const specHasParameters = 1 << 24

func codeSpec(c *coder, spec *model.Spec) {
	codeBlobRef(c, &spec.Program)
	codeArray(c, spec.Input.Digest[:])
	packed := spec.Input.Size
	if spec.Parameters != "" {
		packed |= specHasParameters
	}
	codeUint(c, &packed)
	if c.isDecoding {
		spec.Input.Size = packed &^ specHasParameters
	}
	codeIf(c, packed&specHasParameters != 0, (*string)(&spec.Parameters), codeString)
	c.require(spec.Input.Size <= model.MaxPayloadSize && len(spec.Parameters) <= model.MaxParametersSize, "an input and parameters within the size limits")
}

// A job starts with the size of its ID and these bits. Earlier releases stored only the size.
const (
	jobIDSizeMask   = 1<<9 - 1
	jobHasFields    = 1 << 9
	jobHasTime      = 1 << 10
	jobHasDevice    = 1 << 11
	jobIsFromSender = 1 << 12 // the device is the sender of the envelope
	jobHasNames     = 1 << 13
)

// codeIDAndOrigin adds 5 bytes for an origin without names if the submitter sends it.
func codeIDAndOrigin(c *coder, id *string, origin *model.Origin, hasFields bool, codeFields func()) {
	packed := uint16(len(*id))
	if hasFields {
		packed |= jobHasFields
	}
	if origin.UnixSeconds != 0 {
		packed |= jobHasTime
	}
	if c.sender != nil && origin.Device == c.sender.Device {
		packed |= jobIsFromSender
	} else if origin.Device != (model.DeviceID{}) {
		packed |= jobHasDevice
	}
	if origin.DeviceName != "" || origin.FileName != "" {
		packed |= jobHasNames
	}
	codeUint(c, &packed)
	c.require(packed < 2*jobHasNames, "no unknown flag")
	if packed&jobHasFields != 0 {
		codeFields()
	}
	codeStringBytes(c, id, int(packed&jobIDSizeMask))
	c.require(model.ValidateJobID(*id) == nil, "a valid job ID")
	if packed&jobHasTime != 0 {
		seconds := uint64(origin.UnixSeconds)
		codeFixedUint(c, &seconds, 4)
		if c.isDecoding {
			origin.UnixSeconds = uint32(seconds)
		}
	}
	codeIf(c, packed&jobHasDevice != 0, &origin.Device, codeDevice)
	c.require(packed&jobIsFromSender == 0 || c.sender != nil, "a device in a stored origin")
	if c.isDecoding && c.sender != nil && packed&jobIsFromSender != 0 {
		origin.Device = c.sender.Device
	}
	codeIf(c, packed&jobHasNames != 0, &origin.DeviceName, codeString)
	codeIf(c, packed&jobHasNames != 0, &origin.FileName, codeString)
}

func codeJob(c *coder, job *model.Job) {
	block := encodeFieldBlock(c, job, codeJobFields)
	codeIDAndOrigin(c, &job.ID, &job.Origin, block != "", func() { codeFieldBlock(c, block, job, codeJobFields) })
	codeSpec(c, &job.Spec)
	codeBytes(c, &job.Input)
}
