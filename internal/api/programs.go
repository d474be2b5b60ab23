package api

import (
	"net/http"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
)

var listBuiltinPrograms = sync.OnceValue(func() client.BuiltinProgramList {
	list := client.BuiltinProgramList{Digests: map[string][]string{}}
	for _, program := range programs.List() {
		module, _ := programs.Load(program.Name) // it is embedded
		list.Digests[program.Name] = programs.ListDigests(program.Name)
		list.Builtin = append(list.Builtin, client.BuiltinProgram{Name: program.Name, Description: program.Description, Size: len(module)})
	}
	return list
})

func listPrograms(writer http.ResponseWriter, _ request) error {
	return writeJSON(writer, http.StatusOK, listBuiltinPrograms())
}

func (s *Server) postProgram(writer http.ResponseWriter, request request) error {
	if err := checkPayloadSize(request.ContentLength); err != nil {
		return err
	}
	if request.query.Has("builtin") {
		digest, err := s.shared.InstallBuiltin(request.Context(), request.query.Get("builtin"))
		if err != nil {
			return err
		}
		return writeJSON(writer, http.StatusOK, client.Program{Digest: digest.String()})
	}
	program, err := s.config.Device.PutProgram(request.Context(), request.Body)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, client.Program{Digest: program.Digest.String()})
}
