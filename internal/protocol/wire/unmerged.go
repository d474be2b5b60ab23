package wire

import "cepheid.example/ceres/internal/protocol/model"

// unmergedJobsTag is the extension of a heartbeat and of its findings that holds a model.UnmergedJobs.
const unmergedJobsTag model.ExtensionTag = 9

var unmergedJobsFormat = Format[model.UnmergedJobs]{"unmerged jobs", func(c *coder, jobs *model.UnmergedJobs) {
	codeShardSet(c, (*ShardSet)(&jobs.Shards))
	codeUint(c, &jobs.PrefixMask)
}}

// EncodeUnmergedJobs returns the extension for jobs, or none if jobs is empty.
func EncodeUnmergedJobs(jobs model.UnmergedJobs) model.Extensions {
	if len(jobs.Shards) == 0 {
		return ""
	}
	return model.ExtensionFields{unmergedJobsTag: string(unmergedJobsFormat.Append(nil, &jobs))}.Encode()
}

// DecodeUnmergedJobs returns the zero value if the extension is missing or invalid.
func DecodeUnmergedJobs(extensions model.Extensions) model.UnmergedJobs {
	if extensions != "" {
		if value := extensions.Decode()[unmergedJobsTag]; value != "" {
			if jobs, err := unmergedJobsFormat.Decode([]byte(value)); err == nil {
				return *jobs
			}
		}
	}
	return model.UnmergedJobs{}
}

// MergeFindingExtensions is Extensions.Merge, except that it unites the unmerged jobs.
func MergeFindingExtensions(left, right model.Extensions) model.Extensions {
	merged := left.Merge(right)
	if left == "" || right == "" || left == right {
		return merged
	}
	union := EncodeUnmergedJobs(DecodeUnmergedJobs(left).Union(DecodeUnmergedJobs(right)))
	if union == "" {
		return merged
	}
	fields := merged.Decode()
	delete(fields, unmergedJobsTag)
	return fields.Encode().Merge(union)
}
