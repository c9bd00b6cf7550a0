/*
 * Nested read leases on one fragment: an owner shard, the peer shard of another site, and a mount of
 * that site. The fragment may be handed to the peer, either leader may change, and the mount may
 * send a mutation that keeps its leases. README.md maps the steps to the code.
 *
 * A message stays available once it is sent, and its receiver may act on it at any later time, any
 * number of times, or never. One tick of time is one lease duration: it ends every horizon.
 */

#define MAX_GRANT_STAMP 2

/* A level is a grantor and its holder. */
#define WAN 0
#define LAN 1
/* The owner, and the index of a horizon. */
#define SOURCE 0
#define PEER 1
#define IN_TRANSFER 2

mtype = { idle, recallingForWrite, recallingForMutation, recallingForRelease, recallingForProxy, awaitingOwner }

typedef Grant { bit isSent; byte version; bit ownerSite }

typedef Level {
	/* The grantor. A fragment is frozen unless phase is idle. */
	mtype phase = idle;
	byte lastStamp, leaseStamp;
	byte recallStamp; /* unacknowledged, or 0 */
	bit isSessionLive, isRecallPending;
	/* Messages. */
	Grant grants[MAX_GRANT_STAMP + 1];
	byte sentRecall, sentAck;
	bit isMutationSent, isPatchSent;
	byte keptStamp, patchVersion;
	/* The holder. */
	byte heldStamp, heldVersion;
	bit heldOwnerSite, isMutating;
	bit hasHorizon[2]
}

Level levels[2];
byte owner = SOURCE, version;
byte pendingAck; /* the recall that the peer acknowledges once its mount's lease has ended */
bit isWritten, isMutationApplied, hasLeaderChanged;

#define L levels[level]
#define HAS_LEASE(level) (levels[level].heldStamp != 0 && levels[level].hasHorizon[levels[level].heldOwnerSite])
#define IS_USABLE(level) (HAS_LEASE(level) && !levels[level].isMutating)
#define IS_KEPT(level) (levels[level].keptStamp != 0 && levels[level].keptStamp == levels[level].leaseStamp)

#ifdef BUG_NO_RECALL_WAIT
#define IS_RECALLED(level) true
#else
#define IS_RECALLED(level) (!levels[level].isRecallPending)
#endif

/* A recall ends the leases with lower stamps. */
inline sendRecall(level) {
	L.leaseStamp = 0;
	L.recallStamp = L.lastStamp + 1;
	L.sentRecall = L.recallStamp;
	L.isRecallPending = L.isSessionLive
}

inline recallLease(level) {
	if
	:: L.leaseStamp != 0 -> sendRecall(level)
	:: else
	fi
}

inline sendGrant(level, grantedVersion, site) {
	L.lastStamp++;
	L.leaseStamp = L.lastStamp;
	L.grants[L.lastStamp].isSent = 1;
	L.grants[L.lastStamp].version = grantedVersion;
	L.grants[L.lastStamp].ownerSite = site
}

/* A rejected grant is removed, which only merges equivalent states. */
inline rejectGrantsBelow(level, stamp) {
	for (index : 1 .. MAX_GRANT_STAMP) {
		if
		:: index < stamp -> L.grants[index].isSent = 0; L.grants[index].version = 0; L.grants[index].ownerSite = 0
		:: else
		fi
	}
}

inline endHeldLease(level) {
	L.heldStamp = 0; L.heldVersion = 0; L.heldOwnerSite = 0
}

inline receiveGrant(level, stamp) {
	if
	:: L.heldVersion <= L.grants[stamp].version ->
		L.heldStamp = (L.heldStamp > stamp -> L.heldStamp : stamp);
		L.heldVersion = L.grants[stamp].version;
		L.heldOwnerSite = L.grants[stamp].ownerSite
	:: else
	fi
}

