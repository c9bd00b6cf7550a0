package node

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/shard"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

const (
	fuzzSiteCount, fuzzShardCount = 2, 2
	fuzzMessageCount              = 400
	// maxEventCount is far above the work of one message. Exceeding it means a loop.
	maxEventCount = 200_000
)

// FuzzShardReceive sends payload, and valid requests of mounts with random fields changed, to
// connected shard leaders. Nothing that authorizeMessage admits may panic a leader or state.Apply.
func FuzzShardReceive(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, state.Encode(&pb.Message{Fragment: fragment.RootID, Body: &pb.Message_Read{Read: &pb.Read{List: true}}}))
	}
	f.Fuzz(func(t *testing.T, seed uint64, payload []byte) {
		world := newFuzzWorld(t, seed)
		for index := range fuzzMessageCount {
			message := world.buildRequest()
			if decoded, err := decodeMountMessage(payload); err == nil && index == fuzzMessageCount/2 {
				message = decoded
			}
			world.sendFromMount(message)
			world.advanceTime(time.Duration(world.random.IntN(200)) * time.Millisecond)
		}
		for range 2 * fragment.OrphanTimeout / time.Second {
			world.advanceTime(time.Second)
		}
	})
}

// fuzzWorld runs one leader per shard, with no delay and no loss.
type fuzzWorld struct {
	t      *testing.T
	random *rand.Rand
	now    clock.Instant
	shards []*fuzzShard
	events []func()
	// inodes has the latest state of each fragment that a reply has shown.
	inodes   []*pb.Inode
	sequence uint64
	// mountMessageCount counts the messages that the shards have sent to mounts.
	mountMessageCount int
}

// fuzzShard is a shard.Environment.
type fuzzShard struct {
	*fuzzWorld
	site, number uint32
	leader       *shard.Leader
	rows         *kv.Memory
	logIndex     uint64
	// objectingSites has bit N set if the leader has reported a rollback that site N revealed.
	objectingSites uint32
}

func newFuzzWorld(t *testing.T, seed uint64) *fuzzWorld {
	world := &fuzzWorld{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Instant(time.Hour)}
	world.inodes = []*pb.Inode{{Id: fragment.RootID, Mode: syscall.S_IFDIR}}
	for index := range uint32(fuzzSiteCount * fuzzShardCount) {
		added := &fuzzShard{fuzzWorld: world, site: index/fuzzShardCount + 1, number: index % fuzzShardCount, rows: kv.NewMemory()}
		added.leader = shard.NewLeader(shard.Config{
			Site: added.site, Shard: added.number, ShardCount: fuzzShardCount, Sites: []uint32{1, 2}, Term: 1, Seed: seed,
			Logger: slog.New(slog.DiscardHandler), CacheBudget: &shard.CacheBudget{MaxBytes: 1 << 20},
			ReportRollback: func(site uint32) { added.objectingSites |= 1 << site },
			GetSiteName:    func(site uint32) string { return fmt.Sprint(site) }, GetSiteSilence: func(uint32) time.Duration { return 0 },
			GetSendRate: func(uint32) int64 { return 1 << 20 }, GetMountCertificate: func(uint64) *pb.MountCertificate { return nil },
		}, added)
		world.shards = append(world.shards, added)
		t.Cleanup(added.leader.Stop)
	}
	world.advanceTime(0)
	world.advanceTime(time.Second)
	return world
}

func (env *fuzzShard) Now() clock.Instant                     { return env.now }
func (env *fuzzShard) GetWallTime() int64                     { return int64(env.now) }
func (env *fuzzShard) GetReader() kv.Reader                   { return env.rows }
func (env *fuzzShard) HasLeaderLease() bool                   { return true }
func (env *fuzzShard) HasFreeSpace() bool                     { return true }
func (env *fuzzShard) SuggestAudit(uint32, []*pb.ExtentClaim) {}

func (env *fuzzShard) Propose(command []byte, done func(any, error)) {
	env.events = append(env.events, func() {
		env.logIndex++
		done(state.Apply(env.site, env.number, env.rows, env.logIndex, command), nil)
	})
}

func (env *fuzzShard) GetMoveCapacity() uint64 { return 1 << 40 }

func (env *fuzzShard) StoreExtent(claim *pb.ExtentClaim, _ []byte, done func(error)) {
	env.CopySlices(nil, claim, 0, done)
}

func (env *fuzzShard) CopySlices(_ []*pb.Slice, _ *pb.ExtentClaim, _ uint32, done func(error)) {
	env.events = append(env.events, func() { done(nil) })
}

func (env *fuzzShard) SaveGrants([]*pb.Grant) {}

func (env *fuzzShard) RestoreGrants(_ []uint64, _ int, done func([]*pb.Grant)) {
	env.events = append(env.events, func() { done(nil) })
}

func (env *fuzzShard) StageExtents(_ []*pb.ExtentClaim, _ pb.Class, done func(error)) {
	env.events = append(env.events, func() { done(nil) })
}

