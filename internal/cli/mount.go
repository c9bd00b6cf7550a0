package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/fusefs"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

type mountOptions struct {
	daemonOptions
	logPath, pidPath                string
	isTakeover, isHelperCall        bool
	metadataCacheMiB, blockCacheMiB uint32
	isBackground, hasCachedReads    bool
	allowsUntraceableCallers        bool
	hasStrictStat                   bool
	onUnreachable                   unreachablePolicy
	subdirectoryPath                string
	// optionList holds the values of -o.
	optionList []string
	fuse       fusedev.Options
}

func newMountCommand() *cobra.Command {
	var options mountOptions
	command := &cobra.Command{
		Use:   "mount --cluster FILE --cert FILE MOUNTPOINT",
		Short: "Mount the file system",
		Long: `Mount the file system at the site that the certificate names, and serve it until it is unmounted.
On SIGTERM or SIGINT, save the buffered writes and exit. As after a crash, the mount point then fails
each call, so that no program saves to the local disk, until this command runs again or umount frees it.
On SIGHUP, reread the certificate, and revoked_serials from the cluster file.

With --takeover and the arguments of a running mount, serve that mount instead, as after an upgrade.
Descriptors, mappings, locks, working directories and bind mounts keep working.

-o takes ro, suid, dev and noexec, and any flag below with _ for -. A line for /etc/fstab:

  /etc/roamfs/cluster.toml  /studio  fuse.roamfs  cert=/etc/roamfs/mount.pem,nosuid,nodev,_netdev  0 0`,
		Example: "  roamfs mount --cluster cluster.toml --cert certs/workstation.pem /studio",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.applyOptionList(command.Flags()); err != nil {
				return err
			}
			if options.certificatePath == "" {
				return errors.New("--cert (in /etc/fstab, the option cert=FILE) is required")
			}
			// The checks for Git and SQLite cannot recognize an untraceable caller, which would take a refusal for absence.
			if options.allowsUntraceableCallers && !command.Flags().Changed("on-unreachable") {
				options.onUnreachable = true
			}
			if options.hasStrictStat {
				if err := fusefs.CheckStrictStat(); err != nil {
					return err
				}
			}
			if !isBackgroundProcess() && options.isSkippedByMountAll(arguments[0]) {
				return nil
			}
			if options.isBackground && !isBackgroundProcess() {
				options.protectMountPoint(arguments[0], command.ErrOrStderr())
				return startBackgroundProcess(command.Context(), options.logPath)
			}
			err := options.runMount(command.Context(), arguments[0], options.newLogger(command).With("mount_point", arguments[0]))
			reportStartup(err)
			return err
		},
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.BoolVar(&options.fuse.AllowOther, "allow-other", fusedev.MayAllowOther(), "let all users use the mount; needs root, or user_allow_other in /etc/fuse.conf")
	flags.Uint32Var(&options.metadataCacheMiB, "metadata-cache-mib", volume.DefaultMetadataCacheBytes>>20, "memory for cached directories, attributes and small files")
	flags.Uint32Var(&options.blockCacheMiB, "block-cache-mib", 0, "memory for cached and read-ahead bytes of large files; 0 for 1/32 of the memory, from 256 to 4096")
	flags.Uint32Var(&options.fuse.ReadAheadKiB, "read-ahead-kib", 0, "the kernel's read-ahead, 0 for its default of 128; needs root")
	flags.BoolVar(&options.hasCachedReads, "cached-reads", false, "let read(2) use the page cache: faster, but a read that races with a change of size can return zeros")
	flags.BoolVar(&options.allowsUntraceableCallers, fusefs.AllowUntraceableFlag, false,
		"serve callers whose system calls the mount cannot read, as without root or from outside its PID namespace; their calls can lose data. It implies --on-unreachable=wait")
	flags.BoolVar(&options.hasStrictStat, "strict-stat", false,
		"in a cut, refuse stat(2) of a remote directory instead of showing old times; sqlite3, git init and rsync then fail below it")
	flags.StringVar(&options.subdirectoryPath, "subdir", "/", "`directory` of the file system that the mount point shows")
	flags.BoolVar(&options.fuse.HasNoACLs, "noacl", false, "let ACLs only deny access, which saves the kernel a request for each file of another user")
	flags.Var(&options.onUnreachable, "on-unreachable", `what a read of an unreachable file does: "refuse" fails it within 5 s, and "wait" blocks it until the link heals`)
	flags.BoolVar(&options.isTakeover, "takeover", false, "replace the process of the running mount; its programs only pause, and it continues if this one fails")
	flags.StringVar(&options.pidPath, "pid-file", "", "`file` that gets the ID of the process that serves the mount")
	flags.BoolVar(&options.isBackground, "background", false, "return once mounted, and log to --log-file")
	flags.StringVar(&options.logPath, "log-file", "/var/log/roamfs-mount.log", "log `file` of a mount in the background")
	flags.BoolVar(&options.isHelperCall, helperCallFlag, false, "")
	flags.Lookup(helperCallFlag).Hidden = true
	flags.StringSliceVarP(&options.optionList, "options", "o", nil, "comma-separated mount `options`")
	return command
}

func (o *mountOptions) runMount(ctx context.Context, mountPoint string, logger *slog.Logger) error {
	if err := leaveWorkingDirectory(&o.clusterPath, &o.certificatePath, &o.pidPath, &mountPoint); err != nil {
		return err
	}
	config, credentials, err := loadCredentials(o.clusterPath, o.certificatePath)
	if err != nil {
		return err
	}
	if err := o.checkPrivileges(); err != nil {
		return err
	}
	if o.onUnreachable {
		if err := fusedev.CheckNoRequestTimeout(fusedev.SettingsDirectory); err != nil {
			return fmt.Errorf("--on-unreachable=wait, which --%s implies: %w", fusefs.AllowUntraceableFlag, err)
		}
	}
	o.reloadOnSignal(ctx, credentials, logger)
	connection, err := session.Connect(config, credentials, logger)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.CheckCluster(ctx); err != nil {
		return err
	}
	o.fuse.Source = o.clusterPath
	if o.hasCachedReads {
		o.fuse.Capabilities = fusefs.CachedReadCapabilities
	}
	if connection.GetIdentity().IsReadOnly {
		o.fuse.Flags = append(o.fuse.Flags, "ro")
	}
	o.subdirectoryPath = filepath.Join("/", o.subdirectoryPath)
	process := &mountProcess{mountOptions: o, mountPoint: mountPoint, credentials: credentials, connection: connection, logger: logger}
	return process.runProcess(ctx)
}

// leaveWorkingDirectory first makes each path absolute that is not empty. A working directory keeps its file system
// busy, and after a takeover that can be the process's own mount.
func leaveWorkingDirectory(paths ...*string) (err error) {
	for _, path := range paths {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	return os.Chdir("/")
}

func (o *mountOptions) checkPrivileges() error {
	if err := fusedev.CheckAvailability(); err != nil || o.allowsUntraceableCallers {
		return err
	}
	if err := fusedev.CheckTracing(); err != nil {
		return fmt.Errorf("the mount could not trace its callers: %w; correct that, or pass --%s, with which some calls can lose data (docs/posix.md)",
			err, fusefs.AllowUntraceableFlag)
	}
	return nil
}
