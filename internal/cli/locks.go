package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// heldLock is a lock, or with the kind "write_lease" the right to buffer writes.
type heldLock struct {
	Path string `json:"path"`
	Kind string `json:"kind"`
	Type string `json:"type"`
	// Start and End are those of an fcntl(2) lock. End is absent for one that extends to any end of the file.
	Start   *uint64 `json:"start,omitempty"`
	End     *uint64 `json:"end,omitempty"`
	Site    string  `json:"site"`
	MountID string  `json:"mount_id"`
	// Without IsConnected, Client, Host and Address are absent.
	IsConnected bool   `json:"connected"`
	Client      string `json:"client,omitempty"`
	Host        string `json:"host,omitempty"`
	Address     string `json:"address,omitempty"`
	// Process has taken the lock. The rest is absent if that has exited, or the client does not answer.
	Process uint32  `json:"pid,omitempty"`
	UID     *uint32 `json:"uid,omitempty"`
	User    string  `json:"user,omitempty"`
	Program string  `json:"program,omitempty"`

	site  uint32
	mount uint64
}

type lockList struct {
	Locks       []*heldLock         `json:"locks"`
	Unreachable []admin.SiteFailure `json:"unreachable"`
	// Skipped has the causes for the parts of the tree that were unreachable.
	Skipped []string `json:"skipped"`
}

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks PATH",
		Short: "Show who has locked or is writing the files of a tree",
		Long: `Show the locks and the write leases of the file at PATH, or of all files below it, with the machine, user and process that
has each. It needs root, and takes about as long as "roamfs where -r". If a site is unreachable, print the rest and fail.`,
		Example: "  sudo roamfs locks /studio/shots/s010/scene.ma\n  sudo roamfs locks /studio/shots/s010 --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			listing, err := control.ListLocks.Invoke(command.Context(), arguments[0], struct{}{}, nil)
			if err != nil {
				return err
			}
			client, err := control.NewAdminClient(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			list := lockList{Locks: listHeldLocks(listing), Skipped: append([]string{}, listing.Failures...)}
			list.Unreachable = identifyHolders(command.Context(), client, list.Locks)
			err = printPartialResult(command, list, writeLocks, list.Unreachable)
			if len(list.Skipped) > 0 {
				err = errors.Join(err, fmt.Errorf("the result lacks %d files or directories, such as %s", len(list.Skipped), formatText(list.Skipped[0])))
			}
			return err
		},
	}
	addJSONFlag(command)
	return command
}

func listHeldLocks(listing control.LockListing) []*heldLock {
	locks := []*heldLock{}
	for _, file := range listing.Files {
		for _, lock := range file.Locks {
			held := &heldLock{Path: string(file.Path), Kind: "flock", Type: "shared", Process: lock.Pid, site: lock.Site, mount: lock.Mount}
			if lock.Type == pb.LockType_LOCK_TYPE_EXCLUSIVE {
				held.Type = "exclusive"
			}
			if state.IsShareModeLock(lock) {
				held.Kind = "share_mode"
			} else if !lock.IsFlock {
				if held.Kind, held.Start = "fcntl", &lock.Start; lock.End < math.MaxInt64 {
					held.End = &lock.End
				}
			}
			locks = append(locks, held)
		}
		if writer := file.Writer; writer != nil {
			locks = append(locks, &heldLock{Path: string(file.Path), Kind: "write_lease", Type: "exclusive", site: writer.Site, mount: writer.Mount})
		}
	}
	slices.SortStableFunc(locks, func(left, right *heldLock) int { return cmp.Compare(left.Path, right.Path) })
	return locks
}

// identifyHolders completes locks, and returns the sites that it could not ask.
func identifyHolders(ctx context.Context, client *admin.Client, locks []*heldLock) []admin.SiteFailure {
	list := client.ListClients(ctx, func(site uint32) *pb.ListClients {
		request := &pb.ListClients{Query: new(pb.ClientQuery)}
		for _, lock := range locks {
			if lock.site == site {
				request.Mounts, request.Query.Processes = append(request.Mounts, lock.mount), append(request.Query.Processes, lock.Process)
			}
		}
		if slices.Sort(request.Query.Processes); len(request.Mounts) == 0 {
			return nil
		}
		request.Query.Processes = slices.Compact(request.Query.Processes)
		return request
	})
	holders, names := map[uint64]admin.ConnectedClient{}, userNames{}
	for _, holder := range list.Clients {
		for _, mount := range holder.Status.Mounts {
			holders[mount] = holder
		}
	}
	for _, lock := range locks {
		holder, isConnected := holders[lock.mount]
		lock.Site, lock.MountID, lock.IsConnected = client.GetSiteName(lock.site), admin.FormatMountID(lock.mount), isConnected
		lock.Client, lock.Host, lock.Address = holder.Name, holder.Host, holder.Address
		processes := holder.Status.GetReport().GetProcesses()
		if isConnected && holder.MountPoint == "" { // A Go client has no other process.
			lock.Process, processes = holder.Process, []*pb.ProcessReport{{Process: holder.Process, User: holder.User, Program: []byte(holder.Program)}}
		}
		if index := slices.IndexFunc(processes, func(process *pb.ProcessReport) bool { return process.Process == lock.Process }); index >= 0 {
			lock.UID, lock.User, lock.Program = &processes[index].User, names.lookUpName(processes[index].User), string(processes[index].Program)
		}
	}
	return list.Unreachable
}

func writeLocks(table io.Writer, list lockList) {
	fmt.Fprintln(table, "PATH\tLOCK\tSITE\tCLIENT\tHOST\tUSER\tPID\tPROGRAM")
	for _, lock := range list.Locks {
		description, process := lock.Type+" "+lock.Kind, "-"
		if lock.End != nil {
			description += fmt.Sprintf(" %d-%d", *lock.Start, *lock.End)
		} else if lock.Start != nil {
			description += fmt.Sprintf(" %d-", *lock.Start)
		}
		if lock.Process != 0 {
			process = fmt.Sprint(lock.Process)
		}
		client := formatText(lock.Client)
		if !lock.IsConnected {
			client = "not connected"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", formatText(lock.Path), description, lock.Site, client, formatText(lock.Host), formatText(lock.User), process, formatText(lock.Program))
	}
}
