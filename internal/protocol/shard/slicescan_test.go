package shard

import (
	"slices"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// countingReader counts the rows that scans visit.
type countingReader struct {
	kv.Reader
	rowCount int
}

func (reader *countingReader) Scan(prefix, start []byte, visit func(key, value []byte) bool) {
	reader.Reader.Scan(prefix, start, func(key, value []byte) bool {
		reader.rowCount++
		return visit(key, value)
	})
}

// pagedFile is a file of site 1 with 20,000 slices. Its extent 1 is at site 1, and its extent 2, which has the last slice, at site 2.
type pagedFile struct {
	rows      *kv.Memory
	reader    *countingReader
	auditor   *extentAuditor
	id        uint64
	lastIndex uint64
}

func (file *pagedFile) applyCommand(command *pb.Command) *state.Result {
	file.lastIndex++
	return state.Apply(1, 0, file.rows, file.lastIndex, state.Encode(command)).(*state.Result)
}

func (file *pagedFile) applyOperations(operations ...*pb.Operation) *state.Result {
	origin := &pb.Origin{Mount: 7, Site: 1, Sequence: file.lastIndex + 1, Floor: file.lastIndex + 1}
	return file.applyCommand(&pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{Origin: origin, Operations: operations, AllowsPaging: true}}})
}

// commitSlices writes count slices from the index first on to the extent with the sequence and the site number.
func (file *pagedFile) commitSlices(t *testing.T, number uint32, first, count int) {
	t.Helper()
	extent, change := &pb.Extent{Sequence: uint64(number), Site: number, Length: uint32(count)}, &pb.ContentChange{Size: 1 << 32}
	for index := range count {
		change.Slices = append(change.Slices, &pb.Slice{FileOffset: 1<<30 + 2*uint64(first+index), Length: 1, ExtentOffset: uint32(index), Extent: extent})
	}
	if result := file.applyOperations(&pb.Operation{Fragment: file.id, Kind: &pb.Operation_CommitWrite{CommitWrite: &pb.CommitWrite{Fence: 1, Change: change}}}); result.Code != pb.Code_CODE_OK {
		t.Fatalf("the commit has the result %+v", result)
	}
}

func newPagedFile(t *testing.T) *pagedFile {
	file := &pagedFile{rows: kv.NewMemory()}
	file.reader = &countingReader{Reader: file.rows}
	file.applyCommand(&pb.Command{Kind: &pb.Command_CreateRoot{CreateRoot: new(pb.CreateRoot)}})
	file.id = file.applyOperations(
		&pb.Operation{Fragment: fragment.RootID, Kind: &pb.Operation_SetEntry{SetEntry: &pb.SetEntry{Entry: &pb.Entry{Name: []byte("f")}, NamesCreated: true}}},
		&pb.Operation{Kind: &pb.Operation_CreateInode{CreateInode: &pb.CreateInode{
			Inode: &pb.Inode{Mode: syscall.S_IFREG, Links: []*pb.ParentLink{{Directory: fragment.RootID, Name: []byte("f")}}}, AcquireWrite: true,
		}}},
	).Created
	file.commitSlices(t, 1, 0, 19_999)
	file.commitSlices(t, 2, 19_999, 1)
	term := &termContext{
		env: &clockEnvironment{}, config: Config{Site: 1}, view: state.NewView(file.reader), scheduler: task.NewScheduler(func() clock.Instant { return 0 }),
	}
	t.Cleanup(term.scheduler.Stop)
	file.auditor = newExtentAuditor(term, nil, nil, newPeerSet(term), nil, nil, nil, newCompactor(term, nil, nil, nil, nil), nil)
	return file
}

// auditExtents returns the verdicts of the extents 1 to 3 for site, and the most rows that one step has read. It calls onYield between steps.
func (file *pagedFile) auditExtents(site uint32, onYield func()) (verdicts []pb.ExtentVerdict, maxRowCount int) {
	audit, scheduler := &pb.AuditExtents{Site: site}, file.auditor.scheduler
	for sequence := range uint64(3) {
		audit.Claims = append(audit.Claims, &pb.ExtentClaim{File: file.id, Extent: &pb.Extent{Sequence: sequence + 1}})
	}
	scheduler.Go(func() {
		verdicts = file.auditor.serveAudit(&pb.Message{Body: &pb.Message_AuditExtents{AuditExtents: audit}}).Verdicts
	})
	for {
		file.reader.rowCount = 0
		scheduler.Run()
		if maxRowCount = max(maxRowCount, file.reader.rowCount); verdicts != nil {
			return verdicts, maxRowCount
		}
		onYield()
		scheduler.WakeYielded()
	}
}

func TestAuditOfManySlicesReadsFewRowsAtATime(t *testing.T) {
	const keep, cache, free = pb.ExtentVerdict_EXTENT_VERDICT_KEEP, pb.ExtentVerdict_EXTENT_VERDICT_CACHE, pb.ExtentVerdict_EXTENT_VERDICT_FREE
	file := newPagedFile(t)
	expectAudit := func(name string, site uint32, onYield func(), expectedRowCount int, expected ...pb.ExtentVerdict) {
		if verdicts, rowCount := file.auditExtents(site, onYield); !slices.Equal(verdicts, expected) || rowCount > expectedRowCount {
			t.Errorf("%s: the verdicts are %v after steps of up to %d rows, expected %v and %d", name, verdicts, rowCount, expected, expectedRowCount)
		}
	}
	expectAudit("owner's site", 1, func() {}, 0, keep, keep, free)
	expectAudit("change during the scan", 2, func() { file.commitSlices(t, 1, 0, 1) }, scanStepPageCount, keep, keep, free)
	expectAudit("site of one extent", 2, func() {}, scanStepPageCount, cache, keep, free)
	expectAudit("unchanged file", 3, func() {}, 0, cache, cache, free)
	file.commitSlices(t, 3, 10, 1)
	expectAudit("changed file", 3, func() {}, scanStepPageCount, cache, cache, keep)
}
