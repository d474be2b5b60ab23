package api

import (
	"cmp"
	"fmt"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
)

func (s *Server) listPhotos(writer http.ResponseWriter, request request) error {
	if s.config.Device.IsGuest() { // Its proxy would list none.
		return newError(client.CodeForbidden, "this device has a guest's rights, so it cannot list other crews' photos; sign in at another node to see them")
	}
	query, err := parseStrictQuery(request)
	if err = cmp.Or(err, checkPrefix(query.Get("prefix"))); err != nil {
		return err
	}
	listing, err := s.photos.List(request.Context(), query.Get("prefix"))
	if err != nil {
		return err
	}
	list := client.PhotoList{
		Photos: make([]client.Photo, len(listing.Photos)), PendingCount: listing.PendingCount, FailedCount: listing.FailedCount, FailedShardCount: listing.FailedShardCount,
	}
	ids := make([]string, len(listing.Photos))
	for index, photo := range listing.Photos {
		ids[index], list.Photos[index] = photo.ID, client.Photo{ID: photo.ID, Origin: convertOrigin(photo.Origin), Scores: *photo.Scores}
	}
	if list.Version = fmt.Sprintf("%016x", shared.HashTexts(ids...)); list.Version == query.Get("known_version") {
		list.Photos = list.Photos[:0]
	}
	return writeJSON(writer, http.StatusOK, list)
}
