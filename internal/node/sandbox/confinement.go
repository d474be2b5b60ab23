package sandbox

// Confinement lists the kernel's restrictions on an executor, which limit the damage of a bug in the WebAssembly runtime.
type Confinement struct {
	// HasLandlock means that it can open files only in the directories of its Config.
	HasLandlock bool
	// HasSeccomp means that it cannot open sockets, start programs, or signal or trace other processes.
	HasSeccomp bool
}

func (c Confinement) String() string {
	switch {
	case c.HasLandlock && c.HasSeccomp:
		return "Landlock and seccomp"
	case c.HasLandlock:
		return "Landlock but not seccomp, which would protect the network"
	case c.HasSeccomp:
		return "seccomp but not Landlock, which would protect the files"
	}
	return "neither Landlock nor seccomp"
}

// GetConfinement returns that of the latest executor, or nil if none has started.
func (p *Pool) GetConfinement() *Confinement { return p.executorConfig.confinement.Load() }
