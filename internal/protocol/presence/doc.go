// Package presence shows in four one-way delays that a majority of the latest view was
// connected to this device after a request (B3). A barrier round takes six.
//
// A device sends its request to a poller, which asks a random sample of the present members
// directly or, with sites, has the poller of each site count its members. A poll records no marks
// and does not show that an epoch is open. It serves only P4, for writes that are safe without a barrier.
//
// catalog_poll.go lets a poll serve a read of the catalog (N2).
// client.go sends a device's requests, and poller.go answers them; standby.go replaces one that fails.
// plan.go computes the size of the sample and the number of replies that it needs, and sample.go draws and
// counts it. With sites, site_poll.go adds up the counts that site_counter.go takes in each site.
// site_plan.go lets large sites count only a sample.
// site_monitor.go notices a site that is silent.
package presence
