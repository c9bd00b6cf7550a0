package sim

import (
	"os"
	"slices"
	"syscall"
	"time"
)

// Status is the output of "sim status --json".
type Status struct {
	// PID is the supervisor, which also runs the WAN emulator.
	PID   int          `json:"pid"`
	Sites []SiteStatus `json:"sites"`
	Links []LinkStatus `json:"links"`
	// AdminClusterPath and AdminCertificatePath let "status" and "fsck" reach every site during a cut.
	AdminClusterPath     string `json:"admin_cluster_file"`
	AdminCertificatePath string `json:"admin_cert_file"`
}

// SiteStatus lists the processes of one site.
type SiteStatus struct {
	Name   string          `json:"name"`
	Nodes  []ProcessStatus `json:"nodes"`
	Mounts []ProcessStatus `json:"mounts"`
}

// The states of a process.
const (
	StateUp     = "up"
	StatePaused = "paused"
	StateDown   = "down"
)

// ProcessStatus describes a node, which has a DataDirectory, or a mount, which has a Path.
type ProcessStatus struct {
	ID string `json:"id"`
	// PID is 0 while the process is down.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir,omitempty"`
	Path          string `json:"path,omitempty"`
	State         string `json:"state"`
	IsIsolated    bool   `json:"isolated"`
	// DiskDirectories have the file data of a node with SiteTopology.DiskCount. DataDirectory then has its metadata.
	DiskDirectories []string `json:"disk_dirs,omitempty"`
	// LogPath, ClusterPath and CertificatePath are the files of the process.
	LogPath         string `json:"log"`
	ClusterPath     string `json:"cluster_file"`
	CertificatePath string `json:"cert_file"`
	// MetricsAddress is "" without Topology.HasMetrics.
	MetricsAddress string `json:"metrics_address,omitempty"`
}

// LinkStatus describes the link between two sites. The emulator counts TCP payload bytes from the
// start of the simulation.
type LinkStatus struct {
	A         string  `json:"a"`
	B         string  `json:"b"`
	RTTMillis float64 `json:"rtt_ms"`
	Mbit      float64 `json:"mbit_s"`
	// IsUp is true if both directions are up.
	IsUp      bool  `json:"up"`
	IsUpAToB  bool  `json:"up_a_to_b"`
	IsUpBToA  bool  `json:"up_b_to_a"`
	BytesAToB int64 `json:"bytes_a_to_b"`
	BytesBToA int64 `json:"bytes_b_to_a"`
}

// ListPIDs returns the nodes and mounts that are up or paused.
func (s *Status) ListPIDs() (pids []int) {
	for _, site := range s.Sites {
		for _, process := range slices.Concat(site.Nodes, site.Mounts) {
			if process.PID != 0 {
				pids = append(pids, process.PID)
			}
		}
	}
	return pids
}

// SignalProcesses sends signal to the nodes and mounts that are up or paused.
func (s *Status) SignalProcesses(signal syscall.Signal) {
	for _, pid := range s.ListPIDs() {
		_ = syscall.Kill(pid, signal) // The process may have exited.
	}
}

func (s *supervisor) buildStatus() Status {
	status := Status{
		PID: os.Getpid(), Links: []LinkStatus{},
		AdminClusterPath: s.directory.getPrivatePath(adminClusterFileName), AdminCertificatePath: s.directory.getPrivatePath(adminCertificateName),
	}
	for _, name := range s.topology.GetSiteNames() {
		status.Sites = append(status.Sites, SiteStatus{Name: name, Mounts: []ProcessStatus{}})
	}
	for _, p := range s.processes {
		site := &status.Sites[s.topology.findSite(p.site)]
		if p.kind == KindNode {
			site.Nodes = append(site.Nodes, p.getStatus())
		} else {
			site.Mounts = append(site.Mounts, p.getStatus())
		}
	}
	for _, link := range s.network.links {
		status.Links = append(status.Links, link.getStatus())
	}
	return status
}

func (p *process) getStatus() ProcessStatus {
	status := ProcessStatus{
		ID: p.id, State: StateDown, IsIsolated: p.isolation.IsClosed(),
		LogPath: p.getLogPath(), ClusterPath: p.getClusterPath(), CertificatePath: p.getCertificatePath(), MetricsAddress: p.metricsAddress,
	}
	if p.kind == KindNode {
		status.DataDirectory, status.DiskDirectories = p.getPath(), p.diskPaths
	} else {
		status.Path = p.getPath()
	}
	if run := p.getLiveRun(); run != nil {
		status.PID, status.State = run.command.Process.Pid, StateUp
		if run.isPaused.Load() {
			status.State = StatePaused
		}
	}
	return status
}

func (l siteLink) getStatus() LinkStatus {
	shape, isUpAToB, isUpBToA := l.GetShape(), !l.AToB.IsDown(), !l.BToA.IsDown()
	return LinkStatus{
		A: l.a, B: l.b, RTTMillis: float64(shape.RTT) / float64(time.Millisecond), Mbit: shape.Mbit,
		IsUp: isUpAToB && isUpBToA, IsUpAToB: isUpAToB, IsUpBToA: isUpBToA,
		BytesAToB: l.AToB.GetByteCount(), BytesBToA: l.BToA.GetByteCount(),
	}
}
