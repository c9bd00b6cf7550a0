package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// activeProcess has its rates per second.
type activeProcess struct {
	Site        string  `json:"site"`
	Client      string  `json:"client"`
	Host        string  `json:"host"`
	Address     string  `json:"address"`
	Process     uint32  `json:"pid"`
	UID         uint32  `json:"uid"`
	User        string  `json:"user"`
	Program     string  `json:"program"`
	RequestRate float64 `json:"requests_per_s"`
	ReadRate    float64 `json:"read_bytes_per_s"`
	WriteRate   float64 `json:"written_bytes_per_s"`
	BusiestPath string  `json:"path"`
}

type activityList struct {
	Seconds     float64             `json:"duration_s"`
	Processes   []activeProcess     `json:"processes"`
	Unreachable []admin.SiteFailure `json:"unreachable"`
}

func newTopCommand() *cobra.Command {
	var options adminOptions
	var duration time.Duration
	var limit uint
	command := &cobra.Command{
		Use:   "top [PATH]",
		Short: "Show the processes of all machines that use a tree most",
		Long: `Count the requests of all mounts for the tree at PATH during --duration, and show the busiest processes with their machine
and user. It needs root, or --cert for the whole file system. What a kernel answers from its cache does not count.
If a site or a client does not answer, print the rest and fail.`,
		Example: "  sudo roamfs top /studio/shots\n  roamfs top --cert admin.pem --duration 10s --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if duration <= 0 || duration > admin.MaxSampleDuration {
				return fmt.Errorf("--duration is %v, expected more than 0 and at most %v", duration, admin.MaxSampleDuration)
			}
			return options.runOnTree(command, arguments, func(client *admin.Client, root string) error {
				request := &pb.ListClients{Query: &pb.ClientQuery{SampleNs: int64(duration), Path: []byte(root)}}
				list := rankProcesses(client.ListClients(command.Context(), func(uint32) *pb.ListClients { return request }), duration.Seconds())
				list.Processes = list.Processes[:min(uint(len(list.Processes)), limit)]
				return printPartialResult(command, list, writeActivity, list.Unreachable)
			})
		},
	}
	options.addFlags(command)
	addJSONFlag(command)
	command.Flags().DurationVar(&duration, "duration", 2*time.Second, "length of the sample")
	command.Flags().UintVar(&limit, "limit", 20, "number of processes to show")
	return command
}

// requestWeightBytes is the amount of data that ranks like one request.
const requestWeightBytes = 64 << 10

func (process *activeProcess) computeLoad() float64 {
	return process.RequestRate + (process.ReadRate+process.WriteRate)/requestWeightBytes
}

func rankProcesses(clients admin.ClientList, seconds float64) activityList {
	list, names := activityList{Seconds: seconds, Processes: []activeProcess{}, Unreachable: clients.Unreachable}, userNames{}
	for _, client := range clients.Clients {
		if failure := client.Status.Error; failure != "" {
			list.Unreachable = append(list.Unreachable, admin.SiteFailure{Site: client.Site, Client: client.Name, Error: failure})
		}
		for _, process := range client.Status.Report.GetProcesses() {
			list.Processes = append(list.Processes, activeProcess{
				Site: client.Site, Client: client.Name, Host: client.Host, Address: client.Address,
				Process: process.Process, UID: process.User, User: names.lookUpName(process.User), Program: string(process.Program), BusiestPath: string(process.BusiestPath),
				RequestRate: float64(process.RequestCount) / seconds, ReadRate: float64(process.ReadBytes) / seconds, WriteRate: float64(process.WrittenBytes) / seconds,
			})
		}
	}
	slices.SortStableFunc(list.Processes, func(left, right activeProcess) int { return cmp.Compare(right.computeLoad(), left.computeLoad()) })
	return list
}

func writeActivity(table io.Writer, list activityList) {
	fmt.Fprintln(table, "SITE\tCLIENT\tHOST\tUSER\tPID\tPROGRAM\tREQUESTS/S\tREAD/S\tWRITTEN/S\tBUSIEST PATH")
	for _, process := range list.Processes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%.0f\t%s\t%s\t%s\n", process.Site, formatText(process.Client), formatText(process.Host), formatText(process.User), process.Process,
			formatText(process.Program), process.RequestRate, humanize.IBytes(uint64(process.ReadRate)), humanize.IBytes(uint64(process.WriteRate)), formatText(process.BusiestPath))
	}
}
