package cli

import (
	"os"
	"path/filepath"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/template"
)

// idFlags choose the ID of a submitted job.
type idFlags struct {
	ID         jobID  `xor:"id" placeholder:"ID" help:"The job ID, for a single input. The default is derived from the input."`
	RandomID   bool   `xor:"id" name:"random-id" help:"Run the job anew, under a random ID."`
	Day        string `placeholder:"YYYY-MM-DD" help:"The day in whose sum a sheet counts. The default is today."`
	ConfirmDay bool   `help:"Accept a --day that is not yesterday, today or tomorrow."`
	Add        bool   `help:"The sheet is a delivery, which adds to the other deliveries of its sites."`
	Separate   bool   `help:"The sheet adds to all sheets that its sites have on that day."`
	Again      bool   `help:"Count a sheet although the same file was sent for another day."`
}

// selectsSheets reports whether the inputs are sheets, for which the node chooses the IDs.
func (f *idFlags) selectsSheets(builtinName string, hasPrefix bool, parameters *client.Parameters) (bool, error) {
	areSheets := builtinName == sheet.ProgramName && f.ID == "" && !f.RandomID && !hasPrefix
	if areSheets && parameters.HasProgramParameters() || builtinName == sheet.ProgramName && !template.AreOptions(parameters) {
		return false, newUsageError("%s takes no --env or --shared, and its arguments only with --id or --prefix; a sheet gets those of `ceres answer`",
			sheet.ProgramName)
	}
	if !areSheets && f.makeSheetOptions("", false) != (client.SheetOptions{}) {
		return false, newUsageError("--day, --add, --separate and --again need the built-in %s, without --id, --prefix or --random-id", sheet.ProgramName)
	}
	return areSheets, nil
}

// warnOutsideDay tells the sender of a sheet that `ceres sum` will not count it under id.
func warnOutsideDay(console *Console, builtinName, id string) {
	if builtinName == sheet.ProgramName && id != "" && sheet.GetDay(id) == "" {
		console.printNotice("note: job ID %q names no day, so `ceres sum` reports it until `ceres assign` gives it one", id)
	}
}

func (f *idFlags) makeSheetOptions(path string, needsVerification bool) client.SheetOptions {
	name := getFileName(path)
	if f.Add && name != "" && filepath.IsLocal(path) { // equal deliveries may differ only in their directories
		name = filepath.ToSlash(filepath.Clean(path))
	}
	options := client.SheetOptions{Name: name, Day: f.Day, ConfirmsDay: f.ConfirmDay, IsDelivery: f.Add, IsSeparate: f.Separate, CountsAgain: f.Again}
	options.NeedsVerification, options.ModifiedMillis = needsVerification, readModifiedMillis(path)
	return options
}

// readModifiedMillis returns 0 unless path names a regular file.
func readModifiedMillis(path string) int64 {
	info, err := os.Stat(path)
	if err != nil || path == stdinPath || !info.Mode().IsRegular() {
		return 0
	}
	return info.ModTime().UnixMilli()
}

func (f *idFlags) makeJobID(session *session, program client.Program, input []byte, parameters *client.Parameters) string {
	if f.RandomID {
		return client.GenerateJobID(session.status.AvoidedShardIDs...)
	}
	return parameters.DeriveJobID(program.Digest, input)
}
