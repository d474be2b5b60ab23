package wire

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// tagCarriers names the value that carries each tag whose number a tag of another value has too.
// Any other tag, and so each new one, needs a number of its own.
var tagCarriers = map[string]string{
	"model.MemberVersionTag": "member", "model.MemberNameTag": "member",
	"model.retainedDevicesTag": "policy", "model.recoveryClassesTag": "policy", "model.revokedDevicesTag": "policy",
	"model.departedDevicesTag": "policy", "placement.missingDevicesTag": "policy",
	"model.earlierPeakTag": "view change", "model.repeatedDeparturesTag": "view change",
	"transport.retainedInstanceTag": "handshake",
	"tree.queueingDeviceTag":        "heartbeat", "tree.disputingDeviceTag": "heartbeat",
	"tree.outboxQueryTag": "survey call", "tree.missingCountTag": "survey findings", "tree.refusedForkTag": "survey findings",
	"wire.formerMemberSinceTag": "envelope", "wire.spaceReportTag": "envelope",
}

func TestExtensionTagsDoNotCollide(t *testing.T) {
	declaration, sources := regexp.MustCompile(`(?m)(\w+) +(?:model\.)?ExtensionTag += (\d+) *(?://.*)?$`), os.DirFS("../..")
	namesByNumber := map[string][]string{}
	err := fs.WalkDir(sources, ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(filePath) != ".go" || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(sources, filePath)
		for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
			name, number := path.Base(path.Dir(filePath))+"."+match[1], match[2]
			for _, other := range namesByNumber[number] {
				if tagCarriers[name] == "" || tagCarriers[other] == "" || tagCarriers[name] == tagCarriers[other] {
					t.Errorf("%s and %s both have the number %s", other, name, number)
				}
			}
			namesByNumber[number] = append(namesByNumber[number], name)
		}
		return err
	})
	if err != nil || len(namesByNumber) == 0 {
		t.Fatalf("found %d tag numbers, with the error %v", len(namesByNumber), err)
	}
}
