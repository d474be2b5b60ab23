package cli

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"rsc.io/qr"
)

func TestEscapeControls(t *testing.T) {
	for text, expected := range map[string]string{
		`São "7" \ 洪水 ` + "\uFFFD":  `São "7" \ 洪水 ` + "\uFFFD",
		"\x1b[2J\r\x9b\u009b\u202e": `\x1b[2J\r\x9b\u009b\u202e`,
		"a\tb\n":                    `a\tb\n`,
	} {
		if actual := escapeLine(text); actual != expected {
			t.Errorf("escapeLine(%q) = %q; expected %q", text, actual, expected)
		}
	}
	if actual := escapeText("a\tb\n\a"); actual != "a\tb\n\\a" {
		t.Errorf("escapeText returned %q", actual)
	}
}

func FuzzEscapeLine(f *testing.F) {
	f.Add("\x1b]0;title\a\xff")
	f.Fuzz(func(t *testing.T, text string) {
		if escaped := escapeLine(text); !utf8.ValidString(escaped) || strings.ContainsFunc(escaped, unicode.IsControl) {
			t.Errorf("escapeLine(%q) = %q", text, escaped)
		}
	})
}

func TestRenderedQRCodeHasEveryModule(t *testing.T) {
	code, err := qr.Encode("http://192.168.4.2:7421/#token=example", qr.L)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.NewReplacer("\x1b[30;107m", "", "\x1b[0m", "").Replace(renderQRCode(code)), "\n")
	for y := range code.Size + 2*qrQuietZone {
		for x := range code.Size + 2*qrQuietZone {
			isBlack := strings.ContainsRune([]string{"▀█", "▄█"}[y%2], []rune(lines[y/2])[x])
			if isBlack != code.Black(x-qrQuietZone, y-qrQuietZone) {
				t.Fatalf("module (%d, %d) has the wrong colour", x, y)
			}
		}
	}
}
