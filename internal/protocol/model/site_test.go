package model

import "testing"

func TestSiteIsLabelOrSubnet(t *testing.T) {
	makeMember := func(label uint32, address string) Member { return Member{Peer: Peer{Address: address}, Site: label} }
	sites := [][]Member{
		{makeMember(0, "10.0.1.1:7420"), makeMember(0, "10.0.1.254:8000"), makeMember(0, "[::ffff:10.0.1.7]:7420")},
		{makeMember(0, "10.0.0.1:7420")},
		{makeMember(0, "[fd00:0:0:1::1]:7420"), makeMember(0, "[fd00:0:0:1:ffff::2]:7420")},
		{makeMember(0, "[fd00::1]:7420")},
		{makeMember(0, "[fe80::1%eth0]:7420"), makeMember(0, "[fe80::2%wlan0]:7420")},
		{makeMember(0x0a0001, "10.0.1.2:7420"), makeMember(0x0a0001, "192.168.0.1:7420"), makeMember(0x0a0001, "pi.local:7420")},
		{makeMember(2, "10.0.1.3:7420")},
		{makeMember(0, "pi.local:7420"), makeMember(0, "laptop.local:7420")},
	}
	indexes := map[SiteID]int{}
	for index, members := range sites {
		indexes[members[0].GetSiteID()] = index
	}
	for expected, members := range sites {
		for _, member := range members {
			if actual, isKnown := indexes[member.GetSiteID()]; !isKnown || actual != expected {
				t.Errorf("%s with label %d has site ID %x; expected that of site %d alone", member.Address, member.Site, member.GetSiteID(), expected)
			}
		}
	}
}
