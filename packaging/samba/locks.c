/*
 * Byte-range locks. smbd omits the fcntl calls for bytes that any handle of its process has locked, although each
 * descriptor is an owner of its own. So the module discards those calls, and repeats them with the locks of one handle.
 *
 * SPDX-License-Identifier: GPL-3.0-or-later
 */
#include "vfs_roamfs.h"

/* is_locking_exclusively is true while smbd takes an exclusive lock. */
static bool is_locking_exclusively;
/* is_updating_table is true while smbd changes its own table of locks. */
static bool is_updating_table;
/* pending_lock is the lock that smbd is adding to its table, until the module has tried its fcntl locks. It is NULL otherwise. */
static const struct lock_struct *pending_lock;

/*
 * get_fcntl_length returns a length that ends at INT64_MAX at most. An end of 2^64 would overflow in smbd.
 * An empty lock conflicts with the ranges that have bytes on both sides of it, and fcntl has no empty range.
 */
static uint64_t get_fcntl_length(const struct lock_struct *lock)
{
	return lock->size == 0 && lock->start != 0 ? 1 : MIN(lock->size, INT64_MAX - lock->start);
}

/* copy_clamped_locks returns the locks of state with the lengths of get_fcntl_length. */
static struct lock_struct *copy_clamped_locks(const struct handle_state *state)
{
	size_t count = talloc_array_length(state->locks);
	struct lock_struct *locks = talloc_array(talloc_tos(), struct lock_struct, count);

	SMB_ASSERT(locks != NULL);
	for (size_t index = 0; index < count; index++) {
		locks[index] = state->locks[index];
		locks[index].size = get_fcntl_length(&locks[index]);
	}
	return locks;
}

/* acquire_pending_lock takes the fcntl locks for pending_lock, and adds it to state. It returns an errno, or 0. */
static int acquire_pending_lock(files_struct *fsp, struct handle_state *state)
{
	const struct lock_struct *lock = pending_lock;
	struct lock_struct *other_locks = copy_clamped_locks(state);
	size_t count = talloc_array_length(other_locks);
	int error = 0;
	bool is_acquired;

	pending_lock = NULL;
	is_locking_exclusively = lock->lock_type == WRITE_LOCK;
	/* smbd skips the bytes of other_locks. An exclusive lock needs all of its own, because it can overlap the byte of an empty lock. */
	is_acquired = set_posix_lock_windows_flavour(fsp, lock->start, get_fcntl_length(lock), lock->lock_type, &lock->context, other_locks,
						     is_locking_exclusively ? 0 : count, &error);
	is_locking_exclusively = false;
	TALLOC_FREE(other_locks);
	if (!is_acquired) {
		return error != 0 ? error : EIO;
	}
	state->locks = talloc_realloc(fsp, state->locks, struct lock_struct, count + 1);
	SMB_ASSERT(state->locks != NULL);
	state->locks[count] = *lock;
	return 0;
}

static bool is_byte_exclusive(const struct handle_state *state, uint64_t offset)
{
	for (size_t index = 0; index < talloc_array_length(state->locks); index++) {
		const struct lock_struct *lock = &state->locks[index];

		if (lock->lock_type == WRITE_LOCK && offset >= lock->start && offset - lock->start < get_fcntl_length(lock)) {
			return true;
		}
	}
	return false;
}

/* release_handle_lock removes the oldest lock of state with the range of lock, as smbd does, and releases its fcntl locks. */
static void release_handle_lock(files_struct *fsp, struct handle_state *state, const struct lock_struct *lock)
{
	size_t count = talloc_array_length(state->locks);

	for (size_t index = 0; index < count; index++) {
		struct lock_struct held = state->locks[index], *other_locks;
		uint64_t start = held.start, length = get_fcntl_length(&held);

		if (held.start != lock->start || held.size != lock->size) {
			continue;
		}
		ARRAY_DEL_ELEMENT(state->locks, index, count);
		state->locks = talloc_realloc(fsp, state->locks, struct lock_struct, count - 1);
		/* smbd would downgrade the overlap of two exclusive locks. One of them is empty, and the overlap is the first byte of held. */
		if (length != 0 && is_byte_exclusive(state, start)) {
			start++;
			length--;
		}
		other_locks = copy_clamped_locks(state);
		release_posix_lock_windows_flavour(fsp, start, length, held.lock_type, &held.context, other_locks, count - 1);
		TALLOC_FREE(other_locks);
		return;
	}
}

