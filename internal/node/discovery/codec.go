package discovery

import (
	"bytes"
	"net/netip"
	"slices"

	"golang.org/x/net/dns/dnsmessage"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	serviceSuffix = "._ceres._udp.local."
	versionText   = "txtvers=1"
	connectedText = "connected"
	recordTTL     = 10 // seconds; short, because no goodbye is sent
	// uniqueClass is IN with the cache-flush bit, for records that only one device owns.
	uniqueClass = dnsmessage.ClassINET | 1<<15
)

// packet is a query for the mesh, or one device's announcement.
type packet struct {
	isQuery     bool
	address     netip.AddrPort
	isConnected bool
}

type codec struct {
	meshLabel               []byte
	subtype, instance, host dnsmessage.Name
}

func newCodec(mesh identity.MeshID, device model.DeviceID) codec {
	return codec{
		meshLabel: []byte(mesh.String()),
		subtype:   dnsmessage.MustNewName("_" + mesh.String() + "._sub" + serviceSuffix),
		instance:  dnsmessage.MustNewName(device.String() + serviceSuffix),
		host:      dnsmessage.MustNewName("ceres-" + device.String() + ".local."),
	}
}

func (c *codec) encode(p packet) ([]byte, error) {
	if p.isQuery {
		query := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: c.subtype, Type: dnsmessage.TypePTR, Class: dnsmessage.ClassINET}}}
		return query.Pack()
	}
	texts := []string{versionText}
	if p.isConnected {
		texts = append(texts, connectedText)
	}
	newRecord := func(name dnsmessage.Name, class dnsmessage.Class, body dnsmessage.ResourceBody) dnsmessage.Resource {
		return dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: name, Class: class, TTL: recordTTL}, Body: body}
	}
	var host dnsmessage.ResourceBody = &dnsmessage.AAAAResource{AAAA: p.address.Addr().As16()}
	if p.address.Addr().Is4() {
		host = &dnsmessage.AResource{A: p.address.Addr().As4()}
	}
	response := dnsmessage.Message{
		Header: dnsmessage.Header{Response: true, Authoritative: true},
		Answers: []dnsmessage.Resource{
			newRecord(c.subtype, dnsmessage.ClassINET, &dnsmessage.PTRResource{PTR: c.instance}),
			newRecord(c.instance, uniqueClass, &dnsmessage.SRVResource{Port: p.address.Port(), Target: c.host}),
			newRecord(c.instance, uniqueClass, &dnsmessage.TXTResource{TXT: texts}),
			newRecord(c.host, uniqueClass, host),
		},
	}
	return response.Pack()
}

// decode returns false for a packet that is malformed, concerns something else, or is this device's own announcement.
func (c *codec) decode(data []byte) (p packet, isRelevant bool) {
	var message dnsmessage.Message
	if !bytes.Contains(data, c.meshLabel) || message.Unpack(data) != nil {
		return packet{}, false
	}
	if !message.Response {
		return packet{isQuery: true}, slices.ContainsFunc(message.Questions, func(question dnsmessage.Question) bool {
			return question.Type == dnsmessage.TypePTR && question.Name.String() == c.subtype.String()
		})
	}
	records := slices.Concat(message.Answers, message.Additionals)
	pointer := findRecord[dnsmessage.PTRResource](records, c.subtype)
	if pointer == nil || pointer.PTR.String() == c.instance.String() {
		return packet{}, false
	}
	service, text := findRecord[dnsmessage.SRVResource](records, pointer.PTR), findRecord[dnsmessage.TXTResource](records, pointer.PTR)
	if service == nil || service.Port == 0 || text == nil || !slices.Contains(text.TXT, versionText) {
		return packet{}, false
	}
	var ip netip.Addr
	if host := findRecord[dnsmessage.AResource](records, service.Target); host != nil {
		ip = netip.AddrFrom4(host.A)
	} else if host := findRecord[dnsmessage.AAAAResource](records, service.Target); host != nil {
		ip = netip.AddrFrom16(host.AAAA)
	}
	return packet{address: netip.AddrPortFrom(ip, service.Port), isConnected: slices.Contains(text.TXT, connectedText)}, ip.IsValid()
}

func findRecord[Body any](records []dnsmessage.Resource, name dnsmessage.Name) *Body {
	for _, record := range records {
		if body, hasType := any(record.Body).(*Body); hasType && record.Header.TTL > 0 && record.Header.Name.String() == name.String() {
			return body
		}
	}
	return nil
}
