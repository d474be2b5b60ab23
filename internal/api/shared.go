package api

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
)

func convertSharedFile(file shared.File) client.SharedFile {
	return client.SharedFile{Name: file.Name, Kind: file.Kind, Content: convertContent(file.Content), Version: file.Version, Origin: convertOrigin(file.Origin)}
}

// convertMissingFile makes a missing file a 404, for the requests that address it.
func convertMissingFile(err error) error {
	if errors.Is(err, client.CodeSharedMissing) {
		return newError(client.CodeNotFound, "%v", err)
	}
	return err
}

func (s *Server) listSharedFiles(writer http.ResponseWriter, request request) (err error) {
	var files []shared.File
	switch isPolling, parseErr := parseBoolean(request.query, "poll"); {
	case parseErr != nil:
		return parseErr
	case request.query.Has("name"):
		files, err = s.shared.FindFiles(request.Context(), request.query["name"])
	case isPolling:
		files, err = s.shared.PollFiles(request.Context())
	default:
		files, err = s.shared.List(request.Context())
	}
	if err != nil {
		return convertMissingFile(err)
	}
	list := client.SharedFileList{Files: make([]client.SharedFile, len(files))}
	for index, file := range files {
		list.Files[index] = convertSharedFile(file)
	}
	return writeJSON(writer, http.StatusOK, list)
}

func (s *Server) putSharedFile(writer http.ResponseWriter, request request) error {
	err := shared.CheckName(request.jobID)
	if err != nil {
		return err
	}
	content, release, err := s.readBody(request)
	if err != nil {
		return err
	}
	defer release()
	if shared.ClassifyContent(content) == client.SharedProgram && request.credential.role < roleOwner {
		return newError(client.CodeForbidden, "publishing a program needs the node's own token, not a guest token")
	}
	file, err := s.shared.Publish(request.Context(), shared.Publication{
		Name: request.jobID, Content: content, FileName: request.query.Get("file"), RequestID: request.query.Get("request_id"), IsByGuest: request.credential.role < roleOwner,
	})
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, convertSharedFile(file))
}

func (s *Server) getSharedFile(writer http.ResponseWriter, request request) error {
	ref, err := s.shared.ResolveContent(request.Context(), request.jobID)
	if err != nil {
		return convertMissingFile(err)
	}
	content, err := s.shared.OpenContent(request.Context(), ref)
	if err != nil {
		return convertMissingFile(err)
	}
	defer content.Close()
	writeBytes(writer, content, ref.Size)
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
	err := s.shared.Unpublish(request.Context(), request.jobID, request.query.Get("request_id"))
	if err != nil {
		return convertMissingFile(err)
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
