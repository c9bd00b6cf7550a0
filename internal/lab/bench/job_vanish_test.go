package bench

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDisconnectedProcessAcknowledgesNothing(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(err)
	defer listener.Close()
	receiver, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(err)
	defer receiver.Close()
	sender, err := listener.Accept()
	requireNoError(err)
	defer sender.Close()
	receiverFile, err := receiver.(*net.TCPConn).File()
	requireNoError(err)
	defer receiverFile.Close()
	senderFile, err := sender.(*net.TCPConn).File()
	requireNoError(err)
	defer senderFile.Close()
	process := exec.Command("sleep", "60")
	process.ExtraFiles = []*os.File{receiverFile}
	requireNoError(process.Start())
	defer func() { _ = errors.Join(process.Process.Kill(), process.Wait()) }()

	requireNoError(dropIncomingPackets(process.Process.Pid))
	_, err = sender.Write([]byte("probe"))
	requireNoError(err)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		info, err := unix.GetsockoptTCPInfo(int(senderFile.Fd()), unix.IPPROTO_TCP, unix.TCP_INFO)
		requireNoError(err)
		if info.Unacked == 0 {
			t.Fatal("the segment was acknowledged, expected a retransmission")
		} else if info.Retransmits > 0 {
			return
		}
	}
	t.Fatal("the segment was not retransmitted within a minute")
}
