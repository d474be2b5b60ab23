package placement

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestRelayedBlobEntersEachSiteOnce(t *testing.T) {
	for _, siteCount := range []int{1, 2, 8, 30} {
		change := &model.ViewChange{}
		for number := 1; number < 40*siteCount; number++ {
			member := makeMember(number, 1)
			member.Address = fmt.Sprintf("10.0.%d.%d:7420", number%siteCount, 1+number/siteCount)
			change.Admitted = append(change.Admitted, member)
		}
		view := makeView(1, 1).ApplyChange(change)
		for index, origin := range view.Members[:10] {
			blob := model.Digest{byte(index)}
			getSource := func(receiver *model.Member) *model.Member {
				return append(view.ListRelaySources(blob, receiver.Device, origin.Device), origin)[0]
			}
			inboundCounts, outboundCounts := map[model.SiteID]int{}, map[model.SiteID]int{}
			for _, receiver := range view.Members {
				if receiver == origin {
					continue
				}
				if source := getSource(receiver); source.GetSiteID() != receiver.GetSiteID() {
					inboundCounts[receiver.GetSiteID()]++
					outboundCounts[source.GetSiteID()]++
				}
				for device, hopCount := receiver, 0; device != origin; device, hopCount = getSource(device), hopCount+1 {
					if hopCount > maxRelayChainLength+3 {
						t.Fatalf("%d sites: %s is more than %d hops from the origin", siteCount, receiver.Address, hopCount)
					}
				}
			}
			for _, site := range view.ListSites() {
				expectedInbound, maxOutbound := 1, 1
				if site.ID == origin.GetSiteID() {
					expectedInbound, maxOutbound = 0, 1+(siteCount-1)/maxRelayChainLength
				}
				if inboundCounts[site.ID] != expectedInbound || outboundCounts[site.ID] > maxOutbound {
					t.Errorf("%d sites: a site receives %d copies and sends %d; expected %d and at most %d",
						siteCount, inboundCounts[site.ID], outboundCounts[site.ID], expectedInbound, maxOutbound)
				}
			}
		}
	}
}
