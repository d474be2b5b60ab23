package blob

import "cepheid.example/ceres/internal/protocol/model"

// permitsGuestMessage refuses only requests. The other messages belong to a transfer that exists.
func (o *ExchangeOptions) permitsGuestMessage(guest model.DeviceID, data []byte) bool {
	if len(data) == 0 || data[0]&0xf != kindRequest {
		return true
	}
	message, isValid := decodeRequest(0, data)
	return isValid && o.IsOffered != nil && o.IsOffered(guest, message.ref)
}
