//go:build heavy

package test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// TestHeavyApplications needs root and the Debian packages blender, openimageio-tools, fio, samba,
// samba-vfs-modules and smbclient.
func TestHeavyApplications(t *testing.T) {
	runApplications(t, map[string]func(applicationRun){
		"blender": checkBlender, "fio": checkFio, "samba": checkSamba, "rsync": func(run applicationRun) { checkRsync(run, 2000) },
	})
}

// checkBlender saves a scene at one site, renders it at the other, and reads the frames at the first.
func checkBlender(run applicationRun) {
	const buildScene = `
import bpy, os
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = 'CYCLES', 4, False
scene.render.resolution_x, scene.render.resolution_y, scene.frame_end = 640, 360, 3
scene.render.image_settings.file_format, scene.render.filepath = 'OPEN_EXR_MULTILAYER', '//frames/'
cube = bpy.data.objects['Cube']
for frame in (1, 3):
    cube.rotation_euler.z = frame / 3
    cube.keyframe_insert('rotation_euler', frame=frame)
    bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath('shot.blend'))`
	for artist, renderer := range map[string]string{run.reference: run.reference, run.vancouver: run.tokyo} {
		run.runCommand(artist, "blender", "--background", "--factory-startup", "--python-exit-code", "1", "--python-expr", buildScene)
		run.runCommand(renderer, "blender", "--background", renderer+"/shot.blend", "--threads", "2", "--render-anim")
	}
	for frame := 1; frame <= 3; frame++ {
		name := fmt.Sprintf("frames/%04d.exr", frame)
		run.runCommand(run.vancouver, "idiff", "-a", "-fail", "0", name, run.reference+"/"+name)
	}
	for _, directory := range []string{run.reference, run.vancouver} {
		run.runCommand(directory, "maketx", "--nchannels", "4", "frames/0001.exr", "-o", "tiled.exr")
	}
	run.runCommand(run.tokyo, "idiff", "-a", "-fail", "0", "tiled.exr", run.reference+"/tiled.exr")
}

// checkFio writes and verifies at each site in turn, and then verifies the same blocks at the other.
func checkFio(run applicationRun) {
	for index, job := range []string{
		"--ioengine=psync --rw=randwrite --bs=4k",
		"--ioengine=psync --rw=randwrite --bsrange=512-256k --fsync=16",
		"--ioengine=mmap --rw=randwrite --bs=16k",
		"--ioengine=libaio --rw=randwrite --bs=64k --iodepth=16 --direct=1",
		"--ioengine=psync --rw=write --bs=1m",
	} {
		for seed, directories := range [][2]string{{run.vancouver, run.tokyo}, {run.tokyo, run.vancouver}} {
			arguments := strings.Fields(fmt.Sprintf(
				"--name=job%d %s --size=16m --verify=pattern --verify_pattern=%%o0x0%d --verify_fatal=1 --verify_state_save=0", index, job, seed+1))
			run.runCommand(directories[0], "fio", arguments...)
			run.runCommand(directories[1], "fio", append(arguments, "--verify_only")...)
		}
	}
}

