package core

// Pause is like SetAcceptingJobs(false), but first starts the queued jobs that may be saved. No job starts after the call of done.
func (c *Core) Pause(done func()) { c.scheduler.Pause(done) }

// ReportOwnFault lists this device as a faulty worker, because it was one under an earlier ID. It needs a view.
func (c *Core) ReportOwnFault(jobID string) { c.scheduler.ReportFaultyWorker(c.env.Self.Device, jobID) }