static bool remove_table_entry(vfs_handle_struct *handle, struct byte_range_lock *locks, struct lock_struct lock)
{
	bool is_removed;

	lock.lock_type = UNLOCK_LOCK;
	is_updating_table = true;
	is_removed = SMB_VFS_NEXT_BRL_UNLOCK_WINDOWS(handle, locks, &lock);
	is_updating_table = false;
	return is_removed;
}

static NTSTATUS convert_lock_error(struct lock_struct *lock, int error)
{
	lock->context.smblctx = UINT64_MAX; /* This value has smbd poll for a blocking lock, because the holder is no client of its own. */
	return error == EACCES || error == EAGAIN ? NT_STATUS_LOCK_NOT_GRANTED : map_nt_error_from_unix(error);
}

NTSTATUS roamfs_lock_range(vfs_handle_struct *handle, struct byte_range_lock *locks, struct lock_struct *lock)
{
	files_struct *fsp = brl_fsp(locks);
	NTSTATUS status;
	int error;

	/* smbd would grant this lock without an fcntl lock, and so for its own clients only. */
	if (lock->start >= INT64_MAX) {
		return NT_STATUS_INVALID_LOCK_RANGE;
	}
	pending_lock = lock;
	/* smbd makes no call for an empty lock, even if its table has no other entry. */
	if (lock->size == 0 && (error = acquire_pending_lock(fsp, get_handle_state(handle, fsp))) != 0) {
		return convert_lock_error(lock, error);
	}
	is_updating_table = true;
	status = SMB_VFS_NEXT_BRL_LOCK_WINDOWS(handle, locks, lock);
	is_updating_table = false;
	if (lock->size == 0 && !NT_STATUS_IS_OK(status)) {
		release_handle_lock(fsp, get_handle_state(handle, fsp), lock);
	}
	if (pending_lock == NULL || !NT_STATUS_IS_OK(status) || !lp_posix_locking(fsp->conn->params) ||
	    (error = acquire_pending_lock(fsp, get_handle_state(handle, fsp))) == 0) {
		pending_lock = NULL;
		return status;
	}
	/* smbd has made no call, so its table has other entries. It would panic if this emptied a table that it had not stored yet. */
	remove_table_entry(handle, locks, *lock);
	return convert_lock_error(lock, error);
}

bool roamfs_unlock_range(vfs_handle_struct *handle, struct byte_range_lock *locks, const struct lock_struct *lock)
{
	if (!remove_table_entry(handle, locks, *lock)) {
		return false;
	}
	release_handle_lock(brl_fsp(locks), get_handle_state(handle, brl_fsp(locks)), lock);
	return true;
}

bool roamfs_lock(vfs_handle_struct *handle, files_struct *fsp, int command, off_t offset, off_t length, int type)
{
	/* smbd asks for F_RDLCK instead of F_WRLCK on a read-only descriptor. */
	bool needs_upgrade = is_locking_exclusively && type == F_RDLCK;
	int descriptor = fsp_get_io_fd(fsp), error;
	bool is_done = true;

	if (is_updating_table) { /* smbd's first call shows that its table has no conflict. */
		is_updating_table = false;
		errno = pending_lock == NULL ? 0 : acquire_pending_lock(fsp, get_handle_state(handle, fsp));
		is_updating_table = true;
		return errno == 0;
	}
	if (needs_upgrade) {
		become_root();
		is_done = ioctl(descriptor, ROAMFS_SET_LOCK_OPTIONS, LOCK_OPTION_MANDATORY | LOCK_OPTION_EXCLUSIVE) == 0;
		error = errno;
		unbecome_root();
	}
	if (is_done) {
		is_done = SMB_VFS_NEXT_LOCK(handle, fsp, command, offset, length, type);
		error = errno;
	}
	if (needs_upgrade) {
		ioctl(descriptor, ROAMFS_SET_LOCK_OPTIONS, LOCK_OPTION_MANDATORY); /* It fails only with the mount. */
	}
	/* After these errors, smbd grants a lock at an offset from 2^31 on. */
	errno = error == ENOLCK || error == EINVAL || error == EFBIG ? ENOBUFS : error;
	return is_done;
}
