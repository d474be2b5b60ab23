package core

// Pause is like SetAcceptingJobs(false), but first starts the queued jobs that may be saved. No job starts after the call of done.
func (c *Core) Pause(done func()) { c.scheduler.Pause(done) }