// startSamba shares run.tokyo on loopback with the settings of docs/samba.md, and returns a
// function that runs commands in one smbclient session.
func startSamba(run applicationRun) func(commands ...string) (output string) {
	page, err := os.ReadFile("../docs/samba.md")
	harness.RequireNoError(run.t, err)
	_, settings, _ := strings.Cut(string(page), "```ini\n")
	settings, _, _ = strings.Cut(settings, "```")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(run.t, err)
	port := fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
	stateDirectory := run.t.TempDir()
	settings += "path = " + run.tokyo + "\nguest ok = yes\n[global]\nsmb ports = " + port + `
interfaces = 127.0.0.1
bind interfaces only = yes
disable netbios = yes
multicast dns register = no
rpc start on demand helpers = no
load printers = no
map to guest = bad user
guest account = root
log file = ` + stateDirectory + "/log\n"
	for _, option := range []string{"private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"} {
		settings += fmt.Sprintf("%s = %s\n", option, stateDirectory)
	}
	configuration := "--configfile=" + stateDirectory + "/smb.conf"
	server := exec.Command("smbd", "--foreground", "--no-process-group", "--log-basename", stateDirectory, configuration)
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	harness.RequireNoError(run.t, errors.Join(listener.Close(), os.WriteFile(stateDirectory+"/smb.conf", []byte(settings), 0o644), server.Start()))
	run.t.Cleanup(func() {
		_ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL)
		_ = server.Wait() // It reports the signal.
	})
	runSession := func(commands ...string) string {
		client := exec.CommandContext(run.t.Context(), "smbclient", "//127.0.0.1/studio", configuration, "--port", port, "--no-pass", "--user", "visitor")
		client.Dir, client.Stdin = run.reference, strings.NewReader(strings.Join(commands, "\n")+"\n")
		output, _ := client.CombinedOutput() // Only the output tells of a failed command.
		return string(output)
	}
	harness.WaitUntil(run.t, "smbd answers", func() error {
		if output := runSession("ls"); !strings.Contains(output, "blocks available") {
			return errors.New(output)
		}
		return nil
	})
	return runSession
}

func checkSamba(run applicationRun) {
	runSession := startSamba(run)
	requireSuccess := func(commands ...string) {
		if output := runSession(commands...); strings.Contains(output, "NT_STATUS") {
			run.t.Fatalf("smbclient printed:\n%s", output)
		}
	}
	writeTree(run.t, run.reference+"/tree", 1, 100)
	requireSuccess("recurse", "prompt", "mput tree")
	run.runCommand(run.reference, "diff", "-r", "tree", run.vancouver+"/tree")

	// One session, which keeps the file open, alternates with local commands at the other site.
	lengths := []int{100, 3 << 20, 3 << 20, 70 << 10, 0}
	commands := []string{"!touch " + run.vancouver + "/file", "open file"}
	for version, length := range lengths {
		harness.RequireNoError(run.t, os.WriteFile(fmt.Sprint(run.reference, "/sent", version), generateContent(uint64(version), length), 0o644))
		commands = append(commands, fmt.Sprintf("!cp sent%[1]d %[2]s/file\nget file received%[1]d\nput sent%[1]d saved\n!cp %[2]s/saved returned%[1]d", version, run.vancouver))
	}
	requireSuccess(append(commands, "rename SAVED renamed")...)
	for version := range lengths {
		for _, name := range []string{"received", "returned"} {
			run.runCommand(run.reference, "cmp", fmt.Sprint("sent", version), fmt.Sprint(name, version))
		}
	}

	// A saved file inherits another site's default ACL, which the client then sees. Samba names the Unix user N S-1-22-1-N.
	run.runCommand(run.vancouver, "sh", "-ec", "mkdir shot; setfacl -m d:u:2001:r shot")
	output := runSession("put sent0 shot/scene", "showacls", "ls shot/scene", "!getfacl -cn "+run.vancouver+"/shot/scene")
	if !strings.Contains(output, "S-1-22-1-2001") || !strings.Contains(output, "user:2001:r--\n") {
		run.t.Errorf("the session printed %q, expected the entry of user 2001 from both Samba and getfacl", output)
	}

	locked := openTestFile(run.t, run.vancouver+"/renamed", os.O_RDWR)
	harness.RequireNoError(run.t, errors.Join(unix.FcntlFlock(locked.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}), writeAt(locked, []byte("locked"), 0)))
	if output := runSession("get renamed"); !strings.Contains(output, "NT_STATUS_FILE_LOCK_CONFLICT") {
		run.t.Errorf("reading a file that another site has locked printed %q, expected NT_STATUS_FILE_LOCK_CONFLICT", output)
	}
}
