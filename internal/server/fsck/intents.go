package fsck

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type transactionKey struct {
	coordinator    siteShard
	term, sequence uint64
}

func getTransactionKey(id *pb.TransactionID) transactionKey {
	return transactionKey{siteShard{id.GetSite(), id.GetShard()}, id.GetTerm(), id.GetSequence()}
}

// resolveIntents decides each transaction of a removed coordinator once, for all of intents. It needs all shards
// fenced, so that no other decision can still arrive. Each commit stores its decision, which a repetition finds.
func (recovery *Recovery) resolveIntents(ctx context.Context, intents []*pb.InDoubtIntent) error {
	if len(intents) == 0 {
		return nil
	}
	committed, err := recovery.decideTransactions(ctx, intents)
	if err != nil {
		return err
	}
	steps := map[siteShard]*pb.Recover{}
	var undone []lookupKey
	for _, intent := range intents {
		participants, isCommitted := committed[getTransactionKey(intent.Transaction)]
		resolve := &pb.Resolve{Transaction: intent.Transaction, Fragment: intent.Participant.Fragment}
		// The intent of a duplicate Prepare is not among the participants.
		if slices.ContainsFunc(participants, func(other *pb.Participant) bool { return proto.Equal(other, intent.Participant) }) {
			resolve.Serial, resolve.Participants = intent.Participant.Serial, participants
		} else if !isCommitted {
			for _, name := range intent.Names {
				undone = append(undone, lookupKey{name.Directory, string(name.Name)})
			}
		}
		target := siteShard{intent.Participant.Site, fragment.GetShard(resolve.Fragment)}
		if steps[target] == nil {
			steps[target] = &pb.Recover{Step: &pb.Recover_Resolve{Resolve: new(pb.ResolveList)}}
		}
		steps[target].GetResolve().Resolves = append(steps[target].GetResolve().Resolves, resolve)
	}
	if err := recovery.reportPaths(ctx, labelUndone, undone, nil); err != nil {
		return err
	}
	return recovery.runSteps(ctx, steps)
}

// decideTransactions returns the participants of those transactions of intents that must commit: each that a remaining
// site has committed, and each that publishes a draft. A prepared draft is complete, and may be all that is left of its tree.
func (recovery *Recovery) decideTransactions(ctx context.Context, intents []*pb.InDoubtIntent) (map[transactionKey][]*pb.Participant, error) {
	prepared, committed := map[transactionKey][]*pb.Participant{}, map[transactionKey][]*pb.Participant{}
	transactions := new(pb.TransactionList)
	for _, intent := range intents {
		key := getTransactionKey(intent.Transaction)
		if prepared[key] = append(prepared[key], intent.Participant); len(prepared[key]) == 1 {
			transactions.Transactions = append(transactions.Transactions, intent.Transaction)
		}
	}
	for _, intent := range intents {
		if key := getTransactionKey(intent.Transaction); intent.PublishesDraft {
			committed[key] = prepared[key]
		}
	}
	var mutex sync.Mutex
	err := recovery.runAtShards(func(target siteShard) error {
		reply, err := recovery.runStep(ctx, target, &pb.Recover{Step: &pb.Recover_FindDecisions{FindDecisions: transactions}})
		mutex.Lock()
		defer mutex.Unlock()
		for _, decision := range reply.GetDecisions() {
			committed[getTransactionKey(decision.Transaction)] = decision.Participants
		}
		return err
	})
	return committed, err
}
