package node

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

func TestDataDirectoryRefusesMisuse(t *testing.T) {
	path, identity := t.TempDir(), diskIdentity{FormatVersion: format.Latest, Cluster: "studio", ShardCount: 4, Site: 1, Node: 1}
	expectError := func(path string, identity diskIdentity, text string) {
		t.Helper()
		if _, err := openDataDirectory(path, identity); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("error is %v, expected %q", err, text)
		}
	}
	directory, err := openDataDirectory(path, identity)
	if err != nil {
		t.Fatal(err)
	}
	expectError(path, identity, "another node process")
	if err := directory.Close(); err != nil {
		t.Fatal(err)
	}
	otherNode, otherCluster := identity, identity
	otherNode.Node, otherCluster.Cluster = 2, "other"
	expectError(path, otherNode, "belongs to node number 1 ")
	expectError(path, otherCluster, `in cluster "studio"`)
	expectError(filepath.Dir(path), identity, "needs an empty directory")
}

func TestDataDirectoryIsUpgradedAndNeverDowngraded(t *testing.T) {
	path := t.TempDir()
	for _, version := range []format.Version{format.OldestStored, 2, 3, format.Latest} {
		directory, err := openDataDirectory(path, diskIdentity{FormatVersion: version})
		if err != nil || directory.Close() != nil {
			t.Fatalf("version %d: %v", version, err)
		}
	}
	directory, err := openDataDirectory(path, diskIdentity{FormatVersion: format.OldestStored})
	if err != nil {
		t.Fatal(err)
	}
	if stored, _ := readIdentity(directory); !stored.WasBelowBaseline {
		t.Error("WasBelowBaseline is false after the upgrade")
	}
	for _, step := range [][2]format.Version{{format.OldestStored, format.Latest}, {format.Latest + 1, format.Latest + 1}} {
		if stored, err := raiseDirectoryFormat(directory, step[0]); err != nil || stored != step[1] {
			t.Errorf("version is %d after a raise to %d (error %v), expected %d", stored, step[0], err, step[1])
		}
	}
	if err := directory.Close(); err != nil {
		t.Fatal(err)
	}
	_, err = openDataDirectory(path, diskIdentity{FormatVersion: format.Baseline})
	if expected := fmt.Sprint("has format version ", format.Latest+1); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestStoredSiteMapIsVerified(t *testing.T) {
	directory, err := openDataDirectory(t.TempDir(), diskIdentity{})
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	if err := storeSiteMap(directory, &pb.SiteMap{Version: 7}); err != nil {
		t.Fatal(err)
	}
	if loaded, err := loadSiteMap(directory); err != nil || loaded.Version != 7 {
		t.Fatalf("loaded {%v}, %v", loaded, err)
	}
	for _, content := range []string{"", "\x10\x08\x00\x00\x00\x00"} {
		if err := os.WriteFile(filepath.Join(directory.Name(), siteMapFileName), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadSiteMap(directory); err == nil || !strings.Contains(err.Error(), "checksum") {
			t.Errorf("content %q: error is %v", content, err)
		}
	}
}

func TestReadPassesTheLoadsOfALaunch(t *testing.T) {
	box := newMailbox()
	for index := range uint64(1000) {
		box.addMessage(&pb.Message{RequestId: index + 1, Class: pb.Class_CLASS_PREFETCH, Body: &pb.Message_Load{Load: new(pb.Load)}}, 1)
	}
	box.addMessage(&pb.Message{Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Read{Read: new(pb.Read)}}, 1)
	if batch, _ := takeRound(box, nil, isNeverPaused); len(batch) < 2 || batch[0].GetRead() == nil {
		t.Fatalf("the first of %d messages of the round is %v, expected the read and then loads", len(batch), batch[0])
	}
}

func TestFullMailboxDropsOnlyTheFloodedPriority(t *testing.T) {
	box := newMailbox()
	for index := range uint64(maxQueuedMessages + 1) {
		if isQueued := box.addMessage(&pb.Message{RequestId: index, Body: &pb.Message_Mutation{}}, 1) == admissionQueued; isQueued != (index < maxQueuedMessages) {
			t.Fatalf("mutation %d: queued is %v", index, isQueued)
		}
	}
	if box.addMessage(&pb.Message{Body: &pb.Message_Read{}}, maxQueuedBytes) != admissionQueued ||
		box.addMessage(&pb.Message{Body: &pb.Message_Read{}}, 1) != admissionDropped {
		t.Fatal("the byte bound must admit the first read and refuse the second")
	}
	if box.addMessage(&pb.Message{Body: &pb.Message_Heartbeat{}}, 1) != admissionQueued {
		t.Fatal("a heartbeat was dropped")
	}
	if batch, hasSkipped := takeRound(box, nil, func(queued priority) bool { return queued == priorityMutation }); len(batch) != 2 || getPriority(batch[0]) != priorityPeerRenewal || !hasSkipped {
		t.Fatalf("with a congested log, the batch is %v", batch)
	}
	var mutations []*pb.Message
	for len(box.wake) > 0 {
		<-box.wake
		mutations, _ = takeRound(box, mutations, isNeverPaused)
	}
	for index := range uint64(maxQueuedMessages) {
		if mutations[index].RequestId != index {
			t.Fatalf("mutation %d has request ID %d", index, mutations[index].RequestId)
		}
	}
}

func TestHeldMessagesAreBoundedAndExpire(t *testing.T) {
	held, start := heldMessages{byShard: map[uint32][]heldMessage{}}, clock.Instant(0)
	large := envelope{payload: make([]byte, maxHeldBytes)}
	if !held.addMessage(envelope{}, start) || !held.addMessage(large, start.Add(1)) || held.addMessage(envelope{}, start.Add(1)) {
		t.Fatal("add must accept messages until maxHeldBytes is reached")
	}
	if droppedCount := held.dropExpired(start.Add(holdTimeout)); droppedCount != 1 {
		t.Fatalf("%d messages expired, expected 1", droppedCount)
	}
	if messages := held.takeMessages(0); len(messages) != 1 || held.byteCount != 0 || len(held.byShard) != 0 {
		t.Fatalf("took %d messages and left %d bytes", len(messages), held.byteCount)
	}
}

// Each file has an owner of its own, so only the routing file of a request gets an answer.
func TestAuditorResolvesEachFileAndToleratesASilentShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silentShard = 3
		var audit *auditor
		var messageCount atomic.Int64
		audit = newAuditor(1, 1, func(request *pb.Message) {
			reply := &pb.Reply{Code: pb.Code_CODE_GONE}
			if request.To.Shard == silentShard {
				return
			}
			switch fragment.GetSequence(request.Fragment) % 4 {
			case 0, 1:
				reply.Code = pb.Code_CODE_UNREACHABLE
			case 2:
				reply.Code, reply.Verdicts = pb.Code_CODE_OK, make([]pb.ExtentVerdict, len(request.GetAuditExtents().Claims))
				for index, claim := range request.GetAuditExtents().Claims {
					if claim.File == request.Fragment {
						reply.Verdicts[index] = pb.ExtentVerdict_EXTENT_VERDICT_KEEP
					}
				}
			}
			if messageCount.Add(1) > 1 {
				audit.receiveReply(&pb.Message{RequestId: request.RequestId, Body: &pb.Message_Reply{Reply: reply}})
			}
		})
		var claims []*pb.ExtentClaim
		var expected []pb.ExtentVerdict
		for index := range uint64(200) {
			claims = append(claims, &pb.ExtentClaim{File: fragment.NewID(1, uint32(index%3), index%40, false)})
			expected = append(expected, []pb.ExtentVerdict{2: pb.ExtentVerdict_EXTENT_VERDICT_KEEP, 3: pb.ExtentVerdict_EXTENT_VERDICT_FREE}[index%4])
		}
		claims, expected = append(claims, &pb.ExtentClaim{File: fragment.NewID(1, silentShard, 3, false)}), append(expected, pb.ExtentVerdict_EXTENT_VERDICT_UNKNOWN)
		if verdicts, err := audit.auditClaims(t.Context(), claims); err != nil || !slices.Equal(verdicts, expected) {
			t.Fatalf("verdicts are %v, %v", verdicts, err)
		}
	})
}

