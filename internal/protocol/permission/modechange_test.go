package permission

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestModeChangeAgreesWithCoreutils(t *testing.T) {
	const umask = 0o027
	random, directory := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	paths := []string{filepath.Join(directory, "file"), filepath.Join(directory, "directory")}
	if err := errors.Join(os.WriteFile(paths[0], nil, 0o600), os.Mkdir(paths[1], 0o700)); err != nil {
		t.Fatal(err)
	}
	texts := []string{"", "755", "0755", "00755", "2775", "17777", "8", "=755", "u=755", "+111,-2", "u", "u+", "=", "g=u,", "u=gw", "a+rX", "=r+7", "=7+r"}
	tokens := strings.Fields("u g o a ug + - = + - = r w x X s t rw u g , , 4 2000")
	for len(texts) < 600 {
		text := []string{"", "u", "g", "o", "go", "a"}[random.IntN(6)] + []string{"+", "-", "="}[random.IntN(3)]
		for range random.IntN(4) {
			text += tokens[random.IntN(len(tokens))]
		}
		texts = append(texts, text)
	}
	for _, text := range texts {
		before, after := make([]syscall.Stat_t, len(paths)), syscall.Stat_t{}
		for index, path := range paths {
			if err := errors.Join(syscall.Chmod(path, random.Uint32N(0o10000)), syscall.Stat(path, &before[index])); err != nil {
				t.Fatal(err)
			}
		}
		output, _ := exec.Command("sh", "-c", `umask 027; LC_ALL=C exec chmod -- "$@"`, "sh", text, paths[0], paths[1]).CombinedOutput()
		change, err := ParseModeChange(text, umask)
		if isInvalid := strings.Contains(string(output), "invalid mode"); isInvalid != (err != nil) {
			t.Errorf("mode %q gave the error %v, and chmod printed %q", text, err, output)
		}
		for index, path := range paths {
			if err := syscall.Stat(path, &after); err != nil {
				t.Fatal(err)
			}
			if mode := change.ComputeMode(before[index].Mode); mode != after.Mode&allModeBits {
				t.Errorf("mode %q turned %o into %o, expected %o", text, before[index].Mode, mode, after.Mode&allModeBits)
			}
		}
	}
	_ = os.Chmod(paths[1], 0o700) // The cleanup reports a failure.
}
