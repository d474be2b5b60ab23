package api

import (
	"bytes"
	"net/http"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
)

func listPrograms(writer http.ResponseWriter, _ request) error {
	var list client.BuiltinProgramList
	for _, program := range programs.List() {
		list.Builtin = append(list.Builtin, client.BuiltinProgram{Name: program.Name, Description: program.Description})
	}
	return writeJSON(writer, http.StatusOK, list)
}

func (s *Server) postProgram(writer http.ResponseWriter, request request) error {
	if err := checkPayloadSize(request.ContentLength); err != nil {
		return err
	}
	module := request.Body
	if request.query.Has("builtin") {
		builtin, err := programs.Load(request.query.Get("builtin"))
		if err != nil {
			return newError(client.CodeInvalidProgram, "%v", err)
		}
		module = bytes.NewReader(builtin)
	}
	program, err := s.config.Device.PutProgram(request.Context(), module)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, client.Program{Digest: program.Digest.String()})
}