inline receiveRecall(level, recalled) {
#ifndef BUG_OVERTAKEN_GRANT_IS_STORED
	rejectGrantsBelow(level, recalled);
#endif
	if
	:: L.heldStamp < recalled -> endHeldLease(level)
	:: else
	fi;
	if
	:: level == LAN -> L.sentAck = recalled
	:: else -> recallLease(LAN); pendingAck = recalled
	fi
}

/*
 * A renewal arrives at once. A late one gives the same horizon or one that has passed, and a lost
 * one only makes the grantor wait longer.
 */
inline receiveRenewal(level) {
	L.isSessionLive = 1;
#ifndef BUG_RENEWAL_OMITS_RECALLS
	if
	:: L.recallStamp != 0 -> receiveRecall(level, L.recallStamp)
	:: else
	fi;
#endif
#ifdef BUG_HORIZON_NOT_CAPPED
	L.hasHorizon[SOURCE] = 1;
#else
	L.hasHorizon[SOURCE] = L.hasHorizon[SOURCE] || level == WAN || levels[WAN].hasHorizon[SOURCE];
#endif
	L.hasHorizon[PEER] = (level == LAN)
}

inline endHorizons(level) {
	L.isSessionLive = 0; L.isRecallPending = 0; L.hasHorizon[SOURCE] = 0; L.hasHorizon[PEER] = 0
}

/* A new leader knows no lease. For one fragment, its reset of the session is a recall that it always makes. */
inline changeLeader(level) {
	hasLeaderChanged = 1;
	L.phase = idle;
#ifdef BUG_NO_RECOVERY_WAIT
	L.leaseStamp = 0
#else
	L.isSessionLive = 1;
	sendRecall(level)
#endif
}

/* The peer's new leader also has an empty cache, and ignores replies to its predecessor. */
inline changePeerLeader() {
	changeLeader(LAN);
	rejectGrantsBelow(WAN, MAX_GRANT_STAMP + 1);
	endHeldLease(WAN);
	levels[WAN].hasHorizon[SOURCE] = 0; levels[WAN].isMutating = 0; pendingAck = 0
}

inline beginMutation(level) {
	L.isMutationSent = 1;
	L.isMutating = 1;
	L.keptStamp = (HAS_LEASE(level) -> L.heldStamp : 0);
#ifndef BUG_GRANT_BEFORE_OWN_MUTATION_IS_STORED
	rejectGrantsBelow(level, L.keptStamp + 1)
#endif
}

/* Without a patch, which includes a refusal, the kept lease ends. */
inline endMutation(level, hasPatch) {
	L.isMutating = 0;
	if
	:: L.keptStamp != 0 && L.heldStamp == L.keptStamp && hasPatch -> L.heldVersion = L.patchVersion
	:: L.keptStamp != 0 && L.heldStamp == L.keptStamp && !hasPatch -> endHeldLease(level)
	:: else
	fi
}

inline freezeForMutation(level, nextPhase) {
	L.phase = nextPhase;
	if
	:: !IS_KEPT(level) -> recallLease(level)
	:: else
	fi
}

inline sendPatch(level, patchedVersion) {
	if
	:: IS_KEPT(level) -> L.isPatchSent = 1; L.patchVersion = patchedVersion
	:: else
	fi
}

inline endProxyMutation(hasPatch) {
	endMutation(WAN, hasPatch);
	levels[LAN].phase = idle;
	if
	:: hasPatch && levels[WAN].heldStamp == levels[WAN].keptStamp -> sendPatch(LAN, levels[WAN].patchVersion)
	:: else
	fi
}

/* This only merges equivalent states. */
inline dropUselessMessages(level) {
	if
	:: !L.isMutating -> L.isPatchSent = 0; L.patchVersion = 0
	:: else
	fi;
	L.sentAck = (L.sentAck == L.recallStamp -> L.sentAck : 0);
	L.keptStamp = (L.isMutating || IS_KEPT(level) -> L.keptStamp : 0)
}

/* A lease that can be used has the current version. */
inline checkInvariants() {
	index = 0;
	dropUselessMessages(WAN);
	dropUselessMessages(LAN);
	assert(!IS_USABLE(LAN) || levels[LAN].heldVersion == version);
	assert(!IS_USABLE(WAN) || levels[WAN].heldVersion == version)
}

