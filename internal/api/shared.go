package api

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/roadmap"
)

func convertSharedFile(file shared.File) client.SharedFile {
	kind := client.SharedInput
	if file.Role == shared.RoleProgram {
		kind = client.SharedProgram
	}
	converted := client.SharedFile{
		Name: file.Name, Kind: kind, Role: client.SharedRole(file.Role.String()), Content: convertContent(file.Content), Version: file.Version, Origin: convertOrigin(file.Origin),
	}
	if file.Role == shared.RoleRoads && file.Layer.Size > 0 {
		converted.CompiledDigest = file.Layer.Digest.String()
	}
	return converted
}

func convertSharedFiles(files []shared.File) []client.SharedFile {
	converted := make([]client.SharedFile, len(files))
	for index, file := range files {
		converted[index] = convertSharedFile(file)
	}
	return converted
}

// convertMissingFile makes a missing file a 404, for the requests that address it.
func convertMissingFile(err error) error {
	if errors.Is(err, client.CodeSharedMissing) {
		return newError(client.CodeNotFound, "%v", err)
	}
	return err
}

func (s *Server) listSharedFiles(writer http.ResponseWriter, request request) error {
	if request.query.Has("name") {
		files, err := s.shared.FindFiles(request.Context(), request.query["name"]...)
		if err != nil {
			return convertMissingFile(err)
		}
		return writeJSON(writer, http.StatusOK, client.SharedFileList{Files: convertSharedFiles(files)})
	}
	table, err := s.shared.ReadTable(request.Context())
	if err != nil {
		return err
	}
	names, err := table.ListNames()
	if err != nil {
		return err
	}
	list := client.SharedFileList{Files: []client.SharedFile{}}
	for _, versions := range names {
		if err := versions.CheckConflict(); err != nil {
			list.Conflicts = append(list.Conflicts, client.SharedConflict{Name: versions[0].Name, Message: err.Error(), Versions: convertSharedFiles(versions.ListPublished())})
		} else {
			list.Files = append(list.Files, convertSharedFile(versions[0]))
		}
	}
	return writeJSON(writer, http.StatusOK, list)
}

func parseMapOptions(query url.Values) roadmap.Options {
	return roadmap.Options{Ignore: query["ignore"], Closes: query["closes"], Bounds: query.Get("bbox")}
}

func (s *Server) putSharedFile(writer http.ResponseWriter, request request) error {
	query, err := parseStrictQuery(request) // A dropped replaces would allow another version.
	if err = cmp.Or(err, shared.CheckName(request.jobID)); err != nil {
		return err
	}
	role, isValid := shared.ParseRole(query.Get("role"))
	if !isValid {
		return newError(client.CodeInvalidRequest, "role is %.40q; expected roads, closures, data or program", query.Get("role"))
	}
	content, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	publication := shared.Publication{
		Name: request.jobID, Content: content, FileName: query.Get("file"), Role: role, MapOptions: parseMapOptions(query),
		Replaces: query["replaces"], RequestID: query.Get("request_id"),
	}
	if request.credential.role < roleOwner {
		publication.GuestToken = signGuestToken(s.token, request.credential.expiresAt)
	}
	result, err := s.shared.Publish(request.Context(), publication)
	if err != nil {
		return err
	}
	file := convertSharedFile(result.File)
	file.Notices = result.Notices
	return writeJSON(writer, http.StatusOK, file)
}

func (s *Server) getSharedFile(writer http.ResponseWriter, request request) error {
	if content, isCached := s.closures.FindCachedContent(request.jobID); isCached {
		writeBytes(writer, bytes.NewReader(content), uint32(len(content)))
		return nil
	}
	refs, err := s.shared.ResolveContents(request.Context(), request.jobID)
	if err != nil {
		return convertMissingFile(err)
	}
	content, err := s.shared.OpenContent(request.Context(), refs[0])
	if err != nil {
		return convertMissingFile(err)
	}
	defer content.Close()
	if request.credential.role == roleOwner && request.Method == http.MethodGet {
		s.shared.RecordDownload(request.jobID, refs[0])
	}
	writeBytes(writer, content, refs[0].Size)
	return nil
}

func writeBytes(writer http.ResponseWriter, content io.Reader, size uint32) {
	header := writer.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Length", strconv.Itoa(int(size)))
	if _, err := io.Copy(renewingWriter{writer}, content); err != nil {
		// The status is already sent. Aborting keeps the client from accepting a prefix.
		panic(http.ErrAbortHandler)
	}
}

func (s *Server) deleteSharedFile(writer http.ResponseWriter, request request) error {
	query, err := parseStrictQuery(request)
	if err == nil {
		err = s.shared.Unpublish(request.Context(), request.jobID, query.Get("request_id"), query["replaces"])
	}
	if err != nil {
		return convertMissingFile(err)
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
