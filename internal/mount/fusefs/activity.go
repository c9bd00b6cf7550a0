package fusefs

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/audit"
)

// Requests are counted by process only while "roamfs top" asks for that. At other times they cost one load of a pointer.

const (
	// maxSampledCount bounds the threads of one sample, its inodes, and the pairs of both.
	maxSampledCount = 1 << 16
	// maxReportedProcessCount bounds the result.
	maxReportedProcessCount = 20
)

// activitySamples has those in progress. The zero value has none.
type activitySamples struct {
	// mutex serialises the replacements of current, whose slice is immutable.
	mutex   sync.Mutex
	current atomic.Pointer[[]*activitySample]
}

func (samples *activitySamples) replaceSamples(change func([]*activitySample) []*activitySample) {
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	var changed []*activitySample
	if previous := samples.current.Load(); previous != nil {
		changed = slices.Clone(*previous)
	}
	if changed = change(changed); len(changed) == 0 {
		samples.current.Store(nil)
	} else {
		samples.current.Store(&changed)
	}
}

type activitySample struct {
	root    string
	getPath func(nodeID uint64) string

	mutex sync.Mutex
	// paths is indexed by node ID, threads by thread, and processes by process.
	paths              map[uint64]string
	threads, processes map[uint32]*pb.ProcessReport
	requestCounts      map[sampledUse]uint64
}

type sampledUse struct {
	process *pb.ProcessReport
	nodeID  uint64
}

// SampleActivity is a session.ActivitySampler. formatPath is that of volume.Volume.
func (mount *Mount) SampleActivity(ctx context.Context, root string, formatPath func(id uint64) string) []*pb.ProcessReport {
	fs := mount.served.Load()
	if fs == nil {
		return nil
	}
	sample := &activitySample{
		root: root, getPath: func(nodeID uint64) string { return formatPath(fs.cache.GetFragmentID(nodeID)) },
		paths: map[uint64]string{}, threads: map[uint32]*pb.ProcessReport{}, processes: map[uint32]*pb.ProcessReport{}, requestCounts: map[sampledUse]uint64{},
	}
	fs.samples.replaceSamples(func(samples []*activitySample) []*activitySample { return append(samples, sample) })
	<-ctx.Done()
	fs.samples.replaceSamples(func(samples []*activitySample) []*activitySample {
		return slices.DeleteFunc(samples, func(other *activitySample) bool { return other == sample })
	})
	return sample.listProcesses()
}

// serveSampled is serveRequest during samples. The process is looked up first, because it can exit after the reply.
func (fs *fileSystem) serveSampled(message *fusedev.Request, samples []*activitySample) syscall.Errno {
	if isOwnThread(message) || message.Opcode == fusedev.OpForget || message.Opcode == fusedev.OpBatchForget || message.Opcode == fusedev.OpRelease || message.Opcode == fusedev.OpReleasedir {
		return fs.serveRequest(message)
	}
	processes, opcode := make([]*pb.ProcessReport, len(samples)), message.Opcode
	for index, sample := range samples {
		processes[index] = sample.countRequest(message)
	}
	var byteCount uint64
	if opcode == fusedev.OpWrite {
		input, _ := fusedev.ParseInput[fuse.WriteIn](message)
		byteCount = uint64(input.Size)
	}
	errno := fs.serveRequest(message)
	if errno != 0 || opcode != fusedev.OpRead && opcode != fusedev.OpWrite {
		return errno
	}
	for index, process := range processes {
		if process == nil {
			continue
		}
		samples[index].mutex.Lock()
		if process.WrittenBytes += byteCount; opcode == fusedev.OpRead {
			process.ReadBytes += uint64(message.GetReplyLength())
		}
		samples[index].mutex.Unlock()
	}
	return errno
}

// countRequest returns the process of message, or nil if that is about another tree. Process 0 stands for the unknown ones.
func (sample *activitySample) countRequest(message *fusedev.Request) *pb.ProcessReport {
	sample.mutex.Lock()
	defer sample.mutex.Unlock()
	path, isKnown := sample.paths[message.NodeId]
	if !isKnown {
		if path = sample.getPath(message.NodeId); len(sample.paths) < maxSampledCount {
			sample.paths[message.NodeId] = path
		}
	}
	if !audit.IsInTree(path, sample.root) {
		return nil
	}
	process := sample.threads[message.Pid]
	if process == nil {
		described := cmp.Or(procfs.Thread(message.Pid).DescribeProcess(), &pb.ProcessReport{User: message.Uid})
		if process = cmp.Or(sample.processes[described.Process], described); len(sample.threads) < maxSampledCount {
			sample.threads[message.Pid], sample.processes[process.Process] = process, process
		}
	}
	process.RequestCount++
	if use := (sampledUse{process, message.NodeId}); len(sample.requestCounts) < maxSampledCount || sample.requestCounts[use] > 0 {
		sample.requestCounts[use]++
	}
	return process
}

// listProcesses returns copies of the busiest ones.
func (sample *activitySample) listProcesses() []*pb.ProcessReport {
	sample.mutex.Lock()
	defer sample.mutex.Unlock()
	highestCounts := map[*pb.ProcessReport]uint64{}
	for use, count := range sample.requestCounts {
		if count > highestCounts[use.process] {
			highestCounts[use.process], use.process.BusiestPath = count, []byte(sample.paths[use.nodeID])
		}
	}
	processes := slices.SortedFunc(maps.Values(sample.processes), func(left, right *pb.ProcessReport) int { return cmp.Compare(right.RequestCount, left.RequestCount) })
	processes = processes[:min(len(processes), maxReportedProcessCount)]
	for index, process := range processes {
		processes[index] = process.CloneVT()
	}
	return processes
}