func FuzzMessageParsers(f *testing.F) {
	mount := lease.NewMountID(7, true)
	f.Add(state.Encode(&pb.Message{
		From: &pb.Address{Site: 1, Mount: mount}, To: &pb.Address{Site: 1, Shard: 3},
		Body: &pb.Message_Mutation{Mutation: &pb.Mutation{Mount: mount, Site: 1}},
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = parseEnvelope(payload, 0)
		_, _ = decompressPayload(payload)
		_, _ = decodeMessage(payload)
		message, err := decodeMountMessage(payload)
		if err != nil {
			return
		}
		if parsed, err := parseEnvelope(state.Encode(message), 0); err == nil && parsed.to != convertAddress(message.To) {
			t.Fatalf("destination is %v, expected {%v}", parsed.to, message.To)
		}
		if authorizeMessage(pki.Identity{Site: 1, RootSquash: true}, message) == nil && message.GetMutation() != nil {
			if credentials := message.GetMutation().Credentials; credentials.GetUid() == 0 || credentials.GetGid() == 0 || slices.Contains(credentials.Groups, 0) {
				t.Fatalf("credentials after root squash are {%v}", credentials)
			}
		}
	})
}

func TestDemandReadOvertakesPrefetching(t *testing.T) {
	box := newMailbox()
	for _, class := range []pb.Class{pb.Class_CLASS_SPECULATIVE, pb.Class_CLASS_SPECULATIVE, pb.Class_CLASS_DEMAND} {
		box.addMessage(&pb.Message{Class: class, Body: &pb.Message_Read{Read: new(pb.Read)}}, 1)
	}
	<-box.wake
	batch, _ := takeRound(box, nil, isNeverPaused)
	if len(batch) != 2 || batch[0].Class != pb.Class_CLASS_DEMAND || len(box.wake) == 0 {
		t.Errorf("got %v and %d wake signals, expected the demand read, one prefetch and a signal for the other", batch, len(box.wake))
	}
}

func isNeverPaused(priority) bool { return false }

func TestMutationOvertakesABurstOfBulkMessages(t *testing.T) {
	peer := &pb.Address{Site: 2}
	for name, bulk := range map[string]*pb.Message{
		"directory read": {From: peer, Fragment: fragment.RootID, Body: &pb.Message_Read{Read: &pb.Read{BringsNeighbors: true}}},
		"load":           {From: peer, Body: &pb.Message_Load{Load: &pb.Load{Fragments: make([]uint64, 200)}}},
		"reply":          {From: peer, Body: &pb.Message_Reply{Reply: &pb.Reply{Grants: make([]*pb.Grant, 200)}}},
		"push":           {From: peer, Body: &pb.Message_Push{Push: new(pb.Push)}},
	} {
		box, mutation := newMailbox(), &pb.Message{Body: &pb.Message_Mutation{}}
		for range 50 {
			box.addMessage(bulk, 1)
		}
		box.addMessage(mutation, 1)
		if batch, _ := takeRound(box, nil, isNeverPaused); !slices.Equal(batch, []*pb.Message{bulk, mutation}) {
			t.Errorf("%s: the first round has %d messages, expected one bulk message and the mutation", name, len(batch))
		}
	}
}

func TestRepeatedLoadRequestIsQueuedOnce(t *testing.T) {
	box := newMailbox()
	addLoad := func(mount uint64) {
		box.addMessage(&pb.Message{From: &pb.Address{Mount: mount}, RequestId: 7, Class: pb.Class_CLASS_SPECULATIVE, Body: &pb.Message_Load{Load: new(pb.Load)}}, 1)
	}
	for round := range 2 { // The second round repeats requests whose replies were lost.
		addLoad(1)
		addLoad(2)
		addLoad(1)
		var batch []*pb.Message
		for range 3 {
			batch, _ = takeRound(box, batch, isNeverPaused)
		}
		if len(batch) != 2 || batch[0].From.Mount == batch[1].From.Mount {
			t.Errorf("round %d has %v, expected one request of each mount", round, batch)
		}
	}
}

func TestThrottleAdmitsItsShareOfTime(t *testing.T) {
	limit, start := throttle{coreCount: 0.25}, clock.Instant(time.Hour)
	var workTime time.Duration
	for now := start; now.Sub(start) < time.Second; now = now.Add(time.Millisecond) {
		if limit.recordOtherWork(now); !limit.isExhausted(now) {
			limit.chargeWork(now, now.Add(time.Millisecond))
			workTime += time.Millisecond
		}
	}
	if workTime < 250*time.Millisecond || workTime > 250*time.Millisecond+throttleBurst {
		t.Errorf("the throttle admitted %s of work in 1 s, expected 250 ms and at most the burst", workTime)
	}
	resumeTime := start.Add(time.Minute)
	if limit.chargeWork(start.Add(time.Second), resumeTime); limit.isExhausted(resumeTime) {
		t.Error("a pause of the process exhausted the throttle")
	}
}