func (env *fuzzShard) CountUnderReplicated(_ []*pb.ExtentClaim, done func(uint64, error)) {
	env.events = append(env.events, func() { done(0, nil) })
}

// Send delivers a copy of message, as the network does.
func (world *fuzzWorld) Send(message *pb.Message) {
	received, err := decodeMessage(state.Encode(message))
	if err != nil {
		world.t.Fatal(err)
	}
	if received.To.GetMount() != 0 {
		world.mountMessageCount++
		world.recordInodes(received.GetReply().GetGrants())
		return
	}
	for _, receiver := range world.shards {
		if receiver.site == received.To.Site && receiver.number == received.To.Shard {
			world.events = append(world.events, func() {
				receiver.leader.Receive(received)
				receiver.leader.RunTimers()
			})
		}
	}
}

func (world *fuzzWorld) recordInodes(grants []*pb.Grant) {
	for _, grant := range grants {
		world.inodes = append(slices.DeleteFunc(world.inodes, func(old *pb.Inode) bool { return old.Id == grant.Inode.Id }), grant.Inode)
	}
}

func (world *fuzzWorld) advanceTime(duration time.Duration) {
	world.now = world.now.Add(duration)
	for _, running := range world.shards {
		for count := 0; running.leader.RunTimers() <= world.now; count++ {
			if count == maxEventCount {
				world.t.Fatalf("shard %d still has due work after %d rounds at one instant", running.number, count)
			}
		}
	}
	for count := 0; len(world.events) > 0; count++ {
		if count == maxEventCount {
			world.t.Fatalf("the shards are still busy after %d events at one instant", count)
		}
		event := world.events[0]
		world.events = world.events[1:]
		event()
	}
}

func (world *fuzzWorld) sendFromMount(message *pb.Message) {
	world.sequence++
	mount := world.random.Uint64N(3) + 1
	site := uint32(mount%fuzzSiteCount) + 1
	message.From, message.To = &pb.Address{Site: site, Mount: mount}, &pb.Address{Site: site, Shard: fragment.GetShard(message.Fragment)}
	message.RequestId = world.sequence
	if mutation := message.GetMutation(); mutation != nil {
		mutation.Mount, mutation.Site, mutation.Sequence, mutation.Floor = mount, site, world.sequence, world.sequence
	}
	for world.random.IntN(2) == 0 {
		world.changeField(message.ProtoReflect())
	}
	if authorizeMessage(pki.Identity{Site: site, RootSquash: mount == 3}, message) == nil && message.To != nil {
		world.Send(message)
	}
}

func drawElement[T any](world *fuzzWorld, elements ...T) T {
	return elements[world.random.IntN(len(elements))]
}

// drawEntry returns a recent entry of some directory.
func (world *fuzzWorld) drawEntry() (directory uint64, entry *pb.Entry) {
	inode := drawElement(world, world.inodes...)
	link := &pb.ParentLink{Directory: inode.Id, Name: []byte("absent")}
	if len(inode.Links) > 0 {
		link = inode.Links[0]
	}
	return link.Directory, &pb.Entry{Name: link.Name, Child: inode.Id, FileType: inode.Mode & syscall.S_IFMT}
}

func (world *fuzzWorld) buildRequest() *pb.Message {
	id := drawElement(world, world.inodes...).Id
	ids := []uint64{id, drawElement(world, world.inodes...).Id}
	if world.random.IntN(3) > 0 {
		mutation := world.buildMutation()
		return &pb.Message{Fragment: fragment.ListAffected(mutation)[0], Body: &pb.Message_Mutation{Mutation: mutation}}
	}
	return drawElement(world,
		&pb.Message{Fragment: id, Body: &pb.Message_Read{Read: &pb.Read{List: fragment.IsDirectory(id), Content: !fragment.IsDirectory(id), BringsNeighbors: true}}},
		&pb.Message{Fragment: id, Body: &pb.Message_Load{Load: &pb.Load{Fragments: ids, MaxContent: 1 << 16, MaxEntries: 16, ListedFileBytes: 1 << 16}}},
		&pb.Message{Fragment: id, Body: &pb.Message_WorkingSet{WorkingSet: &pb.StoredWorkingSet{Name: []byte("a"), Content: []byte("set")}}},
		&pb.Message{Fragment: id, Body: &pb.Message_Inspect{Inspect: &pb.Inspect{Fragments: ids, ExplainPlacement: true}}},
		&pb.Message{Fragment: id, Body: &pb.Message_Move{Move: &pb.Move{Fragments: ids, DestinationSite: drawElement[uint32](world, 1, 2)}}},
		&pb.Message{Body: &pb.Message_Heartbeat{Heartbeat: &pb.Heartbeat{Usage: []*pb.Usage{{Directory: id, OwnerSite: 1, Writes: 100}}}}},
		&pb.Message{Body: &pb.Message_RecallAck{RecallAck: &pb.RecallAck{Recalls: []*pb.LeaseSerial{{Fragment: id}}}}},
		&pb.Message{Body: &pb.Message_Reply{Reply: &pb.Reply{Grants: []*pb.Grant{{}}}}},
	)
}

