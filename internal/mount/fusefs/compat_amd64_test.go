package fusefs

import (
	"debug/elf"
	"encoding/binary"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The program of run32BitCall is loaded at programAddress, and has its data at dataAddress.
const (
	programAddress = 0x10000
	dataAddress    = programAddress + 0x100
)

func encodeValues(t *testing.T, values ...any) (encoded []byte) {
	for _, value := range values {
		var err error
		encoded, err = binary.Append(encoded, binary.LittleEndian, value)
		checkError(t, err)
	}
	return encoded
}

// run32BitCall makes one system call from an i386 program that has file as descriptor 1, and returns the low byte of the result.
func run32BitCall(t *testing.T, file *os.File, data []byte, registers [7]uint32) int {
	headerSize, segmentSize := binary.Size(elf.Header32{}), binary.Size(elf.Prog32{})
	length := uint32(dataAddress - programAddress + len(data))
	program := encodeValues(t, elf.Header32{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS32), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_386), Entry: programAddress + uint32(headerSize+segmentSize),
		Phoff: uint32(headerSize), Phentsize: uint16(segmentSize), Phnum: 1,
	}, elf.Prog32{Type: uint32(elf.PT_LOAD), Vaddr: programAddress, Filesz: length, Memsz: length, Flags: uint32(elf.PF_R | elf.PF_X)})
	for index, opcode := range []byte{0xb8, 0xbb, 0xb9, 0xba, 0xbe, 0xbf, 0xbd} { // mov into eax, ebx, ecx, edx, esi, edi and ebp
		program = append(program, encodeValues(t, opcode, registers[index])...)
	}
	program = append(program, 0xcd, 0x80, 0x89, 0xc3, 0xb8, 1, 0, 0, 0, 0xcd, 0x80) // int 0x80, and exit with eax
	program = append(append(program, make([]byte, dataAddress-programAddress-len(program))...), data...)
	path := filepath.Join(t.TempDir(), "program")
	checkError(t, os.WriteFile(path, program, 0o700))
	command := exec.Command(path)
	command.Stdout = file
	checkError(t, command.Start())
	_ = command.Wait() // The exit code is the result.
	return command.ProcessState.ExitCode()
}

func TestOvertakenWritesOf32BitProgram(t *testing.T) {
	const write, writev, pwrite64, pwritev2 = 4, 146, 181, 379
	// The data has a struct iovec, and then the byte that it points to.
	data := encodeValues(t, uint32(dataAddress+8), uint32(1), byte('c'))
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	for name, testCase := range map[string]struct {
		flags     int
		registers [7]uint32
		expected  string
	}{
		"write":         {os.O_APPEND, [7]uint32{write, 1, dataAddress + 8, 1}, "abbc"},
		"direct writev": {os.O_APPEND | unix.O_DIRECT, [7]uint32{writev, 1, dataAddress, 1}, "abbc"},
		"RWF_NOAPPEND":  {os.O_APPEND, [7]uint32{pwritev2, 1, dataAddress, 1, 1, 0, unix.RWF_NOAPPEND}, "acb"},
		"RWF_APPEND":    {0, [7]uint32{pwritev2, 1, dataAddress, 1, 0, 0, unix.RWF_APPEND}, "abbc"},
		"direct pwrite": {unix.O_DIRECT, [7]uint32{pwrite64, 1, dataAddress + 8, 1, 1}, "acb"},
	} {
		mount.addFile(name, "a")
		file := mount.openFile(name, os.O_WRONLY|testCase.flags)
		mount.callDaemon("AppendAtNextWrite", []byte("bb"))
		if result := run32BitCall(t, file, data, testCase.registers); result != 1 {
			t.Errorf("%s returned %d, expected 1", name, int8(result))
		}
		mount.expectContent(name, testCase.expected)
	}
}

func TestLockFromTheEndOf32BitProgram(t *testing.T) {
	const fcntl64, setLock, setLock64 = 221, 6, 13
	const start = grantedLockStart - len("abc")
	mount := startMount(t, directReadsVariable+"=1", longLeaseVariable+"=1")
	for name, testCase := range map[string]struct {
		command  uint32
		argument any
	}{
		"flock":   {setLock, lockArgument32[int32]{unix.F_WRLCK, io.SeekEnd, int32(start), 1}},
		"flock64": {setLock64, lockArgument32[int64]{unix.F_WRLCK, io.SeekEnd, int64(start), 1}},
	} {
		mount.addFile(name, "a")
		file := mount.openFile(name, os.O_WRONLY|os.O_APPEND)
		mount.addFile(name, "abc") // The kernel keeps its size, as if the recall had just come.
		if result := run32BitCall(t, file, encodeValues(t, testCase.argument), [7]uint32{fcntl64, 1, testCase.command, dataAddress}); result != 0 {
			t.Errorf("the lock with struct %s returned %d, expected 0", name, int8(result))
		}
	}
}
