package cli

import (
	"io"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestRedirectedInviteIsPrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no permission bits")
	}
	// A private file keeps its mode.
	for initialMode, expectedMode := range map[os.FileMode]os.FileMode{0o644: 0o600, 0o400: 0o400} {
		file, err := os.Create(filepath.Join(t.TempDir(), "invite.txt"))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if err := file.Chmod(initialMode); err != nil {
			t.Fatal(err)
		}
		exitCode := Run(t.Context(), []string{"init", "--data-dir", t.TempDir()}, &Console{Stdout: file, Stderr: io.Discard})
		if info, err := file.Stat(); exitCode != exitSuccess || err != nil || info.Mode().Perm() != expectedMode || info.Size() == 0 {
			t.Errorf("exit code is %d and the file is %v, error %v; expected 0 and an invite with mode %v", exitCode, info, err, expectedMode)
		}
	}
}

func TestReadSecretFileDecodesWindowsEncodings(t *testing.T) {
	for _, content := range []string{"ab\r\n", "\xef\xbb\xbfab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00"} {
		path := filepath.Join(t.TempDir(), "invite.txt")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := readSecretFile(path); text != "ab\r\n" || err != nil {
			t.Errorf("content %q: text is %q, error %v; expected %q", content, text, err, "ab\r\n")
		}
	}
}
