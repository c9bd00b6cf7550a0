package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	nodeCheckTimeout = 3 * time.Second
	// requiredNodeTimeout is that of RequireNode, which a busy machine must not exceed.
	requiredNodeTimeout = 10 * time.Second
	nodeCheckInterval   = 5 * time.Millisecond
)

// nodeReport is the result of a node's latest site update.
type nodeReport struct {
	// mismatch is not nil if the cluster file does not describe the node. No request is then sent to it.
	mismatch error
	// suspension is pb.SiteUpdate.suspension.
	suspension string
	// hasOtherHistory means that the node serves a state that lacks something that the process has seen.
	hasOtherHistory bool
	// checkedConn, if not nil, is the connection on which the node has proved that it serves the site's known history.
	checkedConn *transport.Conn
}

func (report nodeReport) isUsable() bool {
	return report.suspension == "" && report.mismatch == nil && !report.hasOtherHistory
}

// errDataLost lasts until the site's previous disks return: the inode numbers that the process has handed out may name other files.
var errDataLost = errors.New("the site was emptied or restored from a backup while this mount was running: mount again")

func (connection *Connection) getNodeReport(node uint32) (report nodeReport, hasReported bool) {
	value, hasReported := connection.nodeReports.Load(node)
	report, _ = value.(nodeReport)
	return report, hasReported
}

// checkSiteUpdate records the report in an encoded pb.SiteUpdate, and returns whether its map and leaders may be used.
func (connection *Connection) checkSiteUpdate(conn *transport.Conn, payload []byte) (isUsable bool, err error) {
	update, node := &pb.SiteUpdate{}, conn.GetPeerIdentity().Node
	if err := update.UnmarshalVTUnsafe(payload); err != nil {
		return false, fmt.Errorf("decode site update: %w", err)
	}
	connection.reportMutex.Lock()
	defer connection.reportMutex.Unlock()
	// A closed connection can deliver an update after its successor.
	if conn.Err() != nil {
		return false, nil
	}
	report, _ := connection.getNodeReport(node)
	report.mismatch, report.suspension = nil, update.Suspension
	switch {
	case update.ShardCount != connection.shardCount:
		report.mismatch = fmt.Errorf("shard_count is %d in the cluster file and %d at the node", connection.shardCount, update.ShardCount)
	case len(update.History.GetRuns()) == 0:
		report.checkedConn = nil
	case connection.followHistory(update.History):
		if report.checkedConn != conn {
			defer connection.scheduleResends(node)
		}
		report.hasOtherHistory, report.checkedConn = false, conn
	case !report.hasOtherHistory:
		connection.logger.Error("refusing to use a node", "node", conn.GetPeerIdentity().Name, "error", errDataLost)
		report.hasOtherHistory, report.checkedConn = true, nil
	}
	connection.nodeReports.Store(node, report)
	// The map and the terms of another history would hide those of the known one.
	return report.isUsable(), report.mismatch
}

// followHistory reports whether history continues the known one, or is an earlier state of it.
func (connection *Connection) followHistory(history *pb.SiteHistory) bool {
	known := connection.history.Load()
	if known == nil || history.Runs[0].FirstTick <= known.Tick && sitemap.ContainsPosition(history, sitemap.GetPosition(known)) {
		connection.history.Store(history)
		return true
	}
	// A site begins a run at each start, so a node that announces a known run has not been restored since.
	return slices.ContainsFunc(known.Runs, func(run *pb.SiteRun) bool { return run.Id == sitemap.GetPosition(history).Run })
}

// maySend holds back the requests to a node that may have restarted, until it has reported the site's history again.
func (connection *Connection) maySend(node uint32, message *pb.Message) bool {
	report, _ := connection.getNodeReport(node)
	isChecked := connection.history.Load() == nil || report.checkedConn != nil && report.checkedConn.Err() == nil
	return report.mismatch == nil && !report.hasOtherHistory && (isChecked || message.Fragment == 0)
}

