package api

import (
	"cmp"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	lostDeviceLifetime   = time.Hour
	maxListedLostDevices = 20
)

func (s *Server) getOverview(writer http.ResponseWriter, request request) error {
	status := s.config.Device.GetStatus()
	var view node.View
	if !status.IsAttached || status.Proxy != nil {
		view, _ = s.config.Device.ReadView(request.Context()) // After an error it is empty, and the status names the cause.
	}
	return writeJSON(writer, http.StatusOK, makeOverview(&status, view))
}

func makeOverview(status *node.Status, view node.View) client.Overview {
	overview := client.Overview{
		LostDevices: []client.LostDevice{}, SampledShare: float64(status.HeldShards) / model.ShardCount,
		SampledCommits: status.CommitCount, SampledBacklog: status.PendingRecords, UptimeMillis: status.Uptime.Milliseconds(),
	}
	sites := map[model.SiteID]client.SiteOverview{}
	addMember := func(member *model.Member, isLost bool) {
		id := member.GetSiteID()
		site := sites[id]
		host, _, _ := net.SplitHostPort(member.Address) // a member's address has a port
		site.Address, site.Self = min(cmp.Or(site.Address, host), host), site.Self || member.Device == status.Device
		if name := member.Name; name != "" {
			site.DeviceName = min(cmp.Or(site.DeviceName, name), name)
		}
		if isLost {
			site.LostCount++
		} else {
			site.PresentCount, site.Workers = site.PresentCount+1, site.Workers+int(member.Workers)
		}
		sites[id] = site
	}
	for _, member := range view.Members {
		if !member.IsAbsent() {
			addMember(member, false)
		}
	}
	for _, departure := range slices.Backward(view.Departures) {
		member, age := departure.Member, time.Since(departure.Time)
		if age > lostDeviceLifetime {
			break
		}
		addMember(member, true)
		if len(overview.LostDevices) < maxListedLostDevices {
			overview.LostDevices = append(overview.LostDevices, client.LostDevice{
				DeviceID: member.Device.String(), DeviceName: member.Name, Address: member.Address, AgeSeconds: int64(age.Seconds()),
			})
		}
	}
	overview.Sites = slices.AppendSeq([]client.SiteOverview{}, maps.Values(sites))
	slices.SortFunc(overview.Sites, func(left, right client.SiteOverview) int {
		return cmp.Or(right.LostCount-left.LostCount, cmp.Compare(left.Address, right.Address), right.PresentCount-left.PresentCount)
	})
	return overview
}
