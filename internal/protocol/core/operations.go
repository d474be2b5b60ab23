package core

import (
	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// ListPage lists the jobs whose keys are not below from, up to about maxSize bytes, and calls done exactly once.
func (c *Core) ListPage(filter model.ListFilter, from model.JobKey, maxSize int, done func(model.ListPage)) {
	c.listing.ListPage(filter, from, maxSize, done)
}

// Describe asks a job's group and lease holders what they know about it, and calls done exactly once.
func (c *Core) Describe(id string, done func(model.JobDescription)) {
	c.describer.Describe(model.HashJobID(id), done)
}

func (c *Core) makeJobReport(key model.JobKey) model.JobReport {
	report := c.register.MakeReport(key)
	report.Activity, report.Phases = c.scheduler.GetActivity(key), c.scheduler.FindPhaseTimes(key)
	return report
}

// SurveyMembers finds the members of the installed view that answer, and calls done exactly once.
func (c *Core) SurveyMembers(done func(membership.Survey)) { c.membership.SurveyMembers(done) }

// SetAddress changes the address that the view lists for this device.
func (c *Core) SetAddress(address string) { c.membership.SetAddress(address) }
