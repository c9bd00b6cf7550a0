package test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime/debug"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestRunningProgramOfSealedTreeSurvivesPartition(t *testing.T) {
	cluster := harness.StartCluster(t, buildTopology(2, 1))
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "10ms")
	source, tree := cluster.GetPath("vancouver-1", "software"), cluster.GetPath("tokyo-1", "software")
	program, err := exec.LookPath("cat")
	library := generateContent(1, 4<<20+100)
	harness.RequireNoError(t, errors.Join(err, os.Mkdir(source, 0o755), os.WriteFile(source+"/library", library, 0o644), os.WriteFile(source+".txt", nil, 0o644)))
	_, err = runProgram(t.Context(), "", "cp", program, source+"/cat")
	harness.RequireNoError(t, err)
	cluster.RunCommand("seal", source, "--copy-at", "tokyo", "--wait")

	command := exec.CommandContext(t.Context(), tree+"/cat")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	harness.RequireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	mapping, err := unix.Mmap(int(openTestFile(t, tree+"/library", os.O_RDONLY).Fd()), 0, len(library), unix.PROT_READ, unix.MAP_PRIVATE)
	harness.RequireNoError(t, err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	useTree := func(length int) {
		if !bytes.Equal(mapping[:length], library[:length]) {
			t.Errorf("the first %d bytes of the mapping differ from the file", length)
		}
		_, err := io.WriteString(input, "line\n")
		harness.RequireNoError(t, err)
		if line, err := bufio.NewReader(output).ReadString('\n'); line != "line\n" {
			t.Errorf("cat returned %q and error %v, expected its input", line, err)
		}
	}
	useTree(1)

	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	harness.WaitUntil(t, "the leases have expired", func() error {
		if _, err := os.Stat(tree + ".txt"); !errors.Is(err, syscall.EHOSTUNREACH) {
			return errors.Join(errors.New("an unsealed file is not refused"), err)
		}
		return nil
	})
	useTree(len(library))
	harness.RequireNoError(t, errors.Join(unix.Munmap(mapping), input.Close(), command.Wait()))
}
