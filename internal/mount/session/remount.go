package session

import (
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// InheritSession is NewSession for the successor of the session that has exported state.
func (connection *Connection) InheritSession(state *pb.SessionState, handler holder.Handler, cacheBytes int) *Session {
	session := connection.newSession(state.Mount, handler, cacheBytes)
	session.Import(state)
	return session
}

// Export ends the session in this process. It takes the place of Close.
func (session *Session) Export() *pb.SessionState {
	close(session.closed)
	session.connection.removeSession(session)
	return session.Session.Export()
}
