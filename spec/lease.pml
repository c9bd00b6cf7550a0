/*
 * Nested read leases on one fragment: an owner shard, the peer shard of another site, and a mount of
 * that site. The fragment may be handed to the peer, either leader may change, and the mount may
 * send a mutation that keeps its leases. README.md maps the steps to the code.
 *
 * A message stays available once it is sent, and its receiver may act on it at any later time, any
 * number of times, or never. One tick of time is one lease duration: it ends every expiry.
 */

#define MAX_GRANT_SERIAL 2

/* A level is a grantor and its holder. */
#define WAN 0
#define LAN 1
/* The owner, and the index of an expiry. */
#define SOURCE 0
#define PEER 1
#define IN_TRANSFER 2

mtype = { idle, recallingForWrite, recallingForMutation, recallingForRelease, recallingForProxy, awaitingOwner }

typedef Grant { bit isSent; byte version; bit ownerSite }

typedef Level {
	/* The grantor. A fragment is frozen unless phase is idle. */
	mtype phase = idle;
	byte lastSerial, leaseSerial;
	byte recallSerial; /* unacknowledged, or 0 */
	bit isSessionLive, isRecallPending;
	/* Messages. */
	Grant grants[MAX_GRANT_SERIAL + 1];
	byte sentRecall, sentAck;
	bit isMutationSent, isPatchSent;
	byte keptSerial, patchVersion;
	/* The holder. */
	byte heldSerial, heldVersion;
	bit heldOwnerSite, isMutating;
	bit hasExpiry[2]
}

Level levels[2];
byte owner = SOURCE, version;
byte pendingAck; /* the recall that the peer acknowledges once its mount's lease has ended */
/* The node's renewer is between its two steps. It has read isPeerExpiryRead as the peer's own expiry. */
bit isRenewing, isPeerExpiryRead;
/* The log has a summary of the mount's leases that lacks the fragment. It matters only before the leader changes. */
bit isSummarized;
bit isWritten, isMutationApplied, hasLeaderChanged;

#define L levels[level]
#define HAS_LEASE(level) (levels[level].heldSerial != 0 && levels[level].hasExpiry[levels[level].heldOwnerSite])
#define IS_USABLE(level) (HAS_LEASE(level) && !levels[level].isMutating)
#define IS_KEPT(level) (levels[level].keptSerial != 0 && levels[level].keptSerial == levels[level].leaseSerial)

#ifdef BUG_NO_RECALL_WAIT
#define IS_RECALLED(level) true
#else
#define IS_RECALLED(level) (!levels[level].isRecallPending)
#endif

/* A recall ends the leases with lower serials. */
inline sendRecall(level) {
	L.leaseSerial = 0;
	L.recallSerial = L.lastSerial + 1;
	L.sentRecall = L.recallSerial;
	L.isRecallPending = L.isSessionLive
}

inline recallLease(level) {
	if
	:: L.leaseSerial != 0 -> sendRecall(level)
	:: else
	fi
}

inline sendGrant(level, grantedVersion, site) {
	L.lastSerial++;
	L.leaseSerial = L.lastSerial;
	L.grants[L.lastSerial].isSent = 1;
	L.grants[L.lastSerial].version = grantedVersion;
	L.grants[L.lastSerial].ownerSite = site
}

/* A rejected grant is removed, which only merges equivalent states. */
inline rejectGrantsBelow(level, serial) {
	for (index : 1 .. MAX_GRANT_SERIAL) {
		if
		:: index < serial -> L.grants[index].isSent = 0; L.grants[index].version = 0; L.grants[index].ownerSite = 0
		:: else
		fi
	}
}

inline endHeldLease(level) {
	L.heldSerial = 0; L.heldVersion = 0; L.heldOwnerSite = 0
}

inline receiveGrant(level, serial) {
	if
	:: L.heldVersion <= L.grants[serial].version ->
		L.heldSerial = (L.heldSerial > serial -> L.heldSerial : serial);
		L.heldVersion = L.grants[serial].version;
		L.heldOwnerSite = L.grants[serial].ownerSite
	:: else
	fi
}

inline receiveRecall(level, recalled) {
#ifndef BUG_OVERTAKEN_GRANT_IS_STORED
	rejectGrantsBelow(level, recalled);
#endif
	if
	:: L.heldSerial < recalled -> endHeldLease(level)
	:: else
	fi;
	if
	:: level == LAN -> L.sentAck = recalled
	:: else -> recallLease(LAN); pendingAck = recalled
	fi
}

/*
 * A renewal arrives at once. A late one gives the same expiry or one that has passed, and a lost
 * one only makes the grantor wait longer.
 */
inline receiveRenewal(level) {
	L.isSessionLive = 1;
#ifndef BUG_RENEWAL_OMITS_RECALLS
	if
	:: L.recallSerial != 0 -> receiveRecall(level, L.recallSerial)
	:: else
	fi;
#endif
#ifdef BUG_EXPIRY_NOT_CAPPED
	L.hasExpiry[SOURCE] = 1;
#else
	L.hasExpiry[SOURCE] = L.hasExpiry[SOURCE] || level == WAN || levels[WAN].hasExpiry[SOURCE];
#endif
	L.hasExpiry[PEER] = (level == LAN)
}

/*
 * The renewer answers a heartbeat that the mount shares among shards. It runs beside the leader, lists no recalls, and
 * touches only this session. Its steps read the peer's expiry, and then extend the session unless that has a recall.
 */
#ifdef BUG_RENEWER_IGNORES_RECALLS
#define MAY_EXTEND true
#else
#define MAY_EXTEND (levels[LAN].recallSerial == 0)
#endif

