package wire

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// JobOutput is the blob output of a committed job.
type JobOutput struct {
	Key model.JobKey
	Ref model.BlobRef
}

// QueriedOutput is one output of a CopyQuery. NeedsCopy asks a receiver that lacks it to fetch and keep it.
type QueriedOutput struct {
	JobOutput
	NeedsCopy bool
}

// CopyQuery asks any member which of some outputs of one shard it keeps (C9).
type CopyQuery struct {
	ID      uint64
	Outputs []QueriedOutput
	// Holders have some of the outputs. They may include the sender.
	Holders []model.DeviceID
	// NeedsCheck asks the receiver to read its files first.
	NeedsCheck bool
}

func (m *CopyQuery) code(c *coder) {
	codeUint(c, &m.ID)
	codeList(c, &m.Outputs, func(c *coder, output *QueriedOutput) {
		codeJobKey(c, &output.Key)
		codeBlobRef(c, &output.Ref)
		codeBool(c, &output.NeedsCopy)
	})
	codeList(c, &m.Holders, codeDevice)
	codeBool(c, &m.NeedsCheck)
}

// CopyState is what a device has of one output. An unknown value counts as CopyAbsent.
type CopyState uint8

// The values of CopyState.
const (
	CopyAbsent   CopyState = iota
	CopyPending            // it has space for the output, and will fetch it
	CopyOverflow           // it keeps the output as an overflow copy, or until its departure
	CopyRecorded           // it keeps the output with the job's record
)

// CopyReply has one state for each output of the CopyQuery with ID.
type CopyReply struct {
	ID     uint64
	States []CopyState
	// SupersedingJobIDs is nil, or has for each output the ID of its job if the sender has committed another output, and otherwise "".
	SupersedingJobIDs []string
}

// supersededFlag marks an encoded CopyState for which a job ID follows the list.
const supersededFlag CopyState = 1 << 6

// SetSupersedingJobID sets one element of SupersedingJobIDs.
func (m *CopyReply) SetSupersedingJobID(index int, jobID string) {
	if m.SupersedingJobIDs == nil {
		m.SupersedingJobIDs = make([]string, len(m.States))
	}
	m.SupersedingJobIDs[index] = jobID
}

func (m *CopyReply) code(c *coder) {
	codeUint(c, &m.ID)
	states := slices.Clone(m.States)
	for index, jobID := range m.SupersedingJobIDs {
		if jobID != "" {
			states[index] |= supersededFlag
		}
	}
	codeList(c, &states, codeUint[CopyState])
	if c.isDecoding {
		m.States = states
	}
	for index, state := range states {
		if state&supersededFlag == 0 {
			continue
		}
		if c.isDecoding {
			m.States[index] &^= supersededFlag
			m.SetSupersedingJobID(index, "")
		}
		codeString(c, &m.SupersedingJobIDs[index])
		c.require(m.SupersedingJobIDs[index] != "", "a job ID")
	}
}
