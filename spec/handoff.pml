/*
 * Handoff and pointers of one fragment among three sites. README.md maps the steps to the code.
 *
 * A message stays available once it is sent, and its receiver may act on it at any later time, any
 * number of times, or never. That covers loss, duplication, reordering and every cut. A command is
 * proposed and applied in separate steps, so the state can change in between.
 */

#define SITE_COUNT 3
#define MAX_EPOCH 5
#define HOME 0
#define NO_SITE SITE_COUNT
#define DELETED (MAX_EPOCH + 1) /* the epoch of a tombstone */

/* The rows that a handoff carries. epoch is 0 if there are none. */
typedef Rows { byte epoch; bit writeCount; bit hasOutcome }

typedef Site {
	Rows rows;
	byte storedPointer; /* A pointer is an epoch: ownerAt has its site. 0 means none. */
	byte received[SITE_COUNT];
	byte outboxEnd[SITE_COUNT];
	/* These are lost when the leader changes. */
	byte hint;
	bit isWriteProposed
}

typedef Transfer { Rows rows; byte source; byte sequence }

Site sites[SITE_COUNT];
Transfer transfers[MAX_EPOCH + 1]; /* by the epoch that they install */
byte ownerAt[MAX_EPOCH + 1];
byte lastEpoch = 1;
bit isDeleted, isWriteConfirmed;

#define IS_OWNER(site) (sites[site].rows.epoch != 0)
#define IS_INSTALLED(epoch) (sites[ownerAt[epoch]].received[transfers[epoch].source] >= transfers[epoch].sequence)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* Only the home takes a missing pointer for a deletion. Other sites ask the home. */
#define LOCATE(site) (site == HOME && sites[site].storedPointer == 0 -> DELETED : MAX(MAX(sites[site].storedPointer, 1), sites[site].hint))

inline copyRows(to, from) {
	to.epoch = from.epoch; to.writeCount = from.writeCount; to.hasOutcome = from.hasOutcome
}

inline clearRows(cleared) {
	cleared.epoch = 0; cleared.writeCount = 0; cleared.hasOutcome = 0
}

inline applyRelease(site, destination) {
	lastEpoch = sites[site].rows.epoch + 1;
	ownerAt[lastEpoch] = destination;
	sites[site].outboxEnd[destination]++;
	copyRows(transfers[lastEpoch].rows, sites[site].rows);
	transfers[lastEpoch].rows.epoch = lastEpoch;
	transfers[lastEpoch].source = site;
	transfers[lastEpoch].sequence = sites[site].outboxEnd[destination];
#ifdef BUG_HISTORY_STAYS_BEHIND
	transfers[lastEpoch].rows.hasOutcome = 0;
#endif
	clearRows(sites[site].rows);
	sites[site].storedPointer = lastEpoch
}

#ifdef BUG_NO_RECEIVE_CURSOR
#define IS_NEXT(epoch) true
#else
#define IS_NEXT(epoch) (sites[ownerAt[epoch]].received[transfers[epoch].source] + 1 == transfers[epoch].sequence)
#endif

inline applyInstall(installed) {
	site = ownerAt[installed];
	sites[site].received[transfers[installed].source] = transfers[installed].sequence;
	copyRows(sites[site].rows, transfers[installed].rows);
	sites[site].storedPointer = 0;
	sites[site].hint = 0
}

/* Every proposal is a copy of the same mutation. */
inline applyWrite(site) {
	sites[site].isWriteProposed = 0;
	if
	:: IS_OWNER(site) && !sites[site].rows.hasOutcome ->
		assert(sites[site].rows.writeCount == 0); /* It is applied at most once. */
		sites[site].rows.writeCount = 1;
		sites[site].rows.hasOutcome = 1;
		isWriteConfirmed = 1
#ifdef BUG_NO_OWNERSHIP_CHECK_AT_APPLY
	:: !IS_OWNER(site) -> isWriteConfirmed = 1
#endif
	:: else
	fi
}

/* A site learns a pointer from a move log or from any message that carries one. */
inline learnPointer(site, learned) {
	sites[site].hint = MAX(sites[site].hint, learned)
}

inline applyPointerUpdate(site, learned) {
	if
#ifdef BUG_NO_POINTER_EPOCH_CHECK
	:: sites[site].storedPointer != 0 ->
#else
	:: sites[site].storedPointer != 0 && sites[site].storedPointer < learned ->
#endif
		sites[site].storedPointer = (learned == DELETED -> 0 : learned)
	:: else
	fi
}

inline checkInvariants() {
	/* There is exactly one owner or one transfer in flight, and it has every confirmed write. */
	ownerCount = 0;
	for (site : 0 .. SITE_COUNT - 1) {
		ownerCount = ownerCount + IS_OWNER(site);
		assert(!IS_OWNER(site) || sites[site].rows.writeCount == isWriteConfirmed)
	}
	for (index : 2 .. lastEpoch) {
		ownerCount = ownerCount + !IS_INSTALLED(index)
	}
	assert(ownerCount == !isDeleted);

	/* No site reports a false deletion. Each hop finds the owner, the site that awaits the transfer, or a newer pointer. */
	for (site : 0 .. SITE_COUNT - 1) {
		if
		:: !isDeleted && !IS_OWNER(site) ->
			index = LOCATE(site);
			assert(index != DELETED);
			next = ownerAt[index];
			assert(index == lastEpoch || IS_OWNER(next) || LOCATE(next) > index)
		:: else
		fi
	}
	ownerCount = 0; site = 0; index = 0; next = 0
}

#define STEP(guard, action) :: d_step { guard -> action; checkInvariants() }

#define PEER_STEPS(from, to) \
	STEP(IS_OWNER(from) && lastEpoch < MAX_EPOCH, applyRelease(from, to))

#define POINTER_STEPS(at, learned, isKnown) \
	STEP(isKnown && !IS_OWNER(at), learnPointer(at, learned)) \
	STEP(isKnown, applyPointerUpdate(at, learned))

#define SITE_STEPS(at) \
	PEER_STEPS(at, (at + 1) % SITE_COUNT) \
	PEER_STEPS(at, (at + 2) % SITE_COUNT) \
	STEP(IS_OWNER(at), sites[at].isWriteProposed = 1) \
	STEP(sites[at].isWriteProposed, applyWrite(at)) \
	STEP(IS_OWNER(at), clearRows(sites[at].rows); isDeleted = 1; sites[at].storedPointer = (at == HOME -> 0 : DELETED)) \
	STEP(true, sites[at].hint = 0; sites[at].isWriteProposed = 0) \
	POINTER_STEPS(at, 2, lastEpoch >= 2) \
	POINTER_STEPS(at, 3, lastEpoch >= 3) \
	POINTER_STEPS(at, 4, lastEpoch >= 4) \
	POINTER_STEPS(at, 5, lastEpoch >= 5) \
	POINTER_STEPS(at, DELETED, isDeleted)

#define INSTALL_STEP(installed) STEP(lastEpoch >= installed && IS_NEXT(installed), applyInstall(installed))

active proctype cluster() {
	byte site, index, next, ownerCount;
	sites[HOME].rows.epoch = 1;
	do
	SITE_STEPS(0)
	SITE_STEPS(1)
	SITE_STEPS(2)
	INSTALL_STEP(2)
	INSTALL_STEP(3)
	INSTALL_STEP(4)
	INSTALL_STEP(5)
	od
}