#define STEP(guard, action) :: d_step { guard -> action; checkInvariants() }
#define MAY_GRANT(level) (levels[level].phase == idle && levels[level].lastStamp < MAX_GRANT_STAMP)
/* The peer ignores grants once it owns the fragment. */
#define GRANT_STEP(level, stamp) \
	STEP(levels[level].grants[stamp].isSent && (level == LAN || owner != PEER), receiveGrant(level, stamp))

/* The grantor of a level is the owner if owner == level. */
#define LEVEL_STEPS(level) \
	STEP(owner == level && MAY_GRANT(level), sendGrant(level, version, level)) \
	GRANT_STEP(level, 1) GRANT_STEP(level, 2) \
	STEP(levels[level].sentRecall != 0, receiveRecall(level, levels[level].sentRecall)) \
	STEP(levels[level].recallStamp != 0 && levels[level].sentAck == levels[level].recallStamp, \
		levels[level].recallStamp = 0; levels[level].isRecallPending = 0) \
	STEP(true, receiveRenewal(level)) \
	STEP(owner == level && levels[level].phase == idle && !isWritten, levels[level].phase = recallingForWrite; recallLease(level)) \
	STEP(levels[level].phase == recallingForWrite && IS_RECALLED(level), version++; isWritten = 1; levels[level].phase = idle) \
	STEP(owner == level && levels[level].phase == idle && levels[level].isMutationSent, freezeForMutation(level, recallingForMutation)) \
	STEP(levels[level].phase == recallingForMutation && IS_RECALLED(level), \
		version = version + !isMutationApplied; isMutationApplied = 1; levels[level].phase = idle; sendPatch(level, version))

active proctype cluster() {
	byte index;
	do
	LEVEL_STEPS(WAN)
	LEVEL_STEPS(LAN)
	STEP(true, endHorizons(WAN); endHorizons(LAN))

	/* The peer as a proxy. */
	STEP(IS_USABLE(WAN) && MAY_GRANT(LAN), sendGrant(LAN, levels[WAN].heldVersion, SOURCE))
#ifdef BUG_EARLY_ACKNOWLEDGEMENT
	STEP(pendingAck != 0, levels[WAN].sentAck = pendingAck; pendingAck = 0)
#else
	STEP(pendingAck != 0 && IS_RECALLED(LAN), levels[WAN].sentAck = pendingAck; pendingAck = 0)
#endif
	STEP(owner != PEER && levels[LAN].isMutationSent && !levels[WAN].isMutationSent && levels[LAN].phase == idle,
		freezeForMutation(LAN, recallingForProxy))
	STEP(levels[LAN].phase == recallingForProxy && IS_RECALLED(LAN), beginMutation(WAN); levels[LAN].phase = awaitingOwner)
	STEP(levels[LAN].phase == awaitingOwner && levels[WAN].isPatchSent, endProxyMutation(true))
	STEP(levels[LAN].phase == awaitingOwner, endProxyMutation(false))

	/* The mount's own mutation. */
	STEP(!levels[LAN].isMutationSent, beginMutation(LAN))
	STEP(levels[LAN].isMutating && levels[LAN].isPatchSent, endMutation(LAN, true))
	STEP(levels[LAN].isMutating, endMutation(LAN, false))

	/* The destination of a handoff keeps its leases, and its mount keeps them after the install. */
	STEP(owner == SOURCE && levels[WAN].phase == idle, levels[WAN].phase = recallingForRelease)
	STEP(levels[WAN].phase == recallingForRelease && IS_RECALLED(WAN), owner = IN_TRANSFER; levels[WAN].leaseStamp = 0; levels[WAN].phase = idle)
	STEP(owner == IN_TRANSFER, owner = PEER; endHeldLease(WAN))

	STEP(!hasLeaderChanged, changeLeader(WAN))
	STEP(!hasLeaderChanged, changePeerLeader())
	od
}