func (world *fuzzWorld) buildMutation() *pb.Mutation {
	inode, name := drawElement(world, world.inodes...), fmt.Append(nil, world.sequence)
	directory, entry := world.drawEntry()
	otherDirectory, otherEntry := world.drawEntry()
	commit := &pb.CommitWrite{Fence: max(inode.Fence, 1), Release: true, Change: &pb.ContentChange{
		InlineContent: name, Size: 200, Slices: []*pb.Slice{{FileOffset: 100, Length: 100, Extent: &pb.Extent{Sequence: world.sequence, Length: 100, Site: 1}}},
	}}
	update := drawElement(world,
		&pb.Operation{Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Mode: new(uint32(0o1777))}}},
		&pb.Operation{Kind: &pb.Operation_SetXattr{SetXattr: &pb.SetXattr{Name: []byte("user.name"), Value: name}}},
		&pb.Operation{Kind: &pb.Operation_AcquireWrite{AcquireWrite: &pb.AcquireWrite{}}},
		&pb.Operation{Kind: &pb.Operation_CommitWrite{CommitWrite: commit}},
		&pb.Operation{Kind: &pb.Operation_WriteThrough{WriteThrough: &pb.WriteThrough{Data: name}}},
		&pb.Operation{Kind: &pb.Operation_SetLock{SetLock: &pb.Lock{Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: 10}}},
		&pb.Operation{Kind: &pb.Operation_SetHold{SetHold: &pb.SetHold{Site: 1}}},
	)
	update.Fragment = inode.Id
	writer := inode.GetWriter()
	return drawElement(world,
		&pb.Mutation{Kind: &pb.Mutation_Update{Update: update}},
		&pb.Mutation{Kind: &pb.Mutation_Update{Update: update}},
		&pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: directory, Name: name, Mode: syscall.S_IFREG | 0o666, AcquireWrite: true}}},
		&pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: inode.Id, Name: name, Mode: syscall.S_IFDIR | 0o777}}},
		&pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{
			Directory: inode.Id, Name: name, Mode: syscall.S_IFREG, AcquireWrite: true, Commit: commit, DirectoryFence: writer.GetFence(),
			File: fragment.NewID(writer.GetHomeSite(), fragment.GetShard(inode.Id), writer.GetFirstSequence(), false),
		}}},
		&pb.Mutation{Kind: &pb.Mutation_Link{Link: &pb.Link{Directory: otherDirectory, Entry: &pb.Entry{Name: name, Child: entry.Child, FileType: entry.FileType}}}},
		&pb.Mutation{Kind: &pb.Mutation_Remove{Remove: &pb.Remove{Directory: directory, Entry: entry}}},
		&pb.Mutation{Kind: &pb.Mutation_Rename{Rename: &pb.Rename{
			SourceDirectory: directory, Source: entry, TargetDirectory: otherDirectory, Target: drawElement(world, otherEntry, &pb.Entry{Name: name}),
			SourceAncestors: []uint64{directory, fragment.RootID}, TargetAncestors: []uint64{otherDirectory, fragment.RootID},
		}}},
	)
}

// changeField sets, extends or clears one field at any depth. It prefers fields that are present.
func (world *fuzzWorld) changeField(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	field := fields.Get(world.random.IntN(fields.Len()))
	if oneofs := message.Descriptor().Oneofs(); oneofs.Len() > 0 && world.random.IntN(5) > 0 && message.WhichOneof(oneofs.Get(0)) != nil {
		field = message.WhichOneof(oneofs.Get(0))
	}
	switch isMessage := field.Kind() == protoreflect.MessageKind; {
	case world.random.IntN(10) == 0:
		message.Clear(field)
	case field.IsList() && isMessage:
		list := message.Mutable(field).List()
		if list.Len() == 0 || world.random.IntN(2) == 0 {
			list.AppendMutable()
		}
		world.changeField(list.Get(list.Len() - 1).Message())
	case field.IsList():
		message.Mutable(field).List().Append(world.drawValue(field))
	case isMessage:
		world.changeField(message.Mutable(field).Message())
	default:
		message.Set(field, world.drawValue(field))
	}
}

func (world *fuzzWorld) drawValue(field protoreflect.FieldDescriptor) protoreflect.Value {
	id := drawElement(world, world.inodes...).Id
	number := drawElement(world, 0, 1, 2, 3, id, id, id^1, id^2, world.sequence, syscall.S_IFDIR, syscall.S_IFLNK, math.MaxInt64, math.MaxUint64, world.random.Uint64())
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(world.random.IntN(3) > 0)
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(number))
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		return protoreflect.ValueOfInt64(int64(number))
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString("text")
	case protoreflect.BytesKind:
		_, entry := world.drawEntry()
		return protoreflect.ValueOfBytes(drawElement(world, entry.Name, []byte{}, []byte("/"), make([]byte, 300)))
	default:
		return protoreflect.ValueOfUint64(number)
	}
}