// findIncompatibility returns why this process cannot use node although it reaches it, or nil.
func (connection *Connection) findIncompatibility(node uint32) error {
	report, _ := connection.getNodeReport(node)
	if report.hasOtherHistory {
		return errDataLost
	}
	err := report.mismatch
	if dialError := connection.getPeer(node, transport.LaneControl).GetError(); transport.IsHandshakeRefusal(dialError) {
		err = fmt.Errorf("the connection was refused because of a version, a generation or a certificate: %w", dialError)
	}
	if err != nil {
		return fmt.Errorf("node %s: %w", connection.admin.GetNodeName(node), err)
	}
	return nil
}

// CheckCluster fails if no node accepts this process, and one has another version, certificate
// authority or shard count. It succeeds, after at most nodeCheckTimeout, if no node is reachable.
func (connection *Connection) CheckCluster(ctx context.Context) (incompatibility error) {
	for deadline := clock.Now().Add(nodeCheckTimeout); clock.Now() < deadline; {
		isPending := false
		for _, node := range connection.GetConfig().GetSite(connection.identity.Site).Nodes {
			report, hasReported := connection.getNodeReport(node.Number)
			if hasReported && report.mismatch == nil {
				return nil
			}
			if err := connection.findIncompatibility(node.Number); err != nil {
				incompatibility = err
			} else if !connection.getPeer(node.Number, transport.LaneControl).IsDown() {
				isPending = true
			}
		}
		if !isPending {
			break
		}
		if err := clock.SleepFor(ctx, nodeCheckInterval); err != nil {
			return err
		}
	}
	if incompatibility == nil {
		connection.logger.Warn("no node of the site answers yet")
	}
	return incompatibility
}

// RequireNode fails unless a node of the site accepts this process within requiredNodeTimeout.
func (connection *Connection) RequireNode(ctx context.Context) error {
	for deadline := clock.Now().Add(requiredNodeTimeout); ; {
		var causes []error
		for _, node := range connection.GetConfig().GetSite(connection.identity.Site).Nodes {
			if report, hasReported := connection.getNodeReport(node.Number); hasReported && report.mismatch == nil {
				return nil
			}
			causes = append(causes, connection.getPeer(node.Number, transport.LaneControl).GetError())
		}
		if clock.Now() > deadline {
			return errors.Join(fmt.Errorf("no node of the site in the cluster file has answered for %v: %w", requiredNodeTimeout, syscall.EHOSTUNREACH), cmp.Or(causes...))
		}
		if err := clock.SleepFor(ctx, nodeCheckInterval); err != nil {
			return err
		}
	}
}

// IsEvicted reports whether most nodes of the site refuse the handshake of this process, and none is connected. No heal ends that.
func (connection *Connection) IsEvicted() bool {
	nodes, refusalCount := connection.GetConfig().GetSite(connection.identity.Site).Nodes, 0
	for _, node := range nodes {
		if err := connection.getPeer(node.Number, transport.LaneControl).GetError(); err == nil {
			return false
		} else if transport.IsRefusedByPeer(err) {
			refusalCount++
		}
	}
	return 2*refusalCount > len(nodes)
}

// describeSilentShard returns the cause of a refusal by a shard of the mount's site that does not answer.
func (connection *Connection) describeSilentShard(shard uint32) string {
	var names []string
	var cause string
	for _, node := range sitemap.GetReplicaSet(connection.watcher.GetMap(), shard).GetVoters() {
		names = append(names, connection.admin.GetNodeName(node))
		report, _ := connection.getNodeReport(node)
		if err := connection.findIncompatibility(node); err != nil {
			cause = ": " + err.Error()
		} else if report.suspension != "" && !connection.getPeer(node, transport.LaneControl).IsDown() {
			cause = ": " + report.suspension
		}
	}
	return fmt.Sprintf("no leader of shard %d on the nodes %s has answered for %v%s", shard, strings.Join(names, ", "), fragment.RefusalTimeout, cause)
}