inline beginNodeRenewal() {
#ifdef BUG_RENEWER_READS_EXPIRY_LAST
	isRenewing = MAY_EXTEND; levels[LAN].isSessionLive = levels[LAN].isSessionLive || isRenewing
#else
	isRenewing = 1; isPeerExpiryRead = levels[WAN].hasExpiry[SOURCE]
#endif
}

inline endNodeRenewal() {
#ifdef BUG_RENEWER_READS_EXPIRY_LAST
	levels[LAN].hasExpiry[SOURCE] = levels[LAN].hasExpiry[SOURCE] || levels[WAN].hasExpiry[SOURCE];
#else
	if
	:: MAY_EXTEND ->
		levels[LAN].isSessionLive = 1; levels[LAN].hasExpiry[PEER] = 1;
		levels[LAN].hasExpiry[SOURCE] = levels[LAN].hasExpiry[SOURCE] || isPeerExpiryRead
	:: else
	fi;
#endif
	isRenewing = 0; isPeerExpiryRead = 0
}

inline endExpiries(level) {
	L.isSessionLive = 0; L.isRecallPending = 0; L.hasExpiry[SOURCE] = 0; L.hasExpiry[PEER] = 0
}

/* A new leader knows no lease. For one fragment, its reset of the session is a recall that it always makes. */
inline changeLeader(level) {
	hasLeaderChanged = 1;
	L.phase = idle;
#ifdef BUG_NO_RECOVERY_WAIT
	L.leaseSerial = 0
#else
	if
	:: level == LAN && isSummarized -> L.leaseSerial = 0; L.recallSerial = 0; L.isRecallPending = 0
	:: else -> L.isSessionLive = 1; sendRecall(level)
	fi
#endif
	; isSummarized = 0
}

/* The peer's new leader also has an empty cache, and ignores replies to its predecessor. */
inline changePeerLeader() {
	changeLeader(LAN);
	rejectGrantsBelow(WAN, MAX_GRANT_SERIAL + 1);
	endHeldLease(WAN);
	levels[WAN].hasExpiry[SOURCE] = 0; levels[WAN].isMutating = 0; pendingAck = 0
}

inline beginMutation(level) {
	L.isMutationSent = 1;
	L.isMutating = 1;
	L.keptSerial = (HAS_LEASE(level) -> L.heldSerial : 0);
#ifndef BUG_GRANT_BEFORE_OWN_MUTATION_IS_STORED
	rejectGrantsBelow(level, L.keptSerial + 1)
#endif
}

/* Without a patch, which includes a refusal, the kept lease ends. */
inline endMutation(level, hasPatch) {
	L.isMutating = 0;
	if
	:: L.keptSerial != 0 && L.heldSerial == L.keptSerial && hasPatch -> L.heldVersion = L.patchVersion
	:: L.keptSerial != 0 && L.heldSerial == L.keptSerial && !hasPatch -> endHeldLease(level)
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
	:: hasPatch && levels[WAN].heldSerial == levels[WAN].keptSerial -> sendPatch(LAN, levels[WAN].patchVersion)
	:: else
	fi
}

/* This only merges equivalent states. */
inline dropUselessMessages(level) {
	if
	:: !L.isMutating -> L.isPatchSent = 0; L.patchVersion = 0
	:: else
	fi;
	L.sentAck = (L.sentAck == L.recallSerial -> L.sentAck : 0);
	L.keptSerial = (L.isMutating || IS_KEPT(level) -> L.keptSerial : 0)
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
#ifdef BUG_GRANT_AFTER_SUMMARY
#define IS_ENROLLED(level) true
#else
#define IS_ENROLLED(level) (level == WAN || !isSummarized)
#endif
#ifdef BUG_SUMMARY_OMITS_RECALLS
#define IS_UNLEASED (levels[LAN].leaseSerial == 0)
#else
#define IS_UNLEASED (levels[LAN].leaseSerial == 0 && levels[LAN].recallSerial == 0)
#endif
#define MAY_GRANT(level) (levels[level].phase == idle && levels[level].lastSerial < MAX_GRANT_SERIAL && IS_ENROLLED(level))
/* The peer ignores grants once it owns the fragment. */
#define GRANT_STEP(level, serial) \
	STEP(levels[level].grants[serial].isSent && (level == LAN || owner != PEER), receiveGrant(level, serial))

/* The grantor of a level is the owner if owner == level. */
#define LEVEL_STEPS(level) \
	STEP(owner == level && MAY_GRANT(level), sendGrant(level, version, level)) \
	GRANT_STEP(level, 1) GRANT_STEP(level, 2) \
	STEP(levels[level].sentRecall != 0, receiveRecall(level, levels[level].sentRecall)) \
	STEP(levels[level].recallSerial != 0 && levels[level].sentAck == levels[level].recallSerial, \
		levels[level].recallSerial = 0; levels[level].isRecallPending = 0) \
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
	STEP(true, endExpiries(WAN); endExpiries(LAN); isRenewing = 0; isPeerExpiryRead = 0)
	STEP(!isRenewing, beginNodeRenewal())
	STEP(isRenewing, endNodeRenewal())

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
	STEP(levels[WAN].phase == recallingForRelease && IS_RECALLED(WAN), owner = IN_TRANSFER; levels[WAN].leaseSerial = 0; levels[WAN].phase = idle)
	STEP(owner == IN_TRANSFER, owner = PEER; endHeldLease(WAN))

	STEP(!hasLeaderChanged && !isSummarized && IS_UNLEASED, isSummarized = 1)
	STEP(isSummarized, isSummarized = 0)
	STEP(!hasLeaderChanged, changeLeader(WAN))
	STEP(!hasLeaderChanged, changePeerLeader())
	od
}
