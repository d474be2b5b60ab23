package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"cepheid.example/ceres/client"
)

type metrics struct {
	handler           http.Handler
	phases            *phaseCollector
	errors            *prometheus.CounterVec
	submissionSeconds map[client.State]prometheus.Observer
}

func newMetrics(server *Server) *metrics {
	errors := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "ceres_api_errors_total", Help: "Error responses, by error code."}, []string{"code"})
	submissionSeconds := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "ceres_submission_duration_seconds", Help: "Time from a submission to its answer, by the state in the answer.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30, 60},
	}, []string{"state"})
	registry, phases := prometheus.NewRegistry(), &phaseCollector{}
	registry.MustRegister(errors, phases, submissionSeconds, deviceCollector{server},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return &metrics{
		// A gzip writer would cost each node about 1 MiB for a 10 KB response.
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}),
		errors:  errors,
		phases:  phases,
		submissionSeconds: map[client.State]prometheus.Observer{
			client.StateSaved:     submissionSeconds.WithLabelValues(string(client.StateSaved)),
			client.StateCommitted: submissionSeconds.WithLabelValues(string(client.StateCommitted)),
		},
	}
}

func (s *Server) getMetrics(writer http.ResponseWriter, request request) error {
	s.metrics.handler.ServeHTTP(writer, request.Request)
	return nil
}

// deviceCollector reads the device's status once per scrape.
type deviceCollector struct{ server *Server }

// Describe sends nothing, which makes the collector unchecked.
func (deviceCollector) Describe(chan<- *prometheus.Desc) {}

func (c deviceCollector) Collect(output chan<- prometheus.Metric) {
	status := c.server.config.Device.GetStatus()
	queuedCount, rejectedCount := c.server.config.Outbox.CountEntries()
	emitGauge := func(name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("ceres_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	emitCounter := func(name, help string, value uint64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("ceres_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(value))
	}
	booleanValues := map[bool]float64{true: 1}
	emitGauge("epoch", "Epoch of the installed view.", float64(status.Epoch))
	emitGauge("members", "Members of the installed view.", float64(status.MemberCount))
	emitGauge("ready", "1 if this device is a member that has caught up.", booleanValues[status.IsReady])
	emitGauge("has_majority", "1 if a majority of the view answers.", booleanValues[status.HasMajority])
	emitCounter("proxied_requests", "Requests of attached devices that this member has received.", status.ProxiedRequests)
	emitGauge("paused", "1 if job execution is paused.", booleanValues[!status.IsAcceptingJobs])
	emitGauge("held_shards", "Shards whose group includes this device.", float64(status.HeldShards))
	emitGauge("unsynced_shards", "Held shards that this device is still copying.", float64(status.UnsyncedShards))
	emitGauge("blocked_shards", "Held shards that wait for unreachable devices.", float64(len(status.BlockedShards)))
	emitGauge("pending_records", "Uncommitted records on this device.", float64(status.PendingRecords))
	emitGauge("active_tasks", "Jobs that this device drives.", float64(status.ActiveTasks))
	emitGauge("workers", "Jobs that this device can run at once.", float64(status.Workers))
	emitGauge("running_jobs", "Jobs in the sandbox now.", float64(status.RunningJobs))
	emitGauge("free_disk_bytes", "Space left for the data directory.", float64(status.FreeDiskBytes))
	emitGauge("outbox_queued_jobs", "Jobs in the outbox that wait for the mesh.", float64(queuedCount))
	emitGauge("outbox_rejected_jobs", "Jobs in the outbox that can never be saved.", float64(rejectedCount))
	emitCounter("submissions", "Submissions to this device.", status.Submissions)
	emitCounter("reads", "Reads through this device.", status.Reads)
	emitCounter("executions", "Sandbox runs started, without reruns.", status.Executions)
	emitCounter("execution_failures", "Sandbox runs in which the device failed, not the job.", status.ExecutionFailures)
	emitCounter("messages_received", "Protocol messages received.", status.MessagesReceived)
	emitCounter("malformed_messages", "Authenticated messages that did not decode.", status.MalformedMessages)
	emitCounter("dropped_messages", "Messages refused by the full event queue.", status.DroppedMessages)
	emitCounter("datagrams_sent", "Mesh datagrams sent.", status.DatagramsSent)
	emitCounter("datagrams_received", "Mesh datagrams received.", status.DatagramsReceived)
	emitCounter("bytes_sent", "Mesh bytes sent.", status.BytesSent)
	emitCounter("bytes_received", "Mesh bytes received.", status.BytesReceived)
	emitCounter("blob_bytes_sent", "Bytes of programs, inputs and outputs sent.", status.BlobBytesSent)
	emitCounter("blob_bytes_received", "Bytes of programs, inputs and outputs received.", status.BlobBytesReceived)
	emitCounter("repair_bytes_received", "Bytes of sync, handover and view snapshot messages received.", status.RepairBytesReceived)
	emitCounter("repaired_bytes", "Bytes of the records that repair has added.", status.RepairedBytes)
	emitCounter("store_syncs", "Disk syncs of the record store.", status.StoreSyncs)
	output <- prometheus.MustNewConstMetric(prometheus.NewDesc("ceres_store_sync_seconds_total", "Time that those syncs and their writes took.", nil, nil),
		prometheus.CounterValue, status.StoreSyncTime.Seconds())
	emitCounter("views_installed", "Views installed.", status.ViewsInstalled)
	emitCounters := func(name, help, label string, values map[string]uint64) {
		description := prometheus.NewDesc("ceres_"+name+"_total", help, []string{label}, nil)
		for labelValue, value := range values {
			output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), labelValue)
		}
	}
	emitCounters("reruns", "Sandbox runs that check a result or restore an output, by purpose.", "purpose", status.Reruns)
	emitCounters("refusals", "Submissions and reads that were not admitted, by reason.", "reason", status.Refusals)
	emitCounters("messages_sent", "Protocol messages sent, second copies included, by type.", "type", status.MessagesSent)
	emitCounters("message_bytes_sent", "Encoded size of those messages, by type.", "type", status.MessageBytesSent)
	emitCounters("datagrams_sent_by_content", "Mesh datagrams sent, by what they carry.", "content", status.DatagramsSentByContent)
	emitCounters("bytes_sent_by_content", "Size of those datagrams, by what they carry.", "content", status.BytesSentByContent)
	emitCounters("datagram_drops", "Mesh datagrams discarded, by cause.", "cause", status.DatagramDrops)
}
