package model

import "slices"

// maxRecoveryCount bounds Policy.Recoveries; the oldest is forgotten.
const maxRecoveryCount = 64

// Recovery is the quorum that has composed the recovery view of Epoch. One without a record counts as QuorumRestarted.
type Recovery struct {
	Epoch Epoch
	Class QuorumClass
}

// AddRecoveryClass records the quorum that has composed the recovery view of epoch.
func (p *Policy) AddRecoveryClass(epoch Epoch, class QuorumClass) {
	p.Recoveries = slices.Concat(p.Recoveries[max(0, len(p.Recoveries)+1-maxRecoveryCount):], []Recovery{{epoch, class}})
}

// HasRecoveryClass reports whether AddRecoveryClass has recorded the recovery view of epoch.
func (p *Policy) HasRecoveryClass(epoch Epoch) bool {
	_, isRecorded := p.listRecoveryClasses()[epoch]
	return isRecorded
}

func (p *Policy) listRecoveryClasses() map[Epoch]QuorumClass {
	classes := map[Epoch]QuorumClass{}
	for _, recovery := range p.Recoveries {
		classes[recovery.Epoch] = recovery.Class
	}
	return classes
}
