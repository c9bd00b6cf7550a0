package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

const (
	// backgroundVariable is set in the process that serves a mount in the background. That process
	// writes startupSuccess or an error to startupDescriptor.
	backgroundVariable = "ROAMFS_MOUNT_BACKGROUND"
	startupDescriptor  = 3
	startupSuccess     = "mounted"
	// helperCallFlag is hidden. It states that mount(8) runs this program.
	helperCallFlag = "helper-call"
)

// ignoredMountOptions concern only mount(8) and systemd, or are always in effect.
var ignoredMountOptions = []string{
	"defaults", "auto", "noauto", "nofail", "_netdev", "user", "users", "nouser", "comment", "async", "relatime", "default_permissions",
}

// translateMountHelperCall turns the arguments with which mount(8) or mount.fuse3 runs a helper,
// SOURCE MOUNTPOINT [-snv] -o OPTIONS, into a mount command. It returns other arguments unchanged.
func translateMountHelperCall(arguments []string) []string {
	optionIndex := slices.Index(arguments, "-o")
	if optionIndex < 2 || optionIndex+1 == len(arguments) || !strings.Contains(arguments[0], "/") {
		return arguments
	}
	return []string{"mount", "--background", "--" + helperCallFlag, "--cluster", arguments[0], "-o", arguments[optionIndex+1], "--", arguments[1]}
}

// mountAllPattern matches the /proc/PID/cmdline of "mount -a". The letters are its options without a value.
var mountAllPattern = regexp.MustCompile(`^([^\x00]*/)?mount\x00(.*\x00)?(--all\x00|-[cfFlnrsvw]*a)`)

// isSkippedByMountAll reports whether "mount -a" asks for a mount that exists. It skips those by itself, whatever their options,
// only if their root in /proc/self/mountinfo is "/". Any other caller gets an error, since it may expect another subdir.
func (o *mountOptions) isSkippedByMountAll(mountPoint string) bool {
	const maxAncestorCount = 3 // mount.fuse3 and its shell can be in between.
	source, err := filepath.Abs(o.clusterPath)
	ancestors := []uint32{uint32(os.Getppid())}
	for count := 0; err == nil && !o.isTakeover && count < maxAncestorCount && len(ancestors) == 1; count++ {
		ancestor := procfs.Thread(ancestors[0])
		commandLine, _ := ancestor.ReadFile("cmdline") // An empty one does not match.
		if mountAllPattern.MatchString(commandLine) {
			return fusedev.IsServed(mountPoint, source)
		}
		ancestors = ancestor.ReadStatus().ParseNumbers("PPid")
	}
	return false
}

// protectMountPoint is for a line of /etc/fstab, whose systemd unit unmounts at each restart. An automount covers the directory by itself.
// A failure does not stop the mount, since all saves would then go to the local disk.
func (o *mountOptions) protectMountPoint(mountPoint string, warnings io.Writer) {
	if !o.isHelperCall || slices.Contains(o.optionList, "x-systemd.automount") {
		return
	}
	if err := fusedev.ProtectMountPoint(mountPoint); err != nil {
		fmt.Fprintln(warnings, "roamfs: warning: programs can save to the local disk while this is unmounted:", err)
	}
}

// applyOptionList sets the flags that -o names, and passes the remaining options to the kernel.
func (o *mountOptions) applyOptionList(flags *pflag.FlagSet) error {
	for _, option := range o.optionList {
		name, value, hasValue := strings.Cut(option, "=")
		flag := flags.Lookup(strings.ReplaceAll(name, "_", "-"))
		switch {
		case slices.Contains(ignoredMountOptions, name) || strings.HasPrefix(name, "x-"):
		case flag == nil:
			o.fuse.Flags = append(o.fuse.Flags, option)
		case !hasValue && flag.NoOptDefVal == "":
			return fmt.Errorf("mount option %q needs a value", name)
		default:
			if err := flags.Set(flag.Name, cmp.Or(value, flag.NoOptDefVal)); err != nil {
				return fmt.Errorf("mount option %q: %w", name, err)
			}
		}
	}
	return nil
}

func isBackgroundProcess() bool { return os.Getenv(backgroundVariable) != "" }

// startBackgroundProcess runs this command line again in a new session, and waits until it has mounted.
func startBackgroundProcess(ctx context.Context, logPath string) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return fmt.Errorf("--log-file: %w", err)
	}
	defer log.Close()
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	// A descriptor of the caller would keep its file system busy. Before Linux 5.11 the call fails, and the mount works nonetheless.
	_ = unix.CloseRange(uint(syscall.Stderr)+1, math.MaxInt32, unix.CLOSE_RANGE_CLOEXEC)
	process := exec.Command(program, os.Args[1:]...)
	process.Env, process.SysProcAttr = append(os.Environ(), backgroundVariable+"=1"), &syscall.SysProcAttr{Setsid: true}
	process.Stdout, process.Stderr, process.ExtraFiles = log, log, []*os.File{writer}
	if err := errors.Join(process.Start(), writer.Close()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = process.Process.Signal(syscall.SIGTERM) })()
	outcome, err := io.ReadAll(reader)
	if err != nil || string(outcome) == startupSuccess {
		return err
	}
	return errors.New(cmp.Or(string(outcome), fmt.Sprintf("the mount process exited: see %q", logPath)))
}

var startupReport sync.Once

// reportStartup passes the first outcome of a background process to the command that started it.
func reportStartup(err error) {
	if !isBackgroundProcess() {
		return
	}
	startupReport.Do(func() {
		pipe := os.NewFile(startupDescriptor, "startup")
		defer pipe.Close()
		fmt.Fprint(pipe, cmp.Or(err, errors.New(startupSuccess)))
	})
}
