package fusedev

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestMountsSeeTheMappingsAndFillsOfEachOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device") // The other mounts of the machine have their locks on the real one.
	openDevice := func(minor int) (*Device, *Request) {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		device := &Device{file: file, descriptor: int(file.Fd()), minor: minor}
		return device, &Request{worker: &worker{server: &server{device: device}}}
	}
	mapper, ownRequest := openDevice(1)
	_, foreignRequest := openDevice(2)
	start := GetMachineTime()
	expectState := func(step string, hasMappings, hasFill bool) {
		t.Helper()
		for _, request := range []*Request{ownRequest, foreignRequest} {
			actual, expected := [3]bool{request.IsDeviceAnnounced(1), request.MayHaveFilledSince(start), request.IsDeviceAnnounced(2)}, [3]bool{hasMappings, hasFill, false}
			if actual != expected || foreignRequest.HasForeignMappings() != hasMappings {
				t.Errorf("%s, mount %d sees the device, a fill and the other device as %v, expected %v", step, request.worker.device.minor, actual, expected)
			}
		}
	}
	expectState("at first", false, false)
	mapper.AnnounceMappings(true)
	mapper.AnnounceFill()
	expectState("after a fill", true, true)
	time.Sleep(fillHorizonLead)
	start = GetMachineTime()
	expectState("later", true, false)
	mapper.AnnounceFill()
	expectState("after another fill", true, true)
	mapper.AnnounceMappings(false)
	expectState("at the end", false, false)
}
