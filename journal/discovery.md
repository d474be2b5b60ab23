# Discovery on a crowded link

## Problem

With ordinary DNS-SD, every instance answers every query. 500 devices joining a link that has 500 members would cause 250,000 multicast answers, and multicast on Wi-Fi is sent at the lowest rate. A joiner needs only one member's address.

## Choice

A general mDNS library answers every query, so the responder is written on `golang.org/x/net/dns/dnsmessage`. No library was measured.

Members answer after a random delay and stay silent once three others have answered. With a uniform delay of 500 ms, 500 members and 100 ms of multicast latency, about 100 would answer before hearing anyone (calculated). The delay's density therefore grows exponentially towards its end, so that the earliest answers are far apart. A lone member pays for that with a delay of nearly 500 ms.

Results of `go test -v ./internal/node/discovery`, from the real scheduling code on a simulated link:

| Case | Packets |
| --- | --- |
| One query, 50 or 500 members, 5 ms latency | 3 answers |
| One query, 500 members, 100 ms latency | 13 answers |
| 500 joiners and one member, for 30 s | 58 queries, 21 answers |
| 500 devices without a majority, steady state | 21.5 announcements and 1 query a second |
| Every device connected | none |

The first design had two states, browsing or not. It fails in two ways. If joiners answer, their answers suppress those of the only member, and fill each other's contact lists with useless addresses. If only connected members answer, a mesh that lost power and came back with new addresses never finds itself. Hence the third state: a device with a view but no majority announces itself, at an interval that grows with the number of others that do. The first seconds of such a restart still cost one announcement from each device.
