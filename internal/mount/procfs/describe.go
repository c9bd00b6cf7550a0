package procfs

import "github.com/guhl-pictures/roamfs/internal/rpc/pb"

// DescribeProcess returns the ID, the real user and the name of the process of thread, or nil. It reads only status files, which take no lock of the process.
func (thread Thread) DescribeProcess() *pb.ProcessReport {
	status := thread.ReadStatus()
	processes := status.ParseNumbers("Tgid")
	if len(processes) != 1 {
		return nil
	}
	if process := Thread(processes[0]); process != thread { // A thread can have its own name.
		status = process.ReadStatus()
	}
	users := status.ParseNumbers("Uid")
	if len(users) == 0 {
		return nil
	}
	return &pb.ProcessReport{Process: processes[0], User: users[0], Program: []byte(("\n" + status).getField("Name"))}
}
