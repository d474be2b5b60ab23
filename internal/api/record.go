package api

import (
	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// ConvertRecord returns the JSON form of record's spec and outcome, without a state and without the output's bytes.
func ConvertRecord(record *model.Record) client.Job {
	job := client.Job{ID: record.ID, Spec: convertSpec(record.Spec), Origin: convertOrigin(record.Origin)}
	if record.IsDone() {
		job.Outcome = convertOutcome(record.Outcome, nil)
	}
	return job
}
