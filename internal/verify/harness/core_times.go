package harness

// CoreTimes holds the seconds that cores have spent in each state of /proc/stat.
type CoreTimes struct {
	User   float64 `json:"user"`
	Kernel float64 `json:"kernel"`
	// Interrupts is mostly the delivery of datagrams.
	Interrupts float64 `json:"interrupts"`
	// DiskWait is idle time during a disk request.
	DiskWait float64 `json:"disk_wait"`
	// Stolen is the time for which a virtual machine's host withheld a core.
	Stolen float64 `json:"stolen"`
	Idle   float64 `json:"idle"`
}

func (t CoreTimes) addScaled(other CoreTimes, factor float64) CoreTimes {
	return CoreTimes{
		User: t.User + factor*other.User, Kernel: t.Kernel + factor*other.Kernel, Interrupts: t.Interrupts + factor*other.Interrupts,
		DiskWait: t.DiskWait + factor*other.DiskWait, Stolen: t.Stolen + factor*other.Stolen, Idle: t.Idle + factor*other.Idle,
	}
}

// Add returns the sum of both.
func (t CoreTimes) Add(other CoreTimes) CoreTimes { return t.addScaled(other, 1) }

// Subtract returns the times since earlier.
func (t CoreTimes) Subtract(earlier CoreTimes) CoreTimes { return t.addScaled(earlier, -1) }

// ConvertToShares scales the times to a sum of 1, unless all are 0.
func (t CoreTimes) ConvertToShares() CoreTimes {
	total := t.User + t.Kernel + t.Interrupts + t.DiskWait + t.Stolen + t.Idle
	if total == 0 {
		return t
	}
	return CoreTimes{}.addScaled(t, 1/total)
}
