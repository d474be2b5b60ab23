package cli

import (
	"strings"

	"rsc.io/qr"
)

// qrQuietZone is the light border, in modules, that the QR standard requires.
const qrQuietZone = 4

// renderQRCode draws two rows of modules per line, black on white in any terminal theme.
func renderQRCode(code *qr.Code) string {
	blocks := map[[2]bool]string{{false, false}: " ", {true, false}: "▀", {false, true}: "▄", {true, true}: "█"}
	var text strings.Builder
	for y := -qrQuietZone; y < code.Size+qrQuietZone; y += 2 {
		text.WriteString("\x1b[30;107m")
		for x := -qrQuietZone; x < code.Size+qrQuietZone; x++ {
			text.WriteString(blocks[[2]bool{code.Black(x, y), code.Black(x, y+1)}])
		}
		text.WriteString("\x1b[0m\n")
	}
	return text.String()
}
