package fusefs

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUnknownSystemCallMayBeARename(t *testing.T) {
	const arguments = " 0x1 0x2 0x3 0x4 0x5 0x6 0x7ffd0 "
	for call, expected := range map[string]bool{
		"": true, "running\n": true, "-1 0x7ffd0 0x4010\n": true,
		fmt.Sprint(unix.SYS_RENAMEAT2, arguments, "0x4010\n"): true,
		fmt.Sprint(unix.SYS_OPENAT, arguments, "0x0\n"):       true,
		fmt.Sprint(unix.SYS_OPENAT, arguments, "0x4010\n"):    false,
	} {
		if actual := mayBeRenameCall(call); actual != expected {
			t.Errorf("mayBeRenameCall(%q) = %t, expected %t", call, actual, expected)
		}
	}
}
